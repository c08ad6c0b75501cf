"""Sends and counts full batches of transfers."""

import numpy as np

from vsrlog.ledger import TRANSFER_DTYPE, TRANSFER_STATE_DTYPE, assign_transfer_ids

BATCH_SIZE = 8000
SMALL_LOG_SETTINGS = """
[storage]
checkpoint_interval_mib = 1
log_retention_mib = 2
segment_size_mib = 2
"""


def send_batches(ledger, batch_count):
    """Returns the op of the last batch."""
    transfers = np.zeros(BATCH_SIZE, TRANSFER_DTYPE)
    transfers["debit_account_id_low"], transfers["credit_account_id_low"] = 1, 2
    transfers["ledger"] = 1
    for _ in range(batch_count):
        transfers["amount"] = np.random.randint(1, 2**40, BATCH_SIZE)
        assign_transfer_ids(transfers)
        reply = ledger.create_transfers(transfers)
        assert not reply.failures
    return reply.op


def count_exported_transfers(ledger):
    buffers = ledger.export_buffers(1, last_op=ledger.lookup_accounts([1]).op)
    return sum(len(np.frombuffer(buffer.data, TRANSFER_STATE_DTYPE)) for buffer in buffers)
