"""The scenario of a sole replica that is backed up before and after a return to a snapshot of its disk."""

import os
import shutil

from support import IS_CONTROL, ProductFault, create_cluster

RELEASE = os.environ.get("RELEASE", "current")
GAP_SETTINGS = """
[protocol]
checkpoint_interval_bytes = 600000
[storage]
segment_size_mib = 1
log_retention_mib = 0
"""


def check_backup_after_rollback(work_directory, has_gap=False, options=()):
    """With `has_gap`, the backups start after the rolled back op. `options` are those of the last `backup create`."""
    cluster = create_cluster(work_directory / "old", "vsrlog", RELEASE)
    backups, snapshot = work_directory / "backups", work_directory / "snapshot"
    data_directory = cluster.directory / "replica-0"

    def append_records(records):
        cluster.start_replicas(0)
        cluster.wait_until_ready()
        for record in records:
            cluster.run_checked("append", record)

    cluster.create_files(1, GAP_SETTINGS if has_gap else "[storage]\nsegment_size_mib = 1")
    append_records(["first"])
    cluster.stop_replicas()
    shutil.copytree(data_directory, snapshot)
    append_records([f"before-rollback-{index}" for index in range(8)])
    if has_gap:
        for _ in range(8):
            lines = "".join(os.urandom(500).hex() + "\n" for _ in range(500))
            cluster.run_checked("append", input_text=lines)
    cluster.run_checked("backup", "create", backups, "--replica", 0)
    cluster.stop_replicas()
    if not IS_CONTROL:
        shutil.rmtree(data_directory)
        snapshot.rename(data_directory)
    append_records(["after-rollback"])
    expected = cluster.run_checked("tail").split()
    result = cluster.run_command("backup", "create", backups, "--replica", 0, *options)
    print(result.stdout, result.stderr)
    if result.returncode != 0 and not IS_CONTROL:
        if "new location" not in result.stderr:
            raise ProductFault(f"backup create names no remedy: {result.stderr}")
        return
    cluster.run_checked("backup", "verify", backups)
    cluster.stop_replicas()
    restored = create_cluster(work_directory / "new", "vsrlog", RELEASE)
    cluster.run_checked("restore", backups, restored.directory)
    restored.start_replicas(0)
    restored.wait_until_ready()
    if (actual := restored.run_checked("tail").split()) != expected:
        raise ProductFault(
            f"backup create exited with 0 while the log ended with {expected[-1]}, but the restored log ends with {actual[-1][:40]}"
        )
