"""A replica never syncs the name of a data directory that exists at its start, so a power loss can remove all acknowledged records.

The operator creates the empty directories, and starts and bootstraps three replicas. CONTROL=1 lets the replicas create them.
This needs a file system that persists a name only at the sync of its parent. It passes with FILE_SYSTEM=ext4 or xfs.
"""

from power_cluster import IS_CONTROL, Cluster, ProductFault, run_script


def check_directories(file_system):
    backups = file_system.get_disk_path("backups") / "backups"
    with Cluster(file_system, "vsrlog", 3) as cluster:
        cluster.initialize_cluster("--in-place")
        paths = [*map(cluster.get_data_directory, cluster.replicas), backups]
        for path in [] if IS_CONTROL else paths:
            path.mkdir()
        (
            cluster.start_replicas(),
            cluster.run_command("bootstrap"),
            cluster.run_command("append", "acknowledged"),
        )
        cluster.run_command("backup", "create", backups, "--data-directory", paths[0])
        cluster.cycle_power(other_disks=["backups"])
        missing_names = [
            str(path.relative_to(file_system.mount_point)) for path in paths if not path.exists()
        ]
        cluster.start_replicas()
        output = cluster.run_command("tail", "--timeout-ms", 8000, is_required=False)[1]
    if missing_names or "acknowledged" not in output:
        raise ProductFault(
            f"expected the record and the backup to survive, but {missing_names} are missing, and tail printed {output!r}"
        )
    return "expected the record and the backup to survive, and they did"


run_script(check_directories)
