"""Bounded load for the ledger. Requires the `vsrlog` package and numpy."""

import numpy

from vsrlog import ledger

BATCH_SIZE = 8000
RANDOM_SOURCE = numpy.random.default_rng(1)


def connect_client(cluster, timeout_s=10):
    return ledger.LedgerClient.connect(cluster.config_path, timeout=timeout_s)


def create_accounts(client, has_random_ids=False):
    """Creates one batch of accounts, with random 128-bit ids or with the ids 1 to BATCH_SIZE."""
    accounts = numpy.zeros(BATCH_SIZE, ledger.ACCOUNT_DTYPE)
    accounts["id_low"], accounts["ledger"] = numpy.arange(1, BATCH_SIZE + 1), 1
    if has_random_ids:
        accounts["id_low"], accounts["id_high"] = RANDOM_SOURCE.integers(
            1, 1 << 64, (2, BATCH_SIZE), numpy.uint64
        )
    return client.create_accounts(accounts).op


def create_transfers(client):
    """Submits one batch between the accounts 1 to BATCH_SIZE. Returns its op and the batch."""
    transfers = numpy.zeros(BATCH_SIZE, ledger.TRANSFER_DTYPE)
    ledger.assign_transfer_ids(transfers)
    transfers["debit_account_id_low"] = RANDOM_SOURCE.integers(1, BATCH_SIZE // 2, BATCH_SIZE)
    transfers["credit_account_id_low"] = RANDOM_SOURCE.integers(
        BATCH_SIZE // 2, BATCH_SIZE, BATCH_SIZE
    )
    transfers["amount"], transfers["ledger"] = RANDOM_SOURCE.integers(1, 1 << 40, BATCH_SIZE), 1
    reply = client.create_transfers(transfers)
    assert not any(reply.data), f"expected only ok, got the results {set(reply.data)}"
    return reply.op, transfers
