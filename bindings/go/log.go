package vsrlog

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync/atomic"
)

// Record is a committed record of a plain log.
type Record struct {
	Position Position
	// The time at which the primary ordered its op, in Unix nanoseconds.
	TimestampNs uint64
	// It shares the memory of its whole batch, so copy a body that you keep for long.
	Body []byte
}

var positionPattern = regexp.MustCompile(`^([0-9]+)(?:\.([0-9]+))?(?:@([0-9a-fA-F]{8}))?$`)

// Next returns the position from which a subscription continues after the item at this one.
func (position Position) Next() Position {
	position.Index = max(position.Index, position.Index+1)
	return position
}

// NextOp returns the position after all items of this one's op.
func (position Position) NextOp() Position {
	return Position{Op: max(position.Op, position.Op+1), Timeline: position.Timeline}
}

// Compare orders two positions by their ops and indexes. Unlike ==, it ignores the timelines.
func (position Position) Compare(other Position) int {
	if position.Op != other.Op {
		return cmp.Compare(position.Op, other.Op)
	}
	return cmp.Compare(position.Index, other.Index)
}

// String returns the form OP.INDEX@TIMELINE, or OP.INDEX without a timeline, which the commands accept.
func (position Position) String() string {
	if position.Timeline == 0 {
		return fmt.Sprintf("%d.%d", position.Op, position.Index)
	}
	return fmt.Sprintf("%d.%d@%08x", position.Op, position.Index, position.Timeline)
}

// ParsePosition reads the result of [Position.String], or an op.
func ParsePosition(text string) (Position, error) {
	if parts := positionPattern.FindStringSubmatch(text); parts != nil {
		op, opErr := strconv.ParseUint(parts[1], 10, 64)
		index, indexErr := strconv.ParseUint("0"+parts[2], 10, 32)
		timeline, timelineErr := strconv.ParseUint("0"+parts[3], 16, 32)
		if opErr == nil && indexErr == nil && timelineErr == nil {
			return Position{Op: op, Index: uint32(index), Timeline: uint32(timeline)}, nil
		}
	}
	return Position{}, fmt.Errorf("text is %q, expected OP, OP.INDEX or OP.INDEX@TIMELINE", text)
}

// LogClient is a session with a cluster that runs a plain log. Its writes execute in the order in which they start.
type LogClient struct {
	*session
}

// ConnectLog connects to the cluster of a configuration file. The caller must close the client.
func ConnectLog(ctx context.Context, configPath string, options Options) (*LogClient, error) {
	s, err := connectSession(ctx, configPath, options)
	if err != nil {
		return nil, err
	}
	return &LogClient{s}, nil
}

// Append appends all of records or none, and returns the position of the first once they are synced on a quorum.
func (log *LogClient) Append(ctx context.Context, records ...[]byte) (Position, error) {
	return runCall(ctx, log.session, operationAppend, arguments{}, encodeRecords(records), decodePosition)
}

// StartAppend is like Append, but does not wait. It copies records.
func (log *LogClient) StartAppend(records ...[]byte) *Call[Position] {
	return startCall(log.session, operationAppend, arguments{}, encodeRecords(records), decodePosition)
}

// AppendAfter is like Append, but fails with [ErrorKindPositionMismatch] unless expectedLast equals the result of
// FindLastPosition. Repeating it after an unknown outcome never appends twice.
func (log *LogClient) AppendAfter(ctx context.Context, expectedLast Position, records ...[]byte) (Position, error) {
	args := arguments{Position: expectedLast}
	return runCall(ctx, log.session, operationAppendAfter, args, encodeRecords(records), decodePosition)
}

// FindLastPosition returns the position of the last record, or the zero position if there has been none.
func (log *LogClient) FindLastPosition(ctx context.Context) (Position, error) {
	return runCall(ctx, log.session, operationFindLastPosition, arguments{}, nil, decodePosition)
}

// ReadRecords returns up to maxCount records from a position on. It waits for no new record.
func (log *LogClient) ReadRecords(ctx context.Context, from Position, maxCount uint) ([]Record, error) {
	args := arguments{Position: from, MaxCount: uint64(maxCount)}
	return runCall(ctx, log.session, operationReadRecords, args, nil, decodeRecords)
}

