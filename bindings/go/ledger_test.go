package vsrlog_test

import (
	"encoding/json"
	"math"
	"os"
	"sync"
	"testing"

	. "vsrlog"
)

// createAccounts returns an account without a limit, and one that cannot be overdrawn.
func createAccounts(t *testing.T, ledger *LedgerClient) (Uint128, Uint128) {
	ids := GenerateTransferIDs(2)
	accounts := []Account{
		{ID: ids[0], Ledger: 7},
		{ID: ids[1], Ledger: 7, Code: 65535, Flags: AccountDebitsMustNotExceedCredits | AccountAcceptsOverdraft, UserData: math.MaxUint64},
	}
	assertEqual(t, unwrapResult(ledger.CreateAccounts(ctx, accounts)).Results, []AccountResult{AccountResultOK, AccountResultOK})
	states := unwrapResult(ledger.LookupAccounts(ctx, []Uint128{ids[1], GenerateTransferID()})).Results
	assertEqual(t, states, []*AccountState{{Account: accounts[1]}, nil})
	return ids[0], ids[1]
}

func TestTransfersExecuteOnceAndInOrderAcrossFailover(t *testing.T) {
	const batchCount, batchSize, maxCallCount = 60, 500, 8
	ledger := connectLedger(t)
	bank, customer := createAccounts(t, ledger)
	export := ledger.ExportTransfers(Position{Op: unwrapResult(ledger.GetSummary(ctx)).Op + 1})
	defer export.Close()
	var submitted []Transfer
	var calls []*Call[BatchReply[TransferOutcome]]
	for batchIndex := range batchCount {
		if batchIndex >= maxCallCount {
			unwrapResult(calls[batchIndex-maxCallCount].Wait(ctx))
		}
		for _, id := range GenerateTransferIDs(batchSize) {
			submitted = append(submitted, Transfer{ID: id, DebitAccountID: bank, CreditAccountID: customer, Amount: 3, Ledger: 7})
		}
		calls = append(calls, ledger.StartCreateTransfers(submitted[batchIndex*batchSize:]))
		if batchIndex == batchCount/2 {
			killPrimary(t, "LEDGER_PRIMARY_PID")
		}
	}
	states := readItems(export, len(submitted))
	for index, state := range states {
		reply := unwrapResult(calls[index/batchSize].Wait(ctx))
		assertEqual(t, reply.Results[index%batchSize].Result, TransferResultOK)
		assertEqual(t, state, TransferState{
			Transfer: submitted[index], TimestampNs: reply.TimestampNs, Amounts: Amounts{Posted: 3}, Presence: PresenceFound,
			Position: Position{Op: reply.Op, Index: reply.FirstItemIndex + uint32(index%batchSize), Timeline: state.Position.Timeline},
		})
	}
	firstPosition := states[0].Position
	resumed := ledger.ExportTransfers(firstPosition.Next())
	defer resumed.Close()
	assertEqual(t, readItems(resumed, 1)[0].Transfer, submitted[1])
	firstPosition.Timeline++
	rolledBack := ledger.ExportTransfers(firstPosition.Next())
	defer rolledBack.Close()
	assertRefusal(t, getError(rolledBack.NextBatch(ctx)), ErrorKindRolledBack)
	assertEqual(t, unwrapResult(ledger.CreateTransfers(ctx, submitted[:1])).Results[0].Result, TransferResultExists)
	lastWrite := unwrapResult(calls[batchCount-1].Wait(ctx))
	assertEqual(t, unwrapResult(ledger.GetSummary(ctx)).TimestampNs >= lastWrite.TimestampNs, true)
	state := unwrapResult(ledger.LookupAccounts(ctx, []Uint128{bank})).Results[0]
	assertEqual(t, state.Balance().Int64(), -3*batchCount*batchSize)
}

