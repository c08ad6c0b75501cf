"""An append that is acknowledged after a rollback of all disks must be in the log.

1. All disks are copied. Client A connects and appends "tick" three times. All disks are rolled back.
2. Client B connects, and gets the session id of A. It appends "tick" four times.
3. A appends "tick".

Expected: an error, or five records. CONTROL=1 restarts the replicas without the rollback.
"""

import signal

from log_cluster import IS_CONTROL, Cluster, copy_disks, roll_back_disks, run_reproduction

import vsrlog


def check_behavior():
    cluster = Cluster.create_cluster(7400)
    cluster.start_replicas()
    copy_disks(cluster)
    first_client = vsrlog.LogClient.connect(cluster.config_path)
    for _ in range(3):
        first_client.append(b"tick")
    if IS_CONTROL:
        cluster.stop_replicas(signal.SIGKILL)
        cluster.start_replicas()
    else:
        roll_back_disks(cluster)
    second_client = vsrlog.LogClient.connect(cluster.config_path)
    positions = [second_client.append(b"tick") for _ in range(4)]
    try:
        positions.append(first_client.with_timeout(10).append(b"tick"))
    except vsrlog.Error as error:
        return True, f"the append failed: {error}"
    records = second_client.read_records(positions[0], 99)
    return (
        len(records) == 5,
        f"5 appends were acknowledged at the ops {[it.op for it in positions]}, and the log has {len(records)} of them",
    )


run_reproduction(check_behavior)
