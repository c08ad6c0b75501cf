"""Three of six voters run a rebuilt executable of the same service, and the other three become unreachable.

The primary keeps its links to two voters, so it must keep committing. With CONTROL=1 all six run one executable.
Needs caveats_services.rs.
"""

import signal
import time

from fixture import IS_CONTROL, ProductFault, SetupError, create_service, run_test

CONNECTED_REPLICAS, UNREACHABLE_REPLICAS = [0, 1, 2], [3, 4, 5]
REQUEST, TIMEOUT_MS = '{"amount":100}', 20_000


def check_commits():
    cluster = create_service("old_deposits").create_files(6)
    cluster.start_replicas(range(6)).wait_until_ready()
    for replica in CONNECTED_REPLICAS:
        cluster.stop_replicas([replica], signal.SIGTERM)
        (cluster.start_replica if IS_CONTROL else cluster.start_other_build)(replica)
        cluster.wait_until_ready()
    cluster.run_command("submit", REQUEST)
    cluster.move_primary(0)
    cluster.wait_until_ready()
    for replica in UNREACHABLE_REPLICAS:
        cluster.replicas[replica].send_signal(signal.SIGSTOP)
    time.sleep(2)
    if (primary := cluster.find_primary()) not in CONNECTED_REPLICAS:
        raise SetupError(f"trigger missed: the primary is replica {primary}")
    reply = cluster.run_command("submit", REQUEST, check=False, VSRLOG_TIMEOUT_MS=str(TIMEOUT_MS))
    if reply.returncode == 0:
        return f"the reply is {reply.text[:200]}"
    raise ProductFault(f"the request failed with {reply.text[:200]}")


run_test(check_commits, "a commit on the primary and two other voters")
