"""Backups fill their own volume, and `backup prune` then fails, because it must first write a catalog.

It needs permission to mount. With CONTROL=1 the prune precedes the backups that fill the volume. RELEASE selects the binaries.
"""

import os
import shutil
import subprocess

from support import IS_CONTROL, ProductFault, SetupError, create_cluster, run_script

RELEASE = os.environ.get("RELEASE", "current")
SETTINGS = "[storage]\nsegment_size_mib = 1\nlog_retention_mib = 0"


def fill_and_prune(cluster, volume):
    backups = volume / "backups"
    for _ in range(3):
        records = "".join(os.urandom(500).hex() + "\n" for _ in range(500))
        output = cluster.run_checked("append", input_text=records)
        cluster.run_checked("trim", "--before-op", output.split()[-1].partition(".")[0])
        cluster.run_checked("backup", "create", backups, "--replica", 0)
    size = shutil.disk_usage(volume).used + 8 * 4096
    subprocess.check_call(["mount", "-o", f"remount,size={size}", volume])
    for _ in range(0 if IS_CONTROL else 30):
        cluster.run_checked("append", "record")
        result = cluster.run_command("backup", "create", backups, "--replica", 0)
        if result.returncode != 0:
            print(result.stderr)
            break
    else:
        if not IS_CONTROL:
            raise SetupError("the backups have not filled the volume")
    result = cluster.run_command("backup", "prune", backups, "--keep", 1)
    if result.returncode != 0:
        raise ProductFault(f"prune frees nothing of {size} bytes: {result.stderr}")
    cluster.run_checked("backup", "verify", backups)


def run_scenario(work_directory):
    cluster, volume = create_cluster(work_directory / "c", "vsrlog", RELEASE), work_directory / "v"
    cluster.create_files(1, SETTINGS)
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    volume.mkdir()
    subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", volume])
    try:
        fill_and_prune(cluster, volume)
    finally:
        subprocess.run(["umount", "-l", volume])


run_script(run_scenario)
