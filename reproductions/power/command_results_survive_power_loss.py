"""The power fails after each operator command has reported success. No file may change, return or disappear.

`backup prune` is also killed after some of its deletions, and repeated. CONTROL=1 does not cut the power.
"""

import hashlib
import shutil

from power_cluster import IS_CONTROL, Cluster, ProductFault, run_script, sync_path, wait_until


def read_files(directory):
    """Returns the hash of each file, and False for each directory.

    It omits a backup's lock file and the reserve, which have no content and are created again.
    """
    return {
        str(path.relative_to(directory)): path.is_file()
        and hashlib.sha256(path.read_bytes()).digest()
        for path in directory.rglob("*")
        if not {"lock", "reserve"} & set(path.parts[-2:])
    }


def run_before_power_loss(cluster, disk, *arguments):
    cluster.run_command(*arguments)
    directory = cluster.file_system.get_disk_path(disk)
    expected = read_files(directory)
    if not IS_CONTROL:
        cluster.file_system.cycle_power([disk])
    if changes := expected.items() ^ read_files(directory).items():
        command = " ".join(map(str, arguments[:2]))
        raise ProductFault(
            f"a power loss after `{command}` changed {sorted({name for name, _ in changes})}"
        )


def create_backups(cluster, backups):
    """Creates two backups, of which only the first has some trimmed records."""
    from vsrlog import LogClient

    with LogClient.connect(str(cluster.config_path), operator=True, timeout=60) as client:

        def has_checkpoint_after(op):
            client.append(b"x" * 300_000)
            return cluster.get_metrics(0).get("checkpoint_op", 0) > op

        for _ in range(2):
            client.trim(client.append(b"first").op)
            op = client.append(b"last").op
            if not wait_until(lambda op=op: has_checkpoint_after(op), 60):
                raise RuntimeError("no checkpoint within 60 s")
            run_before_power_loss(cluster, "backups", "backup", "create", backups, "--replica", 0)


def check_killed_prunes(cluster, backups):
    """Kills a prune at each of its calls that follow a deletion, until one finishes."""
    file_system, copy = cluster.file_system, backups.with_name("copy")
    for call_index in range(1, 30):
        shutil.copytree(backups, copy)
        for path in [copy.parent, copy, *copy.rglob("*")]:
            sync_path(path)
        file_system.send_command("arm", 0, call_index, "^unlink", "backups")
        cluster.run_command("backup", "prune", copy, "--keep", 1, is_required=False, disk="backups")
        was_killed = file_system.send_command("disarm")
        run_before_power_loss(cluster, "backups", "backup", "prune", copy, "--keep", 1)
        shutil.rmtree(copy)
        sync_path(copy.parent)
        if not was_killed:
            break
    if call_index == 1:
        raise RuntimeError("the prune deleted nothing")


def check_commands(file_system):
    backups = file_system.get_disk_path("backups") / "nested/backups"
    archive = file_system.get_disk_path("archive") / "existing"
    with Cluster(file_system, "vsrlog", 1, "first", "existing/nested/cluster") as cluster:
        # The operator has created these, and nothing has synced their names.
        for path in backups, archive, cluster.directory.parent.parent:
            path.mkdir(parents=True)
        run_before_power_loss(cluster, "first", "init", cluster.directory, *cluster.locations)
        cluster.start_replicas()
        cluster.wait_until_ready()
        create_backups(cluster, backups)
        cluster.stop_replicas()
        check_killed_prunes(cluster, backups)
        run_before_power_loss(cluster, "backups", "backup", "prune", backups, "--keep", 1)

        source = f"--data-directory={cluster.get_data_directory(0)}"
        for command, *arguments in (
            ("restore", backups),
            ("force-new-cluster", "--timeout-ms=500", source),
        ):
            directory = file_system.get_disk_path(command) / "existing"
            directory.mkdir()
            run_before_power_loss(
                cluster, command, command, *arguments, directory, *cluster.locations
            )

        file_system.cycle_power(["first"])
        output_directory = cluster.directory / "billing/certificates"
        for arguments in (
            ["issue", "--client", "billing", "--output-directory", output_directory],
            ["add-authority"],
            ["renew", "--force"],
            ["remove-old-authority", "--force"],
        ):
            run_before_power_loss(cluster, "first", "certificate", *arguments)

        with cluster.config_path.open("a") as config_file:
            config_file.write(f'[archive]\nurl = "{archive}"\nlocal_budget_mib = 1\n')
        run_before_power_loss(cluster, "archive", "mark-archive")
    return "expected no change after any command, and there was none"


run_script(check_commands)
