"""At the memory limit, the ledger misbehaves in four ways, which share one slow fill.

The refusal has no error class, no command or metric reports the limit, an account cannot be frozen,
and plain transfers fail because the client merges them with other callers' holds. With CONTROL=1,
the ledger stays below its memory limit.
"""

import asyncio
import random
import re
import urllib.request

import numpy as np
from ledger_cluster import IS_CONTROL, run_reproduction

import vsrlog
from vsrlog.ledger import (
    FULL_TRANSFER_DTYPE,
    PENDING,
    UNIQUE_REFERENCE,
    Account,
    AsyncLedgerClient,
    LedgerClient,
    Transfer,
    assign_transfer_ids,
    generate_transfer_id,
)

BATCH_SIZE = 8_000
MAX_BATCH_COUNT = 1 if IS_CONTROL else 2_000


def fill_references(config_path):
    """Stores unique references until single transfers are refused. Returns the refusal, or None."""
    transfers = np.zeros(BATCH_SIZE, FULL_TRANSFER_DTYPE)
    transfers["debit_account_id_low"], transfers["credit_account_id_low"] = 1, 2
    transfers["amount"], transfers["ledger"], transfers["flags"] = 1, 1, UNIQUE_REFERENCE
    generator, refusal = np.random.default_rng(1), None
    with LedgerClient.connect(config_path) as client:
        client.create_accounts([Account(1, 1), Account(2, 1)])
        for batch_size in (BATCH_SIZE, 100, 1):
            for _ in range(MAX_BATCH_COUNT):
                assign_transfer_ids(transfers)
                transfers["reference_low"] = generator.integers(1, 2**63, BATCH_SIZE)
                try:
                    client.create_transfers(transfers[:batch_size])
                except vsrlog.Error as error:
                    if "memory_limit_reached" not in str(error):
                        raise
                    refusal = error
                    break
    return refusal


async def count_refused_plain_transfers(config_path):
    """256 tasks share one client, and 10% of their calls are holds."""

    async def send_transfers():
        refusal_count = 0
        for _ in range(40):
            flags = PENDING if random.random() < 0.1 else 0
            try:
                await client.create_transfers(
                    [Transfer(generate_transfer_id(), 1, 2, 1, 1, flags=flags)]
                )
            except vsrlog.Error as error:
                if "memory_limit_reached" not in str(error):
                    raise
                refusal_count += not flags
        return refusal_count

    async with await AsyncLedgerClient.connect(config_path) as client:
        return sum(await asyncio.gather(*(send_transfers() for _ in range(256))))


def check_cluster(cluster):
    refusal = fill_references(cluster.config_path)
    assert IS_CONTROL or refusal, "the ledger did not reach its memory limit"
    if type(refusal) is vsrlog.Error:
        return f"the refusal has the base class: {refusal!r}"
    if refusal_count := asyncio.run(count_refused_plain_transfers(cluster.config_path)):
        return f"{refusal_count} plain transfers were refused"
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{cluster.ports[0]}/metrics").read().decode()
    for source, text in (("metrics", metrics), ("limits", cluster.run_command("limits").stdout)):
        if not re.search("memory|state_bytes", text, re.IGNORECASE):
            return f"the memory limit is absent from `{source}`"
    freeze = cluster.run_command("update-account", 1, "--debits-frozen", "true")
    return f"the freeze failed: {freeze.stderr}" if freeze.returncode else None


run_reproduction(check_cluster, 1, "memory_limit_mib = 800\n")
