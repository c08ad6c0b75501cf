"""The exclusive writer of a plain log."""

from collections.abc import Iterable

from . import _native
from .buffers import Buffer, copy_bytes
from .call import Call
from .session import return_none
from .subscription import Position, convert_optional_position


class AsyncLogWriter:
    """The only client that may append. The log holds a prefix of its appends, without a hole."""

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
        operation = self._writer.append_records(list(map(copy_bytes, records)))
        return Call(operation, Position._make, self._owner)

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
