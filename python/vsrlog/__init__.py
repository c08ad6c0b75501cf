"""Blocking and asyncio clients for a vsrlog cluster. `vsrlog.ledger` has those of the ledger."""

from .call import Call
from .client import AsyncClient, Client, Reply
from .errors import (
    CallCancelledError,
    CallTimeoutError,
    ClosedError,
    ConfigError,
    ConnectError,
    Error,
    Execution,
    FencedError,
    ForkError,
    InvalidRequestError,
    LostHistoryError,
    MemoryLimitError,
    NotPermittedError,
    PositionMismatchError,
    QueueFullError,
    RolledBackError,
    TrimmedError,
    WriterStoppedError,
)
from .log import AsyncLogClient, LogBounds, LogClient
from .subscription import AsyncSubscription, Position, Record, Subscription
from .writer import AsyncLogWriter, LogWriter

__all__ = [
    "AsyncClient",
    "AsyncLogClient",
    "AsyncLogWriter",
    "AsyncSubscription",
    "Call",
    "CallCancelledError",
    "CallTimeoutError",
    "Client",
    "ClosedError",
    "ConfigError",
    "ConnectError",
    "Error",
    "Execution",
    "FencedError",
    "ForkError",
    "InvalidRequestError",
    "LogBounds",
    "LogClient",
    "LogWriter",
    "LostHistoryError",
    "MemoryLimitError",
    "NotPermittedError",
    "Position",
    "PositionMismatchError",
    "QueueFullError",
    "Record",
    "Reply",
    "RolledBackError",
    "Subscription",
    "TrimmedError",
    "WriterStoppedError",
]
