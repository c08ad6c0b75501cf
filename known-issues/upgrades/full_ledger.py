"""Fills the disk of an upgraded ledger of release 0.1.0 whose import is pending."""

import contextlib
import shutil
import subprocess

from cluster_support import IS_CONTROL, Cluster, SetupError, create_clock_environment
from old_ledger import BATCH_COUNT, LINKS, submit_batch


def fill_disk(cluster, data_directory):
    arguments = ["transfer", "--timeout-ms", 3000, "--from", 1, "--to", 2, "--amount", 5, *LINKS]
    for index in range(600):
        if index < 20 and shutil.disk_usage(data_directory).free > 4 << 20:
            # The replica may allocate the free space first.
            with contextlib.suppress(OSError):
                (data_directory / f"filler-{index}").write_bytes(b"x" * (3 << 20))
        if "disks are full" in cluster.run_command(*arguments).stderr:
            return
    raise SetupError("the disk is not full after 600 batches")


@contextlib.contextmanager
def create_full_ledger(work_directory):
    """Yields the cluster and the last op that 0.1.0 discarded. CONTROL=1 imports first."""
    cluster = Cluster(work_directory / "cluster", "fernhollow", 21000, is_old=True)
    cluster.environment = create_clock_environment(work_directory, -2 * 86_400)
    cluster.create_files(1, "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 1")
    data_directory = cluster.directory / "replica-0"
    shutil.copytree(data_directory, work_directory / "initial")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", data_directory], check=True)
    try:
        shutil.copytree(work_directory / "initial", data_directory, dirs_exist_ok=True)
        cluster.start_replicas(0)
        cluster.wait_until_ready()
        for account_id in [1, 2]:
            cluster.run_checked("create-account", account_id)
        for _ in range(BATCH_COUNT):
            submit_batch(cluster)
        last_expired_op = cluster.get_status()["commit"]
        cluster.stop_replicas()
        cluster.environment = {}
        cluster.start_replicas(0)
        cluster.wait_until_ready()
        for _ in range(35):
            submit_batch(cluster)
        cluster.stop_replicas()
        cluster.use_current_release()
        config_path = cluster.directory / "replicas.toml"
        config_path.write_text(cluster.config_path.read_text().replace("operator.", "absent."))
        cluster.start_replicas(0, config_path=config_path)
        cluster.wait_until_ready()
        if IS_CONTROL:
            cluster.run_checked("import-log")
        fill_disk(cluster, data_directory)
        yield cluster, last_expired_op
    finally:
        cluster.kill_replicas()
        subprocess.run(["umount", data_directory], check=True)
