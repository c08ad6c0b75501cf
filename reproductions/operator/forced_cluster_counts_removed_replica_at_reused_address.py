"""`force-new-cluster` must not count a removed replica's directory for the voter that has its id
and its address.

A standby fails and is removed. An operator with an earlier copy of `cluster.toml` replaces a
voter, and reuses the standby's address, zone and id. The log then trims the removal. After the
loss of two disks, the command gets a lagging voter's directory and that of the removed standby.
With CONTROL=1, the operator has the current file, so no id is reused.
"""

import os
import shutil

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

SETTINGS = "[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 1\nlog_retention_mib = 1"


def run_scenario(directory, first_binary=None):
    """`first_binary` replaces the current release until the loss of the disks."""
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.binary = first_binary or cluster.binary
    cluster.create_files(3, SETTINGS)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("append", "first")
    earlier_text = cluster.config_path.read_text()
    address = cluster.get_address(11)
    standby_id = cluster.complete_member_command("add", address, "--zone", "2", "--standby")
    cluster.kill_replicas(standby_id)
    cluster.run_checked("member", "remove", standby_id)
    # The command cannot erase the disk of a machine that is down.
    removed_directory = directory / "removed"
    (cluster.directory / f"replica-{standby_id}").rename(removed_directory)
    if not IS_CONTROL:
        cluster.config_path.write_text(earlier_text)
        for path in (cluster.directory / "certificates").glob(f"replica-{standby_id}.*"):
            path.unlink()
    voter_id = cluster.complete_member_command("replace", "2", address)
    cluster.wait_until_ready()
    for _ in range(8):
        records = "".join(f"{os.urandom(500).hex()}\n" for _ in range(2_000))
        cluster.run_checked("append", input_text=records)
    if not wait_until(
        lambda: len({status["synced_op"] for status in cluster.list_replica_statuses()}) == 1, 30
    ):
        raise SetupError("the replicas have different logs")
    cluster.kill_replicas(1)
    cluster.run_checked("append", "last")
    cluster.kill_replicas()
    for replica_id in (0, voter_id):
        shutil.rmtree(cluster.directory / f"replica-{replica_id}")

    cluster.use_current_release()
    forced = Cluster(directory / "forced", "vsrlog", cluster.base_port)
    result = cluster.run_command(
        "force-new-cluster",
        forced.directory,
        f"--data-directory={cluster.directory}/replica-1",
        f"--data-directory={removed_directory}",
        f"--replica={cluster.get_address(20)}",
    )
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        if "--accept-loss-after-op" not in result.stderr:
            raise SetupError(result.stderr)
        return
    forced.start_replicas(0)
    forced.wait_until_ready()
    if forced.run_checked("tail").split()[-1] != "last":
        raise ProductFault("the command needed no --accept-loss-after-op, and lost the last record")


if __name__ == "__main__":
    run_script(run_scenario)
