"""The ledger's records and results as Python objects. Ids and totals are 128-bit integers."""

from enum import IntEnum
from typing import NamedTuple

DEBITS_MUST_NOT_EXCEED_CREDITS = 1
"""The flag of an account that cannot be overdrawn."""

LINKED = 1
"""The flag of a transfer that succeeds or fails together with the next one in its batch."""


class Account(NamedTuple):
    """The immutable fields of an account."""

    id: int
    """Chosen by the user. Not zero."""
    ledger: int
    """The currency. Money moves only between accounts of one ledger."""
    code: int = 0
    """Free for the user."""
    flags: int = 0


class Transfer(NamedTuple):
    """A movement of money between two accounts."""

    id: int
    """A UUIDv7 or ULID, such as `generate_transfer_id` returns. An id takes effect at most once."""
    debit_account_id: int
    """The account that pays."""
    credit_account_id: int
    """The account that receives."""
    amount: int
    ledger: int
    code: int = 0
    """Free for the user."""
    flags: int = 0


class AccountResult(IntEnum):
    """The result of creating one account."""

    OK = 0
    ID_MUST_NOT_BE_ZERO = 1
    RESERVED_FIELD = 2
    EXISTS = 3
    EXISTS_WITH_DIFFERENT_FIELDS = 4
    ACCOUNT_LIMIT_REACHED = 5


class TransferResult(IntEnum):
    """The result of one transfer."""

    OK = 0
    ID_OUT_OF_WINDOW = 1
    ID_ALREADY_FAILED = 2
    EXISTS = 3
    EXISTS_WITH_DIFFERENT_FIELDS = 4
    RESERVED_FLAG = 5
    ACCOUNTS_MUST_BE_DIFFERENT = 6
    AMOUNT_MUST_NOT_BE_ZERO = 7
    DEBIT_ACCOUNT_NOT_FOUND = 8
    CREDIT_ACCOUNT_NOT_FOUND = 9
    LEDGER_MISMATCH = 10
    OVERFLOW = 11
    EXCEEDS_CREDITS = 12
    LINKED_TRANSFER_FAILED = 13
    LINKED_CHAIN_OPEN = 14
    ID_HISTORY_DELETED = 15


class AccountState(NamedTuple):
    """An account and its totals."""

    id: int
    ledger: int
    code: int
    flags: int
    debits: int
    """The sum of the amounts that the account has paid."""
    credits: int
    """The sum of the amounts that the account has received."""

    @property
    def balance(self) -> int:
        """`credits` minus `debits`."""
        return self.credits - self.debits


class Presence(IntEnum):
    """What the ledger knows of a transfer id."""

    NOT_FOUND = 0
    FOUND = 1
    DELETED = 2
    """The history that holds the id, or that would hold it, is deleted."""


class TransferState(NamedTuple):
    """The decision on a transfer id. Unless it is `FOUND`, the other fields are None."""

    presence: Presence
    op: int | None = None
    item_index: int | None = None
    result: TransferResult | None = None
    """The first result."""
    timestamp_ns: int | None = None
    """As in `ExportedTransfer`."""
    transfer: Transfer | None = None


class ExportedTransfer(NamedTuple):
    """A transfer that the ledger has decided.

    What release 0.1.0 decided and did not keep is None: the timestamp, the result, or the account
    ids, the ledger and the flags of `transfer`.
    """

    op: int
    item_index: int
    timestamp_ns: int | None
    """The log time of the op, in Unix nanoseconds."""
    transfer: Transfer
    result: TransferResult | None


class ExportedBuffer(NamedTuple):
    """Consecutive decided transfers, without an object for each."""

    last_op: int
    last_item_index: int
    data: bytes
    """The transfers for `numpy.frombuffer`, in the layout `TRANSFER_STATE_DTYPE`."""


class Summary(NamedTuple):
    """Counters of the whole ledger at `op`."""

    op: int
    total_debits: int
    total_credits: int
    account_count: int
    transfer_count: int
    ok_transfer_count: int
    balance_digest: int
    """A digest of the ids and totals of all accounts."""
