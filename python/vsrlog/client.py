"""The clients of a cluster with any state machine. Requests, queries and replies are bytes."""

import functools
from typing import NamedTuple

from . import _native
from .buffers import Buffer, copy_bytes
from .call import Call
from .session import AsyncSession, Session, make_blocking
from .subscription import (
    AsyncSubscription,
    Position,
    Record,
    Subscription,
)


class Reply(NamedTuple):
    """The state machine's answer."""

    op: int
    """The op of a request. For a read, the last op that the answering replica had applied."""
    body: bytes


class AsyncClient(AsyncSession):
    """The asyncio client of any state machine."""

    def submit(self, request: Buffer) -> Call[Reply]:
        """Execute `request` once. Requests execute in the order of the calls."""
        return self._create_call(self._session.submit_request(copy_bytes(request)), Reply._make)

    def read(
        self, query: Buffer, *, replica: int | None = None, min_op: int | None = None
    ) -> Call[Reply]:
        """Run `query` on `replica`, or on a replica that the client chooses.

        The read is linearizable. With `min_op`, it needs no quorum and may be stale: the state
        includes that op.
        """
        operation = self._session.read_state(copy_bytes(query), replica, min_op)
        return self._create_call(operation, Reply._make)

    def subscribe(
        self,
        start: int | Position,
        *,
        replica: int | None = None,
    ) -> AsyncSubscription[Record]:
        """Return the committed requests of all clients from the op or position `start` on."""
        subscribe = functools.partial(_native.subscribe_to_records, self._session, False, replica)
        return AsyncSubscription(subscribe, start, Record._make, self._owner)


class Client(Session[AsyncClient]):
    """The blocking client of any state machine."""

    _async_class = AsyncClient

    submit = make_blocking(AsyncClient.submit)
    read = make_blocking(AsyncClient.read)

    def subscribe(
        self,
        start: int | Position,
        *,
        replica: int | None = None,
    ) -> Subscription[Record]:
        """Return the committed requests of all clients from the op or position `start` on."""
        return Subscription(self.nonblocking.subscribe(start, replica=replica))
