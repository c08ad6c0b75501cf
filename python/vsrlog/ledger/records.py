"""The ledger's records and results as Python objects. Ids and totals are 128-bit integers."""

from enum import IntEnum
from typing import NamedTuple

from ..subscription import Position

DEBITS_MUST_NOT_EXCEED_CREDITS = 1
"""The flag of an account that cannot be overdrawn."""

CREDITS_MUST_NOT_EXCEED_DEBITS = 2
"""The flag of an account that cannot receive more than it has paid."""

LINKED_ACCOUNT = 4
"""The flag of an account that is created only together with the next one in its batch."""

ACCEPTS_OVERDRAFT = 8
"""The flag of an account whose limit any client may exceed with `ALLOW_OVERDRAFT`, or raise."""

LINKED = 1
"""The flag of a transfer that succeeds or fails together with the next one in its batch."""

PENDING = 2
"""The flag of a hold, which reserves its amount until it is posted, voided or expired."""

POST_PENDING = 4
"""Moves `amount` of the hold `pending_id`, and releases the remainder."""

VOID_PENDING = 8
"""Releases the hold `pending_id`."""

KEEP_OPEN = 16
"""With `POST_PENDING`, a remainder above zero stays held."""

BALANCING_DEBIT = 32
"""Lowers the amount to the available balance of the debit account."""

BALANCING_CREDIT = 64
"""Lowers the amount to what brings the credit account up to a balance of zero."""

UNIQUE_REFERENCE = 128
"""The transfer fails if another with this flag, its ledger and its reference has succeeded."""

ALLOW_OVERDRAFT = 256
"""Skips the limit of each account that accepts overdrafts, and for an operator of both."""

EXPIRED = 512
"""Marks the void by which the ledger has released an expired hold."""

WHOLE_AMOUNT = 2**64 - 1
"""As the amount of a post, all that remains of the hold."""

DEBITS_FROZEN = 1
"""The control flag of an account that cannot pay."""

CREDITS_FROZEN = 2
"""The control flag of an account that cannot receive."""

CLOSED = 4
"""The control flag of an account that can neither pay nor receive."""

OVERDRAFT_GRANTED = 8
"""The control flag that has the effect of `ACCEPTS_OVERDRAFT`. Only an operator can set it."""


class Account(NamedTuple):
    """The immutable fields of an account."""

    id: int
    """Chosen by the user. Not zero."""
    ledger: int
    """The currency. Money moves only between accounts of one ledger."""
    code: int = 0
    """Free for the user."""
    flags: int = 0
    user_data: int = 0
    """Free for the user."""


class AccountUpdate(NamedTuple):
    """Replaces the controls of an account."""

    id: int
    expected_version: int
    """The current `version` of its `AccountState`."""
    flags: int = 0
    """A combination of `DEBITS_FROZEN`, `CREDITS_FROZEN`, `CLOSED` and `OVERDRAFT_GRANTED`."""
    overdraft_limit: int = 0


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
    pending_id: int = 0
    """The id of the hold that this transfer posts or voids."""
    reference: int = 0
    """An external identifier of 128 bits, such as a UETR."""
    user_data: int = 0
    """Free for the user."""
    timeout_s: int = 0
    """The running time of the cluster after which a hold expires. With zero it never does."""
    value_date: int = 0
    """By convention, the date as the decimal number YYYYMMDD."""


class Amounts(NamedTuple):
    """What a transfer has changed in both of its accounts. All are zero if it failed."""

    posted: int
    """Added to the debits and the credits."""
    held: int
    """Added to the pending debits and credits."""
    released: int
    """Subtracted from the pending debits and credits."""


class Hold(NamedTuple):
    """An open hold."""

    id: int
    debit_account_id: int
    credit_account_id: int
    remaining_amount: int
    ledger: int
    code: int
    expiry_time_ns: int = 0
    """The earliest log time at which it expires, or 0 if it never does. An outage postpones it."""


class TableLimits(NamedTuple):
    """The bounds of holds and unique references."""

    max_hold_count: int
    max_reference_count: int
    reference_age_s: int


