"""A lost archive is replaced while the replicas run, and after they have freed segments.

The objects of the last backup are copied only once a replica has missed them. Expected: the replicas upload the later segments without
waiting for the scrubber, and then report a complete archive. With CONTROL=1 the archive is not lost, and is only marked again.
"""

import json
import os
import re
import shutil

from support import IS_CONTROL, ProductFault, SetupError, create_cluster, run_script, wait_until

# The scrubber needs about as long for this history as it needs at its default rate for one of 32 GiB.
SETTINGS = """
[protocol]
checkpoint_interval_bytes = 600000
scrub_bytes_per_s = 1024
[storage]
segment_size_mib = 1
log_retention_mib = 0
"""
TIMEOUT_S = 120


def append_records(cluster, batch_count):
    records = []
    for _ in range(batch_count):
        batch = [os.urandom(500).hex() for _ in range(500)]
        cluster.run_checked("append", input_text="\n".join(batch) + "\n")
        records += batch
    return records


def save_checkpoint(cluster):
    """Waits until the replica 0 has saved a checkpoint with all of its records."""

    def get_status():
        return json.loads(cluster.run_command("status", "--json").stdout)["replicas"][0]["status"]

    def has_checkpoint():
        status = get_status()
        return status and status["checkpoint"]["head"]["op"] >= last_op

    last_op = wait_until(get_status, TIMEOUT_S, 0.3)["applied_op"]
    # This removes no record, and requests a checkpoint.
    cluster.run_checked("trim", "--before-op", 1)
    if not wait_until(has_checkpoint, TIMEOUT_S, 0.3):
        raise SetupError(f"no checkpoint has op {last_op}")


def has_all_copies(cluster):
    text = cluster.run_command("status").stdout
    return re.search(
        r"the history has (.*); \1 are in the archive, and 3 of 3 ", text
    ) and not re.search("yet to copy|missing or damaged|archive fails", text)


def list_objects(archive):
    return {path.name for path in archive.glob("*/*/*/*") if "#" not in path.name}


def run_scenario(work_directory):
    cluster = create_cluster(work_directory / "cluster", "vsrlog")
    archive, backups = work_directory / "archive", work_directory / "backups"
    cluster.create_files(3, SETTINGS, "--archive", archive, "--local-budget-mib", 4)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    records = append_records(cluster, 14)
    # The backup must have each segment that the replicas will free, and it has only those of a saved checkpoint.
    save_checkpoint(cluster)
    cluster.run_checked("backup", "create", backups, "--replica", 0)
    records += append_records(cluster, 5)
    if not wait_until(lambda: has_all_copies(cluster), TIMEOUT_S, 0.3):
        raise SetupError(cluster.run_checked("status"))
    expected = list_objects(archive)
    if expected <= {path.name for path in backups.glob("history/*/*/*")}:
        raise SetupError("the backup has every segment, so the replicas need not upload one")

    if not IS_CONTROL:
        archive.rename(work_directory / "lost")
        archive.mkdir()
    cluster.run_checked("mark-archive")
    if not IS_CONTROL and not wait_until(lambda: not has_all_copies(cluster), TIMEOUT_S, 0.3):
        raise ProductFault("status counts the objects of the lost archive")
    (prefix,) = archive.iterdir()
    shutil.copytree(backups / "history", prefix, dirs_exist_ok=True)
    if not wait_until(
        lambda: list_objects(archive) >= expected and has_all_copies(cluster), TIMEOUT_S, 0.3
    ):
        missing_count = len(expected - list_objects(archive))
        raise ProductFault(
            f"the archive lacks {missing_count} objects: {cluster.run_checked('status')}"
        )
    if (actual := cluster.run_checked("tail").split()) != records:
        raise ProductFault(f"tail returns {len(actual)} of {len(records)} records")


run_script(run_scenario)
