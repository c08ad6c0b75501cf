"""An upgrade from release 0.2.0 must not take a shared directory archive from the other replicas.

Each replica has its own user and group id, as `useradd --system` gives on three machines. They share an archive with mode
0777 and a umask of 0. After the upgrade, replica 0 stops, and a client reads the log from the other two.
With CONTROL=1, the replicas restart with release 0.2.0.
"""

import os
import subprocess
from pathlib import Path

from cluster_support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    run_script,
    spawn_process,
    wait_until,
)

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")
SETTINGS = "[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 1\nlog_retention_mib = 1"
FIRST_USER_ID = 61_000


def start_replica(cluster, replica_id):
    user_id = FIRST_USER_ID + replica_id
    with (cluster.directory / f"replica-{replica_id}.log").open("a") as log_file:
        cluster.replicas[replica_id] = spawn_process(
            [cluster.binary, "start", "--replica", replica_id],
            env=cluster.get_environment(),
            stdout=log_file,
            stderr=subprocess.STDOUT,
            user=user_id,
            group=user_id,
            extra_groups=[],
        )


def append_records(cluster):
    text = "".join(f"{os.urandom(500).hex()}\n" for _ in range(6_000))
    cluster.run_checked("append", input_text=text)
    return text


def change_owner(user_id, *paths):
    subprocess.run(["chown", "--recursive", f"{user_id}:{user_id}", *paths], check=True)


def run_scenario(directory):
    os.umask(0)
    for path in [directory, directory.parent]:
        path.chmod(0o755)
    archive = directory / "archive"
    archive.mkdir()
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.binary = OLD_BINARY
    cluster.create_files(3, SETTINGS, "--archive", archive, "--local-budget-mib", 1)
    # The user of replica 0 has run `init`.
    change_owner(FIRST_USER_ID, archive, cluster.directory)
    for replica_id in range(3):
        name = f"replica-{replica_id}"
        key_path = cluster.directory / "certificates" / f"{name}.key"
        change_owner(FIRST_USER_ID + replica_id, cluster.directory / name, key_path)
        start_replica(cluster, replica_id)
    cluster.wait_until_ready()
    expected = append_records(cluster)
    cluster.move_primary(1)
    expected += append_records(cluster)
    if not wait_until(lambda: not list(cluster.directory.glob("*/history/*/000000000000")), 30):
        raise SetupError("the replicas have not freed segment 0")

    cluster.stop_replicas()
    if not IS_CONTROL:
        cluster.use_current_release()
    for replica_id in range(3):
        start_replica(cluster, replica_id)
    cluster.wait_until_ready()
    expected += append_records(cluster)
    cluster.stop_replicas(0)
    result = cluster.run_command("tail", "--timeout-ms", 20_000)
    if result.stdout != expected:
        print(cluster.run_command("status").stdout)
        mode = next(archive.iterdir()).stat().st_mode & 0o777
        raise ProductFault(
            f"the cluster's directory in the archive has mode {mode:o}, and `tail` read "
            f"{len(result.stdout)} of {len(expected)} bytes: {result.stderr}"
        )


run_script(run_scenario)
