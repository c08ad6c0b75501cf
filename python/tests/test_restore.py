"""Stored positions after a restore, and a client of another state machine."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from clusters import Cluster

from vsrlog import ConnectError, Execution, LogClient, LostHistoryError, Position


def restore_cluster(cluster: Cluster, directory: Path, last_op: int) -> None:
    """Replace `cluster` with a restore of its backup, at the same addresses."""
    backup = directory / "backup"
    source = [f"--config={cluster.config_path}", "--replica=0"]
    subprocess.run([cluster.executable, "backup", "create", backup, *source], check=True)
    cluster.kill_replicas()
    restore = ["restore", backup, directory / "restored", f"--to-op={last_op}"]
    subprocess.run([cluster.executable, *restore], check=True)
    cluster.config_path = directory / "restored" / "cluster.toml"
    cluster.start_replicas()


def test_lost_position_raises_and_kept_position_continues(
    log_cluster: Cluster, tmp_path: Path
) -> None:
    with log_cluster.connect_client(LogClient) as log:
        kept, lost = log.append(b"kept"), log.append(b"lost")
    restore_cluster(log_cluster, tmp_path, kept.op)

    with log_cluster.connect_client(LogClient) as log:
        new = log.append(b"new")
        assert next(iter(log.subscribe(Position(kept.op, 1)))).position == new
        with pytest.raises(LostHistoryError) as error:
            next(iter(log.subscribe(Position(lost.op, 1))))
        assert error.value.restored_op == kept.op
        assert lost.op < error.value.next_op <= new.op


def test_append_to_a_ledger_is_not_sent(create_cluster: Callable[[str], Cluster]) -> None:
    with create_cluster("fernhollow").start_replicas().connect_client(LogClient) as log:
        with pytest.raises(ConnectError, match="fernhollow") as error:
            log.append(b"record")
        assert error.value.execution is Execution.NOT_EXECUTED
