"""An upgraded backup must count the archived history while its primary runs release 0.2.0.

The trigger is a marker that this release's `mark-archive` wrote. CONTROL=1 keeps the marker of 0.2.0.
"""

from pathlib import Path
from typing import Any

from archive_fixture import SETTINGS, append_records, has_freed_history
from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    create_cluster,
    run_script,
    wait_until,
)

SETUP_TIMEOUT_S = 180


def list_backups(cluster: Cluster) -> list[int]:
    statuses = [row["status"] or {} for row in cluster.get_status()["replicas"]]
    return [replica for replica, status in enumerate(statuses) if status.get("role") == "backup"]


def get_history(cluster: Cluster, replica: int) -> dict[str, Any]:
    return (cluster.get_status()["replicas"][replica]["status"] or {}).get("history") or {}


def check_upgraded_backup(work_directory: Path) -> None:
    cluster = create_cluster(work_directory / "c", "vsrlog", "e037aad9")
    cluster.environment["VSRLOG_TIMEOUT_MS"] = "80000"
    archive = work_directory / "archive"
    cluster.create_files(3, SETTINGS, "--archive", archive, "--local-budget-mib", 2)
    if not IS_CONTROL:
        next(archive.glob("*/marker")).unlink()
        create_cluster(cluster.directory, "vsrlog").run_checked("mark-archive")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready(SETUP_TIMEOUT_S)
    append_records(cluster, 8)
    if not wait_until(lambda: has_freed_history(cluster), SETUP_TIMEOUT_S, 0.3):
        raise SetupError(cluster.run_command("status").stdout)
    replica = wait_until(lambda: list_backups(cluster), SETUP_TIMEOUT_S)[-1]
    cluster.stop_replicas(replica)
    cluster.use_current_release()
    cluster.start_replicas(replica)
    cluster.wait_until_ready(SETUP_TIMEOUT_S)

    def has_counted_archive() -> bool:
        history = get_history(cluster, replica)
        return bool(history.get("archived_bytes")) and history["missing_bytes"] == 0

    if not wait_until(has_counted_archive, 10, 0.3):
        raise ProductFault(f"the history of replica {replica} is {get_history(cluster, replica)}")


run_script(check_upgraded_backup)
