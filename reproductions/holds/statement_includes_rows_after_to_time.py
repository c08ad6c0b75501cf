"""A statement whose `to_time` passes during the call has rows from `to_time` on, which the next statement has too.

A writer submits single transfers. Each statement is requested up to 1 ms before its `to_time`. With CONTROL=1, it is
requested 20 ms after its `to_time`. No clock is wrong, and no fault is injected.
"""

import collections
import random
import threading
import time

from holds_support import (
    IS_CONTROL,
    STORAGE_SETTINGS,
    Cluster,
    connect_client,
    report_failure,
    run_reproduction,
)

DURATION_S = 25


def main():
    import vsrlog
    from vsrlog.ledger import Account, Transfer, generate_transfer_id

    cluster = Cluster(7400, STORAGE_SETTINGS)
    cluster.start_replicas()
    reader, writer, stop_event = connect_client(cluster), connect_client(cluster), threading.Event()
    writer.create_accounts([Account(1, 1), Account(2, 1)])

    def submit_transfers():
        calls = collections.deque()
        while not stop_event.wait(0.0005):
            calls.append(
                writer.nonblocking.create_transfers([Transfer(generate_transfer_id(), 1, 2, 1, 1)])
            )
            if len(calls) == 4:
                calls.popleft().wait()
        for call in calls:
            call.wait()

    thread = threading.Thread(target=submit_transfers, daemon=True)
    thread.start()
    time.sleep(0.5)
    statement_count = wrong_count = duplicate_count = 0
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline and wrong_count < 50:
        statement_count += 1
        to_time_ns = time.time_ns() + (-20_000_000 if IS_CONTROL else random.randrange(1_000_000))
        try:
            page = reader.get_statement(
                2, from_time_ns=to_time_ns - 20_000_000, to_time_ns=to_time_ns, limit=8000
            )
        except vsrlog.InvalidRequestError:
            continue  # Refusing a future `to_time` is correct too.
        if late_ids := {
            row.exported.transfer.id for row in page.rows if row.exported.timestamp_ns >= to_time_ns
        }:
            wrong_count += 1
            next_page = reader.get_statement(2, from_time_ns=to_time_ns, limit=8000)
            duplicate_count += sum(row.exported.transfer.id in late_ids for row in next_page.rows)
        time.sleep(random.uniform(0, 0.002))
    stop_event.set()
    thread.join(30)
    message = (
        f"expected no row with a timestamp from to_time on; {wrong_count} of {statement_count} statements had one, "
        f"and {duplicate_count} transfers were in two consecutive statements"
    )
    if wrong_count:
        report_failure(message)
    return message


run_reproduction(main)