func TestHoldsReferencesAndControls(t *testing.T) {
	ledger := connectLedger(t)
	bank, customer := createAccounts(t, ledger)
	ids, reference := GenerateTransferIDs(7), Uint128{Low: 1, High: math.MaxUint64}
	hold := Transfer{
		ID: ids[1], DebitAccountID: customer, CreditAccountID: bank, Amount: 80, Ledger: 7, Code: 9, TimeoutS: 3600,
		Flags: TransferPending | TransferUniqueReference, Reference: reference, UserData: 5, ValueDate: 20300101,
	}
	duplicate := hold
	duplicate.ID = ids[2]
	first := unwrapResult(ledger.CreateTransfers(ctx, []Transfer{
		{ID: ids[0], DebitAccountID: bank, CreditAccountID: customer, Amount: 100, Ledger: 7}, hold, duplicate,
		{ID: ids[3], DebitAccountID: customer, CreditAccountID: bank, Amount: 21, Ledger: 7},
	}))
	assertEqual(t, first.Results, []TransferOutcome{{}, {}, {Result: TransferResultDuplicateReference}, {Result: TransferResultExceedsCredits}})
	expiryTimeNs := unwrapResult(ledger.LookupTransfers(ctx, ids[1:2])).Results[0].TimestampNs + 3600e9
	assertEqual(t, unwrapResult(ledger.LookupHolds(ctx, ids[:2])).Results, []*Hold{
		nil, {ID: hold.ID, DebitAccountID: customer, CreditAccountID: bank, RemainingAmount: 80, Ledger: 7, Code: 9, ExpiryTimeNs: expiryTimeNs},
	})
	assertEqual(t, unwrapResult(ledger.ListHolds(ctx, customer, Uint128{}, 10)), []Hold{
		{ID: hold.ID, DebitAccountID: customer, CreditAccountID: bank, RemainingAmount: 80, Ledger: 7, Code: 9, ExpiryTimeNs: expiryTimeNs},
	})
	assertEqual(t, len(unwrapResult(ledger.ListHolds(ctx, customer, hold.ID, 10))), 0)
	assertEqual(t, unwrapResult(ledger.LookupReferences(ctx, 7, []Uint128{reference, bank})).Results, []*Uint128{&hold.ID, nil})

	post := Transfer{ID: ids[4], PendingID: hold.ID, Amount: TransferWholeAmount, Flags: TransferPostPending}
	assertEqual(t, unwrapResult(ledger.CreateTransfers(ctx, []Transfer{post})).Results, []TransferOutcome{{Amount: 80}})
	states := unwrapResult(ledger.LookupTransfers(ctx, []Uint128{hold.ID, post.ID, ids[6]})).Results
	assertEqual(t, states[0].Transfer, hold)
	assertEqual(t, unwrapResult(ledger.FindHoldRelease(ctx, hold.ID)), states[1])
	assertEqual(t, states[1].Amounts, Amounts{Posted: 80, Released: 80})
	assertEqual(t, states[2], TransferState{Presence: PresenceNotFound, Result: TransferResultUnknown})
	past := unwrapResult(ledger.LookupAccountsAt(ctx, first.Op, []Uint128{customer})).Results[0]
	assertEqual(t, []Uint128{past.Debits, past.Credits, past.DebitsPending}, []Uint128{{}, NewUint128(100), NewUint128(80)})
	export := ledger.ExportTransfers(unwrapResult(ledger.FindPositionAtTime(ctx, first.TimestampNs)))
	exported := readItems(export, 2)[1]
	exported.Position.Timeline = 0
	assertEqual(t, exported, states[0])

	update := AccountUpdate{ID: customer, OverdraftLimit: 50, Flags: AccountControlsCreditsFrozen}
	assertEqual(t, unwrapResult(ledger.UpdateAccounts(ctx, []AccountUpdate{update})).Results, []AccountResult{AccountResultOK})
	controls := unwrapResult(ledger.LookupAccounts(ctx, []Uint128{customer})).Results[0].Controls
	assertEqual(t, controls, AccountControls{OverdraftLimit: 50, Version: 1, Flags: update.Flags})
	payment := Transfer{ID: ids[5], DebitAccountID: bank, CreditAccountID: customer, Amount: 1, Ledger: 7}
	assertEqual(t, unwrapResult(ledger.CreateTransfers(ctx, []Transfer{payment})).Results[0].Result.String(), "credits_frozen")
}

