"""A call that has started, and the two ways to wait for it.

`wait` blocks in native code without the GIL. `await` polls the native operation on the event
loop's thread, which the client's thread wakes through one pipe for each loop.
"""

import asyncio
import itertools
import os
import threading
import warnings
from collections.abc import Callable, Coroutine, Generator
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from . import _native
from .errors import CallCancelledError, ClosedError, Error

T = TypeVar("T")


class _Dispatcher:
    """Resumes the calls that one event loop awaits."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.notifier = _native.Notifier()
        self.waiters: dict[int, asyncio.Future[None]] = {}
        self._process_id = os.getpid()
        loop.add_reader(self.notifier.get_descriptor(), self._wake_waiters)

    def _wake_waiters(self) -> None:
        # A forked child must not remove this reader: it shares the parent's epoll instance.
        if self._process_id != os.getpid():
            return
        for token in self.notifier.take_tokens():
            waiter = self.waiters.get(token)
            if waiter is not None and not waiter.done():
                waiter.set_result(None)


_dispatchers: WeakKeyDictionary[asyncio.AbstractEventLoop, _Dispatcher] = WeakKeyDictionary()
_tokens = itertools.count()
os.register_at_fork(after_in_child=_dispatchers.clear)

exit_event = threading.Event()
"""Set once the interpreter's exit closes sessions."""


def _is_daemon_at_exit() -> bool:
    """Such a thread must not print an error: CPython aborts if it holds the lock of `stderr`."""
    return exit_event.is_set() and threading.current_thread() is not threading.main_thread()


def _await_operation(operation: _native.Operation) -> Generator[Any, None, Any]:
    loop = asyncio.get_running_loop()
    dispatcher = _dispatchers.get(loop) or _dispatchers.setdefault(loop, _Dispatcher(loop))
    token = next(_tokens)
    while (outcome := operation.poll_result(dispatcher.notifier, token)) is None:
        waiter = dispatcher.waiters[token] = loop.create_future()
        try:
            yield from waiter
        finally:
            del dispatcher.waiters[token]
    return outcome[0]


def _suspend_task() -> Generator[Any, None, None]:
    """Wait until the task is cancelled. The dispatcher keeps it from being destroyed."""
    loop = asyncio.get_running_loop()
    waiter = _dispatchers[loop].waiters[next(_tokens)] = loop.create_future()
    yield from waiter


class Call(Coroutine[Any, Any, T]):
    """A call that has started. Await it, make a task of it, or block in `wait`.

    It has one waiter at a time, and returns the same outcome to later ones. Cancelling or
    interrupting the waiter abandons the call, whose request may still execute.
    """

    __slots__ = ("_convert", "_error", "_lock", "_operation", "_owner", "_result", "_steps")

    _result: T

    def __init__(
        self, operation: _native.Operation, convert: Callable[[Any], T], owner: object = None
    ) -> None:
        # None once the outcome is known.
        self._operation: _native.Operation | None = operation
        self._convert = convert
        # Keeps the session open.
        self._owner = owner
        self._error: BaseException | None = None
        self._lock = _native.WaiterLock()
        # The suspended generator of the task that runs this call. No other task may resume it.
        self._steps: dict[asyncio.Task[Any] | None, Generator[Any, None, T]] = {}

    def wait(self) -> T:
        """Block until the call is complete, and return its result or raise its error."""
        with self._lock.acquire_guard("call"):
            try:
                if self._operation is not None:
                    self._result = self._convert(self._operation.wait_for_result())
            except BaseException as error:
                self._record_error(error)
                if isinstance(error, ClosedError) and _is_daemon_at_exit():
                    raise SystemExit from error
                raise
            finally:
                self._operation = self._owner = None
        return self._get_outcome()

    def __await__(self) -> Generator[Any, None, T]:
        with self._lock.acquire_guard("call"):
            try:
                if self._operation is not None:
                    self._result = self._convert((yield from _await_operation(self._operation)))
            except BaseException as error:
                self._record_error(error)
                if isinstance(error, ClosedError) and _is_daemon_at_exit():
                    yield from _suspend_task()
                raise
            finally:
                self._operation = self._owner = None
        return self._get_outcome()

    def send(self, value: None, /) -> Any:
        """Advance the call as a coroutine. Only an asyncio task calls this."""
        task = asyncio.current_task()
        steps = self._steps.pop(task, None) or self.__await__()
        future = steps.send(value)
        self._steps[task] = steps
        return future

    def throw(self, error: Any, value: Any = None, traceback: Any = None, /) -> Any:
        """Raise `error` in the call. Only an asyncio task calls this."""
        if (steps := self._steps.pop(asyncio.current_task(), None)) is not None:
            return steps.throw(error)
        if not self._lock.is_locked():
            self.close()
        raise error

    def close(self) -> None:
        """Abandon a call that no task awaits. Its request may still execute."""
        while self._steps:
            self._steps.popitem()[1].close()
        with self._lock.acquire_guard("call"):
            self._record_error(GeneratorExit())
            self._operation = self._owner = None

    def __del__(self) -> None:
        # An interrupt may have ended `__init__`.
        if getattr(self, "_operation", None) is not None:
            message = "a vsrlog call was never awaited, so its request may or may not execute"
            warnings.warn(message, RuntimeWarning, stacklevel=2)

    def _record_error(self, error: BaseException) -> None:
        if self._operation is not None:
            self._operation.cancel_future()
            message = "the call was abandoned; its request may have executed"
            self._error = error if isinstance(error, Error) else CallCancelledError(message)

    def _get_outcome(self) -> T:
        if self._error is not None:
            raise self._error
        return self._result


class Fetch(Call[T]):
    """The call that reads the next batch of an iterator."""

    def __del__(self) -> None:
        """An abandoned fetch has no effect, so it needs no warning."""
