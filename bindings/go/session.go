// Package vsrlog has the clients of vsrlog's plain log and of the ledger fernhollow.
//
// It links the Rust clients, which retry, fail over and execute each write at most once. A client is one session, and
// any number of goroutines can share it. Every error is an [*Error].
package vsrlog

/*
#cgo LDFLAGS: -lvsrlog_c -lm
#cgo linux LDFLAGS: -ldl
#include "vsrlog.h"
*/
import "C"

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// Options are the settings of a client. A field that is zero has its default.
type Options struct {
	// The time after which a call fails. The default is 30 seconds.
	Timeout time.Duration
	// The time after which connecting fails. The default is 10 seconds.
	ConnectTimeout time.Duration
	// The most bytes that incomplete calls may hold.
	MaxPendingBytes uint64
	// Whether the client uses the operator's certificate.
	IsOperator bool
	// The name of the group to open, if the configuration file is that of a deployment.
	Group string
}

// Call is a call that has started. It continues whether or not a goroutine waits for it.
type Call[T any] struct {
	id     uint64
	done   chan struct{}
	result T
	err    error
	// If it is not nil, Wait sets it when its context ends first.
	isCancelled *atomic.Bool
}

// Done returns a channel that is closed when the call is complete.
func (call *Call[T]) Done() <-chan struct{} {
	return call.done
}

// Wait returns the result. If ctx ends first, the call may still execute, and Wait can be called again.
// That also stops the LogWriter of an append, so use Done to poll one.
func (call *Call[T]) Wait(ctx context.Context) (T, error) {
	select {
	case <-call.done:
	case <-ctx.Done():
	}
	select {
	case <-call.done:
		return call.result, call.err
	default:
		if call.isCancelled != nil {
			call.isCancelled.Store(true)
		}
		var zero T
		return zero, newContextError(ctx, ExecutionUnknown)
	}
}

// A decoder copies the result out of the memory of a completion.
type decoder[T any] func(header *completion, data []byte) T

type session struct {
	// Its write lock is held while client is destroyed and set to nil.
	clientLock sync.RWMutex
	client     *C.VsrlogClient
	// The function that completes each incomplete call, by call id.
	handlers    sync.Map
	lastCallID  atomic.Uint64
	stopped     chan struct{}
	closeAction sync.Once
}

func connectSession(ctx context.Context, configPath string, options Options) (*session, error) {
	if options.Timeout < 0 || options.ConnectTimeout < 0 {
		return nil, newRefusal(ErrorKindInvalidRequest, fmt.Sprintf(
			"Timeout is %v and ConnectTimeout is %v, expected at least 0", options.Timeout, options.ConnectTimeout))
	}
	settings := []connectSettings{{
		TimeoutNs:        uint64(options.Timeout),
		ConnectTimeoutNs: uint64(options.ConnectTimeout),
		MaxPendingBytes:  options.MaxPendingBytes,
		ABIVersion:       connectSettingsABIVersion,
	}}
	if options.IsOperator {
		settings[0].Flags = connectSettingsOperator
	}
	s := &session{client: C.vsrlog_create_client(), stopped: make(chan struct{})}
	if s.client == nil {
		return nil, newRefusal(ErrorKindOther, "cannot start the client's event loop")
	}
	go s.dispatchCompletions()
	items := append(viewBytes(settings), configPath...)
	if options.Group != "" {
		items = append(append(items, 0), options.Group...)
	}
	if _, err := runCall(ctx, s, operationConnect, arguments{}, items, decodeNothing); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) dispatchCompletions() {
	defer close(s.stopped)
	for {
		pointer := C.vsrlog_wait_for_completion(s.client)
		if pointer == nil {
			return
		}
		header := (*completion)(unsafe.Pointer(pointer))
		var data []byte
		if header.SizeBytes > 0 {
			data = unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(pointer), unsafe.Sizeof(*header))), header.SizeBytes)
		}
		handler, _ := s.handlers.LoadAndDelete(header.CallID)
		handler.(func(*completion, []byte))(header, data)
		C.vsrlog_free_completion(pointer)
	}
}

// WaitForCapacity waits until the client has room for a call of any size. A producer that does not limit its
// incomplete calls calls it before each, so that none fails with [ErrorKindQueueFull].
func (s *session) WaitForCapacity(ctx context.Context) error {
	_, err := runCall(ctx, s, operationWaitForCapacity, arguments{}, nil, decodeNothing)
	return err
}

// Close ends the session, fails the incomplete calls and frees the client's threads. It always returns nil.
func (s *session) Close() error {
	s.closeAction.Do(func() {
		C.vsrlog_close_client(s.client)
		<-s.stopped
		s.clientLock.Lock()
		defer s.clientLock.Unlock()
		C.vsrlog_destroy_client(s.client)
		s.client = nil
	})
	return nil
}

func (s *session) freeHandle(handle uint64) {
	startCall(s, operationFreeHandle, arguments{Handle: handle}, nil, decodeNothing)
}

func startCall[T any](s *session, op operation, args arguments, items []byte, decode decoder[T]) *Call[T] {
	call := &Call[T]{id: s.lastCallID.Add(1), done: make(chan struct{})}
	s.handlers.Store(call.id, func(header *completion, data []byte) {
		if header.ErrorKind == ErrorKindNone {
			call.result = decode(header, data)
		} else {
			call.err = decodeError(header, data)
		}
		close(call.done)
	})
	s.clientLock.RLock()
	defer s.clientLock.RUnlock()
	if s.client == nil || !C.vsrlog_start_call(s.client, C.uint64_t(call.id), C.uint8_t(op),
		(*C.VsrlogArguments)(unsafe.Pointer(&args)), (*C.uint8_t)(unsafe.SliceData(items)), C.size_t(len(items))) {
		s.handlers.Delete(call.id)
		call.err = newRefusal(ErrorKindClosed, "the client is closed")
		close(call.done)
	}
	return call
}

// runCall starts no call if ctx has already ended.
func runCall[T any](
	ctx context.Context, s *session, op operation, args arguments, items []byte, decode decoder[T],
) (T, error) {
	if ctx.Err() != nil {
		var zero T
		return zero, newContextError(ctx, ExecutionNotExecuted)
	}
	return startCall(s, op, args, items, decode).Wait(ctx)
}

// GenerateTransferIDs returns count new transfer ids: ascending UUIDv7 with the current time.
func GenerateTransferIDs(count int) []Uint128 {
	ids := make([]Uint128, count)
	C.vsrlog_generate_transfer_ids((*C.VsrlogUint128)(unsafe.Pointer(unsafe.SliceData(ids))), C.size_t(count))
	return ids
}

// GenerateTransferID returns one new transfer id. For a batch, [GenerateTransferIDs] is faster.
func GenerateTransferID() Uint128 {
	return GenerateTransferIDs(1)[0]
}
