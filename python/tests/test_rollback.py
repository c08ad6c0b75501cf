"""Consumers detect a rollback of all disks, after which the cluster uses ops again."""

import json
import shutil
import subprocess
from contextlib import contextmanager

import pytest

from vsrlog import Client, RolledBackError


@contextmanager
def roll_back_afterwards(cluster):
    directory = cluster.config_path.parent / "replica-0"
    cluster.kill_replicas()
    snapshot = shutil.copytree(directory, directory.with_name("snapshot"))
    cluster.start_replicas()
    yield
    cluster.kill_replicas()
    shutil.rmtree(directory)
    snapshot.rename(directory)
    cluster.start_replicas()


def run_command(cluster, *arguments, check=True):
    options = [f"--config={cluster.config_path}", "--timeout-ms=120000"]
    command = [cluster.executable, *arguments, *options]
    return subprocess.run(command, capture_output=True, text=True, check=check)


def test_subscriptions_and_tail_fail_instead_of_skipping_records(log_cluster, log):
    run_command(log_cluster, "append", "kept")
    with log_cluster.connect_client(Client) as client:
        records, requests = log.subscribe(1), client.subscribe(1)
        kept, _ = next(records), next(requests)
        with roll_back_afterwards(log_cluster):
            run_command(log_cluster, "append", "lost")
            lost, _ = next(records), next(requests)
            lines = run_command(log_cluster, "tail", "--json").stdout.splitlines()
        for _ in range(5):
            run_command(log_cluster, "append", "new")

        def resume_after(record):
            return log.subscribe(record.position, consumed_timestamp_ns=record.timestamp_ns)

        assert next(resume_after(kept)).body == b"new"
        for subscription in [records, requests, resume_after(lost)] * 2:
            with pytest.raises(RolledBackError):
                next(subscription)

    def resume_tail(record):
        options = [f"--from={record['op']}.{record['index']}", f"--consumed-time={record['time']}"]
        return run_command(log_cluster, "tail", *options, check=False)

    after_kept, after_lost = (resume_tail(json.loads(line)) for line in lines)
    assert (after_kept.returncode, after_kept.stdout) == (0, "new\n" * 5)
    assert (after_lost.returncode, after_lost.stdout) == (1, "")
    assert "rolled back" in after_lost.stderr


def test_export_fails_instead_of_skipping_transfers(ledger_cluster, ledger):
    def create_transfer():
        run_command(ledger_cluster, "transfer", "--from=1", "--to=2", "--amount=1")

    create_transfer()
    export = ledger.export_transfers(1)
    kept = next(export)
    with roll_back_afterwards(ledger_cluster):
        create_transfer()
        assert next(export).op > kept.op
    for _ in range(5):
        create_transfer()

    for _ in range(2):
        with pytest.raises(RolledBackError):
            next(export)
