// Repeats an append of a writer after the context of its wait has ended, and prints the records of the log.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"vsrlog"
)

func unwrapResult[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	background, input := context.Background(), bufio.NewReader(os.Stdin)
	log := unwrapResult(vsrlog.ConnectLog(background, os.Args[1], vsrlog.Options{}))
	writer := unwrapResult(log.AcquireWriter(background))
	unwrapResult(writer.Append(background, []byte("1")))
	fmt.Println("connected")
	unwrapResult(input.ReadString('\n'))

	ctx, cancel := context.WithTimeout(background, time.Second)
	defer cancel()
	var err error
	if os.Args[2] == "Append" {
		_, err = writer.Append(ctx, []byte("2"))
	} else {
		_, err = writer.StartAppend([]byte("2")).Wait(ctx)
	}
	fmt.Println(errors.Is(err, vsrlog.ErrorKindCancelled))
	unwrapResult(input.ReadString('\n'))

	_, err = writer.StartAppend([]byte("2")).Wait(background)
	fmt.Print(errors.Is(err, vsrlog.ErrorKindWriterStopped))
	for _, record := range unwrapResult(log.ReadRecords(background, vsrlog.Position{}, 10)) {
		fmt.Printf(" %s", record.Body)
	}
	fmt.Println()
}
