"""Reads and `trim` must work on a full disk, also if the migration of a 0.1.0 log has filled it.

1. One replica of 0.1.0 runs at its retention of 160 MiB, and its file system has 60 MiB free.
   CONTROL=1 writes the same records with the new binary.
2. It starts with the new binary, and takes appends, which may fail because the disk is full.
3. The operator reads the bounds, and trims every record.
Expected: an append succeeds within 40 s. A start that is refused, and leaves the directory usable by 0.1.0,
is accepted too.

It runs in a mount namespace of its own, and requires root.
"""

import os
import shutil
import subprocess
import sys
import time

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, find_binary, run_script

RETENTION_MIB, FREE_MIB, LOAD_MB = 160, 60, 50
SETTINGS = "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 8\nlog_retention_mib = 8"


def append_records(cluster, size_mb):
    for _ in range(size_mb // 50):
        result = cluster.run_command(
            "append", "--timeout-ms", 30_000, input_text=("x" * 100_000 + "\n") * 500
        )
        if result.returncode != 0:
            return result.stderr.strip()


def upgrade_replica(cluster, data_directory):
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    cluster.run_checked("retention", "--max-mib", RETENTION_MIB)
    if error := append_records(cluster, RETENTION_MIB * 11 // 10 + 50):
        raise SetupError(error)
    time.sleep(5)
    cluster.stop_replicas()
    size_mib = (shutil.disk_usage(data_directory).used >> 20) + FREE_MIB
    subprocess.run(["mount", "-o", f"remount,size={size_mib}m", data_directory], check=True)
    cluster.use_current_release()
    cluster.start_replicas(0)
    print(cluster.run_command("status", "--wait-s", 20).stdout, end="")
    if cluster.replicas[0].poll():
        cluster.binary = find_binary("vsrlog", is_old=True)
        cluster.start_replicas(0)
    print("load:", append_records(cluster, LOAD_MB) or "appended")
    bounds = cluster.run_command("retention", "--timeout-ms", 40_000)
    if bounds.returncode != 0:
        raise ProductFault(f"a read fails: {bounds.stderr}{cluster.read_log(0).splitlines()[-1]}")
    trim = cluster.run_command(
        "trim",
        "--before-op",
        int(bounds.stdout.splitlines()[1].split()[-1]) + 1,
        "--timeout-ms",
        20_000,
    )
    print("trim:", trim.stdout.splitlines()[:3], trim.stderr)
    result = cluster.run_command("append", "record", "--timeout-ms", 40_000)
    if result.returncode != 0:
        raise ProductFault(f"after the trim: {result.stderr}{cluster.read_log(0).splitlines()[-1]}")


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "vsrlog", 25680, is_old=not IS_CONTROL)
    cluster.create_files(1, SETTINGS)
    data_directory = cluster.directory / "replica-0"
    initial_directory = data_directory.rename(work_directory / "initial")
    data_directory.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={2 * RETENTION_MIB}m", "tmpfs", data_directory],
        check=True,
    )
    try:
        shutil.copytree(initial_directory, data_directory, dirs_exist_ok=True)
        upgrade_replica(cluster, data_directory)
    finally:
        cluster.kill_replicas()
        subprocess.run(["umount", data_directory])


if os.readlink("/proc/self/ns/mnt") == os.readlink(f"/proc/{os.getppid()}/ns/mnt"):
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run_script(run_scenario)
