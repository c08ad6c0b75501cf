"""A cluster grows from one voter. The first machine then starts from an earlier snapshot, with its cluster.toml.

paused_peers: it is still a member, and its peers are paused for 5 s.
reused_id: it was removed, and a new member has its id. All peers run, and no link is cut.
No acknowledged record may be missing in the cluster's log. CONTROL=1 neither pauses the peers nor reuses the id.
"""

import shutil
import signal
import subprocess
import time

from fixture import IS_CONTROL, Cluster, ProductFault, check_cases, run_test


def check_records(case):
    cluster, restored = Cluster(case).create_files(1), Cluster(f"{case}-restored")
    cluster.start_replicas([0]).wait_until_ready().run_command("append", "first")
    cluster.stop_replicas([0], signal.SIGTERM)
    subprocess.run(
        ["cp", "-a", "--sparse=always", cluster.directory, restored.directory], check=True
    )
    cluster.start_replicas([0]).wait_until_ready()
    for zone in 1, 2:
        cluster.add_member(zone, "--allow-single-point-of-failure")
    if case == "reused_id":
        cluster.add_member(0, "--allow-single-point-of-failure")
        cluster.run_command("member", "remove", 0, "--allow-fewer-copies")
    cluster.stop_replicas([0], signal.SIGTERM)
    if case == "reused_id" and not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.reuse_id(0)
    cluster.run_command("append", "after-growth")
    paused_processes = (
        list(cluster.replicas.values()) if case == "paused_peers" and not IS_CONTROL else []
    )
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    restored.start_replica(0)
    is_acknowledged = restored.try_append("after-restore", 5)
    for process in paused_processes:
        process.send_signal(signal.SIGCONT)
    time.sleep(3)
    is_still_running = restored.is_running(0)
    restored.delete_files()
    records = cluster.run_command("tail").stdout.split()
    cluster.delete_files()
    if is_acknowledged and "after-restore" not in records:
        raise ProductFault(
            f"after-restore was acknowledged, and the log is {records} (former voter still runs: {is_still_running})"
        )
    return f"acknowledged: {is_acknowledged}, and the log is {records}"


run_test(
    lambda: check_cases(check_records, ["paused_peers", "reused_id"]),
    "every acknowledged record in the log",
)
