package vsrlog

import (
	"context"
	"encoding/binary"
)

// Grant is what the certificates of a name may do.
type Grant struct {
	// A combination of [PermissionReads] and the other permissions.
	Permissions uint32
	// The ledgers in which they apply. Without any, they apply in all ledgers.
	Ledgers []uint32
}

// AuditEvent is a change other than a transfer, and its author.
type AuditEvent struct {
	// The op of the change. An op can have several.
	Op uint64
	// The log time of that op, in Unix nanoseconds.
	TimestampNs uint64
	// The role and the name of the certificate, as client:NAME or operator:NAME.
	Caller string
	// What it did, such as create_account.
	Action string
	// The arguments of Action by name.
	Details map[string]string
}

// AuditPage holds the events of whole ops, in log order.
type AuditPage struct {
	// It is empty only if no further event matches so far.
	Events []AuditEvent
	// The FirstOp of the next page.
	NextOp uint64
}

// fieldReader holds what remains of a result with fields of variable size.
type fieldReader []byte

func (reader *fieldReader) readBytes(size int) (bytes []byte) {
	bytes, *reader = (*reader)[:size], (*reader)[size:]
	return bytes
}

func (reader *fieldReader) readUint32() uint32 {
	return binary.LittleEndian.Uint32(reader.readBytes(4))
}

func (reader *fieldReader) readUint64() uint64 {
	return binary.LittleEndian.Uint64(reader.readBytes(8))
}

func (reader *fieldReader) readText() string {
	return string(reader.readBytes(int(reader.readUint32())))
}

func decodeGrants(_ *completion, data []byte) map[string]Grant {
	grants := map[string]Grant{}
	for reader := fieldReader(data); len(reader) > 0; {
		subject, permissions := reader.readText(), reader.readUint32()
		grants[subject] = Grant{permissions, decodeItems[uint32](nil, reader.readBytes(4*int(reader.readUint32())))}
	}
	return grants
}

func decodeAuditPage(header *completion, data []byte) AuditPage {
	page := AuditPage{NextOp: header.Position.Op}
	for reader := fieldReader(data); len(reader) > 0; {
		event := AuditEvent{reader.readUint64(), reader.readUint64(), reader.readText(), reader.readText(), map[string]string{}}
		for range reader.readUint32() {
			name := reader.readText()
			event.Details[name] = reader.readText()
		}
		page.Events = append(page.Events, event)
	}
	return page
}

func decodeTexts(_ *completion, data []byte) (texts []string) {
	for reader := fieldReader(data); len(reader) > 0; {
		texts = append(texts, reader.readText())
	}
	return texts
}

// SetGrant replaces the grant of subject, which is client:NAME, reader:NAME or default. It needs the operator's role.
func (ledger *LedgerClient) SetGrant(ctx context.Context, subject string, grant Grant) error {
	args := arguments{MaxCount: uint64(len(grant.Ledgers)), Flags: grant.Permissions}
	_, err := runCall(ctx, ledger.session, operationSetGrant, args, append(viewBytes(grant.Ledgers), subject...), decodeNothing)
	return err
}

// RemoveGrant removes the grant of subject, so that the default applies. Without a default, everything is permitted.
func (ledger *LedgerClient) RemoveGrant(ctx context.Context, subject string) error {
	_, err := runCall(ctx, ledger.session, operationRemoveGrant, arguments{}, []byte(subject), decodeNothing)
	return err
}

// ListGrants reads all grants by their subjects.
func (ledger *LedgerClient) ListGrants(ctx context.Context) (map[string]Grant, error) {
	return runCall(ctx, ledger.session, operationListGrants, arguments{}, nil, decodeGrants)
}

// ListEvents reads the first events that match filter and, unless it is empty, have caller.
func (ledger *LedgerClient) ListEvents(ctx context.Context, filter AuditFilter, caller string) (AuditPage, error) {
	return runCall(ctx, ledger.session, operationListEvents, arguments{}, append(viewBytes([]AuditFilter{filter}), caller...), decodeAuditPage)
}

// LookupCallers reads who submitted the transfers of each of ops, which must be those of decided transfers. The result
// is empty for an op of a release before 0.3.0.
func (ledger *LedgerClient) LookupCallers(ctx context.Context, ops []uint64) ([]string, error) {
	return runCall(ctx, ledger.session, operationLookupCallers, arguments{}, viewBytes(ops), decodeTexts)
}
