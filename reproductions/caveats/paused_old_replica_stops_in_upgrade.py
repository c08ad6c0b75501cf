"""In a rolling upgrade that adds an optional request field, the last old replica pauses for 2 s.

A request with that field may be refused, but no replica may stop. CONTROL=1 leaves out the pause.
Needs caveats_services.rs.
"""

import signal
import time

from fixture import IS_CONTROL, ProductFault, create_service, run_test, wait_until


def check_old_replica():
    cluster = create_service("new_deposits").create_files(3)
    for replica in range(3):
        cluster.start_replica(replica, SERVICE="old_deposits")
    cluster.wait_until_ready()
    for replica in 0, 1:
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_other_build(replica)
        cluster.wait_until_ready()
    cluster.move_primary(0)
    if not IS_CONTROL:
        cluster.replicas[2].send_signal(signal.SIGSTOP)
    time.sleep(2)
    reply = cluster.run_command("submit", '{"amount":100,"bonus":5}', check=False)
    cluster.replicas[2].send_signal(signal.SIGCONT)
    if wait_until(lambda: not cluster.is_running(2), 6):
        print("balances:", [cluster.read_from(replica) for replica in range(2)])
        raise ProductFault(f"replica 2 stopped with {cluster.read_log(2).splitlines()[-1][:400]}")
    return f"the reply is {reply.text[:200]}"


run_test(check_old_replica, "three running replicas")
