"""Release 0230f188 and the current one must refuse each other, and the current one must name the upgrade step.

It tries a new client, a rolling upgrade, an old client, and the old binary on converted data. None of them may change
the log, and the upgrade by one stop must keep every record. CONTROL=1 performs only that upgrade.
"""

import hashlib
import os
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script, wait_until

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "0230f188" / "vsrlog")
UPGRADE_STEP = "stop all replicas"


def compute_checksums(directory: Path) -> dict[Path, str]:
    paths = filter(Path.is_file, directory.rglob("*"))
    return {path: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


def expect_refusal(cluster: Cluster, expected_text: str, *arguments: object) -> None:
    result = cluster.run_command(*arguments, timeout_s=30)
    if result.returncode != 1 or expected_text not in result.stderr:
        raise ProductFault(f"{arguments} exited with {result.returncode}: {result.stderr}")


def expect_log_text(cluster: Cluster, replica_id: int, *texts: str) -> None:
    def has_line() -> bool:
        lines = cluster.read_log(replica_id).splitlines()
        return any(all(text in line for text in texts) for line in lines)

    if not wait_until(has_line, 60):
        raise ProductFault(f"replica {replica_id} has logged: {cluster.read_log(replica_id)}")


def attempt_rolling_upgrade(cluster: Cluster) -> None:
    cluster.use_current_release()
    expect_refusal(cluster, UPGRADE_STEP, "append", "new-client")
    cluster.stop_replicas(2)
    checksums = compute_checksums(cluster.directory / "replica-2")
    cluster.start_replicas(2)
    expect_log_text(cluster, 2, UPGRADE_STEP)
    cluster.binary = OLD_BINARY
    cluster.run_checked("append", "during")
    cluster.stop_replicas(2)
    if compute_checksums(cluster.directory / "replica-2") != checksums:
        raise ProductFault("the only upgraded replica has changed its directory")
    cluster.start_replicas(2)
    cluster.wait_until_ready()


def attempt_return(cluster: Cluster, backup_directory: Path) -> None:
    cluster.run_checked("backup", "create", backup_directory, "--replica", 0)
    cluster.stop_replicas(2)
    checksums = compute_checksums(cluster.directory / "replica-2")
    cluster.binary = OLD_BINARY
    expect_refusal(cluster, "version 6", "append", "old-client")
    expect_log_text(cluster, 0, "refused", "wire version 5", UPGRADE_STEP)
    expect_refusal(cluster, "format version 5", "start", "--replica", 2)
    expect_refusal(cluster, "format", "restore", backup_directory, f"{backup_directory}-restored")
    if compute_checksums(cluster.directory / "replica-2") != checksums:
        raise ProductFault("the old binary has changed a converted directory")
    cluster.use_current_release()


def run_scenario(directory: Path) -> None:
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.binary = OLD_BINARY
    cluster.create_files(3, "[storage]\nsegment_size_mib = 2")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("append", "before")
    if not IS_CONTROL:
        attempt_rolling_upgrade(cluster)
    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    if not IS_CONTROL:
        attempt_return(cluster, directory / "backups")
    expected = ["before"] if IS_CONTROL else ["before", "during"]
    if (records := cluster.run_checked("tail").split()) != expected:
        raise ProductFault(f"the log has {records}, expected {expected}")


run_script(run_scenario)
