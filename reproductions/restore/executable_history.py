"""Two builds of the `balance` service of divergence_services.rs, and a restore that must reproduce a balance."""

import json
import os
import shutil
from pathlib import Path

from support import ProductFault, SetupError, create_cluster


def select_build(cluster, fee):
    """Each fee has an executable with its own checksum, which always runs with that `FEE`."""
    path = cluster.directory.parent / f"balance-with-fee-{fee}"
    if not path.exists():
        shutil.copy(Path(os.environ["EXAMPLE_DIR"]) / "divergence_services", path)
        with path.open("ab") as executable_file:
            executable_file.write(bytes([fee]))
    cluster.binary = str(path)
    cluster.environment = {"SERVICE": "balance", "FEE": str(fee)}


def create_service(directory, fee):
    cluster = create_cluster(directory, "vsrlog")
    cluster.get_environment = lambda _=None: {
        **os.environ,
        **cluster.environment,
        "VSRLOG_CONFIG": str(directory),
    }
    select_build(cluster, fee)
    return cluster


def deploy_build(cluster, fee):
    """Shuts the cluster down in order, and starts the build with `fee`."""
    cluster.stop_replicas()
    select_build(cluster, fee)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()


def deposit_amounts(cluster, *amounts):
    """Returns the balance after the deposits."""
    cluster.run_checked("submit", *amounts)
    return int(cluster.run_checked("read", "null", 0))


def find_last_request_op(cluster):
    """Stops the cluster, and reads the op with `inspect --entries`."""
    cluster.stop_replicas()
    lines = cluster.run_checked("inspect", "--replica", 0, "--entries").splitlines()
    return [entry["op"] for entry in map(json.loads, lines) if entry["kind"] == "Request"][-1]


def create_backup(cluster, replica_id):
    print(
        cluster.run_checked(
            "backup", "create", cluster.directory.parent / "backups", "--replica", replica_id
        ).strip()
    )


def check_restore(directory, op, expected_balance, executing_fee, other_fee):
    """Restores to `op` once for each build. A build may refuse clients, but must not serve another balance."""
    outcomes = {}
    for fee in (executing_fee, other_fee):
        cluster = create_service(directory / f"restored-{fee}", fee)
        result = cluster.run_command(
            "restore", directory / "backups", cluster.directory, "--to-op", op
        )
        if result.returncode != 0:
            if "executable" not in result.stderr and "binary" not in result.stderr:
                raise SetupError(f"restore: {result.stderr}")
            outcomes[fee] = "refused"
            continue
        print(f"warnings of restore: {result.stderr.strip()!r}")
        cluster.start_replicas(0, 1, 2)
        status = cluster.run_command("status", "--wait-s", 10)
        if status.stdout.count("start the previous binary") == 3:
            outcomes[fee] = "refused"
        else:
            cluster.wait_until_ready()
            outcomes[fee] = int(cluster.run_checked("read", "null", 0))
        cluster.kill_replicas()
    print(f"outcome for each fee: {outcomes}")
    if set(outcomes.values()) - {"refused", expected_balance}:
        raise ProductFault(
            f"expected the balance {expected_balance} at op {op} or a refusal; the build that executed the op: "
            f"{outcomes[executing_fee]}; the build that never executed it: {outcomes[other_fee]}"
        )
