"""A Python subscription or export must survive Ctrl-C during the conversion of a batch, also after a deletion of what it has passed.

Subscription: it takes every record, and the log is trimmed up to `subscription.position`.
Export: it takes every transfer and passes ops without transfers in interrupted waits, and the history before the last of
those ops is deleted.

Then a large batch is written, and a signal handler raises `KeyboardInterrupt` while the stream converts it.
Expected: the next call returns that batch. CONTROL=1 omits the trim and the deletion.
"""

import contextlib
import signal
import time

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, SetupError, run_reproduction

import vsrlog
from vsrlog import ledger


def read_with_interrupt(stream, delay_s):
    """Returns the next batch, or None if the timer has interrupted the call after `delay_s`."""
    with contextlib.suppress(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, delay_s)
        batch = stream.next_batch()
        signal.setitimer(signal.ITIMER_REAL, 0)
        return batch


def check_stream(name, stream, item_count):
    time.sleep(1)
    try:
        if read_with_interrupt(stream, 0.003):
            raise SetupError(
                f"trigger missed: the {name} has converted {item_count} items within 3 ms"
            )
        with contextlib.suppress(vsrlog.TrimmedError):
            return None if len(stream.next_batch()) == item_count else f"the {name} lacks items"
        return f"the second call of the {name} returned {len(stream.next_batch())} items"
    except vsrlog.TrimmedError as error:
        return f"the {name} at {stream.position} missed nothing, but keeps raising {error!r}"


def check_subscription():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 27500, replica_count=1) as cluster:
        cluster.start_all()
        with vsrlog.LogClient.connect(cluster.config_path, operator=True) as log:
            subscription = log.subscribe(log.append(b"old"))
            subscription.next_batch()
            if not IS_CONTROL:
                log.trim(subscription.position.op)
            log.append_batch([b"new"] * 50_000)
            return check_stream("subscription", subscription, 50_000)


def create_transfers(client, count):
    ids = [ledger.generate_transfer_id() for _ in range(count)]
    return client.create_transfers([ledger.Transfer(it, 1, 2, 1, 1) for it in ids])


def check_export():
    with Cluster(BINARY_DIRECTORY / "fernhollow", 27600, replica_count=1) as cluster:
        cluster.start_all()
        with ledger.LedgerClient.connect(cluster.config_path) as client:
            client.create_accounts([ledger.Account(1, 1), ledger.Account(2, 1)])
            export = client.export_transfers(create_transfers(client, 1).op)
            export.next_batch()
            for account_id in (3, 4, 5):
                op = client.create_accounts([ledger.Account(account_id, 1)]).op
                read_with_interrupt(export, 0.5)
            if not IS_CONTROL:
                cluster.run_command("delete-history", "--before-op", op, "--shorten-id-window")
            read_with_interrupt(export, 0.5)
            create_transfers(client, 8000)
            return check_stream("export", export, 8000)


def find_fault():
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    return check_subscription() or check_export()


run_reproduction(find_fault)
