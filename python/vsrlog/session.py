"""What all clients share: connecting, timeouts, status and closing.

Each call is written once, as a method of an asynchronous client that returns a `Call`. A blocking
client wraps an asynchronous one, and `make_blocking` derives its methods.
"""

import contextlib
import copy
import functools
import json
import os
import weakref
from collections.abc import Callable
from typing import Any, ClassVar, Concatenate, Generic, ParamSpec, Self, TypeVar

from . import _native
from .call import Call, exit_event
from .errors import ForkError

T = TypeVar("T")
P = ParamSpec("P")


def return_none(_result: object) -> None:
    """Convert the result of an operation that has none."""


def _close_session(session: _native.Session) -> None:
    with contextlib.suppress(ForkError):
        session.close_session().wait_for_result()


def _finalize_session(session: _native.Session, owner: Callable[[], object]) -> None:
    # Only the exit finalizes an owner that is still alive.
    if owner() is not None:
        exit_event.set()
    _close_session(session)


class _SessionOwner:
    """Closes a session when nothing uses it, or at exit. Otherwise it stays until it expires."""

    def __init__(self, session: _native.Session) -> None:
        weakref.finalize(self, _finalize_session, session, weakref.ref(self))


class AsyncSession:
    """The base of the asyncio clients. Any number of threads and event loops may share one."""

    def __init__(self, session: _native.Session) -> None:
        self._session = session
        self._owner = _SessionOwner(session)

    @classmethod
    def connect(
        cls,
        config_path: str | os.PathLike[str],
        *,
        timeout: float = 30.0,
        connect_timeout: float = 10.0,
        max_pending_bytes: int | None = None,
        operator: bool = False,
        group: str | None = None,
    ) -> Call[Self]:
        """Connect to the cluster of a configuration file, or to the `group` of its deployment.

        `timeout` limits each call, and `connect_timeout` the wait for a first replica, in seconds.
        `max_pending_bytes` limits the memory of incomplete calls. With `operator`, the client
        presents the configuration's `operator_certificate`, which calls that delete data need.
        """
        operation = _native.connect_session(
            config_path, timeout, connect_timeout, max_pending_bytes, operator, group
        )
        return Call(operation, cls)

    def with_timeout(self, timeout: float) -> Self:
        """Return a client of the same session whose calls fail after `timeout` seconds."""
        client = copy.copy(self)
        client._session = self._session.with_timeout(timeout)
        return client

    def get_status(self, replica: int) -> Call[dict[str, Any]]:
        """Ask `replica` for its role, view and op numbers. This needs no quorum."""
        return self._create_call(self._session.get_status(replica), json.loads)

    def wait_for_capacity(self) -> Call[None]:
        """Wait until the next call of any size fits into `max_pending_bytes`."""
        return self._create_call(self._session.wait_for_capacity(), return_none)

    def close(self) -> Call[None]:
        """End the session. Incomplete calls fail with `ClosedError`."""
        return self._create_call(self._session.close_session(), return_none)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_exception: object) -> None:
        with contextlib.suppress(ForkError):
            await self.close()

    def _create_call(self, operation: _native.Operation, convert: Callable[[Any], T]) -> Call[T]:
        return Call(operation, convert, self._owner)


A = TypeVar("A", bound=AsyncSession)


def make_blocking(
    method: Callable[Concatenate[A, P], Call[T]],
) -> Callable[Concatenate["Session[A]", P], T]:
    """Return the method of a blocking client that starts `method` and waits for its call."""

    @functools.wraps(method, assigned=("__name__", "__doc__"))
    def wait_for_call(self: "Session[A]", /, *arguments: P.args, **keywords: P.kwargs) -> T:
        return method(self.nonblocking, *arguments, **keywords).wait()

    return wait_for_call


class Session(Generic[A]):
    """The base of the blocking clients. Any number of threads may share one."""

    _async_class: ClassVar[type[AsyncSession]]

    def __init__(self, nonblocking: A) -> None:
        self.nonblocking = nonblocking
        """The same session, whose methods return a `Call` at once. Use it to pipeline calls."""

    @classmethod
    def connect(
        cls,
        config_path: str | os.PathLike[str],
        *,
        timeout: float = 30.0,
        connect_timeout: float = 10.0,
        max_pending_bytes: int | None = None,
        operator: bool = False,
        group: str | None = None,
    ) -> Self:
        """Connect as `AsyncSession.connect` does, and wait for the connection."""
        call: Call[Any] = cls._async_class.connect(
            config_path,
            timeout=timeout,
            connect_timeout=connect_timeout,
            max_pending_bytes=max_pending_bytes,
            operator=operator,
            group=group,
        )
        return cls(call.wait())

    def with_timeout(self, timeout: float) -> Self:
        """Return a client of the same session whose calls fail after `timeout` seconds."""
        return type(self)(self.nonblocking.with_timeout(timeout))

    def get_status(self, replica: int) -> dict[str, Any]:
        """Ask `replica` for its role, view and op numbers. This needs no quorum."""
        return self.nonblocking.get_status(replica).wait()

    def wait_for_capacity(self) -> None:
        """Wait until the next call of any size fits into `max_pending_bytes`."""
        self.nonblocking.wait_for_capacity().wait()

    def close(self) -> None:
        """End the session. Incomplete calls fail with `ClosedError`."""
        self.nonblocking.close().wait()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        _close_session(self.nonblocking._session)
