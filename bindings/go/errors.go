package vsrlog

import (
	"context"
	"errors"
)

// Error is the failure of a whole call. errors.Is matches it with its [ErrorKind], and with the error of the context
// that has ended it.
type Error struct {
	// The cause.
	Kind ErrorKind
	// Whether the call took effect.
	Execution Execution
	// The position that Kind describes, if any.
	Position Position
	// After [ErrorKindLostHistory], the op at which the log continues.
	NextOp uint64

	message      string
	contextError error
}

func (err *Error) Error() string {
	return err.message
}

// Is reports whether target is the kind of err.
func (err *Error) Is(target error) bool {
	return target == err.Kind
}

// Unwrap returns the error of the context that has ended the call, or nil.
func (err *Error) Unwrap() error {
	return err.contextError
}

// Error makes a kind a target for errors.Is.
func (value ErrorKind) Error() string {
	return value.String()
}

// MayHaveExecuted is false only if err says that the call had no effect.
func MayHaveExecuted(err error) bool {
	var failure *Error
	return !errors.As(err, &failure) || failure.Execution != ExecutionNotExecuted
}

func decodeError(header *completion, data []byte) *Error {
	return &Error{header.ErrorKind, header.Execution, header.Position, header.NextOp, string(data), nil}
}

func newRefusal(kind ErrorKind, cause string) *Error {
	return &Error{Kind: kind, Execution: ExecutionNotExecuted, message: cause + "; the call had no effect"}
}

func newContextError(ctx context.Context, execution Execution) *Error {
	err := newRefusal(ErrorKindCancelled, ctx.Err().Error())
	if execution != ExecutionNotExecuted {
		err.Execution, err.message = execution, ctx.Err().Error()+"; the call may have executed"
	}
	err.contextError = ctx.Err()
	return err
}
