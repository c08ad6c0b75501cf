"""A replica must restart after an operator in its group has changed the membership.

`cluster.toml` belongs to the service user, and has mode 0660. The operator has that user's group as a supplementary one.
With CONTROL=1, it is the operator's primary group.
"""

import subprocess

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, spawn_process

SERVICE_USER_ID, OPERATOR_USER_ID = 61_000, 61_001


def start_replica(cluster, replica_id):
    with (cluster.directory / f"replica-{replica_id}.log").open("a") as log_file:
        cluster.replicas[replica_id] = spawn_process(
            [cluster.binary, "start", "--replica", replica_id],
            env=cluster.get_environment(),
            stdout=log_file,
            stderr=subprocess.STDOUT,
            user=SERVICE_USER_ID,
            group=SERVICE_USER_ID,
            extra_groups=[],
        )


def run_scenario(directory):
    for path in [directory, directory.parent]:
        path.chmod(0o755)
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.create_files(4, "", "--zone-count", 4)
    owner = f"{SERVICE_USER_ID}:{SERVICE_USER_ID}"
    subprocess.run(["chown", "--recursive", owner, cluster.directory], check=True)
    cluster.directory.chmod(0o770)
    cluster.config_path.chmod(0o660)
    (cluster.directory / "certificates" / "operator.key").chmod(0o640)
    for replica_id in range(4):
        start_replica(cluster, replica_id)
    cluster.wait_until_ready()

    result = subprocess.run(
        [cluster.binary, "member", "remove", "3", "--allow-fewer-copies", "--timeout-ms", "30000"],
        env=cluster.get_environment(),
        capture_output=True,
        text=True,
        timeout=90,
        user=OPERATOR_USER_ID,
        group=SERVICE_USER_ID if IS_CONTROL else OPERATOR_USER_ID,
        extra_groups=[SERVICE_USER_ID],
    )
    if result.returncode != 0:
        raise SetupError(f"member remove: {result.stderr}")
    cluster.kill_replicas(0)
    start_replica(cluster, 0)
    if cluster.run_command("status", "--wait-s", 20).returncode != 0:
        status = cluster.config_path.stat()
        raise ProductFault(
            f"cluster.toml belongs to {status.st_uid}:{status.st_gid}, expected the group "
            f"{SERVICE_USER_ID}; replica 0 logged: {cluster.read_log(0).splitlines()[-1]}"
        )


run_script(run_scenario)
