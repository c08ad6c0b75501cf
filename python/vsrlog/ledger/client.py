"""The clients of the ledger. A batch has 1 to `MAX_BATCH_SIZE` items, as objects or in a buffer."""

from collections.abc import AsyncIterator, Iterable, Iterator
from functools import partial

from .. import _native
from ..buffers import Buffer
from ..call import Call
from ..session import AsyncSession, Session, make_blocking
from ..subscription import AsyncSubscription, Position, Subscription
from .access import AuditPage, Grant, convert_audit_page, convert_grants
from .account_export import AccountExport, AsyncAccountExport
from .layouts import (
    ACCOUNT_DTYPE,
    FULL_TRANSFER_DTYPE,
    ID_DTYPE,
    Layout,
    copy_batch,
    select_transfer_layout,
)
from .records import (
    Account,
    AccountResult,
    AccountState,
    AccountUpdate,
    ExportedBuffer,
    ExportedTransfer,
    Hold,
    LedgerTotals,
    StatementPage,
    Summary,
    TableLimits,
    TableUsage,
    Transfer,
    TransferResult,
    TransferState,
)
from .replies import (
    BatchReply,
    WriteReply,
    convert_statement_page,
    convert_table_usage,
    convert_transfer_reply,
    convert_trial_balance,
    decode_account_results,
    decode_holds,
    decode_transfer_ids,
    decode_transfer_states,
)


