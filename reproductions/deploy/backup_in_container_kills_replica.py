"""`backup create` in a replica's container must not make the kernel kill that replica.

In the StatefulSet, only the replica's pod mounts its volume, so a backup runs in the replica's control group.

1. Start one replica of the plain log in a control group with MEMORY_LIMIT_MIB.
2. Append 500 MB, which fill its buffers, and then 8 MB/s.
3. Run `backup create` in the same control group, while the load continues.

Expected: the replica and the backup both survive. CONTROL=1 runs the backup outside the control group.
Requires root, the version 1 memory controller, and 2 GB of disk under $TMPDIR, which must not be tmpfs.
"""

import contextlib
import itertools
import os
import re
import shutil
import subprocess
import threading
import time

import support

MEMORY_LIMIT_MIB = int(os.environ.get("MEMORY_LIMIT_MIB", 512))
BACKUP_COUNT = 3
LINES = ("x" * 999 + "\n") * 1000


def append_continuously(cluster, is_filled):
    program = os.path.join(support.BINARY_DIRECTORY, "vsrlog")
    command = [program, "append", "--config", cluster.directory]
    process = support.start_process(command, stdin=subprocess.PIPE, text=True)
    with contextlib.suppress(BrokenPipeError):
        for size_mb in itertools.count():
            process.stdin.write(LINES)
            if size_mb >= 500:
                is_filled.set()
                time.sleep(1 / 8)


def read_anonymous_mib(cgroup):
    return int(re.search(r"total_rss (\d+)", support.read_file(f"{cgroup}/memory.stat"))[1]) >> 20


def run_backup(cluster, cgroup, prefix):
    """Returns the exit code of a first backup, and the highest anonymous memory of `cgroup` in MiB."""
    location, sizes_mib = support.join_path("backups"), []
    shutil.rmtree(location, ignore_errors=True)
    program = os.path.join(support.BINARY_DIRECTORY, "vsrlog")
    arguments = ["backup", "create", location, "--replica", 0, "--config", cluster.directory]
    process = support.start_process([*prefix, program, *arguments])

    def has_exited():
        sizes_mib.append(read_anonymous_mib(cgroup))
        return process.poll() is not None

    support.wait_until(has_exited, 90, "the backup does not end", interval_s=0.01)
    return process.returncode, max(sizes_mib)


def run_scenario():
    cluster = support.Cluster("--replica-count", 1)
    limit_bytes = MEMORY_LIMIT_MIB << 20
    cgroup, prefix = support.create_cgroup(
        "memory", "replica", {"memory.limit_in_bytes": limit_bytes}
    )
    cluster.prefixes[0] = prefix
    cluster.start_replicas([0])
    is_filled = threading.Event()
    threading.Thread(target=append_continuously, args=(cluster, is_filled), daemon=True).start()
    support.wait_until(is_filled.is_set, 120, "the load is too slow")
    for _ in range(BACKUP_COUNT):
        replica_mib = read_anonymous_mib(cgroup)
        exit_code, peak_mib = run_backup(cluster, cgroup, [] if support.IS_CONTROL else prefix)
        print(f"{replica_mib} MiB before the backup, and {peak_mib} of {limit_bytes >> 20} in it")
        if support.wait_until(lambda: cluster.replicas[0].poll(), 2):
            raise support.ProductFault(f"the replica exited with {cluster.replicas[0].poll()}")
        if exit_code:
            raise support.ProductFault(f"the backup exited with {exit_code}")


support.run_test(run_scenario)
