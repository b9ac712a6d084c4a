package reader_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/celltest"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/reader"
)

// This follows a cell until a window is sealed, and checks what it read against the manifest.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	client, err := reader.Open(reader.Options{Replicas: startCell(ctx)})
	check(err)
	defer client.Close()
	status, err := client.Status(ctx)
	check(err)

	var first cell.Cursor
	open := map[event.Time]event.Tally{}
	stream := client.Stream(ctx, reader.StreamOptions{Follow: true})
	for {
		page, err := stream.Next(ctx)
		check(err)
		first = cmp.Or(first, page.Cursor)
		for _, batch := range page.Batches {
			for i, e := range batch.All() {
				fmt.Println(batch.Producer, batch.FirstSeq+event.Seq(i), e.Type, e.Tenant, e.Sandbox)
			}
			for start, tally := range batch.Tallies(batch.DigestKey(), batch.FirstSeq, status.Window()) {
				tally.Add(open[start])
				open[start] = tally
			}
		}
		page.Release()
		for _, manifest := range page.Sealed {
			if manifest.FromCursor.Compare(first) >= 0 { // or else retention has dropped part of it
				fmt.Println("sealed with", manifest.Events, "events; all were read:", open[manifest.Start] == manifest.Tally)
				return
			}
		}
	}
	// Output:
	// host-17/1 1 claim acme sb-1
	// host-17/1 2 claim acme sb-2
	// sealed with 2 events; all were read: true
}

// Under `tally --close-at cutoff`, a period is billed on time, and may be proven later.
func ExampleBiller_Bills() {
	biller, err := reader.OpenBiller(reader.BillerOptions{Addresses: []string{"127.0.0.1:7405"}})
	check(err)
	defer biller.Close()
	end := event.TimeOf(time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC))
	for page, err := range biller.Bills(context.Background(), "") {
		check(err)
		for _, window := range page.Windows {
			if window.End == end {
				fmt.Println("January is billed, without these hosts:", window.Passed)
			}
			if window.CompleteThrough >= end {
				fmt.Println("January is proven, and its adjustments are in the rows before", window.End)
				return
			}
		}
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// startCell stands in for `plimsoll up` and `plimsoll append`, and returns the replicas' addresses.
func startCell(ctx context.Context) []string {
	cell := celltest.Start(celltest.Options{})
	context.AfterFunc(ctx, cell.Close)
	addrs := cell.Addrs
	network, err := link.New(link.Options{})
	check(err)
	journal, err := producer.Open(producer.Config{Host: "host-17", Dir: "/h", Cell: "test", Replicas: addrs, Net: network, FS: memdisk.New(2)})
	check(err)
	context.AfterFunc(ctx, func() { _ = journal.Close() })
	err = journal.WaitEnrolled(ctx)
	at := event.TimeOf(time.Now().Add(time.Second)) // one time for both, which the floor has not passed
	_, failed := journal.Append(ctx, []event.Event{
		{Type: event.Claim, Tenant: "acme", Sandbox: "sb-1", Time: at},
		{Type: event.Claim, Tenant: "acme", Sandbox: "sb-2", Time: at},
	})
	check(errors.Join(err, failed))
	return addrs
}
