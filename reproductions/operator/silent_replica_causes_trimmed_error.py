"""A subscription must not fail with `Trimmed` while a paused replica still has its position.

Only replica 2 retains the log. A timeout is a correct result. CONTROL=1 does not pause replica 2.
"""

import os
import signal
from pathlib import Path
from typing import Any

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

import vsrlog

SETTINGS = "[storage]\nsegment_size_mib = 1\nlog_retention_mib = 0"
SETUP_TIMEOUT_S = 180


def list_field_values(cluster: Cluster, field_name: str) -> list[Any]:
    """Return the field of each replica's status, once all three replicas answer."""

    def list_values() -> list[Any]:
        values = [status[field_name] for status in cluster.list_replica_statuses()]
        return values if len(values) == 3 else []

    return wait_until(list_values, SETUP_TIMEOUT_S)


def start_trimmed_cluster(work_directory: Path) -> tuple[Cluster, int]:
    """Return the cluster, and an op that only the log of replica 2 has."""
    cluster = Cluster(work_directory / "c", "vsrlog", 7400)
    cluster.environment["VSRLOG_TIMEOUT_MS"] = "80000"
    cluster.create_files(3, SETTINGS)
    retaining_path = cluster.directory / "retaining.toml"
    retaining_path.write_text(cluster.config_path.read_text().replace("log_retention_mib = 0", ""))
    cluster.start_replicas(0, 1)
    cluster.start_replicas(2, config_path=retaining_path)
    cluster.wait_until_ready(SETUP_TIMEOUT_S)
    with vsrlog.LogClient.connect(
        cluster.config_path, timeout=SETUP_TIMEOUT_S, connect_timeout=SETUP_TIMEOUT_S
    ) as log:
        ops = [log.append(os.urandom(1 << 18)).op for _ in range(16)]
    # Replica 2 must have each entry before its peers trim, or it would need a state transfer.
    if not wait_until(
        lambda: min(list_field_values(cluster, "applied_op")) >= ops[-1], SETUP_TIMEOUT_S
    ):
        raise SetupError(f"a replica has not applied op {ops[-1]}")

    def trim_peer_logs() -> bool:
        # This command removes no record, and requests a checkpoint.
        cluster.run_command("trim", "--before-op", 1)
        return min(list_field_values(cluster, "trimmed_op")[:2]) > ops[0]

    if not wait_until(trim_peer_logs, SETUP_TIMEOUT_S, 1):
        raise SetupError(f"replicas 0 and 1 have not trimmed op {ops[0]}")
    return cluster, ops[0]


def check_subscription(work_directory: Path) -> None:
    cluster, op = start_trimmed_cluster(work_directory)
    trimmed_op = list_field_values(cluster, "trimmed_op")[2]
    if trimmed_op >= op:
        raise SetupError(f"replica 2 has trimmed op {op}")
    with vsrlog.Client.connect(
        cluster.config_path, timeout=10, connect_timeout=SETUP_TIMEOUT_S
    ) as client:
        if not IS_CONTROL:
            cluster.replicas[2].send_signal(signal.SIGSTOP)
        try:
            record = next(iter(client.subscribe(op)))
        except vsrlog.TrimmedError as error:
            raise ProductFault(f"replica 2 has op {op}, but the error is: {error}") from None
        except vsrlog.CallTimeoutError as error:
            if IS_CONTROL:
                raise ProductFault(f"all replicas run, but the error is: {error}") from None
            return
        finally:
            cluster.replicas[2].send_signal(signal.SIGCONT)
    if record.position.op != op:
        raise ProductFault(f"the first record has op {record.position.op}, expected {op}")


run_script(check_subscription)
