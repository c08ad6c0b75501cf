"""All replicas are killed, and restart with another executable whose logic differs under the same version.

last_second: the reply has the balance, and the kill follows at once.
empty_replies: the replies are empty, and requests continue for 5 s, so that no idle checkpoint is taken.
The confirmed balance must remain, or the replicas must refuse. CONTROL=1 restarts with the same executable.
Needs caveats_services.rs.
"""

import time

from fixture import IS_CONTROL, ProductFault, check_cases, create_service, run_test


def check_balance(case):
    cluster = create_service(
        "replying_balance" if case == "last_second" else "balance", case
    ).create_files(3)
    confirmed_balance = (
        cluster.start_replicas(range(3))
        .wait_until_ready()
        .run_command("submit", 100)
        .stdout.strip()
    )
    if case == "empty_replies":
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            cluster.run_command("submit", *[100] * 10)
        confirmed_balance = cluster.read_from(0)
    cluster.stop_replicas(range(3))
    for replica in range(3):
        cluster.start_replica(replica) if IS_CONTROL else cluster.start_other_build(
            replica, FEE="7"
        )
    cluster.is_serving(15)
    balances = [cluster.read_from(replica) for replica in range(3)]
    print(
        *[
            line[:300]
            for line in cluster.read_log(0).splitlines()
            if "WARN" in line or "ERROR" in line
        ],
        sep="\n",
    )
    cluster.delete_files()
    result = f"the confirmed balance {confirmed_balance} is now {balances}"
    if set(balances) - {confirmed_balance, None}:
        raise ProductFault(result)
    return result


run_test(
    lambda: check_cases(check_balance, ["last_second", "empty_replies"]),
    "the confirmed balance or a refusal",
)
