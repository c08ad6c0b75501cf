"""The exceptions of all clients. Each says whether the request may have executed."""

from enum import Enum


class Execution(Enum):
    """Whether the request of a failed call took effect."""

    NOT_EXECUTED = "not_executed"
    """The request did not execute and never will. Submitting it again is safe."""
    UNKNOWN = "unknown"
    """The request may have executed, or may execute later, once."""
    EXECUTED = "executed"
    """The request executed, but its reply is not available."""


class Error(Exception):
    """The failure of a whole call, and the base of all exceptions of this package."""

    execution: Execution = Execution.UNKNOWN

    @property
    def may_have_executed(self) -> bool:
        """False if the request certainly had no effect."""
        return self.execution is not Execution.NOT_EXECUTED


class ConfigError(Error):
    """The configuration file or a certificate is missing or invalid."""


class ConnectError(Error, ConnectionError):
    """No replica is reachable, or the cluster id, the certificates or the versions differ."""


class CallTimeoutError(Error, TimeoutError):
    """No reply arrived within the client's timeout, despite retries."""


class CallCancelledError(Error):
    """The call was cancelled or interrupted earlier."""


class ClosedError(Error):
    """The client is closed."""


class QueueFullError(Error):
    """Incomplete calls hold `max_pending_bytes`. `wait_for_capacity` prevents this."""


class MemoryLimitError(Error):
    """A replica has no memory for more accounts, holds or references."""


class InvalidRequestError(Error, ValueError):
    """The request breaks a limit or a rule, so repeating it gives the same error."""


class NotPermittedError(Error, PermissionError):
    """The client's certificate lacks the role or the grant that the call needs."""


class TrimmedError(Error):
    """The requested position is no longer retained."""

    first_op: int
    """The first op that is available."""


class LostHistoryError(Error):
    """The position or op is from a history that a restore has discarded."""

    restored_op: int
    """The last op that the restore kept, or 0 if this cluster was never restored."""
    next_op: int
    """The op that follows it in this cluster, or 0."""


class RolledBackError(Error):
    """The log differs from what was consumed, because all disks were rolled back."""


class FencedError(Error):
    """Another writer has acquired the log."""


class WriterStoppedError(Error):
    """An earlier append of this writer has failed. Acquire a new writer."""


class PositionMismatchError(Error):
    """The log's last record is not at the position that `append_after` expected."""


class ForkError(Error):
    """The object was created before `fork`, and only the parent process can use it."""
