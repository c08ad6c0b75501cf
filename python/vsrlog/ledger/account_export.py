"""The iterators over all accounts. An error, a cancellation or an interrupt loses no batch.

An exception would end a generator, whose next iteration would then look like the export's end.
It can also arrive after the native export has advanced, so each fetch names the index of its batch.
No signal handler may run between the increment of that index and the return of the batch.
"""

from functools import partial
from typing import Self

from .. import _native
from ..call import Call, Fetch
from .records import AccountState
from .replies import BatchReply, convert_account_batch


class _AccountBatches:
    def __init__(
        self, session: _native.Session, op: int, replica: int | None, owner: object
    ) -> None:
        self._export = _native.AccountExport(session, op, replica)
        self._convert = partial(convert_account_batch, op)
        self._owner = owner
        self._batch_index = 0
        self._is_closed = False
        self._lock = _native.WaiterLock()

    def _start_fetch(self) -> Call[BatchReply[AccountState] | None]:
        return Fetch(self._export.fetch_batch(self._batch_index), self._convert, self._owner)


class AsyncAccountExport(_AccountBatches):
    """An asynchronous iterator for one consumer."""

    def __aiter__(self) -> Self:
        return self

    async def aclose(self) -> None:
        """End the iteration, as for a generator."""
        self._is_closed = True

    async def __anext__(self) -> BatchReply[AccountState]:
        with self._lock.acquire_guard("export"):
            batch = None if self._is_closed else await self._start_fetch()
        if batch is None:
            raise StopAsyncIteration
        self._batch_index += 1
        return batch


class AccountExport(_AccountBatches):
    """A blocking iterator for one consumer."""

    def __iter__(self) -> Self:
        return self

    def close(self) -> None:
        """End the iteration, as for a generator."""
        self._is_closed = True

    def __next__(self) -> BatchReply[AccountState]:
        with self._lock.acquire_guard("export"):
            batch = None if self._is_closed else self._start_fetch().wait()
        if batch is None:
            raise StopIteration
        self._batch_index += 1
        return batch
