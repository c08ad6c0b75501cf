package vsrlog

import (
	"context"
	"math/big"
)

// MaxBatchSize is the most items in one call of the ledger.
const MaxBatchSize = 8000

// BatchReply is the reply to a batch. The failure of one item is a result, not an error.
type BatchReply[T any] struct {
	// The op of a write. For a read, the last op that the answering replica had applied.
	Op uint64
	// The index of the batch's first item in its op, which concurrent calls can share.
	FirstItemIndex uint32
	// The log time of the latest write up to Op, in Unix nanoseconds, or 0 if an earlier release did not store it.
	TimestampNs uint64
	// One result for each item of the batch, in the same order.
	Results []T
}

func decodeReply[T any](header *completion, data []byte) BatchReply[T] {
	return BatchReply[T]{header.Position.Op, header.Position.Index, header.TimestampNs, decodeItems[T](header, data)}
}

// decodeLookup returns nil for each item that is all zeros.
func decodeLookup[T comparable](header *completion, data []byte) BatchReply[*T] {
	var zero T
	reply := decodeReply[T](header, data)
	results := make([]*T, len(reply.Results))
	for index := range results {
		if reply.Results[index] != zero {
			results[index] = &reply.Results[index]
		}
	}
	return BatchReply[*T]{reply.Op, reply.FirstItemIndex, reply.TimestampNs, results}
}

// Balance returns the credits less the debits.
func (state AccountState) Balance() *big.Int {
	return new(big.Int).Sub(state.Credits.BigInt(), state.Debits.BigInt())
}

// LedgerClient is a session with a ledger cluster. Its writes execute in the order in which they start, and its reads
// are linearizable. A batch has 1 to [MaxBatchSize] items.
type LedgerClient struct {
	*session
}

// ConnectLedger connects to the cluster of a configuration file. The caller must close the client.
func ConnectLedger(ctx context.Context, configPath string, options Options) (*LedgerClient, error) {
	s, err := connectSession(ctx, configPath, options)
	if err != nil {
		return nil, err
	}
	return &LedgerClient{s}, nil
}

// CreateAccounts creates accounts.
func (ledger *LedgerClient) CreateAccounts(ctx context.Context, accounts []Account) (BatchReply[AccountResult], error) {
	return runCall(ctx, ledger.session, operationCreateAccounts, arguments{}, viewBytes(accounts), decodeReply[AccountResult])
}

// UpdateAccounts replaces the controls of accounts.
func (ledger *LedgerClient) UpdateAccounts(ctx context.Context, updates []AccountUpdate) (BatchReply[AccountResult], error) {
	return runCall(ctx, ledger.session, operationUpdateAccounts, arguments{}, viewBytes(updates), decodeReply[AccountResult])
}

// CreateTransfers executes transfers, one after another, in one op. After an error it is safe to submit the same
// transfers again, because an id takes effect at most once.
func (ledger *LedgerClient) CreateTransfers(ctx context.Context, transfers []Transfer) (BatchReply[TransferOutcome], error) {
	return runCall(ctx, ledger.session, operationCreateTransfers, arguments{}, viewBytes(transfers), decodeReply[TransferOutcome])
}

// StartCreateTransfers is like CreateTransfers, but does not wait. It copies transfers.
func (ledger *LedgerClient) StartCreateTransfers(transfers []Transfer) *Call[BatchReply[TransferOutcome]] {
	return startCall(ledger.session, operationCreateTransfers, arguments{}, viewBytes(transfers), decodeReply[TransferOutcome])
}

// LookupAccounts reads accounts at one op. An unknown id yields nil.
func (ledger *LedgerClient) LookupAccounts(ctx context.Context, ids []Uint128) (BatchReply[*AccountState], error) {
	return runCall(ctx, ledger.session, operationLookupAccounts, arguments{}, viewBytes(ids), decodeLookup[AccountState])
}

// LookupAccountsAt is like LookupAccounts, with the totals exactly after op.
func (ledger *LedgerClient) LookupAccountsAt(ctx context.Context, op uint64, ids []Uint128) (BatchReply[*AccountState], error) {
	args := arguments{Position: Position{Op: op}}
	return runCall(ctx, ledger.session, operationLookupAccountsAt, args, viewBytes(ids), decodeLookup[AccountState])
}

// LookupTransfers reads transfers of any age.
func (ledger *LedgerClient) LookupTransfers(ctx context.Context, ids []Uint128) (BatchReply[TransferState], error) {
	return runCall(ctx, ledger.session, operationLookupTransfers, arguments{}, viewBytes(ids), decodeReply[TransferState])
}

