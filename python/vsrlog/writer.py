"""The exclusive writer of a plain log."""

from collections.abc import Iterable
from typing import Any

from . import _native
from .buffers import Buffer, copy_bytes
from .call import Call
from .session import return_none
from .subscription import Position, convert_optional_position


class _Append(Call[Position]):
    """Stops its writer if its waiter gets an exception. `close` alone abandons only the result."""

    __slots__ = ("_writer",)

    def __init__(self, writer: _native.LogWriter, records: list[bytes], owner: object) -> None:
        self._writer = writer
        super().__init__(writer.append_records(records), Position._make, owner)

    def throw(self, error: Any, value: Any = None, traceback: Any = None, /) -> Any:
        self._writer.record_failure()
        return super().throw(error, value, traceback)

    def _record_error(self, error: BaseException) -> None:
        if not isinstance(error, GeneratorExit):
            self._writer.record_failure()
        super()._record_error(error)


class AsyncLogWriter:
    """The only client that may append. The log holds a prefix of its appends, without a hole.

    After an append has raised any exception or was cancelled, new ones raise `WriterStoppedError`.
    """

    def __init__(self, writer: _native.LogWriter, owner: object) -> None:
        self._writer = writer
        self._owner = owner
        self.previous_position = convert_optional_position(writer.get_previous_position())
        """The position of the last record before this writer, or None."""
        self.max_record_bytes = writer.get_max_record_bytes()
        """The size limit of a record. In a batch, each further record takes 4 more bytes."""

    def append(self, record: Buffer) -> Call[Position]:
        """Append `record`, and return its position once it is synced on a quorum."""
        return self.append_batch([record])

    def append_batch(self, records: Iterable[Buffer]) -> Call[Position]:
        """Append all of `records` or none, and return the position of the first."""
        try:
            return _Append(self._writer, list(map(copy_bytes, records)), self._owner)
        except BaseException:
            self._writer.record_failure()
            raise

    def release_log(self) -> Call[None]:
        """End this writer, and let clients append without a writer again."""
        return Call(self._writer.release_log(), return_none, self._owner)


class LogWriter:
    """The blocking form of `AsyncLogWriter`."""

    def __init__(self, nonblocking: AsyncLogWriter) -> None:
        self.nonblocking = nonblocking
        """The same writer, whose methods return a `Call` at once. Use it to pipeline appends."""
        self.previous_position = nonblocking.previous_position
        self.max_record_bytes = nonblocking.max_record_bytes

    def append(self, record: Buffer) -> Position:
        """Append `record`, and return its position once it is synced on a quorum."""
        return self.nonblocking.append(record).wait()

    def append_batch(self, records: Iterable[Buffer]) -> Position:
        """Append all of `records` or none, and return the position of the first."""
        return self.nonblocking.append_batch(records).wait()

    def release_log(self) -> None:
        """End this writer, and let clients append without a writer again."""
        self.nonblocking.release_log().wait()
