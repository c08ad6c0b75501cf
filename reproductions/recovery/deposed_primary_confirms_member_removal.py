"""`member remove` must not report a current voter as removed.

All settings are the defaults.

1. The primary, replica 0 of three, is paused. The others start a view, and the operator adds voter 3.
2. Replicas 1 to 3 are paused for 2 s, and replica 0 continues meanwhile (with CONTROL=1, afterwards).
3. During those 2 s the operator runs `member remove 3`, which the cluster would refuse without a flag.

Expected: the command fails, or replica 3 is no member afterwards.
"""

import signal
import threading
import time

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    complete_member_command,
    get_base_port,
    run_test,
)


def test():
    port = get_base_port(27300)
    cluster = Cluster("cluster").create(3, port).start_replicas(range(3))

    def send_signal(replicas, signal_number):
        for replica in replicas:
            cluster.replicas[replica].send_signal(signal_number)

    cluster.move_primary(0)
    send_signal([0], signal.SIGSTOP)
    time.sleep(15)
    if (
        complete_member_command(
            cluster, "add", f"127.0.0.1:{port + 3}", "--zone", 0, "--allow-single-point-of-failure"
        )
        is None
    ):
        raise SetupError("member add failed")
    send_signal([1, 2, 3], signal.SIGSTOP)
    send_signal([] if IS_CONTROL else [0], signal.SIGCONT)
    timer = threading.Timer(2, send_signal, [range(4), signal.SIGCONT])
    timer.start()
    time.sleep(0.3)
    result = cluster.run_command("member", "remove", 3, check=False, echo=True)
    timer.join()
    time.sleep(2)
    cluster.append_records(["record"])
    roles = {it["id"]: it["member_role"] for it in cluster.get_status()["replicas"]}
    if result.returncode == 0 and 3 in roles:
        raise ProductFault(f"the command says to erase replica 3, and the members are {roles}")


run_test(test)
