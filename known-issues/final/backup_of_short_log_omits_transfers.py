"""A backup must fail or have the transfers that only the log of other replicas has (P114, P109).

All replicas have the same settings. Under 0.1.0, replica 2 gets an empty disk and takes a state
transfer. After the upgrade, with the import still pending, the operator backs up replica 2.
CONTROL=1 backs up replica 0.
"""

import shutil

from cluster_support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    create_clock_environment,
    run_script,
)
from old_ledger import BATCH_COUNT, BATCH_SIZE, submit_batch

SETTINGS = "[storage]\nsegment_size_mib = 1\ncheckpoint_interval_mib = 1\nlog_retention_mib = 4"


def submit_until(cluster, predicate):
    for _ in range(300):
        submit_batch(cluster)
        if all(map(predicate, cluster.list_replica_statuses())):
            return
    raise SetupError("the precondition does not hold after 300 batches")


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "fernhollow", 21000, is_old=True)
    cluster.environment = create_clock_environment(directory, -2 * 86_400)
    cluster.create_files(3, SETTINGS)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    for account_id in [1, 2]:
        cluster.run_checked("create-account", account_id)
    submit_until(cluster, lambda it: it["trimmed_op"] > 0)
    first_op = cluster.get_status()["commit"] + 1
    for _ in range(BATCH_COUNT):
        submit_batch(cluster)
    last_op = cluster.get_status()["commit"]
    cluster.stop_replicas()
    cluster.environment = {}
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    submit_until(cluster, lambda it: it["checkpoint"]["head"]["op"] > last_op + 8)
    cluster.stop_replicas(2)
    shutil.rmtree(cluster.directory / "replica-2")
    (cluster.directory / "replica-2").mkdir()
    cluster.start_replicas(2)
    cluster.wait_until_ready()
    cluster.stop_replicas()

    cluster.use_current_release()
    config_path = cluster.directory / "replicas.toml"
    config_path.write_text(cluster.config_path.read_text().replace("operator.", "absent."))
    cluster.start_replicas(0, 1, 2, config_path=config_path)
    cluster.wait_until_ready()
    print("trimmed ops:", [it["trimmed_op"] for it in cluster.list_replica_statuses()])
    backup = directory / "backup"
    result = cluster.run_command("backup", "create", "--replica", 0 if IS_CONTROL else 2, backup)
    print(result.stdout + result.stderr)
    if result.returncode != 0:
        if "import" not in result.stderr:
            raise SetupError(result.stderr)
        return
    cluster.run_checked("backup", "verify", backup)
    cluster.run_checked("import-log")
    arguments = ["export", "--allow-incomplete", "--from-op", first_op, "--to-op", last_op]
    expected = cluster.run_checked(*arguments).splitlines()
    if len(expected) != BATCH_COUNT * BATCH_SIZE:
        raise SetupError(f"the original cluster exports {len(expected)} transfers")
    cluster.kill_replicas()
    cluster.run_checked("restore", backup, directory / "restored")
    cluster = Cluster(directory / "restored", "fernhollow", 21000)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    print(cluster.run_checked("import-log").strip())
    rows = cluster.run_checked(*arguments).splitlines()
    if rows != expected:
        raise ProductFault(f"the restored ledger exports {len(rows)} of {len(expected)} transfers")


run_script(run_scenario)
