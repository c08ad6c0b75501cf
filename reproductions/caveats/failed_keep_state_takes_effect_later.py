"""A `keep-state` that has failed without a quorum must not replace the state that a later quorum has served.

After a crash, a build with other logic is refused. Two replicas stop, `keep-state` fails on the third, and that one stops
too. The first two serve with the previous build, and then the third returns with it. In the case requests, they have
executed further requests. CONTROL=1 omits `keep-state`. Needs caveats_services.rs.
"""

import time

from fixture import (
    IS_CONTROL,
    ProductFault,
    SetupError,
    check_cases,
    create_service,
    run_test,
)


def check_balance(case):
    cluster = create_service("balance", case).create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready().run_command("submit", 100)
    cluster.stop_replicas(range(3))
    for replica in range(3):
        cluster.start_other_build(replica, FEE="7")
    if (balance := cluster.read_from(0, VSRLOG_TIMEOUT_MS="3000")) == "100":
        raise SetupError("trigger missed: a checkpoint has covered the request before the crash")
    if balance is not None:
        raise ProductFault(f"the changed build answers {balance} without `keep-state`")
    chosen = (cluster.find_primary() + 1) % 3
    others = [replica for replica in range(3) if replica != chosen]
    cluster.stop_replicas(others)
    if not IS_CONTROL:
        arguments = ("keep-state", "--replica", chosen, "--timeout-ms", 3000)
        result = cluster.run_command(*arguments, check=False)
        print(result.text)
        if result.returncode == 0:
            raise SetupError("keep-state has succeeded without a quorum")
    cluster.stop_replicas([chosen])

    cluster.start_replicas(others).is_serving(30)
    expected = "100"
    if case == "requests":
        cluster.run_command("submit", 100)
        cluster.take_checkpoint()
        expected = "200"
    if (balance := cluster.read_from(others[0])) != expected:
        raise SetupError(f"the previous build answers {balance}")
    cluster.start_replicas([chosen])
    time.sleep(3)
    balance = cluster.read_from(others[0], VSRLOG_TIMEOUT_MS="20000")
    cluster.delete_files()
    if balance != expected:
        raise ProductFault(f"the answer changes from {expected} to {balance}")
    return f"the balance stays {balance}"


run_test(lambda: check_cases(check_balance, ["reads", "requests"]), "an unchanged balance")
