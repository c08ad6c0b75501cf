"""A replaced process must count in no quorum, also after its peers have restarted.

Six replicas with default protocol settings. Requires root.
1. Disconnect replica 5, and replace it on a spare machine. Wait until that is ready.
2. Disconnect the spare machine, and restart the other five replicas together.
3. Connect the old machine to the primary and one more replica. Append a record there.
4. Connect the spare machine to the other three replicas. Append and read there.
Expected: a read that succeeds has every acknowledged record.
CONTROL=1 leaves out the restarts.
"""

import time

from bridged_cluster import Cluster, run_reproduction

OLD_MACHINE = 5
PEERS = range(5)


def check_replacement(is_control):
    cluster = Cluster(6)
    cluster.start_processes(*PEERS, OLD_MACHINE)
    cluster.wait_until_ready(*PEERS, OLD_MACHINE)
    acknowledged = cluster.append_record(0, "first")
    cluster.attach_machines(1, OLD_MACHINE)
    spare_machine = cluster.add_machine(OLD_MACHINE)
    cluster.start_processes(spare_machine)
    cluster.wait_until_ready(*PEERS, spare_machine)
    time.sleep(1)

    cluster.attach_machines(2, spare_machine)
    if not is_control:
        cluster.kill_processes(*PEERS)
        cluster.start_processes(*PEERS)
    time.sleep(3)
    cluster.wait_until_ready(*PEERS)
    primary = next(it for it in PEERS if cluster.get_metrics(it).get("primary"))
    backup = next(it for it in PEERS if it // 2 != primary // 2)
    others = [it for it in PEERS if it not in (primary, backup)]
    cluster.attach_machines(0, OLD_MACHINE)
    time.sleep(8)
    print("exit code of the old process:", cluster.processes[OLD_MACHINE].poll())
    cluster.run_command(primary, "handover", "--to", primary)
    cluster.attach_machines(2, *others)
    acknowledged += cluster.append_record(primary, "old-side")
    acknowledged += cluster.append_record(spare_machine, "new-side", 25000)
    return cluster.check_records(spare_machine, acknowledged)


run_reproduction(check_replacement)
