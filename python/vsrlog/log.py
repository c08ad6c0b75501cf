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
    create_record_subscription,
)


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

    def subscribe(
        self,
        start: int | Position,
        *,
        replica: int | None = None,
        consumed_timestamp_ns: int | None = None,
    ) -> AsyncSubscription[Record]:
        """Return the records from the op or position `start` on, from `replica` or from any."""
        subscribe = functools.partial(_native.subscribe_to_records, self._session, True, replica)
        return create_record_subscription(subscribe, start, consumed_timestamp_ns, self._owner)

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
    get_bounds = make_blocking(AsyncLogClient.get_bounds)
    trim = make_blocking(AsyncLogClient.trim)
    set_retention = make_blocking(AsyncLogClient.set_retention)

    @property
    def max_record_bytes(self) -> int:
        """The size limit of a record. In a batch, each further record takes 4 more bytes."""
        return self.nonblocking.max_record_bytes

    def subscribe(
        self,
        start: int | Position,
        *,
        replica: int | None = None,
        consumed_timestamp_ns: int | None = None,
    ) -> Subscription[Record]:
        """Return the records from the op or position `start` on, from `replica` or from any."""
        return Subscription(
            self.nonblocking.subscribe(
                start, replica=replica, consumed_timestamp_ns=consumed_timestamp_ns
            )
        )