func TestStatementsHaveRunningTotals(t *testing.T) {
	ledger := connectLedger(t)
	bank, customer := createAccounts(t, ledger)
	ids := GenerateTransferIDs(3)
	for _, transfer := range []Transfer{
		{ID: ids[0], DebitAccountID: bank, CreditAccountID: customer, Amount: 100, Ledger: 7},
		{ID: ids[1], DebitAccountID: customer, CreditAccountID: bank, Amount: 30, Ledger: 7},
		{ID: ids[2], DebitAccountID: customer, CreditAccountID: bank, Amount: 20, Ledger: 7, Flags: TransferPending},
	} {
		unwrapResult(ledger.CreateTransfers(ctx, []Transfer{transfer}))
	}
	states := unwrapResult(ledger.LookupTransfers(ctx, ids)).Results
	rows := []StatementRow{
		{State: states[0], Totals: AccountTotals{Credits: NewUint128(100)}},
		{State: states[1], Totals: AccountTotals{Credits: NewUint128(100), Debits: NewUint128(30)}},
		{State: states[2], Totals: AccountTotals{Credits: NewUint128(100), Debits: NewUint128(30), DebitsPending: NewUint128(20)}},
	}

	query := StatementQuery{AccountID: customer}
	first := unwrapResult(ledger.GetStatement(ctx, query, 2))
	assertEqual(t, []any{first.Account.ID, first.LastOp, first.Rows}, []any{customer, states[2].Position.Op, rows[:2]})
	second := unwrapResult(connectLedger(t).ContinueStatement(ctx, first.Cursor, 2))
	assertEqual(t, []any{second.OpeningTotals, second.Rows, second.Cursor == nil}, []any{rows[1].Totals, rows[2:], true})
	query.Flags = StatementQueryNewestFirst
	assertEqual(t, unwrapResult(ledger.GetStatement(ctx, query, 2)).Rows, []StatementRow{rows[2], rows[1]})
	query.FromTimeNs, query.ToTimeNs = states[1].TimestampNs, states[2].TimestampNs
	assertEqual(t, unwrapResult(ledger.GetStatement(ctx, query, 2)).Rows, rows[1:2])

	assertRefusal(t, getError(ledger.GetStatement(ctx, query, -1)), ErrorKindInvalidRequest)
	assertRefusal(t, getError(ledger.GetStatement(ctx, StatementQuery{AccountID: customer, Flags: 2}, 1)), ErrorKindInvalidRequest)
	assertRefusal(t, getError(ledger.ContinueStatement(ctx, second.Cursor, 1)), ErrorKindInvalidRequest)
	assertRefusal(t, getError(ledger.GetStatement(ctx, StatementQuery{AccountID: ids[0]}, 1)), ErrorKindAccountNotFound)
}

func TestConcurrentLookupsGetTheirOwnResults(t *testing.T) {
	ledger := connectLedger(t)
	var accounts []Account
	for _, id := range GenerateTransferIDs(1000) {
		accounts = append(accounts, Account{ID: id, Ledger: 7})
	}
	unwrapResult(ledger.CreateAccounts(ctx, accounts))
	results := make([][]*AccountState, len(accounts))
	var group sync.WaitGroup
	group.Add(len(accounts))
	for index, account := range accounts {
		go func() {
			defer group.Done()
			results[index] = unwrapResult(ledger.LookupAccounts(ctx, []Uint128{account.ID})).Results
		}()
	}
	group.Wait()
	for index, account := range accounts {
		assertEqual(t, results[index], []*AccountState{{Account: account}})
	}
}

func TestInvalidLedgerCallsHaveNoEffect(t *testing.T) {
	ledger := connectLedger(t)
	assertRefusal(t, getError(ledger.CreateTransfers(ctx, nil)), ErrorKindInvalidRequest)
	unwrapResult(ledger.LookupAccounts(ctx, make([]Uint128, MaxBatchSize)))
	assertRefusal(t, getError(ledger.LookupAccounts(ctx, make([]Uint128, MaxBatchSize+1))), ErrorKindInvalidRequest)
	assertRefusal(t, getError(ConnectLedger(ctx, t.TempDir()+"/missing.toml", options)), ErrorKindConfig)
	assertRefusal(t, getError(ConnectLedger(ctx, os.Getenv("LEDGER_CONFIG"), Options{Timeout: -1})), ErrorKindInvalidRequest)
	wrongClient := unwrapResult(ConnectLedger(ctx, os.Getenv("LOG_CONFIG"), options))
	defer wrongClient.Close()
	assertRefusal(t, getError(wrongClient.GetSummary(ctx)), ErrorKindConnect)
}

