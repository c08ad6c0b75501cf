"""`restore` writes the history to a directory archive before it restricts that directory, so other users can read it meanwhile, and after a kill.

CONTROL=1 lets the restore finish.
"""

import glob
import os
import subprocess
import time

from holds_support import (
    IS_CONTROL,
    STORAGE_SETTINGS,
    Cluster,
    report_failure,
    report_setup_error,
    run_reproduction,
)

SECRET = "secret-record"


def main():
    os.umask(0o022)
    cluster = Cluster(
        7400,
        f"{STORAGE_SETTINGS}checkpoint_interval_mib = 16\n",
        program="vsrlog",
        replica_count=1,
        budget_mib=64,
    )
    directory = cluster.work_directory
    os.chmod(directory, 0o755)
    cluster.start_replicas()
    records = "".join(f"{SECRET}-{os.urandom(2000).hex()}\n" for _ in range(10000))
    for _ in range(4):
        subprocess.run(
            [cluster.binary, "append"],
            input=records,
            text=True,
            env=cluster.get_environment("commands"),
            check=True,
            capture_output=True,
        )
    time.sleep(8)
    cluster.run_checked("backup", "create", "--replica", 0, f"{directory}/backup")
    cluster.kill_replicas()
    existing_paths = set(glob.glob(f"{directory}/archive/*"))
    restore = subprocess.Popen(
        [cluster.binary, "restore", f"{directory}/backup", f"{directory}/restored"],
        env=cluster.get_environment("commands"),
        stdout=subprocess.DEVNULL,
    )

    def list_new_objects():
        prefixes = set(glob.glob(f"{directory}/archive/*")) - existing_paths
        return [
            path
            for prefix in prefixes
            for path in glob.glob(f"{prefix}/**", recursive=True)
            if "#" not in path and os.path.isfile(path) and os.path.getsize(path)
        ]

    while restore.poll() is None and (IS_CONTROL or not list_new_objects()):
        time.sleep(0.001)
    restore.kill()
    restore.wait()
    if not (paths := list_new_objects()):
        report_setup_error("the restore wrote no object to the archive")
    with open(paths[0], "rb") as file:
        if SECRET.encode() not in file.read():
            report_setup_error("the object has no record")
    archive_directory = f"{directory}/archive"
    result = subprocess.run(
        ["grep", "-c", "-a", SECRET, os.path.relpath(paths[0], archive_directory)],
        cwd=archive_directory,
        user=65534,
        group=65534,
        extra_groups=[],
        capture_output=True,
    )
    if result.returncode == 0:
        report_failure(
            f"the user nobody read records from the archive of the restored cluster; restore exited with {restore.returncode}"
        )
    return "other users cannot read the archive"


run_reproduction(main)
