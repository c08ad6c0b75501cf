"""A backup of a healthy, serving voter fails, although every state is correct.

slow_standby: one voter, and a standby whose writes of chunks stall.
slow_standbys: three voters, and three such standbys.
The other cases have their own scripts.
CONTROL=1 omits the stall or the stop. Needs caveats_services.rs.
"""

import signal
import time

from fixture import (
    IS_CONTROL,
    ProductFault,
    SetupError,
    check_cases,
    create_service,
    join_path,
    run_test,
)

OVERRIDE_OPTION = "--allow-unconfirmed-checkpoint"


def check_backup(case):
    voter_count, source = 1 if case == "slow_standby" else 3, 0
    cluster = create_service("balance", case).create_files(voter_count)
    cluster.start_replicas(range(voter_count)).wait_until_ready()
    slow_replicas = [1] if case == "slow_voter" else []
    if "standby" in case:
        slow_replicas = [cluster.add_member(zone, "--standby") for zone in range(voter_count)]
    for replica in slow_replicas:
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_with_faulty_disk(replica)
        cluster.wait_until_ready()
    if case == "slow_voter":
        cluster.stop_replicas([2], signal.SIGTERM)
    cluster.set_disk_fault(slow_replicas, "" if IS_CONTROL else "slow_chunks")
    if case == "stopped_source":
        source = (cluster.find_primary() + 1) % 3
    cluster.run_command("submit", 100)
    if case == "stopped_source" and not IS_CONTROL:
        cluster.stop_replicas([source], signal.SIGTERM)
    time.sleep(3)
    arguments = ("backup", "create", join_path(f"{case}-backup"), "--replica", source)
    result = cluster.run_command(*arguments, check=False)
    if case == "slow_voter" and result.returncode != 0:
        # The known issue permits only this refusal, and its override must succeed.
        if OVERRIDE_OPTION not in result.text:
            raise SetupError(f"expected a refusal that names {OVERRIDE_OPTION}: {result.text}")
        cluster.run_command(*arguments, OVERRIDE_OPTION)
    cluster.print_status()
    print("a request gives", cluster.run_command("submit", 1, check=False).text)
    cluster.delete_files()
    if result.returncode != 0:
        raise ProductFault(result.text)
    return result.text


if __name__ == "__main__":
    run_test(lambda: check_cases(check_backup, ["slow_standby", "slow_standbys"]), "a backup")
