"""Replies to batches. They hold bytes, and create objects only when `results` is used."""

import functools
import struct
from collections.abc import Callable, Iterable
from typing import Any, Generic, TypeVar

from .records import (
    AccountResult,
    AccountState,
    ExportedTransfer,
    Presence,
    Transfer,
    TransferResult,
    TransferState,
)

T = TypeVar("T")


class BatchReply(Generic[T]):
    """One result for each item of a batch, in the same order."""

    def __init__(
        self,
        decode_results: Callable[[bytes], Iterable[T]],
        row: tuple[int, int | None, int, bytes],
    ) -> None:
        self._decode_results = decode_results
        self.op = row[0]
        """The op of a write. For a read, the op whose state it shows."""
        self.timestamp_ns = row[1]
        """The log time of the latest write up to `op`, in Unix nanoseconds.

        It is None for an `at_op` whose time an earlier release did not store.
        """
        self.first_item_index = row[2]
        """The index of a write's first item in its op, which concurrent calls can share."""
        self.data = row[3]
        """The results for `numpy.frombuffer`: a code per byte, or a `_STATE_DTYPE` for a lookup."""

    @functools.cached_property
    def results(self) -> list[T]:
        """The results as objects."""
        return list(self._decode_results(self.data))

    def __repr__(self) -> str:
        results = self.results
        text = repr(results) if len(results) <= 8 else f"<{len(results)} items>"
        return f"{type(self).__name__}(op={self.op}, results={text})"


class WriteReply(BatchReply[T]):
    """The reply to `create_accounts` or `create_transfers`."""

    timestamp_ns: int

    @property
    def failures(self) -> dict[int, T]:
        """The results of the items that this call did not execute, by index in the batch.

        `EXISTS` is no failure: the item took effect in an earlier call. After `ID_HISTORY_DELETED`,
        it is unknown whether one did.
        """
        if self.data.count(0) == len(self.data):
            return {}
        return {
            index: result for index, result in enumerate(self.results) if result not in _SUCCESSES
        }


# An `AccountResult` equals the `TransferResult` with the same code.
_SUCCESSES = {TransferResult.OK, TransferResult.EXISTS}

# The bits of `lost_fields`.
_LOST_TIMESTAMP, _LOST_ACCOUNTS = 1, 2

# Indexing is ten times as fast as calling an enum class.
_ACCOUNT_RESULTS = {result.value: result for result in AccountResult}
_TRANSFER_RESULTS = {result.value: result for result in TransferResult}
_ABSENT_STATES = {presence.value: TransferState(presence) for presence in Presence}


def decode_account_results(data: bytes) -> Iterable[AccountResult]:
    return map(_ACCOUNT_RESULTS.__getitem__, data)


def decode_transfer_results(data: bytes) -> Iterable[TransferResult]:
    return map(_TRANSFER_RESULTS.__getitem__, data)


def decode_account_states(data: bytes) -> Iterable[AccountState | None]:
    for fields in struct.iter_unpack("<QQIHH8xQQQQ", data):
        id_low, id_high, ledger, code, flags, debits, debits_high, credits, credits_high = fields
        account_id = id_high << 64 | id_low
        debits, credits = debits_high << 64 | debits, credits_high << 64 | credits
        yield AccountState(account_id, ledger, code, flags, debits, credits) if account_id else None


def decode_transfer_states(data: bytes) -> Iterable[TransferState]:
    found = Presence.FOUND
    for fields in struct.iter_unpack("<QQQQQQQIHHQQIBBB9x", data):
        amount, ledger, code, flags, op, timestamp_ns, item_index, presence, result, lost = fields[
            6:
        ]
        if presence != found:
            yield _ABSENT_STATES[presence]
            continue
        transfer_id, debit_id, credit_id = (fields[i + 1] << 64 | fields[i] for i in (0, 2, 4))
        if lost & _LOST_ACCOUNTS:
            debit_id = credit_id = ledger = flags = None
        transfer = Transfer(transfer_id, debit_id, credit_id, amount, ledger, code, flags)
        timestamp_ns = None if lost & _LOST_TIMESTAMP else timestamp_ns
        yield TransferState(
            found, op, item_index, _TRANSFER_RESULTS[result], timestamp_ns, transfer
        )


def convert_exported_transfer(row: Any) -> ExportedTransfer:
    op, item_index, timestamp_ns, fields, code = row
    transfer = Transfer._make(fields)
    return ExportedTransfer(op, item_index, timestamp_ns, transfer, _TRANSFER_RESULTS.get(code))