class AsyncLedgerClient(AsyncSession):
    """The asyncio client of the ledger. Writes execute in the order of the calls.

    A call copies its batch, so the caller may reuse a buffer at once.
    """

    def create_accounts(
        self, accounts: Iterable[Account] | Buffer
    ) -> Call[WriteReply[AccountResult]]:
        """Create accounts. A buffer has the layout `ACCOUNT_DTYPE`."""
        operation = _native.create_accounts(self._session, copy_batch(accounts, ACCOUNT_DTYPE))
        return self._create_call(operation, partial(WriteReply, decode_account_results))

    def create_transfers(
        self, transfers: Iterable[Transfer] | Buffer, *, layout: Layout | None = None
    ) -> Call[WriteReply[TransferResult]]:
        """Execute transfers, one after another.

        A buffer has the layout `TRANSFER_DTYPE` or `FULL_TRANSFER_DTYPE`. For plain bytes, pass
        that as `layout`.
        After any error it is safe to submit the same transfers again, with the same ids.
        """
        layout = select_transfer_layout(transfers, layout)
        batch, is_full = copy_batch(transfers, layout), layout is FULL_TRANSFER_DTYPE
        operation = _native.create_transfers(self._session, batch, is_full)
        return self._create_call(operation, convert_transfer_reply)

    def update_accounts(self, updates: Iterable[AccountUpdate]) -> Call[WriteReply[AccountResult]]:
        """Replace the controls of accounts."""
        operation = _native.update_accounts(self._session, list(updates))
        return self._create_call(operation, partial(WriteReply, decode_account_results))

    def lookup_holds(
        self, ids: Iterable[int] | Buffer, *, replica: int | None = None
    ) -> Call[BatchReply[Hold | None]]:
        """Read holds of any age. An id without an open hold yields None."""
        operation = _native.lookup_holds(self._session, copy_batch(ids, ID_DTYPE), replica)
        return self._create_call(operation, partial(BatchReply, decode_holds))

    def list_holds(
        self,
        account_id: int = 0,
        *,
        after_id: int = 0,
        max_count: int = _native.MAX_BATCH_SIZE,
        replica: int | None = None,
    ) -> Call[list[Hold]]:
        """Read the open holds of an account, or of all accounts, in a fixed, arbitrary order.

        Fewer than `max_count` holds end the list. To continue, pass the last id as `after_id`.
        """
        operation = _native.list_holds(self._session, account_id, after_id, max_count, replica)
        return self._create_call(operation, lambda data: list(filter(None, decode_holds(data))))

    def find_hold_release(self, id: int) -> Call[TransferState]:
        """Read the post, the void or the expiry that has ended a hold, unless that is open."""
        operation = _native.find_hold_release(self._session, id)
        return self._create_call(operation, lambda data: next(iter(decode_transfer_states(data))))

    def lookup_references(
        self, ledger: int, references: Iterable[int] | Buffer, *, replica: int | None = None
    ) -> Call[BatchReply[int | None]]:
        """Read the id of the transfer with each unique reference in `ledger`, or None."""
        batch = copy_batch(references, ID_DTYPE)
        operation = _native.lookup_references(self._session, ledger, batch, replica)
        return self._create_call(operation, partial(BatchReply, decode_transfer_ids))

    def get_table_usage(self, *, replica: int | None = None) -> Call[TableUsage]:
        """Read the numbers of holds and unique references, and their limits."""
        return self._create_call(
            _native.get_table_usage(self._session, replica), convert_table_usage
        )

    def set_table_limits(self, limits: TableLimits) -> Call[None]:
        """Replace the limits of holds and unique references. It needs the operator's role."""
        return self._create_call(_native.set_table_limits(self._session, limits), lambda _: None)

    def lookup_accounts(
        self, ids: Iterable[int] | Buffer, *, replica: int | None = None, at_op: int | None = None
    ) -> Call[BatchReply[AccountState | None]]:
        """Read accounts linearizably, all at one op. An unknown id yields None.

        A buffer has the layout `ID_DTYPE`. With `replica`, only that replica answers. With
        `at_op`, the totals are those exactly after that op, of any age.
        """
        operation = _native.lookup_accounts(
            self._session, copy_batch(ids, ID_DTYPE), replica, at_op
        )
        return self._create_call(operation, partial(BatchReply, _native.decode_account_states))

    def lookup_transfers(
        self, ids: Iterable[int] | Buffer, *, replica: int | None = None
    ) -> Call[BatchReply[TransferState]]:
        """Read transfers of any age by id, as `lookup_accounts` reads accounts."""
        operation = _native.lookup_transfers(self._session, copy_batch(ids, ID_DTYPE), replica)
        return self._create_call(operation, partial(BatchReply, decode_transfer_states))

    def get_summary(self, *, replica: int | None = None) -> Call[Summary]:
        """Read the ledger's totals and counters."""
        return self._create_call(_native.get_summary(self._session, replica), Summary._make)

    def get_statement(
        self,
        account_id: int,
        *,
        from_time_ns: int | None = None,
        to_time_ns: int | None = None,
        newest_first: bool = False,
        limit: int = 100,
        replica: int | None = None,
    ) -> Call[StatementPage]:
        """Read the first `limit` transfers of an account from one time on and before another."""
        query = (account_id, from_time_ns, to_time_ns, newest_first)
        return self._create_call(
            _native.get_statement(self._session, query, limit, replica), convert_statement_page
        )

    def continue_statement(
        self, cursor: bytes, *, limit: int = 100, replica: int | None = None
    ) -> Call[StatementPage]:
        """Read the rows that follow the page with `cursor`."""
        return self._create_call(
            _native.continue_statement(self._session, cursor, limit, replica),
            convert_statement_page,
        )

    def get_trial_balance(self, op: int, *, replica: int | None = None) -> Call[list[LedgerTotals]]:
        """Add up all accounts of each ledger, exactly after `op`."""
        return self._create_call(
            _native.get_trial_balance(self._session, op, replica), convert_trial_balance
        )

    def export_accounts(
        self, op: int, *, replica: int | None = None
    ) -> AsyncIterator[BatchReply[AccountState]]:
        """Yield all accounts with their totals exactly after `op`, thousands at a time."""
        return AsyncAccountExport(self._session, op, replica, self._owner)

    def export_transfers(
        self,
        start: int | Position,
        *,
        last_op: int | None = None,
        replica: int | None = None,
        allow_incomplete: bool = False,
    ) -> AsyncSubscription[ExportedTransfer]:
        """Return the decided transfers of all clients from the op or position `start` on.

        With `last_op`, the export ends after that op, which `find_op_before_time` gives for a time.
        With `allow_incomplete`, ops from which release 0.1.0 discarded transfers are no error.
        """
        arguments = (self._session, replica, allow_incomplete, False, last_op)
        subscribe = partial(_native.subscribe_to_transfers, *arguments)
        return AsyncSubscription(
            subscribe,
            start,
            lambda transfer: transfer,
            self._owner,
        )

    def export_buffers(
        self,
        start: int | Position,
        *,
        last_op: int | None = None,
        replica: int | None = None,
        allow_incomplete: bool = False,
    ) -> AsyncSubscription[ExportedBuffer]:
        """Like `export_transfers`, with thousands of transfers in each item."""
        arguments = (self._session, replica, allow_incomplete, True, last_op)
        subscribe = partial(_native.subscribe_to_transfers, *arguments)
        return AsyncSubscription(
            subscribe,
            start,
            ExportedBuffer._make,
            self._owner,
        )

    def find_op_at_time(self, timestamp_ns: int) -> Call[int]:
        """Return the op from which an export has the transfers from `timestamp_ns` on."""
        return self._create_call(_native.find_op_at_time(self._session, timestamp_ns), int)

    def find_op_before_time(self, timestamp_ns: int) -> Call[int]:
        """Return the op after which the accounts had their totals of `timestamp_ns`."""
        return self._create_call(_native.find_op_before_time(self._session, timestamp_ns), int)

    def set_grant(self, subject: str, grant: Grant) -> Call[None]:
        """Replace the grant of `client:NAME`, `reader:NAME` or `default`, as an operator."""
        operation = _native.set_grant(self._session, subject, grant.permissions, grant.ledgers)
        return self._create_call(operation, lambda _: None)

    def remove_grant(self, subject: str) -> Call[None]:
        """Remove a grant, so that the default applies. Without one, everything is permitted."""
        return self._create_call(_native.remove_grant(self._session, subject), lambda _: None)

    def list_grants(self) -> Call[dict[str, Grant]]:
        """Read all grants by their subjects."""
        return self._create_call(_native.list_grants(self._session), convert_grants)

    def list_events(
        self,
        first_op: int | None = None,
        *,
        last_op: int | None = None,
        account_id: int | None = None,
        caller: str | None = None,
        from_time_ns: int | None = None,
        to_time_ns: int | None = None,
    ) -> Call[AuditPage]:
        """Read the first matching events of the audit log. A deleted `first_op` is an error."""
        bounds = ((first_op, last_op), (from_time_ns, to_time_ns))
        operation = _native.list_events(self._session, *bounds, account_id, caller)
        return self._create_call(operation, convert_audit_page)

    def lookup_callers(self, ops: Iterable[int]) -> Call[list[str | None]]:
        """Read who submitted the decided transfers of `ops`, or `None` before release 0.3.0."""
        return self._create_call(_native.lookup_callers(self._session, list(ops)), list)

    def delete_history(self, first_op: int) -> Call[bool]:
        """Permanently delete the transfers before `first_op`, and return whether there were any.

        It needs the operator's role. If the deleted ops are unreadable and the result is unknown,
        it raises an `Error` whose `execution` is `EXECUTED`.
        """
        return self._create_call(_native.delete_history(self._session, first_op), bool)


