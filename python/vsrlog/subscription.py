"""Ordered streams of committed items, which continue across failovers with no gap or duplicate.

An exception can interrupt a fetch after the native subscription has advanced, so the position of
record is the one kept here. The native subscription retains its last batch, and returns it again
until this module has stored it.

CPython runs a signal handler at the start of a function, after a call of a builtin and in a loop.
None of these may come between the removal of an item from the buffer and its return.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Any, Generic, NamedTuple, Self, TypeVar

from . import _native
from .call import Call, Fetch


class Position(NamedTuple):
    """The position of a record. Positions increase along the log, but are not consecutive."""

    op: int
    """The op that holds the record."""
    item_index: int = 0
    """The index among the records of that op."""


def convert_optional_position(row: tuple[int, int] | None) -> Position | None:
    """Convert a position that the native module has returned."""
    return None if row is None else Position(*row)


class Record(NamedTuple):
    """A committed record of a plain log, or a committed request."""

    op: int
    item_index: int
    timestamp_ns: int
    """The time at which the primary ordered the op, in Unix nanoseconds."""
    body: bytes

    @property
    def position(self) -> Position:
        """`op` and `item_index`."""
        return Position(self.op, self.item_index)


# The first two fields of an item are its position.
T = TypeVar("T", bound=tuple[Any, ...])

# A position, and the timestamp of the item there if that is consumed.
_NativeStart = tuple[int, int, int | None]


class AsyncSubscription(Generic[T]):
    """An endless iterator for one consumer. An error or a cancellation loses nothing."""

    def __init__(
        self,
        subscribe: Callable[[_NativeStart], _native.Subscription],
        start: int | Position,
        consumed_timestamp_ns: int | None,
        convert_row: Callable[[Any], T],
        owner: object,
        *,
        is_export: bool = False,
    ) -> None:
        op, index = start if isinstance(start, tuple) else (start, 0)
        self._position = (op, index if consumed_timestamp_ns is None else index + 1)
        self._is_export = is_export
        self._convert_row = convert_row
        self._owner = owner
        self._source: _native.Subscription = subscribe((op, index, consumed_timestamp_ns))
        self._operation: _native.Operation | None = None
        self._batch_count = 0
        self._buffer: deque[T] = deque()
        self._lock = _native.WaiterLock()

    @property
    def position(self) -> Position:
        """The position from which a new subscription would return the same items."""
        return Position(*self._position)

    async def next_batch(self) -> list[T]:
        """Wait for the next item, and return it with all that were fetched together with it."""
        await self._fill_buffer()
        return self._take_buffer()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        if not self._buffer:
            await self._fill_buffer()
        return self._take_item()

    async def _fill_buffer(self) -> None:
        while not self._buffer:
            with self._lock.acquire_guard("subscription"):
                # A prefetched batch is ready at once, so a backlog would block the event loop.
                await asyncio.sleep(0)
                await self._start_fetch()

    def _start_fetch(self) -> Call[None]:
        if self._operation is not None:
            # An exception may have left it incomplete, and then it blocks the source.
            self._operation.cancel_future()
            # An export's position passes no op without transfers, which a restore may discard.
            if not self._is_export and (op := self._source.find_awaited_op()) is not None:
                self._position = max(self._position, (op, 0))
        self._operation = self._source.fetch_batch(self._batch_count)
        return Fetch(self._operation, self._store_rows, self._owner)

    def _store_rows(self, rows: list[Any]) -> None:
        self._buffer = deque(map(self._convert_row, rows))
        self._batch_count += 1

    def _take_item(self) -> T:
        item = self._buffer[0]
        # A batch ends with the last item of an op.
        is_last_of_op = len(self._buffer) == 1 or self._buffer[1][0] != item[0]
        self._position = (item[0] + 1, 0) if is_last_of_op else (item[0], item[1] + 1)
        del self._buffer[0]
        return item

    def _take_buffer(self) -> list[T]:
        items, self._buffer = list(self._buffer), deque()
        self._position = (items[-1][0] + 1, 0)
        return items


class Subscription(Generic[T]):
    """An endless iterator for one consumer. An error or an interrupted wait loses nothing."""

    def __init__(self, nonblocking: AsyncSubscription[T]) -> None:
        self._inner = nonblocking

    @property
    def position(self) -> Position:
        """The position from which a new subscription would return the same items."""
        return self._inner.position

    def next_batch(self) -> list[T]:
        """Wait for the next item, and return it with all that were fetched together with it."""
        self._fill_buffer()
        return self._inner._take_buffer()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        if not self._inner._buffer:
            self._fill_buffer()
        return self._inner._take_item()

    def _fill_buffer(self) -> None:
        while not self._inner._buffer:
            with self._inner._lock.acquire_guard("subscription"):
                self._inner._start_fetch().wait()
