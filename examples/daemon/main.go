// Daemon is a sandbox daemon whose bills survive its crashes. It takes orders as lines of JSON, and
// answers each once it is saved. Kill it at any moment, and start it again.
//
//	plimsoll up &
//	PLIMSOLL_INSECURE_LOOPBACK=true go run ./examples/daemon --dir /tmp/usage --runtime /tmp/sandboxes
//	{"tenant": "acme", "sandbox": "sb-1", "step": "start", "vcpu_milli": 2000, "sizes": {"gpu": 1}, "dimensions": {"gpu_type": "h100"}}
//	{"tenant": "acme", "sandbox": "sb-1", "step": "end", "meters": {"egress": 512}, "dimensions": {"gpu_type": "h100"}}
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/host"
)

func main() {
	name := flag.String("host", "example", "this host's name")
	dir := flag.String("dir", "usage", "the journal's directory")
	store := flag.String("store", "local=127.0.0.1:7401", "the cell's name and replicas, as NAME=host:port,host:port")
	sandboxes := flag.String("runtime", "sandboxes", "the directory that stands in for a runtime")
	lease := flag.Duration("lease", 30*time.Second, "the most that a customer overpays if this host is destroyed")
	tlsDir := flag.String("tls-dir", "", "this host's certificates, for mutual TLS")
	flag.Parse()
	cell, replicas, named := strings.Cut(*store, "=")
	if !named {
		log.Fatal("--store needs the cell's name: give NAME=", *store)
	}
	options := host.Options{Host: *name, Dir: *dir, Cell: cell, Replicas: strings.Split(replicas, ","), TLSDir: *tlsDir}
	if err := serve(context.Background(), options, runtime(*sandboxes), *lease); err != nil {
		log.Fatal(err)
	}
}

func serve(ctx context.Context, options host.Options, sandboxes runtime, lease time.Duration) (err error) {
	journal, err := host.OpenWhenFree(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	if err := errors.Join(journal.WaitEnrolled(ctx), os.MkdirAll(string(sandboxes), 0o700)); err != nil {
		return err
	}
	history, err := sandboxes.history()
	if err != nil {
		return err
	}

	// These sandboxes stop only when told to. One that is being changed is not renewed until that is recorded.
	var changing sync.Mutex
	alive := func(name host.Name) bool {
		changing.Lock()
		defer changing.Unlock()
		return sandboxes.has(name)
	}
	last := map[host.Name]host.Change{} // each sandbox's last take or stop
	for _, c := range history {
		if c.Step.Takes() || c.Step.Stops() {
			last[c.Name] = c
		}
	}
	var running []host.Name
	for name, c := range last {
		if c.Step.Takes() {
			running = append(running, name)
		}
	}
	tracker, err := host.Track(ctx, journal, running, host.TrackOptions{History: history, Lease: lease, Alive: alive})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tracker.Close(ctx)) }()
	for _, c := range last {
		if err := forgetIfEnded(sandboxes, c); err != nil {
			return err
		}
	}
	fmt.Println("ready")

	return eachChange(os.Stdin, func(c host.Change) error {
		changing.Lock()
		defer changing.Unlock()
		c.At, c.Uptime = host.Now()
		c.ID = rand.Text() // the history keeps it
		if err := c.Check(); err != nil {
			fmt.Println("refused:", err)
			return nil
		}
		if err := sandboxes.do(c); err != nil {
			return err
		}
		if err := tracker.Record(ctx, c); err != nil { // anything but a refusal is retried
			fmt.Println("refused:", err)
			return sandboxes.undo(c.Name)
		}
		fmt.Println("saved")
		return forgetIfEnded(sandboxes, c)
	})
}

// forgetIfEnded takes a change that is saved.
func forgetIfEnded(sandboxes runtime, c host.Change) error {
	if c.Step != host.End {
		return nil
	}
	return sandboxes.forget(c.Name)
}
