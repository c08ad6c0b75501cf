package vsrlog

import (
	"context"
	"unsafe"
)

// StatementPage holds consecutive rows of a statement.
type StatementPage struct {
	// The account as it was created.
	Account Account
	// The totals before the earliest of Rows, or at their position if Rows is empty.
	OpeningTotals AccountTotals
	// The rows, in the order of the statement.
	Rows []StatementRow
	// Neither this page nor a later one has a transfer after this op.
	LastOp uint64
	// If this is above 1, a statement without a start time lacks the earlier ops. They are deleted, or release 0.1.0
	// stored them.
	FirstAvailableOp uint64
	// The argument of ContinueStatement, or nil on the last page. It can be stored, and any client can use it.
	Cursor []byte
}

func decodeStatementPage(_ *completion, data []byte) StatementPage {
	header := decodeItem[statementHeader](nil, data)
	data = data[unsafe.Sizeof(header):]
	return StatementPage{
		Account:          header.Account,
		OpeningTotals:    header.OpeningTotals,
		Rows:             decodeItems[StatementRow](nil, data[header.CursorSizeBytes:]),
		LastOp:           header.LastOp,
		FirstAvailableOp: header.FirstAvailableOp,
		Cursor:           append([]byte(nil), data[:header.CursorSizeBytes]...),
	}
}

// GetStatement returns the first rows of an account's successful transfers, each with the totals after it. The
// statement ends with the latest write before the call. maxRowCount is 1 to [MaxBatchSize].
func (ledger *LedgerClient) GetStatement(ctx context.Context, query StatementQuery, maxRowCount int) (StatementPage, error) {
	args := arguments{MaxCount: uint64(max(maxRowCount, 0))}
	return runCall(ctx, ledger.session, operationGetStatement, args, viewBytes([]StatementQuery{query}), decodeStatementPage)
}

// ContinueStatement returns the rows after those of the page with cursor.
func (ledger *LedgerClient) ContinueStatement(ctx context.Context, cursor []byte, maxRowCount int) (StatementPage, error) {
	args := arguments{MaxCount: uint64(max(maxRowCount, 0))}
	return runCall(ctx, ledger.session, operationContinueStatement, args, cursor, decodeStatementPage)
}