// Subscribe returns the records from a position on. Reads fail with [ErrorKindRolledBack] if it is of another history.
func (log *LogClient) Subscribe(from Position) *Subscription[Record] {
	return openSubscription(log.session, operationSubscribe, arguments{Position: from}, nil, decodeRecords)
}

// GetBounds returns what the log holds.
func (log *LogClient) GetBounds(ctx context.Context) (LogBounds, error) {
	return runCall(ctx, log.session, operationGetBounds, arguments{}, nil, decodeItem[LogBounds])
}

// Trim permanently removes the records before firstOp. It needs [Options.IsOperator].
func (log *LogClient) Trim(ctx context.Context, firstOp uint64) error {
	_, err := runCall(ctx, log.session, operationTrim, arguments{Position: Position{Op: firstOp}}, nil, decodeNothing)
	return err
}

// StoreOffset stores the position at which consumer continues.
func (log *LogClient) StoreOffset(ctx context.Context, consumer string, position Position) error {
	args := arguments{Position: position}
	_, err := runCall(ctx, log.session, operationStoreOffset, args, []byte(consumer), decodeNothing)
	return err
}

// FindOffset returns the stored position of consumer, and whether it has one.
func (log *LogClient) FindOffset(ctx context.Context, consumer string) (Position, bool, error) {
	positions, err := runCall(ctx, log.session, operationFindOffset, arguments{}, []byte(consumer), decodeItems[Position])
	if len(positions) == 0 {
		return Position{}, false, err
	}
	return positions[0], true, nil
}

// DeleteOffset deletes the stored position of consumer, if it has one.
func (log *LogClient) DeleteOffset(ctx context.Context, consumer string) error {
	_, err := runCall(ctx, log.session, operationDeleteOffset, arguments{}, []byte(consumer), decodeNothing)
	return err
}

// LogWriter is the only client that may append to a log. The log holds a prefix of its appends, so a success confirms
// all earlier ones. After one has failed, or the context of its Append or [Call.Wait] has ended, new ones
// fail with [ErrorKindWriterStopped].
type LogWriter struct {
	// The position of the last record before this writer, or the zero position. A recovery replays up to there.
	PreviousPosition Position

	session *session
	args    arguments
	// Whether the context of a wait for an append has ended, which the native writer does not see.
	isCancelled atomic.Bool
}

// AcquireWriter returns the log's only writer. From then on, every other append fails with [ErrorKindFenced].
func (log *LogClient) AcquireWriter(ctx context.Context) (*LogWriter, error) {
	return runCall(ctx, log.session, operationAcquireWriter, arguments{}, nil, func(header *completion, _ []byte) *LogWriter {
		return &LogWriter{PreviousPosition: header.Position, session: log.session, args: arguments{Handle: header.CallID}}
	})
}

// Append is like [LogClient.Append]. It starts even if ctx has ended, so that no later append follows a gap.
func (writer *LogWriter) Append(ctx context.Context, records ...[]byte) (Position, error) {
	return writer.StartAppend(records...).Wait(ctx)
}

// StartAppend is like [LogClient.StartAppend]. To poll the call without stopping the writer, use [Call.Done].
func (writer *LogWriter) StartAppend(records ...[]byte) *Call[Position] {
	if writer.isCancelled.Load() {
		call := &Call[Position]{done: make(chan struct{})}
		call.err = newRefusal(ErrorKindWriterStopped, "the context of an earlier append of this writer has ended, so acquire a new one")
		close(call.done)
		return call
	}
	call := startCall(writer.session, operationAppend, writer.args, encodeRecords(records), decodePosition)
	call.isCancelled = &writer.isCancelled
	return call
}

// ReleaseLog ends this writer after its earlier appends, and lets clients append without a writer again.
func (writer *LogWriter) ReleaseLog(ctx context.Context) error {
	_, err := runCall(ctx, writer.session, operationReleaseLog, writer.args, nil, decodeNothing)
	return err
}

// Close frees the writer. Like a crash, it does not release the log. It always returns nil.
func (writer *LogWriter) Close() error {
	writer.session.freeHandle(writer.args.Handle)
	return nil
}
