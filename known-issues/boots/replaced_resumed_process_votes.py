"""A replaced process that is resumed, and not yet verified, must count in no quorum.

Three replicas with `uses_restart_record`. Requires root.
1. Kill a backup, append 2 MB, and start it again behind a link of 1 Mbit/s.
2. Disconnect it while it catches up, and replace it on a spare machine.
3. Partition the network: the primary and the spare, against the backup and the old machine.
4. Append a record on each side, and read on the backup's side.
Expected: a read that succeeds has every acknowledged record.
CONTROL=1 lets the restarted process catch up first.
"""

import time

from bridged_cluster import Cluster, run_reproduction, run_shell, wait_until


def check_replacement(is_control):
    cluster = Cluster(3, "uses_restart_record = true")
    cluster.start_processes(0, 1, 2)
    cluster.wait_until_ready(0, 1, 2)
    acknowledged = cluster.append_record(0, "first")
    time.sleep(2)
    primary = next(it for it in range(3) if cluster.get_metrics(it).get("primary"))
    backup, old_machine = (it for it in range(3) if it != primary)
    cluster.kill_processes(old_machine)
    for _ in range(20):
        cluster.run_command(primary, "append", "x" * 100_000).check_returncode()
    if not is_control:
        run_shell(f"tc qdisc add dev port{old_machine} root tbf rate 1mbit burst 32k latency 20ms")
    cluster.start_processes(old_machine)
    if is_control:
        cluster.wait_until_ready(old_machine)
    else:
        assert wait_until(lambda: "resumed" in cluster.run_command(old_machine, "status").stdout)
    cluster.attach_machines(1, old_machine)
    run_shell(f"tc qdisc replace dev port{old_machine} root pfifo limit 1000")
    spare_machine = cluster.add_machine(old_machine)
    cluster.start_processes(spare_machine)
    cluster.wait_until_ready(primary, backup, spare_machine)

    cluster.run_command(primary, "handover", "--to", primary)
    cluster.attach_machines(1, backup)
    acknowledged += cluster.append_record(primary, "new-side")
    acknowledged += cluster.append_record(backup, "old-side", 20000)
    return cluster.check_records(backup, acknowledged)


run_reproduction(check_replacement)
