"""An open-loop load of uniform transfers. Arguments: CONFIG ACCOUNT_COUNT TRANSFERS_PER_S BATCH_SIZE.

It prints `started`, and then one JSON line per batch: the scheduled time, the latency in s, and the error or null.
"""

import json
import queue
import sys
import threading
import time

import numpy

import vsrlog
from vsrlog.ledger import ACCOUNT_DTYPE, TRANSFER_DTYPE, LedgerClient, assign_transfer_ids

CLIENT_COUNT = 4
account_count, transfers_per_s, batch_size = map(int, sys.argv[2:])
clients = [LedgerClient.connect(sys.argv[1]) for _ in range(CLIENT_COUNT)]
for first_id in range(1, account_count + 1, 64_000):
    calls = []
    for batch_id in range(first_id, min(first_id + 64_000, account_count + 1), 8000):
        accounts = numpy.zeros(min(8000, account_count + 1 - batch_id), ACCOUNT_DTYPE)
        accounts["id_low"], accounts["ledger"] = numpy.arange(batch_id, batch_id + len(accounts)), 1
        calls.append(clients[0].nonblocking.create_accounts(accounts))
    for call in calls:
        call.wait()
print("started", flush=True)
output_lock = threading.Lock()


def report_replies(pending_calls):
    while True:
        scheduled_time, call = pending_calls.get()
        try:
            failures = call.wait().failures
            error = str(next(iter(failures.values()))) if failures else None
        except vsrlog.Error as call_error:
            error = repr(call_error)
        with output_lock:
            print(
                json.dumps([scheduled_time, time.monotonic() - scheduled_time, error]), flush=True
            )


queues = [queue.Queue(maxsize=max(1, 500_000 // batch_size)) for _ in clients]
for pending_calls in queues:
    threading.Thread(target=report_replies, args=[pending_calls], daemon=True).start()
transfers = numpy.zeros(batch_size, TRANSFER_DTYPE)
transfers["ledger"] = 1
start_time = time.monotonic()
for batch_index in range(sys.maxsize):
    debit_indexes = numpy.random.randint(0, account_count, batch_size)
    transfers["debit_account_id_low"] = debit_indexes + 1
    transfers["credit_account_id_low"] = (
        debit_indexes + numpy.random.randint(1, account_count, batch_size)
    ) % account_count + 1
    transfers["amount"] = numpy.random.randint(1, 100_000, batch_size)
    assign_transfer_ids(transfers)
    scheduled_time = start_time + batch_index * batch_size / transfers_per_s
    time.sleep(max(0, scheduled_time - time.monotonic()))
    call = clients[batch_index % CLIENT_COUNT].nonblocking.create_transfers(transfers)
    queues[batch_index % CLIENT_COUNT].put((scheduled_time, call))
