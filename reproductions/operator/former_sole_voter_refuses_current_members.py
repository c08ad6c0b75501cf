"""A former sole voter on an old disk image must not serve while the current members reach it.

1. Release 0.2.0 shrinks a cluster from three voters to replica 0, which is then upgraded.
   With CONTROL=1, the current release shrinks it, so the keys of replicas 1 and 2 are recorded.
2. An image of replica 0 is taken, with its cluster.toml.
3. `member add` adds the same two machines again, and a record is committed. The operator's
   cluster.toml has no `is_removed`,
   so they get their former ids, as any new member does once 15 ids are used.
4. Replica 0 boots from the image, without a restart record. Replicas 1 and 2 run and can reach it.
Expected: a client of replica 0 reads the committed record, and its append is not lost.
"""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")


def run_scenario(directory):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as runtime_directory:
        restore_image(directory, Path(runtime_directory))


def restore_image(directory, runtime_directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    if not IS_CONTROL:
        cluster.binary = OLD_BINARY
    cluster.create_files(3, f'[storage]\nruntime_directory = "{runtime_directory}"')
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("append", "first")
    first_config = cluster.config_path.read_text()
    cluster.run_checked("member", "remove", 1, 2, "--allow-single-point-of-failure")
    cluster.stop_replicas()
    for replica_id in [1, 2]:
        shutil.rmtree(cluster.directory / f"replica-{replica_id}")
    cluster.use_current_release()
    cluster.start_replicas(0)
    cluster.wait_until_ready()

    cluster.stop_replicas(0)
    data_directory, image_directory = cluster.directory / "replica-0", directory / "image"
    subprocess.run(["cp", "--archive", data_directory, image_directory], check=True)
    image_config_path = cluster.directory / "image.toml"
    shutil.copy(cluster.config_path, image_config_path)
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    cluster.config_path.write_text(first_config)
    for port_offset in [1, 2]:
        address = cluster.get_address(port_offset)
        cluster.complete_member_command("add", address, "--allow-single-point-of-failure")
    cluster.wait_until_ready()
    cluster.run_checked("append", "second")

    cluster.kill_replicas(0)
    shutil.rmtree(data_directory)
    image_directory.rename(data_directory)
    # A reboot deletes the restart record. The other replicas do not restart, so they need none.
    for path in runtime_directory.iterdir():
        path.unlink()
    cluster.start_replicas(0, config_path=image_config_path)
    time.sleep(5)
    records = cluster.run_checked("tail", config_path=image_config_path).split()
    cluster.run_checked("append", "third", config_path=image_config_path)
    log = cluster.read_log(0)[-1500:]
    cluster.kill_replicas(0)
    final_records = cluster.run_checked("tail").split()
    if "second" not in records or "third" not in final_records:
        raise ProductFault(
            f"a client of replica 0 read {records}, and appended 'third'; "
            f"the cluster has {final_records}\n{log}"
        )


run_script(run_scenario)
