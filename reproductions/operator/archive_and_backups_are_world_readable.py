"""Other local users must not be able to read the records in a directory archive or in a backup directory.

The directories exist before their first use, with mode 0755, as a mount point does, and as the manual requires of an
archive. The user nobody then searches them for a record. With CONTROL=1, the commands create the directories.
"""

import os
import subprocess

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

RECORD, NOBODY_ID = "card 4111-1111-1111-1111", 65534


def list_readable_copies(path):
    command = ["grep", "--recursive", "--files-with-matches", "--no-messages", RECORD, path]
    return subprocess.run(
        command, user=NOBODY_ID, group=NOBODY_ID, extra_groups=[], capture_output=True, text=True
    ).stdout.split()


def run_scenario(directory):
    os.umask(0o022)
    for path in [directory, directory.parent]:
        path.chmod(0o755)
    archive, backups = directory / "archive", directory / "backups"
    if not IS_CONTROL:
        archive.mkdir()
        backups.mkdir()
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.create_files(
        1,
        "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 4",
        "--archive",
        archive,
        "--local-budget-mib",
        100,
    )
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    cluster.run_checked("append", input_text=f"{RECORD}\n" * 400_000)
    if not wait_until(
        lambda: (cluster.list_replica_statuses()[0]["history"] or {}).get("archived_bytes"), 30
    ):
        raise SetupError("no segment was archived")
    cluster.run_checked("backup", "create", backups, "--replica", 0)
    counts = {
        path.name: len(list_readable_copies(path)) for path in [cluster.directory, archive, backups]
    }
    if any(counts.values()):
        raise ProductFault(f"the user nobody read the record from so many files: {counts}")


run_script(run_scenario)
