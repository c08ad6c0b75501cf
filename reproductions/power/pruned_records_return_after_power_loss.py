"""`backup prune` does not sync its deletions, so trimmed records return to the backup after a power loss. CONTROL=1 syncs first."""

import subprocess

from power_cluster import IS_CONTROL, Cluster, ProductFault, run_script, wait_until

MARKER = b"record that must be erased"


def check_prune(file_system):
    from vsrlog import LogClient

    backups = file_system.get_disk_path("backups") / "backups"

    def list_marked_files():
        return [
            str(path.relative_to(backups))
            for path in backups.rglob("*")
            if path.is_file() and MARKER in path.read_bytes()
        ]

    with Cluster(file_system, "vsrlog", 1) as cluster:
        cluster.initialize_cluster(), cluster.start_replicas()
        with LogClient.connect(str(cluster.config_path), operator=True) as client:

            def create_backup():
                op = client.append(b"last").op
                if not wait_until(
                    lambda: (
                        client.append(b"x" * 300_000)
                        and cluster.get_metrics(0)["checkpoint_op"] > op
                    ),
                    30,
                ):
                    raise RuntimeError("no checkpoint within 30 s")
                cluster.run_command(
                    "backup", "create", backups, "--data-directory", cluster.get_data_directory(0)
                )

            client.append(MARKER), create_backup()
            client.trim(client.append(b"kept").op), create_backup()
        assert list_marked_files(), "the backup must have the record before the prune"
        cluster.run_command("backup", "prune", backups, "--keep", 1)
        assert not list_marked_files(), "the prune must delete the record"
        if IS_CONTROL:
            subprocess.check_call(["sync", "--file-system", backups])
        file_system.cycle_power(["backups"])
        cluster.run_command(
            "backup", "create", backups, "--data-directory", cluster.get_data_directory(0)
        )
        cluster.run_command("backup", "verify", backups)
    if names := list_marked_files():
        raise ProductFault(
            f"expected no trimmed record after a successful prune, but a power loss restored it in {names}"
        )
    return "expected no trimmed record after the prune, and the backup has none"


run_script(check_prune, "ext4")
