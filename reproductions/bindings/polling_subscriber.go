// Polls a subscription with a short context, and counts the timeouts of the client.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"vsrlog"
)

func main() {
	log, err := vsrlog.ConnectLog(context.Background(), os.Args[1], vsrlog.Options{Timeout: 2 * time.Second})
	if err != nil {
		panic(err)
	}
	waitDuration, _ := time.ParseDuration(os.Args[2])
	subscription, timeoutCount := log.Subscribe(vsrlog.Position{Op: 1}), 0
	fmt.Println("connected")
	for deadline := time.Now().Add(12 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), waitDuration)
		if _, err := subscription.NextBatch(ctx); errors.Is(err, vsrlog.ErrorKindTimeout) {
			timeoutCount++
		}
		cancel()
	}
	fmt.Println(timeoutCount)
}
