// bindings/tests/test_bindings.py starts the clusters of these tests, and sets the variables that they read.
package vsrlog_test

import (
	"context"
	"errors"
	"os"
	"reflect"
	"strconv"
	"syscall"
	"testing"
	"time"

	. "vsrlog"
)

var (
	ctx = context.Background()
	// Only a failing test reaches these timeouts.
	options = Options{Timeout: 2 * time.Minute, ConnectTimeout: 2 * time.Minute}
)

func unwrapResult[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getError[T any](_ T, err error) error {
	return err
}

func assertEqual[T any](t *testing.T, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("got %+v, expected %+v", actual, expected)
	}
}

func assertRefusal(t *testing.T, err error, kind ErrorKind) (failure *Error) {
	t.Helper()
	if !errors.Is(err, kind) || MayHaveExecuted(err) || !errors.As(err, &failure) {
		t.Fatalf("got %#v, expected %v without an effect", err, kind)
	}
	return failure
}

func connectLedger(t *testing.T) *LedgerClient {
	ledger := unwrapResult(ConnectLedger(ctx, os.Getenv("LEDGER_CONFIG"), options))
	t.Cleanup(func() { ledger.Close() })
	return ledger
}

func connectLog(t *testing.T, options Options) *LogClient {
	log := unwrapResult(ConnectLog(ctx, os.Getenv("LOG_CONFIG"), options))
	t.Cleanup(func() { log.Close() })
	return log
}

func killPrimary(t *testing.T, variable string) {
	processID := unwrapResult(strconv.Atoi(os.Getenv(variable)))
	assertEqual(t, syscall.Kill(processID, syscall.SIGKILL), nil)
}

func readItems[T any](subscription *Subscription[T], count int) (items []T) {
	for item, err := range subscription.All(ctx) {
		if items = append(items, unwrapResult(item, err)); len(items) == count {
			break
		}
	}
	return items
}
