"""The types of grants and of the audit log."""

from enum import IntFlag
from typing import Any, NamedTuple


class Permission(IntFlag):
    """What a `Grant` permits."""

    READS = 1
    """Lookups, statements and exports."""
    TRANSFERS = 2
    """Transfers and holds."""
    ACCOUNTS = 4
    """The creation of accounts. One without a limit can pay any amount."""
    CONTROLS = 8
    """Changes of the controls of accounts, such as freezing and unfreezing."""
    OVERDRAFT = 16
    """`ALLOW_OVERDRAFT`, and raising an overdraft limit. The account must still consent."""


class Grant(NamedTuple):
    """What the certificates of a name may do."""

    permissions: Permission
    ledgers: tuple[int, ...] = ()
    """The ledgers in which they apply. Without any, they apply in all ledgers."""


class AuditEvent(NamedTuple):
    """A change other than a transfer, and its author."""

    op: int
    timestamp_ns: int
    caller: str
    """The role and the name of the certificate, as `client:NAME` or `operator:NAME`."""
    action: str
    """What it did, such as `create_account`."""
    details: dict[str, str]
    """The arguments of `action` by name."""


class AuditPage(NamedTuple):
    """The events of whole ops, in log order."""

    events: list[AuditEvent]
    """It is empty only if no further event matches so far."""
    next_op: int
    """The `first_op` of the next page."""


def convert_grants(rows: list[tuple[str, int, list[int]]]) -> dict[str, Grant]:
    """Convert the grants that the native module has returned."""
    return {subject: Grant(Permission(flags), tuple(ledgers)) for subject, flags, ledgers in rows}


def convert_audit_page(page: tuple[list[Any], int]) -> AuditPage:
    """Convert a page that the native module has returned."""
    rows, next_op = page
    return AuditPage([AuditEvent._make((*row[:4], dict(row[4]))) for row in rows], next_op)
