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
    ForkError,
    InvalidRequestError,
    LostHistoryError,
    NotPermittedError,
    QueueFullError,
    RolledBackError,
    TrimmedError,
)
from .log import AsyncLogClient, LogBounds, LogClient
from .subscription import AsyncSubscription, Position, Record, Subscription

__all__ = [
    "AsyncClient",
    "AsyncLogClient",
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
    "ForkError",
    "InvalidRequestError",
    "LogBounds",
    "LogClient",
    "LostHistoryError",
    "NotPermittedError",
    "Position",
    "QueueFullError",
    "Record",
    "Reply",
    "RolledBackError",
    "Subscription",
    "TrimmedError",
]
