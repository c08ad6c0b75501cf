"""Replies to batches. They hold bytes, and create objects only when `results` is used."""

import functools
import struct
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Generic, TypeVar

from .._native import decode_account_states
from .records import (
    AccountResult,
    AccountState,
    Amounts,
    Hold,
    LedgerTotals,
    Presence,
    StatementPage,
    TableLimits,
    TableUsage,
    Totals,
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
    """The reply to a write."""

    timestamp_ns: int
    _amounts: Sequence[int] = ()

    def get_amount(self, index: int) -> int:
        """Return what the post, void or balancing transfer at `index` has moved, released or held.

        After `EXISTS`, it is that of the first attempt. It is zero for any other item or result.
        """
        return self._amounts[index] if self._amounts else 0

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


def convert_transfer_reply(row: Any) -> WriteReply[TransferResult]:
    reply = WriteReply(decode_transfer_results, row[0])
    reply._amounts = row[1]
    return reply


def _decode_integer(data: bytes) -> int:
    return int.from_bytes(data, "little")


def decode_holds(data: bytes) -> Iterable[Hold | None]:
    for fields in struct.iter_unpack("<16s16s16sQIH2xQ8x", data):
        hold = Hold._make((*map(_decode_integer, fields[:3]), *fields[3:]))
        yield hold if hold.debit_account_id else None


def decode_transfer_ids(data: bytes) -> Iterable[int | None]:
    return (_decode_integer(item) or None for (item,) in struct.iter_unpack("16s", data))


def decode_transfer_states(data: bytes) -> Iterable[TransferState]:
    found = Presence.FOUND
    for fields in struct.iter_unpack("<16s16s16sQIHHQQIBBB9x16s16sQIIQQQ", data):
        op, timestamp_ns, item_index, presence, result, lost = fields[7:13]
        if presence != found:
            yield _ABSENT_STATES[presence]
            continue
        ids, optional_ids = map(_decode_integer, fields[:3]), map(_decode_integer, fields[13:15])
        values: list[Any] = [*ids, *fields[3:7], *optional_ids, *fields[15:18]]
        if lost & _LOST_ACCOUNTS:
            # The account ids, the ledger and the flags.
            values[1] = values[2] = values[4] = values[6] = None
        timestamp_ns = None if lost & _LOST_TIMESTAMP else timestamp_ns
        transfer, amounts = Transfer._make(values), Amounts._make(fields[18:])
        yield TransferState(
            found, op, item_index, _TRANSFER_RESULTS[result], timestamp_ns, transfer, amounts
        )


def convert_table_usage(row: Any) -> TableUsage:
    return TableUsage._make((*row[:-1], TableLimits._make(row[-1])))


def convert_statement_page(page: Any) -> StatementPage:
    return StatementPage(Totals._make(page[0]), *page[1:])


def convert_trial_balance(rows: Any) -> list[LedgerTotals]:
    return [LedgerTotals(row[0], row[1], Totals._make(row[2]), row[3], row[4]) for row in rows]


def convert_account_batch(op: int, data: bytes | None) -> BatchReply[AccountState] | None:
    def decode_states(data: bytes) -> Iterable[AccountState]:
        return filter(None, decode_account_states(data))

    return None if data is None else BatchReply(decode_states, (op, None, 0, data))
