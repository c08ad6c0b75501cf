"""An archive that does not answer must not stop reads of local records under a documented `pids.max`.

Each replica has a control group with pids.max = THREAD_LIMIT (32, which the manual requires). The S3 server
stops answering while CONSUMER_COUNT consumers ask for archived records. Another consumer then reads the newest
records, which are on every disk. CONTROL=1 sets a limit of 200. Requires the version 1 controller `pids`.
"""

import base64
import collections
import os
import re
import subprocess
import threading
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until
from s3_server import S3Server

THREAD_LIMIT = 200 if IS_CONTROL else int(os.environ.get("THREAD_LIMIT", 32))
CONSUMER_COUNT = int(os.environ.get("CONSUMER_COUNT", 12))
REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 1))
READ_COUNT = 3
SETTINGS = "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 4\nlog_retention_mib = 4"


def start_limited_replica(cluster, replica_id):
    """Starts a replica in a new child of this process's control group, and returns the path of that child."""
    match = re.search(r"^\d+:pids:(.*)$", Path("/proc/self/cgroup").read_text(), re.M)
    if not match:
        raise SetupError("the version 1 cgroup controller pids is not mounted")
    name = f"vsrlog-test-{cluster.directory.parent.name}-{replica_id}"
    group = Path(f"/sys/fs/cgroup/pids{match[1]}") / name
    group.mkdir()
    (group / "pids.max").write_text(str(THREAD_LIMIT))
    with (cluster.directory / f"replica-{replica_id}.log").open("a") as log_file:
        cluster.replicas[replica_id] = cluster.spawn_command(
            "start",
            "--replica",
            replica_id,
            stdout=log_file,
            preexec_fn=lambda: (group / "cgroup.procs").write_text("0"),
        )
    return group


def count_threads(process):
    return collections.Counter(
        (path / "comm").read_text().strip() for path in Path(f"/proc/{process.pid}/task").iterdir()
    )


def append_records(cluster, size_mib):
    text = base64.encodebytes(os.urandom(size_mib << 20)).decode()
    cluster.run_checked("append", input_text=text)


def has_freed_segments(cluster):
    statuses = cluster.list_replica_statuses()
    return all(status["history"]["local_bytes"] < 20 << 20 for status in statuses)


def read_during_outage(cluster, server):
    cluster.wait_until_ready()
    append_records(cluster, 40)
    if not wait_until(lambda: has_freed_segments(cluster), 30):
        raise SetupError("the replicas have freed no segment")
    server.intercept_call = lambda *_: threading.Event().wait()
    append_records(cluster, 12)
    for _ in range(CONSUMER_COUNT):
        cluster.spawn_command("tail", "--timeout-ms", 300_000, stdout=subprocess.DEVNULL)
    time.sleep(10)
    errors = []
    for _ in range(READ_COUNT):
        start_time = time.monotonic()
        result = cluster.run_command("tail", "-n", 150_000, "--timeout-ms", 10_000, timeout_s=40)
        duration_s = time.monotonic() - start_time
        print(f"{len(result.stdout.splitlines())} of 150000 local records in {duration_s:.1f} s")
        if result.returncode:
            errors.append(result.stderr.strip())
    for replica_id, process in cluster.replicas.items():
        counts = count_threads(process)
        query_count = counts[f"vsr{replica_id}-query"]
        print(f"replica {replica_id}: {counts.total()} threads, {query_count} for queries")
    print(cluster.run_command("status").stdout.splitlines()[-1])
    if errors:
        raise ProductFault(f"{len(errors)} of {READ_COUNT} local reads failed: {errors[0]}")


def run_scenario(directory):
    server, groups = S3Server(7390), []
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    url = server.get_url("archive")
    cluster.create_files(REPLICA_COUNT, SETTINGS, "--archive", url, "--local-budget-mib", 16)
    try:
        groups.extend(
            start_limited_replica(cluster, replica_id) for replica_id in range(REPLICA_COUNT)
        )
        read_during_outage(cluster, server)
    finally:
        cluster.kill_replicas()
        for group in groups:
            group.rmdir()


run_script(run_scenario)
