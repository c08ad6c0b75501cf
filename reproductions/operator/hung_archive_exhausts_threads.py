"""A hung directory archive must not stop reads of local records under a documented thread limit.

Three replicas run as three unprivileged users of one group with RLIMIT_NPROC = THREAD_LIMIT (32, which the manual requires).
The archive hangs while consumers ask for archived records. After they have given up, a consumer reads the newest
records, which are on every disk. CONTROL=1 omits the thread limit.
"""

import base64
import collections
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

from cluster_support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    run_script,
    spawn_process,
    wait_until,
)

THREAD_LIMIT = int(os.environ.get("THREAD_LIMIT", 32))
FIRST_USER_ID = 61000 + int(time.time() * 10) % 900 * 3
SETTINGS = "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 4\nlog_retention_mib = 4\nmemory_limit_mib = 1024"


def start_limited_replica(cluster, replica_id):
    user_id = FIRST_USER_ID + replica_id
    paths = [
        cluster.directory / f"replica-{replica_id}",
        cluster.directory / f"certificates/replica-{replica_id}.key",
    ]
    subprocess.run(["chown", "-R", str(user_id), *paths], check=True)
    set_limit = (
        None
        if IS_CONTROL
        else lambda: resource.setrlimit(resource.RLIMIT_NPROC, (THREAD_LIMIT, THREAD_LIMIT))
    )
    with (cluster.directory / f"replica-{replica_id}.log").open("a") as log_file:
        cluster.replicas[replica_id] = cluster.spawn_command(
            "start",
            "--replica",
            replica_id,
            stdout=log_file,
            user=user_id,
            group=FIRST_USER_ID,
            extra_groups=[],
            preexec_fn=set_limit,
        )


def count_threads(process):
    return collections.Counter(
        (path / "comm").read_text().strip() for path in Path(f"/proc/{process.pid}/task").iterdir()
    )


def append_records(cluster, size_mib):
    cluster.run_checked(
        "append", input_text=base64.encodebytes(os.urandom(size_mib << 20)).decode()
    )


def run_scenario(directory):
    os.umask(0)
    for path in [directory, directory.parent]:
        path.chmod(0o755)
    archive = directory / "archive"
    archive.mkdir()
    os.chown(archive, -1, FIRST_USER_ID)
    archive.chmod(0o2770)
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.create_files(3, SETTINGS, "--archive", archive, "--local-budget-mib", 16)
    for replica_id in range(3):
        start_limited_replica(cluster, replica_id)
    cluster.wait_until_ready()
    append_records(cluster, 40)
    if not wait_until(
        lambda: all(
            status["history"]["local_bytes"] < 20 << 20
            for status in cluster.list_replica_statuses()
        ),
        30,
    ):
        raise SetupError("the replicas have freed no segment")
    script = Path(__file__).absolute().with_name("hung_file_system.py")
    server = spawn_process([sys.executable, script, archive], stdout=subprocess.PIPE)
    if not server.stdout.readline():
        raise SetupError("FUSE is not available")
    try:
        readers = [
            cluster.spawn_command("tail", "--timeout-ms", 20_000, stdout=subprocess.DEVNULL)
            for _ in range(9)
        ]
        time.sleep(20)
        for reader in readers:
            reader.kill()

        def has_only_hung_spare_threads():
            counts = [count_threads(process) for process in cluster.replicas.values()]
            return all(
                count.total() >= THREAD_LIMIT and not any("query" in name for name in count)
                for count in counts
            )

        # The archive worker repeats its calls, and each takes the place of a thread that has ended.
        for _ in range(2):
            wait_until(has_only_hung_spare_threads, 150, 1)
            time.sleep(15)
        print(
            "threads, and those of the archive:",
            [
                (count.total(), count["vsr-objects"])
                for count in map(count_threads, cluster.replicas.values())
            ],
        )
        append_records(cluster, 12)
        result = cluster.run_command("tail", "-n", 150_000, "--timeout-ms", 20_000)
        print(cluster.run_command("status").stdout.splitlines()[-1])
        if result.returncode:
            raise ProductFault(f"the read of local records failed: {result.stderr.strip()}")
    finally:
        server.kill()
        subprocess.run(["umount", "-l", "-c", archive], check=True)


run_script(run_scenario)
