package vsrlog

import (
	"context"
	"errors"
	"io"
	"iter"
)

// Subscription returns committed items in log order, each once, across failovers. It waits without a limit while
// the log is idle. An error or the end of a context loses nothing: the next call continues at the same position.
//
// Only one goroutine at a time may read from it. Any may call Close.
type Subscription[T any] struct {
	session *session
	handle  uint64
	decode  decoder[[]T]
	// The fetch that has started and whose result has not been returned.
	fetch *Call[[]T]
	// Whether that fetch repeats one whose timeout was not reported. Its own timeout is always reported, so it ends
	// without items once the outage is over.
	isRetry bool
	// The items that were fetched and not returned.
	buffer []T
}

func openSubscription[T any](s *session, op operation, args arguments, items []byte, decode decoder[[]T]) *Subscription[T] {
	return &Subscription[T]{session: s, handle: startCall(s, op, args, items, decodeNothing).id, decode: decode}
}

// NextBatch waits for the next item, and returns it with all that were fetched together with it. After the
// last item of an export with an end, it returns [io.EOF].
func (subscription *Subscription[T]) NextBatch(ctx context.Context) ([]T, error) {
	if err := subscription.fillBuffer(ctx); err != nil {
		return nil, err
	}
	batch := subscription.buffer
	subscription.buffer = nil
	return batch, nil
}

// All iterates over the items until the end or the first error, which it yields. A later iteration continues after the
// last item.
func (subscription *Subscription[T]) All(ctx context.Context) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for {
			var item T
			err := subscription.fillBuffer(ctx)
			if err == nil {
				item, subscription.buffer = subscription.buffer[0], subscription.buffer[1:]
			}
			if err == io.EOF || !yield(item, err) || err != nil {
				return
			}
		}
	}
}

// Close frees the subscription, and fails a read that is waiting. It always returns nil.
func (subscription *Subscription[T]) Close() error {
	subscription.session.freeHandle(subscription.handle)
	return nil
}

func (subscription *Subscription[T]) fillBuffer(ctx context.Context) error {
	// A timeout that no read was waiting for may be from an outage that is over.
	if fetch := subscription.fetch; fetch != nil && !subscription.isRetry {
		select {
		case <-fetch.done:
			if errors.Is(fetch.err, ErrorKindTimeout) {
				subscription.fetch, subscription.isRetry = nil, true
			}
		default:
		}
	}
	for ctx.Err() == nil {
		if len(subscription.buffer) > 0 {
			return nil
		}
		if subscription.fetch == nil {
			args := arguments{Handle: subscription.handle}
			if subscription.isRetry {
				args.Flags = argumentsReturnOnProgress
			}
			subscription.fetch = startCall(subscription.session, operationFetchBatch, args, nil, subscription.decode)
		}
		select {
		case <-ctx.Done():
		case <-subscription.fetch.done:
			fetch := subscription.fetch
			subscription.fetch, subscription.isRetry, subscription.buffer = nil, false, fetch.result
			if errors.Is(fetch.err, ErrorKindEndOfExport) {
				return io.EOF
			}
			if fetch.err != nil {
				return fetch.err
			}
		}
	}
	return newContextError(ctx, ExecutionNotExecuted)
}