func TestUint128KeepsAllBits(t *testing.T) {
	value := Uint128{High: math.MaxUint64, Low: 2}
	text := unwrapResult(json.Marshal(value))
	assertEqual(t, string(text), `"340282366920938463444927863358058659842"`)
	var decoded Uint128
	assertEqual(t, json.Unmarshal(text, &decoded), nil)
	assertEqual(t, decoded, value)
	for _, text := range []string{"", "-1", "1.5", "340282366920938463463374607431768211456"} {
		assertRefusal(t, getError(ParseUint128(text)), ErrorKindInvalidRequest)
	}
}

func TestGrantsAndAuditLog(t *testing.T) {
	ledger := connectLedger(t)
	bank, customer := createAccounts(t, ledger)
	buildTransfer := func(ledgerID uint32) Transfer {
		return Transfer{ID: GenerateTransferID(), DebitAccountID: bank, CreditAccountID: customer, Amount: 1, Ledger: ledgerID}
	}
	op := unwrapResult(ledger.CreateTransfers(ctx, []Transfer{buildTransfer(7)})).Op
	caller := unwrapResult(ledger.LookupCallers(ctx, []uint64{op}))[0]
	events := unwrapResult(ledger.ListEvents(ctx, AuditFilter{AccountID: customer}, caller)).Events
	assertEqual(t, []any{len(events), events[0].Action, events[0].Details["code"]}, []any{1, "create_account", "65535"})

	grant, operatorOptions := Grant{PermissionTransfers, []uint32{3, 7}}, options
	operatorOptions.IsOperator = true
	operator := unwrapResult(ConnectLedger(ctx, os.Getenv("LEDGER_CONFIG"), operatorOptions))
	defer operator.Close()
	assertRefusal(t, ledger.SetGrant(ctx, caller, grant), ErrorKindNotPermitted)
	assertRefusal(t, operator.SetGrant(ctx, "operator:x", grant), ErrorKindInvalidRequest)
	assertEqual(t, operator.SetGrant(ctx, caller, grant), nil)
	assertEqual(t, unwrapResult(operator.ListGrants(ctx)), map[string]Grant{caller: grant})
	_, err := ledger.LookupAccounts(ctx, []Uint128{bank})
	assertRefusal(t, err, ErrorKindNotPermitted)
	outcomes := unwrapResult(ledger.CreateTransfers(ctx, []Transfer{buildTransfer(7), buildTransfer(8)})).Results
	assertEqual(t, outcomes, []TransferOutcome{{Result: TransferResultOK}, {Result: TransferResultNotGranted}})
	assertEqual(t, operator.RemoveGrant(ctx, caller), nil)

	page := unwrapResult(ledger.ListEvents(ctx, AuditFilter{FirstOp: op}, ""))
	assertEqual(t, []string{page.Events[0].Action, page.Events[1].Action}, []string{"set_grant", "remove_grant"})
	assertEqual(t, page.NextOp, page.Events[1].Op+1)
}

func TestReportsEndAtAnOp(t *testing.T) {
	ledger := connectLedger(t)
	bank, customer := createAccounts(t, ledger)
	submitTransfer := func(amount uint64) BatchReply[TransferOutcome] {
		transfer := Transfer{ID: GenerateTransferID(), DebitAccountID: bank, CreditAccountID: customer, Amount: amount, Ledger: 7}
		return unwrapResult(ledger.CreateTransfers(ctx, []Transfer{transfer}))
	}
	op, later := submitTransfer(5).Op, submitTransfer(7)
	assertEqual(t, unwrapResult(ledger.FindOpBeforeTime(ctx, later.TimestampNs)), later.Op-1)
	transfers := readItems(ledger.ExportTransfersUntil(Position{Op: op}, op), math.MaxInt)
	assertEqual(t, []any{len(transfers), transfers[0].Transfer.Amount}, []any{1, uint64(5)})
	accounts := readItems(ledger.ExportAccounts(op), math.MaxInt)
	assertEqual(t, accounts[len(accounts)-1].Balance().Int64(), int64(5))
	accountCount := 0
	for _, sums := range unwrapResult(ledger.GetTrialBalance(ctx, op)) {
		assertEqual(t, sums.DebitBalances, sums.CreditBalances)
		accountCount += int(sums.AccountCount)
	}
	assertEqual(t, accountCount, len(accounts))
}