// LookupHolds reads holds. An id without an open hold yields nil.
func (ledger *LedgerClient) LookupHolds(ctx context.Context, ids []Uint128) (BatchReply[*Hold], error) {
	return runCall(ctx, ledger.session, operationLookupHolds, arguments{}, viewBytes(ids), decodeLookup[Hold])
}

// ListHolds reads up to maxCount open holds of an account, or of all accounts if accountID is zero. maxCount is 1 to
// [MaxBatchSize], and fewer holds end the list. afterID is zero, or the id of the previous page's last hold.
func (ledger *LedgerClient) ListHolds(ctx context.Context, accountID, afterID Uint128, maxCount int) ([]Hold, error) {
	args := arguments{MaxCount: uint64(max(maxCount, 0))}
	return runCall(ctx, ledger.session, operationListHolds, args, viewBytes([]Uint128{accountID, afterID}), decodeItems[Hold])
}

// FindHoldRelease reads the post, the void or the expiry that has ended a hold. It is not found if the hold is open or
// has never existed.
func (ledger *LedgerClient) FindHoldRelease(ctx context.Context, id Uint128) (TransferState, error) {
	return runCall(ctx, ledger.session, operationFindHoldRelease, arguments{}, viewBytes([]Uint128{id}), decodeItem[TransferState])
}

// LookupReferences reads the id of the transfer that has each unique reference in the ledger ledgerID. A reference
// that is not remembered yields nil.
func (ledger *LedgerClient) LookupReferences(ctx context.Context, ledgerID uint32, references []Uint128) (BatchReply[*Uint128], error) {
	args := arguments{Ledger: ledgerID}
	return runCall(ctx, ledger.session, operationLookupReferences, args, viewBytes(references), decodeLookup[Uint128])
}

// GetSummary reads the ledger's counters and its balance digest. The reply has one result.
func (ledger *LedgerClient) GetSummary(ctx context.Context) (BatchReply[Summary], error) {
	return runCall(ctx, ledger.session, operationGetSummary, arguments{}, nil, decodeReply[Summary])
}

// FindPositionAtTime returns the position from which an export has the transfers since a time in Unix nanoseconds.
func (ledger *LedgerClient) FindPositionAtTime(ctx context.Context, timestampNs uint64) (Position, error) {
	return runCall(ctx, ledger.session, operationFindOpAtTime, arguments{TimestampNs: timestampNs}, nil, decodePosition)
}

// ExportTransfers returns the decided transfers from a position on. Each id appears once, with its first result.
func (ledger *LedgerClient) ExportTransfers(from Position) *Subscription[TransferState] {
	return openSubscription(ledger.session, operationExportTransfers, arguments{Position: from}, nil, decodeItems[TransferState])
}

// ExportTransfersUntil is like ExportTransfers, but ends with the transfers of lastOp.
func (ledger *LedgerClient) ExportTransfersUntil(from Position, lastOp uint64) *Subscription[TransferState] {
	return openSubscription(ledger.session, operationExportTransfers, arguments{Position: from}, viewBytes([]uint64{lastOp}), decodeItems[TransferState])
}

// ExportIncompleteTransfers is like ExportTransfers, but also returns what remains of the ops from which release
// 0.1.0 may have discarded transfers.
func (ledger *LedgerClient) ExportIncompleteTransfers(from Position) *Subscription[TransferState] {
	args := arguments{Position: from, Flags: argumentsAllowIncomplete}
	return openSubscription(ledger.session, operationExportTransfers, args, nil, decodeItems[TransferState])
}

// FindOpBeforeTime returns the op after which the accounts had their totals of a time in Unix nanoseconds.
func (ledger *LedgerClient) FindOpBeforeTime(ctx context.Context, timestampNs uint64) (uint64, error) {
	position, err := runCall(ctx, ledger.session, operationFindOpBeforeTime, arguments{TimestampNs: timestampNs}, nil, decodePosition)
	return position.Op, err
}

// GetTrialBalance adds up all accounts of each ledger, exactly after op.
func (ledger *LedgerClient) GetTrialBalance(ctx context.Context, op uint64) ([]LedgerTotals, error) {
	return runCall(ctx, ledger.session, operationGetTrialBalance, arguments{Position: Position{Op: op}}, nil, decodeItems[LedgerTotals])
}

// ExportAccounts returns all accounts in the order of their creation, with their totals exactly after op.
func (ledger *LedgerClient) ExportAccounts(op uint64) *Subscription[AccountState] {
	return openSubscription(ledger.session, operationExportAccounts, arguments{Position: Position{Op: op}}, nil, decodeItems[AccountState])
}
