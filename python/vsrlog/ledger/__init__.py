"""Blocking and asyncio clients for the fernhollow ledger."""

from .._native import MAX_BATCH_SIZE, generate_transfer_id
from .client import AsyncLedgerClient, LedgerClient
from .layouts import (
    ACCOUNT_DTYPE,
    ACCOUNT_STATE_DTYPE,
    ID_DTYPE,
    TRANSFER_DTYPE,
    TRANSFER_STATE_DTYPE,
    assign_transfer_ids,
)
from .records import (
    DEBITS_MUST_NOT_EXCEED_CREDITS,
    LINKED,
    Account,
    AccountResult,
    AccountState,
    ExportedBuffer,
    ExportedTransfer,
    Presence,
    Summary,
    Transfer,
    TransferResult,
    TransferState,
)
from .replies import BatchReply, WriteReply

__all__ = [
    "ACCOUNT_DTYPE",
    "ACCOUNT_STATE_DTYPE",
    "DEBITS_MUST_NOT_EXCEED_CREDITS",
    "ID_DTYPE",
    "LINKED",
    "MAX_BATCH_SIZE",
    "TRANSFER_DTYPE",
    "TRANSFER_STATE_DTYPE",
    "Account",
    "AccountResult",
    "AccountState",
    "AsyncLedgerClient",
    "BatchReply",
    "ExportedBuffer",
    "ExportedTransfer",
    "LedgerClient",
    "Presence",
    "Summary",
    "Transfer",
    "TransferResult",
    "TransferState",
    "WriteReply",
    "assign_transfer_ids",
    "generate_transfer_id",
]
