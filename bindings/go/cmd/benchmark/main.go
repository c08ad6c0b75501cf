// Benchmark measures the rate of transfers from one process, and checks every result and balance.
//
// Usage: benchmark CONFIG BATCH_SIZE CALLS_IN_FLIGHT SECONDS
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"vsrlog"
)

const accountCount = 100_000

func unwrapResult[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// drawAccountIndex prefers the low indexes, so that a few accounts are far busier than the others.
func drawAccountIndex() int {
	value := rand.Float64()
	return int(value * value * value * accountCount)
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: benchmark CONFIG BATCH_SIZE CALLS_IN_FLIGHT SECONDS")
	}
	batchSize, maxCallCount := unwrapResult(strconv.Atoi(os.Args[2])), unwrapResult(strconv.Atoi(os.Args[3]))
	duration, ctx := unwrapResult(time.ParseDuration(os.Args[4]+"s")), context.Background()
	ledger := unwrapResult(vsrlog.ConnectLedger(ctx, os.Args[1], vsrlog.Options{}))
	defer ledger.Close()

	accountIDs := vsrlog.GenerateTransferIDs(accountCount)
	for ids := range slices.Chunk(accountIDs, vsrlog.MaxBatchSize) {
		var accounts []vsrlog.Account
		for _, id := range ids {
			accounts = append(accounts, vsrlog.Account{ID: id, Ledger: 1})
		}
		unwrapResult(ledger.CreateAccounts(ctx, accounts))
	}

	expectedBalances, transfers := make([]int64, accountCount), make([]vsrlog.Transfer, batchSize)
	var calls []*vsrlog.Call[vsrlog.BatchReply[vsrlog.TransferOutcome]]
	transferCount, startTime := 0, time.Now()
	for isRunning := true; isRunning || len(calls) > 0; isRunning = time.Since(startTime) < duration {
		if isRunning && len(calls) < maxCallCount {
			for index, id := range vsrlog.GenerateTransferIDs(batchSize) {
				debit, amount := drawAccountIndex(), 1+rand.Int64N(1000)
				credit := (debit + 1 + rand.IntN(accountCount-1)) % accountCount
				expectedBalances[debit] -= amount
				expectedBalances[credit] += amount
				transfers[index] = vsrlog.Transfer{
					ID: id, DebitAccountID: accountIDs[debit], CreditAccountID: accountIDs[credit],
					Amount: uint64(amount), Ledger: 1,
				}
			}
			calls = append(calls, ledger.StartCreateTransfers(transfers))
			continue
		}
		for _, outcome := range unwrapResult(calls[0].Wait(ctx)).Results {
			if outcome.Result != vsrlog.TransferResultOK {
				log.Fatalf("a transfer has the result %v", outcome.Result)
			}
			transferCount++
		}
		calls = calls[1:]
	}
	rate := float64(transferCount) / time.Since(startTime).Seconds()

	var balances []int64
	for ids := range slices.Chunk(accountIDs, vsrlog.MaxBatchSize) {
		for _, state := range unwrapResult(ledger.LookupAccounts(ctx, ids)).Results {
			balances = append(balances, state.Balance().Int64())
		}
	}
	if !slices.Equal(balances, expectedBalances) {
		log.Fatal("the balances differ from those of the submitted transfers")
	}
	fmt.Printf("%.0f transfers/s\n", rate)
}