class LedgerClient(Session[AsyncLedgerClient]):
    """The blocking client of the ledger."""

    _async_class = AsyncLedgerClient

    create_accounts = make_blocking(AsyncLedgerClient.create_accounts)
    create_transfers = make_blocking(AsyncLedgerClient.create_transfers)
    lookup_accounts = make_blocking(AsyncLedgerClient.lookup_accounts)
    lookup_transfers = make_blocking(AsyncLedgerClient.lookup_transfers)
    update_accounts = make_blocking(AsyncLedgerClient.update_accounts)
    list_holds = make_blocking(AsyncLedgerClient.list_holds)
    lookup_holds = make_blocking(AsyncLedgerClient.lookup_holds)
    find_hold_release = make_blocking(AsyncLedgerClient.find_hold_release)
    lookup_references = make_blocking(AsyncLedgerClient.lookup_references)
    get_table_usage = make_blocking(AsyncLedgerClient.get_table_usage)
    set_table_limits = make_blocking(AsyncLedgerClient.set_table_limits)
    get_summary = make_blocking(AsyncLedgerClient.get_summary)
    find_op_at_time = make_blocking(AsyncLedgerClient.find_op_at_time)
    find_op_before_time = make_blocking(AsyncLedgerClient.find_op_before_time)
    delete_history = make_blocking(AsyncLedgerClient.delete_history)
    set_grant = make_blocking(AsyncLedgerClient.set_grant)
    remove_grant = make_blocking(AsyncLedgerClient.remove_grant)
    list_grants = make_blocking(AsyncLedgerClient.list_grants)
    list_events = make_blocking(AsyncLedgerClient.list_events)
    lookup_callers = make_blocking(AsyncLedgerClient.lookup_callers)
    get_statement = make_blocking(AsyncLedgerClient.get_statement)
    continue_statement = make_blocking(AsyncLedgerClient.continue_statement)
    get_trial_balance = make_blocking(AsyncLedgerClient.get_trial_balance)

    def export_accounts(
        self, op: int, *, replica: int | None = None
    ) -> Iterator[BatchReply[AccountState]]:
        """Yield all accounts with their totals exactly after `op`, thousands at a time."""
        return AccountExport(self.nonblocking._session, op, replica, self.nonblocking._owner)

    def export_transfers(
        self,
        start: int | Position,
        *,
        last_op: int | None = None,
        replica: int | None = None,
        allow_incomplete: bool = False,
    ) -> Subscription[ExportedTransfer]:
        """Return the decided transfers of all clients from the op or position `start` on."""
        export = self.nonblocking.export_transfers
        return Subscription(
            export(
                start,
                last_op=last_op,
                replica=replica,
                allow_incomplete=allow_incomplete,
            )
        )

    def export_buffers(
        self,
        start: int | Position,
        *,
        last_op: int | None = None,
        replica: int | None = None,
        allow_incomplete: bool = False,
    ) -> Subscription[ExportedBuffer]:
        """Like `export_transfers`, with thousands of transfers in each item."""
        export = self.nonblocking.export_buffers
        return Subscription(
            export(
                start,
                last_op=last_op,
                replica=replica,
                allow_incomplete=allow_incomplete,
            )
        )
