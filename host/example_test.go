package host_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
)

// A sandbox daemon takes the time when a sandbox starts, and saves the event once it knows more.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	dir, err := os.MkdirTemp("", "journal")
	check(err)
	defer os.RemoveAll(dir)

	cell := celltest.Start(celltest.Options{}) // stands in for `plimsoll up`
	defer cell.Close()

	journal, err := host.Open(host.Options{Host: "host-17", Dir: dir, Cell: "test", Replicas: cell.Addrs})
	check(err)
	defer journal.Close()
	check(journal.WaitEnrolled(ctx)) // only the first start waits for the store

	hold, err := journal.Hold(10 * time.Second)
	check(err)
	claim := event.Event{
		ID: "sb-1/claim", Type: event.Claim, Tenant: "acme", Sandbox: "sb-1", Hold: hold.Token,
		Values: []event.Value{{Name: event.VCPUMilli, Amount: 2000}, {Name: event.LeaseMS, Amount: 30_000}},
	}
	for range 2 { // the id makes a retry safe
		saved, err := journal.Append(ctx, []event.Event{claim})
		check(err)
		fmt.Println("seq", saved[0].Seq, "at the hold's time:", saved[0].Time == hold.Time, "duplicate:", saved[0].Duplicate)
	}

	check(journal.WaitLanded(ctx))
	fmt.Println("landed through", journal.Status().LandedSeq)
	// Output:
	// seq 1 at the hold's time: true duplicate: false
	// seq 1 at the hold's time: true duplicate: true
	// landed through 1
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
