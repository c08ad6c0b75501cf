"""A lost archive is replaced by the manual's steps, and `status` then counts objects that the new store does not have.

The replicas still have the segments since the last backup, so nothing is lost at that point. The disks are then replaced one at a
time, with a lower `local_budget_mib`, and `status` shows all copies before each step. The new disks do not copy those segments.
With CONTROL=1 the empty store has another URL, which makes the replicas verify it. RELEASE selects the binaries.
"""

import os
import re
import shutil
import time

from support import IS_CONTROL, ProductFault, SetupError, create_cluster, run_script, wait_until

RELEASE = os.environ.get("RELEASE", "current")
# The scrubber needs about as long for this history as it needs at its default rate for one of 4 GiB.
SETTINGS = """
[protocol]
checkpoint_interval_bytes = 600000
scrub_bytes_per_s = 8192
[storage]
segment_size_mib = 1
log_retention_mib = 0
"""


def append_records(cluster, batch_count):
    records = []
    for _ in range(batch_count):
        batch = [os.urandom(500).hex() for _ in range(500)]
        cluster.run_checked("append", input_text="\n".join(batch) + "\n")
        records += batch
    return records


def wait_for_all_copies(cluster):
    def read_summary():
        text = cluster.run_checked("status", "--wait-s", 60)
        match = re.search(r"the history has (.*); \1 are in the archive, and 3 of 3 .*", text)
        return (
            match
            and not re.search("yet to copy|missing or damaged|archive fails", text)
            and match[0]
        )

    if not (summary := wait_until(read_summary, 40, 0.3)):
        raise SetupError(cluster.run_checked("status"))
    return summary


def run_scenario(work_directory):
    cluster = create_cluster(work_directory / "cluster", "vsrlog", RELEASE)
    archive, backups = work_directory / "archive", work_directory / "backups"
    cluster.create_files(3, SETTINGS, "--archive", archive, "--local-budget-mib", 64)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    records = append_records(cluster, 3)
    cluster.run_checked("backup", "create", backups, "--replica", 0)
    records += append_records(cluster, 14)
    time.sleep(2)
    wait_for_all_copies(cluster)

    shutil.rmtree(archive)
    if IS_CONTROL:
        archive = work_directory / "archive2"
        text = cluster.config_path.read_text()
        cluster.config_path.write_text(text.replace('/archive"', '/archive2"'))
    archive.mkdir()
    cluster.run_checked("mark-archive")
    (prefix,) = archive.iterdir()
    shutil.copytree(backups / "history", prefix, dirs_exist_ok=True)
    cluster.stop_replicas()
    cluster.start_replicas(0, 1, 2)
    summary = wait_for_all_copies(cluster)
    stored_mib = sum(path.stat().st_size for path in prefix.glob("*/*/*")) / 2**20
    print(f"status: {summary}\nthe archive has {stored_mib:.1f} MiB")

    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace("local_budget_mib = 64", "local_budget_mib = 1"))
    for replica in range(3):
        cluster.stop_replicas(replica)
        shutil.rmtree(cluster.directory / f"replica-{replica}")
        cluster.start_replicas(replica)
        print(f"after the replacement of disk {replica}: {wait_for_all_copies(cluster)}")
    result = cluster.run_command("tail", "--timeout-ms", 15000)
    if result.stdout.split() != records:
        print(cluster.run_command("status").stdout)
        raise ProductFault(
            f"tail returns {len(result.stdout.split())} of {len(records)} records: {result.stderr}"
        )


run_script(run_scenario)
