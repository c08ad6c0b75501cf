"""The clients of a plain log, such as the `vsrlog` binary serves."""

import functools
from collections.abc import Iterable
from typing import NamedTuple

from . import _native
from .buffers import Buffer, copy_bytes
from .call import Call
from .session import AsyncSession, Session, make_blocking, return_none
from .subscription import (
    AsyncSubscription,
    Position,
    Record,
    Subscription,
    convert_optional_position,
    convert_start,
)
from .writer import AsyncLogWriter, LogWriter


class LogBounds(NamedTuple):
    """What a log holds, and its retention."""

    first_op: int
    """The first op from which a subscription can start."""
    last_op: int
    """The op of the last append, or 0. A subscription from the next op returns only new records."""
    size_bytes: int
    max_bytes: int | None
    max_age: float | None


class AsyncLogClient(AsyncSession):
    """The asyncio client of a plain log. Appends enter the log in the order of the calls."""

    @property
    def max_record_bytes(self) -> int:
        """The size limit of a record. In a batch, each further record takes 4 more bytes."""
        return _native.get_max_record_bytes(self._session)

    def append(self, record: Buffer) -> Call[Position]:
        """Append `record`, and return its position once it is synced on a quorum."""
        operation = _native.append_records(self._session, [copy_bytes(record)])
        return self._create_call(operation, Position._make)

    def append_batch(self, records: Iterable[Buffer]) -> Call[Position]:
        """Append all of `records` or none, and return the position of the first.

        The others have the same op and the following indexes.
        """
        operation = _native.append_records(self._session, list(map(copy_bytes, records)))
        return self._create_call(operation, Position._make)

    def append_after(
        self, expected_last: Position | None, records: Iterable[Buffer]
    ) -> Call[Position]:
        """Append as `append_batch` does, but only if the last record is at `expected_last`."""
        bodies = list(map(copy_bytes, records))
        expected_last = None if expected_last is None else convert_start(expected_last)
        operation = _native.append_after(self._session, expected_last, bodies)
        return self._create_call(operation, Position._make)

    def acquire_writer(self) -> Call[AsyncLogWriter]:
        """Return the log's only writer. Every other append then raises `FencedError`."""
        create_writer = functools.partial(AsyncLogWriter, owner=self._owner)
        return self._create_call(_native.acquire_writer(self._session), create_writer)

    def read_records(self, start: int | Position, max_count: int) -> Call[list[Record]]:
        """Return the first `max_count` records from `start` on, or fewer at the end of the log."""
        operation = _native.read_records(self._session, convert_start(start), max_count)
        return self._create_call(operation, lambda rows: list(map(Record._make, rows)))

    def find_last_position(self) -> Call[Position | None]:
        """Return the position of the last record that was appended, even if it is trimmed."""
        operation = _native.find_last_position(self._session)
        return self._create_call(operation, convert_optional_position)

    def store_offset(self, consumer: str, position: Position) -> Call[None]:
        """Store `position` as the one at which `consumer` continues."""
        operation = _native.store_offset(self._session, consumer, convert_start(position))
        return self._create_call(operation, return_none)

    def delete_offset(self, consumer: str) -> Call[None]:
        """Delete the offset of `consumer`, if it has one."""
        return self._create_call(_native.delete_offset(self._session, consumer), return_none)

    def find_offset(self, consumer: str) -> Call[Position | None]:
        """Return the offset of `consumer`, or None."""
        operation = _native.find_offset(self._session, consumer)
        return self._create_call(operation, convert_optional_position)

    def list_offsets(self) -> Call[dict[str, Position]]:
        """Return the offsets of all consumers."""
        operation = _native.list_offsets(self._session)
        return self._create_call(
            operation, lambda rows: {name: Position(*fields) for name, fields in rows}
        )

    def subscribe(
        self,
        start: int | Position,
        *,
        replica: int | None = None,
    ) -> AsyncSubscription[Record]:
        """Return the records from the op or position `start` on, from `replica` or from any."""
        subscribe = functools.partial(_native.subscribe_to_records, self._session, True, replica)
        return AsyncSubscription(subscribe, start, Record._make, self._owner)

    def get_bounds(self) -> Call[LogBounds]:
        """Return what the log holds, including every append that completed before this call."""
        return self._create_call(_native.get_bounds(self._session), LogBounds._make)

    def trim(self, first_op: int) -> Call[None]:
        """Permanently remove the records before `first_op`. It needs `operator=True`."""
        return self._create_call(_native.trim_log(self._session, first_op), return_none)

    def set_retention(self, *, max_bytes: int | None, max_age: float | None) -> Call[None]:
        """Remove records, now and later, once they exceed either limit.

        `max_age` is in seconds. It needs `operator=True`.
        """
        operation = _native.set_retention(self._session, max_bytes, max_age)
        return self._create_call(operation, return_none)


class LogClient(Session[AsyncLogClient]):
    """The blocking client of a plain log."""

    _async_class = AsyncLogClient

    append = make_blocking(AsyncLogClient.append)
    append_batch = make_blocking(AsyncLogClient.append_batch)
    append_after = make_blocking(AsyncLogClient.append_after)
    read_records = make_blocking(AsyncLogClient.read_records)
    find_last_position = make_blocking(AsyncLogClient.find_last_position)
    store_offset = make_blocking(AsyncLogClient.store_offset)
    delete_offset = make_blocking(AsyncLogClient.delete_offset)
    find_offset = make_blocking(AsyncLogClient.find_offset)
    list_offsets = make_blocking(AsyncLogClient.list_offsets)
    get_bounds = make_blocking(AsyncLogClient.get_bounds)
    trim = make_blocking(AsyncLogClient.trim)
    set_retention = make_blocking(AsyncLogClient.set_retention)

    @property
    def max_record_bytes(self) -> int:
        """The size limit of a record. In a batch, each further record takes 4 more bytes."""
        return self.nonblocking.max_record_bytes

    def acquire_writer(self) -> LogWriter:
        """Return the log's only writer. Every other append then raises `FencedError`."""
        return LogWriter(self.nonblocking.acquire_writer().wait())

    def subscribe(
        self,
        start: int | Position,
        *,
        replica: int | None = None,
    ) -> Subscription[Record]:
        """Return the records from the op or position `start` on, from `replica` or from any."""
        return Subscription(self.nonblocking.subscribe(start, replica=replica))
