// Command plimsoll ships usage events from hosts to billing, and proves when an hour is complete.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/cli"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

func main() {
	clock.KeepNamespace()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(cli.Main(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
