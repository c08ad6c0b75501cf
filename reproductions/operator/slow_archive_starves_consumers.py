"""Under a documented `pids.max`, consumers must share a slow archive, and none may starve.

The replica has a control group with pids.max = THREAD_LIMIT (32, which the manual requires). The S3 server answers
each GET after LATENCY_S, which is a quarter of the consumers' timeout. CONSUMER_COUNT consumers read from the start.

Expected: no consumer fails within 25 s. CONTROL=1 sets a limit of 200. Requires the version 1 controller `pids`.
"""

import base64
import os
import re
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until
from s3_server import S3Server

THREAD_LIMIT = 200 if IS_CONTROL else int(os.environ.get("THREAD_LIMIT", 32))
CONSUMER_COUNT = int(os.environ.get("CONSUMER_COUNT", 4))
REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 1))
LATENCY_S = float(os.environ.get("LATENCY_S", 2.5))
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


def append_records(cluster, size_mib):
    text = base64.encodebytes(os.urandom(size_mib << 20)).decode()
    cluster.run_checked("append", input_text=text)


def has_freed_segments(cluster, server):
    if sum(map(len, list(server.objects.values()))) < 30 << 20:
        return False
    statuses = cluster.list_replica_statuses()
    return all(status["history"]["local_bytes"] < 20 << 20 for status in statuses)


def read_slow_archive(cluster, server):
    cluster.wait_until_ready()
    append_records(cluster, 40)
    if not wait_until(lambda: has_freed_segments(cluster, server), 40):
        raise SetupError("the replicas have freed no segment")

    def delay_call(method, key, execute_call):
        time.sleep(LATENCY_S if method == "GET" else 0)
        return execute_call()

    server.intercept_call = delay_call
    paths = [cluster.directory / f"consumer-{index}" for index in range(CONSUMER_COUNT)]
    consumers = [cluster.spawn_command("tail", stdout=path.open("w")) for path in paths]
    time.sleep(25)
    print("bytes of output:", [path.stat().st_size for path in paths])
    if any(path.stat().st_size > 40 << 20 for path in paths):
        raise SetupError("a consumer has not needed the archive")
    failed_paths = [path for path, process in zip(paths, consumers, strict=True) if process.poll()]
    if failed_paths:
        error = failed_paths[0].read_text().splitlines()[-1]
        raise ProductFault(f"{len(failed_paths)} of {CONSUMER_COUNT} consumers failed: {error}")


def run_scenario(directory):
    server, groups = S3Server(7390), []
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    url = server.get_url("archive")
    cluster.create_files(REPLICA_COUNT, SETTINGS, "--archive", url, "--local-budget-mib", 16)
    try:
        groups.extend(
            start_limited_replica(cluster, replica_id) for replica_id in range(REPLICA_COUNT)
        )
        read_slow_archive(cluster, server)
    finally:
        cluster.kill_replicas()
        for group in groups:
            group.rmdir()


run_script(run_scenario)
