"""`restore` of an offline backup reports "up to op N", although the new cluster has skipped op N.

All replicas are killed under load, and the two backup replicas are backed up with `--offline`. The restore gives the last acknowledged records other ops,
so a consumer that has read no further than the reported op gets `LostHistory`.
With CONTROL=1 the load ends, and an online backup precedes the kill. RELEASE selects the binaries.
"""

import os
import signal
import time

from support import IS_CONTROL, ProductFault, create_cluster, run_script

import vsrlog

RELEASE = os.environ.get("RELEASE", "current")
ATTEMPT_COUNT = 3


def run_attempt(directory):
    cluster = create_cluster(directory / "old", "vsrlog", RELEASE)
    backups, positions = directory / "backups", []
    cluster.create_files(3, "[storage]\nsegment_size_mib = 1")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    statuses = cluster.list_replica_statuses()
    survivors = [status["id"] for status in statuses if status["role"].lower() != "primary"]
    with vsrlog.LogClient.connect(cluster.config_path, timeout=2) as client:
        calls = []
        for index in range(300):
            calls.append(client.nonblocking.append(b"%d" % index))
            time.sleep(0.0002)
        if IS_CONTROL:
            calls[-1].wait()
            cluster.run_checked("backup", "create", backups, "--replica", 0)
        cluster.stop_replicas(signal_number=signal.SIGKILL)
        for call in calls:
            try:
                positions.append(call.wait())
            except vsrlog.Error:
                continue
    for replica in survivors:
        cluster.run_checked("backup", "create", backups, "--replica", replica, "--offline")
    restored = create_cluster(directory / "new", "vsrlog", RELEASE)
    output = cluster.run_checked("restore", backups, restored.directory, "--replica-count", 1)
    print(f"{output.splitlines()[0]}; the last acknowledged position is {positions[-1:]}")
    reported_op = int(output.partition("up to op ")[2].split()[0])
    restored.start_replicas(0)
    restored.wait_until_ready()
    with vsrlog.LogClient.connect(restored.config_path) as client:
        for position in [*positions[-1:], vsrlog.Position(reported_op)]:
            try:
                client.read_records(min(position, vsrlog.Position(reported_op)), 1)
            except vsrlog.LostHistoryError as error:
                raise ProductFault(
                    f"restore reported op {reported_op}, but a read at {position} fails: {error}"
                ) from None
    restored.kill_replicas()


def run_scenario(work_directory):
    for index in range(1 if IS_CONTROL else ATTEMPT_COUNT):
        run_attempt(work_directory / str(index))


run_script(run_scenario)
