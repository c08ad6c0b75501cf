"""Consumers detect a rollback of all disks, after which the cluster uses ops again."""

import itertools
import json
import shutil
import subprocess
from contextlib import contextmanager
from unittest import mock

import pytest

from vsrlog import Client, Position, PositionMismatchError, RolledBackError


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
            return log.subscribe(record.position.to_next())

        assert next(resume_after(kept)).body == b"new"
        for subscription in [records, requests, resume_after(lost)] * 2:
            with pytest.raises(RolledBackError):
                next(subscription)

    def resume_tail(record):
        return run_command(log_cluster, "tail", "--after", record["position"], check=False)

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


def test_resumed_export_and_statement_fail_after_a_rollback(ledger_cluster, ledger):
    def create_transfer(amount):
        run_command(ledger_cluster, "transfer", "--from=1", "--to=2", f"--amount={amount}")

    def get_cursors():
        return [ledger.get_statement(1, newest_first=it, limit=1).cursor for it in (False, True)]

    create_transfer(1)
    create_transfer(2)
    kept_cursors = get_cursors()
    with roll_back_afterwards(ledger_cluster):
        create_transfer(100)
        _, kept, lost = itertools.islice(ledger.export_transfers(1), 3)
        lost_cursors = get_cursors()

    def resume_export(item, export=ledger.export_transfers):
        return export(Position.parse_text(str(item.position)).to_next())

    def resume_command(item):
        return run_command(ledger_cluster, "export", f"--after={item.position}", check=False)

    # The log first ends before the lost op, and then after it.
    for new_count in (0, 5):
        for _ in range(new_count):
            create_transfer(3)
        for export in (ledger.export_transfers, ledger.export_buffers):
            with pytest.raises(RolledBackError):
                next(resume_export(lost, export))
        after_kept, after_lost = resume_command(kept), resume_command(lost)
        assert (after_kept.returncode, after_kept.stdout.count("\n")) == (0, new_count)
        assert (after_lost.returncode, after_lost.stdout) == (1, "")
        for cursor in lost_cursors:
            with pytest.raises(RolledBackError):
                ledger.continue_statement(cursor)
        assert [len(ledger.continue_statement(cursor).rows) for cursor in kept_cursors] == [1, 1]
    assert next(resume_export(kept)).transfer.amount == 3


def test_subscription_that_lost_a_batch_to_an_exception_detects_a_rollback(log_cluster, log):
    with roll_back_afterwards(log_cluster):
        subscription = log.subscribe(log.append(b"lost"))
        next(subscription)
        log.append(b"interrupted")
        with (
            mock.patch.object(subscription._inner, "_convert_row", side_effect=KeyboardInterrupt),
            pytest.raises(KeyboardInterrupt),
        ):
            next(subscription)
    for _ in range(5):
        run_command(log_cluster, "append", "new")

    # The batch was fetched before the rollback.
    assert next(subscription).body == b"interrupted"
    with pytest.raises(RolledBackError):
        next(subscription)


def test_iterator_position_and_conditional_append_detect_a_rollback(log_cluster, log):
    with roll_back_afterwards(log_cluster):
        run_command(log_cluster, "append", "lost")
        subscription = log.subscribe(1)
        lost = next(subscription).position
    run_command(log_cluster, "append", "new")

    with pytest.raises(RolledBackError):
        next(log.subscribe(Position(*json.loads(json.dumps(subscription.position)))))
    last = log.find_last_position()
    with pytest.raises(PositionMismatchError):
        log.append_after(last._replace(timeline=lost.timeline), [b"stale"])
    # A position that an earlier release has stored has no timeline.
    assert last == (last.op, last.item_index)
    assert next(log.subscribe((last.op, last.item_index))).body == b"new"
    log.append_after((last.op, last.item_index), [b"next"])
