package vsrlog_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	. "vsrlog"
)

func TestAppendsExecuteOnceAndInOrderAcrossFailover(t *testing.T) {
	const recordCount, maxCallCount = 2000, 100
	log := connectLog(t, options)
	writer := unwrapResult(log.AcquireWriter(ctx))
	defer writer.Close()
	subscription := log.Subscribe(writer.PreviousPosition.Next())
	var calls []*Call[Position]
	for index := range recordCount {
		if index >= maxCallCount {
			unwrapResult(calls[index-maxCallCount].Wait(ctx))
		}
		calls = append(calls, writer.StartAppend(fmt.Append(nil, index)))
		if index == recordCount/2 {
			killPrimary(t, "LOG_PRIMARY_PID")
		}
	}
	for index, record := range readItems(subscription, recordCount) {
		assertEqual(t, string(record.Body), fmt.Sprint(index))
		assertEqual(t, record.Position, unwrapResult(calls[index].Wait(ctx)))
	}
	assertEqual(t, writer.ReleaseLog(ctx), nil)
}

func TestWritersAndConditionalAppends(t *testing.T) {
	log := connectLog(t, options)
	deposed, writer := unwrapResult(log.AcquireWriter(ctx)), unwrapResult(log.AcquireWriter(ctx))
	assertRefusal(t, getError(deposed.Append(ctx, nil)), ErrorKindFenced)
	assertRefusal(t, getError(deposed.Append(ctx, nil)), ErrorKindWriterStopped)
	position := unwrapResult(writer.Append(ctx, []byte("a")))
	assertEqual(t, writer.ReleaseLog(ctx), nil)
	writer.Close()
	assertRefusal(t, getError(writer.Append(ctx, nil)), ErrorKindClosed)
	assertEqual(t, unwrapResult(log.FindLastPosition(ctx)), position)
	assertEqual(t, assertRefusal(t, getError(log.AppendAfter(ctx, Position{}, nil)), ErrorKindPositionMismatch).Position, position)
	unwrapResult(log.AppendAfter(ctx, position, nil, []byte{0, 255}))
	records := unwrapResult(log.ReadRecords(ctx, position, 10))
	assertEqual(t, [][]byte{records[0].Body, records[1].Body, records[2].Body}, [][]byte{[]byte("a"), {}, {0, 255}})
	assertEqual(t, unwrapResult(log.Subscribe(unwrapResult(ParsePosition(position.String())).Next()).NextBatch(ctx)), records[1:])
	assertEqual(t, unwrapResult(ParsePosition(position.String())), records[0].Position)
	assertEqual(t, getError(ParsePosition("5.7@2a")) != nil, true)
	assertEqual(t, unwrapResult(log.Subscribe(Position{Op: position.Op + 1}).NextBatch(ctx)), records[1:])
	position.Timeline++
	assertEqual(t, position.Compare(records[0].Position), 0)
	assertRefusal(t, getError(log.Subscribe(position.NextOp()).NextBatch(ctx)), ErrorKindRolledBack)
}

func TestEndedContextStopsWriter(t *testing.T) {
	log := connectLog(t, options)
	writer := unwrapResult(log.AcquireWriter(ctx))
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	// An append succeeds if its reply arrives before its wait begins.
	var err error
	for err == nil {
		_, err = writer.Append(cancelled, nil)
	}
	assertEqual(t, errors.Is(err, context.Canceled), true)
	assertRefusal(t, getError(writer.Append(ctx, nil)), ErrorKindWriterStopped)
	assertEqual(t, writer.ReleaseLog(ctx), nil)
}

func TestOffsetsAndTrim(t *testing.T) {
	log := connectLog(t, options)
	first, second := unwrapResult(log.Append(ctx, nil)), unwrapResult(log.Append(ctx, nil))
	assertEqual(t, log.StoreOffset(ctx, "größe", first.Next()), nil)
	offset, isStored, err := log.FindOffset(ctx, "größe")
	assertEqual(t, []any{offset, isStored, err}, []any{first.Next(), true, nil})
	assertEqual(t, log.DeleteOffset(ctx, "größe"), nil)
	offset, isStored, err = log.FindOffset(ctx, "größe")
	assertEqual(t, []any{offset, isStored, err}, []any{Position{}, false, nil})
	assertRefusal(t, log.StoreOffset(ctx, "\xff", first), ErrorKindInvalidRequest)
	assertRefusal(t, getError(log.Append(ctx, make([]byte, 20<<20))), ErrorKindInvalidRequest)

	assertRefusal(t, log.Trim(ctx, second.Op), ErrorKindNotPermitted)
	operatorOptions := options
	operatorOptions.IsOperator = true
	assertEqual(t, connectLog(t, operatorOptions).Trim(ctx, second.Op), nil)
	bounds := unwrapResult(log.GetBounds(ctx))
	assertEqual(t, bounds.LastOp, second.Op)
	assertEqual(t, assertRefusal(t, getError(log.ReadRecords(ctx, first, 1)), ErrorKindTrimmed).Position.Op, bounds.FirstOp)
}

func TestEndedContextLosesNoRecord(t *testing.T) {
	log := connectLog(t, options)
	subscription := log.Subscribe(unwrapResult(log.Append(ctx, nil)).Next())
	expired, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
	defer cancel()
	assertEqual(t, errors.Is(getError(subscription.NextBatch(expired)), context.DeadlineExceeded), true)
	assertRefusal(t, getError(log.Append(expired, []byte("never"))), ErrorKindCancelled)
	unwrapResult(log.Append(ctx, []byte("next")))
	assertEqual(t, string(unwrapResult(subscription.NextBatch(ctx))[0].Body), "next")
	go subscription.Close()
	assertRefusal(t, getError(subscription.NextBatch(ctx)), ErrorKindClosed)
}

func TestCloseEndsConcurrentCalls(t *testing.T) {
	log := connectLog(t, options)
	var started, stopped sync.WaitGroup
	for range 8 {
		started.Add(1)
		stopped.Add(1)
		go func() {
			defer stopped.Done()
			err := log.WaitForCapacity(ctx)
			for started.Done(); err == nil; {
				_, err = log.Append(ctx, nil)
			}
			if !errors.Is(err, ErrorKindClosed) {
				t.Errorf("got %v, expected closed", err)
			}
		}()
	}
	started.Wait()
	log.Close()
	stopped.Wait()
	assertRefusal(t, getError(log.Subscribe(Position{}).NextBatch(ctx)), ErrorKindClosed)
}

func TestGroupsOpenByName(t *testing.T) {
	connectGroup := func(name string) (*LogClient, error) {
		groupOptions := options
		groupOptions.Group = name
		return ConnectLog(ctx, os.Getenv("DEPLOYMENT_CONFIG"), groupOptions)
	}
	for _, name := range []string{"first", "second"} {
		log := unwrapResult(connectGroup(name))
		defer log.Close()
		unwrapResult(log.Append(ctx, []byte(name)))
		assertEqual(t, string(readItems(log.Subscribe(Position{Op: 1}), 1)[0].Body), name)
	}
	assertRefusal(t, getError(connectGroup("third")), ErrorKindConnect)
}