class TableUsage(NamedTuple):
    """The holds and unique references of the whole ledger."""

    total_pending: int
    hold_count: int
    reference_count: int
    expired_hold_count: int
    limits: TableLimits


class AccountResult(IntEnum):
    """The result of creating or updating one account."""

    OK = 0
    ID_MUST_NOT_BE_ZERO = 1
    RESERVED_FIELD = 2
    EXISTS = 3
    EXISTS_WITH_DIFFERENT_FIELDS = 4
    ACCOUNT_LIMIT_REACHED = 5
    FLAGS_ARE_MUTUALLY_EXCLUSIVE = 6
    LINKED_ACCOUNT_FAILED = 7
    LINKED_CHAIN_OPEN = 8
    ACCOUNT_NOT_FOUND = 9
    VERSION_MISMATCH = 10
    ACCOUNT_HAS_NO_LIMIT = 11
    BALANCE_MUST_BE_ZERO = 12
    ACCOUNT_HAS_OPEN_HOLDS = 13
    OVERDRAFT_NOT_PERMITTED = 14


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
    ID_RESERVED = 16
    FLAGS_ARE_MUTUALLY_EXCLUSIVE = 17
    INVALID_PENDING_ID = 18
    TIMEOUT_REQUIRES_PENDING = 19
    REFERENCE_MUST_NOT_BE_ZERO = 20
    DUPLICATE_REFERENCE = 21
    PENDING_NOT_OPEN = 22
    PENDING_HAS_DIFFERENT_FIELDS = 23
    EXCEEDS_PENDING_AMOUNT = 24
    DEBIT_ACCOUNT_CLOSED = 25
    CREDIT_ACCOUNT_CLOSED = 26
    DEBITS_FROZEN = 27
    CREDITS_FROZEN = 28
    EXCEEDS_DEBITS = 29
    HOLD_LIMIT_REACHED = 30
    REFERENCE_LIMIT_REACHED = 31
    MEMORY_LIMIT_REACHED = 32
    ACCOUNT_HAS_TRANSFERS = 33
    NOT_GRANTED = 34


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
    debits_pending: int = 0
    """What open holds reserve for payments from the account."""
    credits_pending: int = 0
    """What open holds reserve for payments to the account."""
    user_data: int = 0
    overdraft_limit: int = 0
    """This field and the next two are the current controls, also in a read of a past op."""
    version: int = 0
    control_flags: int = 0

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
    amounts: Amounts | None = None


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
    amounts: Amounts
    timeline: int = 0
    """The timeline of the op, if an export has returned the transfer."""

    @property
    def position(self) -> Position:
        """`op`, `item_index` and `timeline`."""
        return Position(self.op, self.item_index, self.timeline)


class ExportedBuffer(NamedTuple):
    """Consecutive decided transfers, without an object for each."""

    last_op: int
    last_item_index: int
    data: bytes
    """The transfers for `numpy.frombuffer`, in the layout `TRANSFER_STATE_DTYPE`."""
    last_timeline: int = 0

    @property
    def last_position(self) -> Position:
        """The position of the last transfer."""
        return Position(self.last_op, self.last_item_index, self.last_timeline)


class Totals(NamedTuple):
    """The four totals of an account, as in `AccountState`."""

    debits: int
    credits: int
    debits_pending: int
    credits_pending: int

    @property
    def balance(self) -> int:
        """`credits` minus `debits`."""
        return self.credits - self.debits


class StatementRow(NamedTuple):
    """A successful transfer, and the totals of the statement's account after it."""

    exported: ExportedTransfer
    totals: Totals


class StatementPage(NamedTuple):
    """Consecutive rows of a statement."""

    opening_totals: Totals
    """The totals before the earliest of `rows`, or at their position if there are none."""
    rows: list[StatementRow]
    cursor: bytes | None
    """The argument of `continue_statement`, if more rows follow."""
    first_available_op: int
    """If this is above 1, a statement without a start lacks the earlier ops."""


class LedgerTotals(NamedTuple):
    """The sums of the accounts of one ledger."""

    ledger: int
    account_count: int
    totals: Totals
    debit_balances: int
    """The sum of the balances of the accounts whose debits exceed their credits."""
    credit_balances: int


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
