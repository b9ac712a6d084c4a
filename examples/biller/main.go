// Biller is a small biller of your own, built on the packages reader and rules. It reads one cell from its first
// event, and prints the lines of each sealed window as JSON. They are the lines that `plimsoll bills --lines` prints.
//
//	PLIMSOLL_INSECURE_LOOPBACK=true go run ./examples/biller --store local=127.0.0.1:7401
//
// It keeps every event in memory, and judges every sandbox again in each window. A biller for a large fleet
// would save its cursor and its sums, and set aside the sandboxes that have stopped.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/reader"
	"github.com/larchpoint/plimsoll/rules"
)

func main() {
	store := flag.String("store", "local=127.0.0.1:7401", "the cell's name and replicas, as NAME=host:port,host:port")
	tlsDir := flag.String("tls-dir", "", "a reader's certificates, for mutual TLS")
	follow := flag.Bool("follow", false, "go on as further windows are sealed")
	flag.Parse()
	cell, replicas, named := strings.Cut(*store, "=")
	if !named {
		log.Fatal("--store needs the cell's name: give NAME=", *store)
	}
	if err := run(context.Background(), reader.Options{Cell: cell, Replicas: strings.Split(replicas, ","), TLSDir: *tlsDir}, *follow); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, options reader.Options, follow bool) error {
	client, err := reader.Open(options)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	b := biller{window: time.Duration(status.WindowSeconds) * time.Second, open: event.MaxTime, events: map[name][]rules.Event{}}
	return client.Stream(ctx, reader.StreamOptions{Follow: follow}).Each(ctx, b.read)
}

type name struct{ tenant, sandbox string }

type biller struct {
	window time.Duration
	open   event.Time // the start of the first window that is not closed
	events map[name][]rules.Event
	billed usage // by all the closed windows together
}

// read keeps a page's events, and closes each window that its watermark has passed.
func (b *biller) read(page *reader.Page) error {
	for _, batch := range page.Batches {
		for i, e := range batch.All() {
			kept := rules.Event{Event: e.Clone(), Producer: batch.Producer, Seq: batch.FirstSeq + event.Seq(i), Level: page.Level}
			of := name{kept.Tenant, kept.Sandbox}
			b.events[of] = append(b.events[of], kept)
			b.open = min(b.open, e.Time.Window(b.window))
		}
	}
	for ; b.open.Add(b.window) <= page.Watermark; b.open = b.open.Add(b.window) {
		if err := b.closeWindow(b.open, b.open.Add(b.window)); err != nil {
			return err
		}
	}
	return nil
}

// closeWindow prints all usage up to the window's end, less what has been billed. So the
// window's lines include the adjustments that its late events make to earlier windows.
func (b *biller) closeWindow(start, end event.Time) error {
	total := usage{}
	for of, events := range b.events {
		total.addSandbox(of.tenant, events, end)
	}
	out := json.NewEncoder(os.Stdout)
	for _, line := range total.minus(b.billed).lines() {
		line.Start, line.End = start, end
		if err := out.Encode(line); err != nil {
			return err
		}
	}
	b.billed = total
	return nil
}
