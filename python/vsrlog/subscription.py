"""Ordered streams of committed items, which continue across failovers with no gap or duplicate.

An exception can interrupt a fetch after the native subscription has advanced, so the position of
record is the one kept here. The native subscription retains its last batch, and returns it again
until this module has stored it.

CPython runs a signal handler at the start of a function, after a call of a builtin and in a loop.
None of these may come between the removal of an item from the buffer and its return.
"""

import asyncio
import operator
import re
from collections import deque
from collections.abc import Callable
from typing import Any, Generic, NamedTuple, Self, TypeVar

from . import _native
from .call import Call, Fetch

_POSITION_PATTERN = re.compile(r"([0-9]+)(?:\.([0-9]+))?(?:@([0-9a-fA-F]{8}))?")
_MAX_INDEX = 2**32 - 1


def _compare_with(compare: Callable[[Any, Any], bool]) -> Callable[[Any, object], bool]:
    """Return a comparison method that ignores the timelines."""

    def compare_positions(position: tuple[int, ...], other: object) -> bool:
        return compare(position[:2], other[:2] if isinstance(other, Position) else other)

    return compare_positions


class Position(NamedTuple):
    """The position of a record. Positions increase along the log, but are not consecutive.

    Store all three fields, or `str(position)`. If the cluster no longer has the history that led
    to it, a subscription then fails instead of skipping items. Comparisons ignore the timeline.
    """

    op: int
    """The op that holds the record."""
    item_index: int = 0
    """The index among the records of that op."""
    timeline: int = 0
    """Identifies the history before this position. With 0, it is valid in any history."""

    def to_next(self) -> "Position":
        """Return the position from which a subscription continues after the item at this one."""
        return Position(self.op, min(self.item_index + 1, _MAX_INDEX), self.timeline)

    def to_next_op(self) -> "Position":
        """Return the position after all items of this one's op."""
        return Position(self.op + 1, 0, self.timeline)

    @classmethod
    def parse_text(cls, text: str) -> "Position":
        """Read the result of `str`, or a position that a command has printed."""
        if not (match := _POSITION_PATTERN.fullmatch(text)):
            raise ValueError(f"text is {text!r}, expected OP, OP.INDEX or OP.INDEX@TIMELINE")
        return cls(int(match[1]), int(match[2] or 0), int(match[3] or "0", 16))

    def __str__(self) -> str:
        return f"{self.op}.{self.item_index}" + (f"@{self.timeline:08x}" if self.timeline else "")

    def __hash__(self) -> int:
        return hash(self[:2])


for _name in ("eq", "ne", "lt", "le", "gt", "ge"):
    setattr(Position, f"__{_name}__", _compare_with(getattr(operator, _name)))


def convert_start(start: int | tuple[int, ...]) -> Position:
    """Convert an op, or the fields of a position."""
    return Position(*start) if isinstance(start, tuple) else Position(start)


def convert_optional_position(row: tuple[int, int, int] | None) -> Position | None:
    """Convert a position that the native module has returned."""
    return None if row is None else Position(*row)


class Record(NamedTuple):
    """A committed record of a plain log, or a committed request."""

    op: int
    item_index: int
    timestamp_ns: int
    """The time at which the primary ordered the op, in Unix nanoseconds."""
    body: bytes
    timeline: int = 0

    @property
    def position(self) -> Position:
        """`op`, `item_index` and `timeline`."""
        return Position(self.op, self.item_index, self.timeline)


# The first two fields of an item and its last one are its position.
T = TypeVar("T", bound=tuple[Any, ...])


class AsyncSubscription(Generic[T]):
    """An iterator for one consumer. An error or a cancellation loses nothing.

    It ends only if it is an export with a `last_op`, and `next_batch` then returns an empty list.
    """

    def __init__(
        self,
        subscribe: Callable[[Position], _native.Subscription],
        start: int | Position,
        convert_row: Callable[[Any], T],
        owner: object,
    ) -> None:
        position = convert_start(start)
        self._position: tuple[int, int, int] = position
        self._convert_row = convert_row
        self._owner = owner
        self._source: _native.Subscription = subscribe(position)
        self._operation: _native.Operation | None = None
        self._batch_count = 0
        self._is_finished = False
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
            if not self._buffer:
                raise StopAsyncIteration
        return self._take_item()

    async def _fill_buffer(self) -> None:
        while not (self._buffer or self._is_finished):
            with self._lock.acquire_guard("subscription"):
                # A prefetched batch is ready at once, so a backlog would block the event loop.
                await asyncio.sleep(0)
                await self._start_fetch()

    def _start_fetch(self) -> Call[None]:
        if self._operation is not None:
            # An exception may have left it incomplete, and then it blocks the source.
            self._operation.cancel_future()
            self._position = self._source.find_position() or self._position
        self._operation = self._source.fetch_batch(self._batch_count)
        return Fetch(self._operation, self._store_rows, self._owner)

    def _store_rows(self, rows: list[Any]) -> None:
        self._is_finished = not rows
        self._buffer = deque(map(self._convert_row, rows))
        self._batch_count += 1

    def _take_item(self) -> T:
        item = self._buffer[0]
        # A batch ends with the last item of an op.
        is_last_of_op = len(self._buffer) == 1 or self._buffer[1][0] != item[0]
        self._position = (
            (item[0] + 1, 0, item[-1]) if is_last_of_op else (item[0], item[1] + 1, item[-1])
        )
        del self._buffer[0]
        return item

    def _take_buffer(self) -> list[T]:
        if not self._buffer:
            return []
        items, self._buffer = list(self._buffer), deque()
        self._position = (items[-1][0] + 1, 0, items[-1][-1])
        return items


class Subscription(Generic[T]):
    """The blocking form of `AsyncSubscription`. An error or an interrupted wait loses nothing."""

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
            if not self._inner._buffer:
                raise StopIteration
        return self._inner._take_item()

    def _fill_buffer(self) -> None:
        while not (self._inner._buffer or self._inner._is_finished):
            with self._inner._lock.acquire_guard("subscription"):
                self._inner._start_fetch().wait()
