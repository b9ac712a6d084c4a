package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/reader"
)

const (
	batchEvents = 1000
	trialLimit  = 15 * time.Minute
)

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// trial sends events through each way in to a new cell, then reads all of them through each way out.
type trial struct {
	binary, dir        string
	kind               kind
	events             int
	random             *rand.Rand
	remembered         int // events that each journal gets first
	waysInOnly, grants bool

	cell    *uptest.Cell
	made    int
	sample  event.Event
	results []result
}

func (t *trial) run() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), trialLimit)
	defer cancel()
	if t.cell, err = uptest.Start(t.binary, t.dir, uptest.FreePorts()); err != nil {
		return err
	}
	if err := errors.Join(t.useCell(ctx), t.cell.Stop()); err != nil || t.waysInOnly {
		return err
	}
	for _, step := range []func() error{
		func() error { return t.inspect(ctx, "verify", 1) },
		func() error { return t.inspect(ctx, "dump", t.made-t.events) },
		func() error { return t.restartAgent(ctx) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) useCell(ctx context.Context) error {
	journal, err := host.Open(host.Options{Host: "embedded", Dir: filepath.Join(t.dir, "embedded"), Cell: uptest.Name, Replicas: []string{t.cell.Store}, Grants: t.grants})
	if err != nil {
		return err
	}
	defer journal.Close()
	read := func(name string, lines int, flags ...string) error {
		return t.command(ctx, name, t.made, lines, append([]string{"read", "--store", t.cell.Named}, flags...)...)
	}
	steps := []func() error{
		func() error { return journal.WaitEnrolled(ctx) },
		func() error { return t.prepare(ctx, journal) },
		func() error { return t.appendInGo(ctx, journal) },
		func() error { return t.post(ctx, native, 1, batchEvents, t.events) },
		func() error { return t.post(ctx, native, 4, batchEvents, t.events) },
		func() error { return t.post(ctx, native, 64, 1, t.events/10) },
		func() error { return t.post(ctx, cloudEvents, 1, batchEvents, t.events) },
		func() error { return t.appendFile(ctx, native) },
		func() error { return t.appendFile(ctx, cloudEvents) },
	}
	waysOut := []func() error{
		func() error { return t.awaitBills(ctx) },
		func() error { return t.readInGo(ctx) },
		func() error { return t.readPages(ctx, 1000) },
		func() error { return t.readPages(ctx, 10_000) },
		func() error { return read("read, jsonl", t.made) },
		func() error { return read("read, csv", t.made+1, "--format", "csv") },
		func() error { return read("read, cloudevents", t.made, "--format", "cloudevents") },
		func() error { return read("read, parquet", 1, "--format", "parquet") },
		func() error { return read("read --sandbox", 1, "--sandbox", t.sample.Sandbox) },
		func() error { return read("read --tenant", 1, "--tenant", t.sample.Tenant) },
		func() error { return t.command(ctx, "bills", 0, 2, "bills", "--db", t.cell.DB) },
		func() error { return t.command(ctx, "status", 0, 1, "status", "--store", t.cell.Named) },
	}
	if !t.waysInOnly {
		steps = append(steps, waysOut...)
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	for _, process := range []string{"agent", "store", "tally"} {
		t.results = append(t.results, result{name: "peak of " + process, mib: uptest.PeakMiB(t.cell.PIDs(process)...)})
	}
	return nil
}

// prepare gives both journals the events that they are to remember, and waits until the cell is quiet again.
func (t *trial) prepare(ctx context.Context, journal *host.Journal) error {
	const atOnce = 20 * batchEvents
	var group errgroup.Group
	group.SetLimit(8)
	for made := 0; made < t.remembered; made += atOnce {
		events := t.batch(atOnce)
		group.Go(func() error {
			for some := range slices.Chunk(events, batchEvents) {
				var body []byte
				for i := range some {
					body = native.appendLine(body, &some[i])
				}
				_, err := journal.Append(ctx, some)
				if err := errors.Join(err, call(ctx, http.MethodPost, "http://"+t.cell.Agent+"/v1/events", native.contentType, body, io.Discard)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || t.remembered == 0 {
		return err
	}
	return t.waitUntilBilled(ctx)
}

func (t *trial) batch(n int) []event.Event {
	events := make([]event.Event, n)
	for i := range events {
		t.made++
		events[i] = t.kind.make(t.random, t.made)
	}
	t.sample = events[0]
	return events
}

func (t *trial) bodies(f form, batch, events int) [][]byte {
	bodies := make([][]byte, events/batch)
	for i := range bodies {
		for _, e := range t.batch(batch) {
			bodies[i] = f.appendLine(bodies[i], &e)
		}
	}
	return bodies
}

// measure times jobs, which the workers share.
func (t *trial) measure(name string, count, workers, jobs int, do func(job int) error) error {
	runtime.GC()
	var group errgroup.Group
	var next atomic.Int64
	start := time.Now()
	for range workers {
		group.Go(func() (err error) {
			for job := int(next.Add(1)); job <= jobs && err == nil; job = int(next.Add(1)) {
				err = do(job - 1)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	t.results = append(t.results, result{name: name, count: count, took: time.Since(start)})
	return nil
}

func (t *trial) appendInGo(ctx context.Context, journal *host.Journal) error {
	batches := slices.Collect(slices.Chunk(t.batch(t.events), batchEvents))
	return t.measure("Go Append, 8 writers of 1000", t.events, 8, len(batches), func(i int) error {
		_, err := journal.Append(ctx, batches[i])
		return err
	})
}

func call(ctx context.Context, method, url, contentType string, body []byte, reply io.Writer) error {
	req, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", contentType)
	req.Header.Set("Accept-Encoding", "identity") // on loopback, gzip only costs time
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(resp.Body)
		return fmt.Errorf("%s: %s", resp.Status, text)
	}
	_, err = io.Copy(reply, resp.Body)
	return err
}

func (t *trial) post(ctx context.Context, f form, clients, batch, events int) error {
	bodies := t.bodies(f, batch, events)
	return t.measure(fmt.Sprintf("POST %s, %d clients of %d", f.name, clients, batch), events, clients, len(bodies), func(i int) error {
		return call(ctx, http.MethodPost, "http://"+t.cell.Agent+"/v1/events", f.contentType, bodies[i], io.Discard)
	})
}

func (t *trial) appendFile(ctx context.Context, f form) error {
	path := filepath.Join(t.dir, "events.jsonl")
	if err := os.WriteFile(path, slices.Concat(t.bodies(f, batchEvents, t.events)...), 0o600); err != nil {
		return err
	}
	return t.command(ctx, "append "+f.name, t.events, 1, "append", "--agent", t.cell.Agent, "--input", f.name, path)
}

// inspect reads the agent's journal, which has all but the events that were appended in Go.
func (t *trial) inspect(ctx context.Context, verb string, lines int) error {
	return t.command(ctx, "journal "+verb, t.made-t.events, lines, "journal", verb, "--dir", filepath.Join(t.dir, "agent"))
}

// restartAgent times an agent, with no store, until it is ready for events.
func (t *trial) restartAgent(ctx context.Context) error {
	cmd := exec.CommandContext(ctx, t.binary, "agent", "--host", "local", "--dir", filepath.Join(t.dir, "agent"), "--store", t.cell.Named, "--listen", t.cell.Agent)
	return t.measure("agent start", 0, 1, 1, func(int) error {
		if err := cmd.Start(); err != nil {
			return err
		}
		for call(ctx, http.MethodGet, "http://"+t.cell.Agent+"/readyz", "", nil, io.Discard) != nil && ctx.Err() == nil {
			time.Sleep(2 * time.Millisecond)
		}
		return errors.Join(cmd.Process.Signal(os.Interrupt), cmd.Wait())
	})
}

// awaitBills returns once everything has landed and been billed, so that readers run alone.
func (t *trial) awaitBills(ctx context.Context) error {
	return t.measure("last save until billed", 0, 1, 1, func(int) error { return t.waitUntilBilled(ctx) })
}

func (t *trial) waitUntilBilled(ctx context.Context) error {
	saved := event.TimeOf(time.Now())
	db, err := billdb.OpenExisting(ctx, t.cell.DB)
	if err != nil {
		return err
	}
	defer db.Close()
	for {
		if closed, err := db.ClosedThrough(ctx); err != nil || closed > saved {
			return err
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (t *trial) checkCount(events int, err error) error {
	if err == nil && events != t.made {
		return fmt.Errorf("%d events were read, and %d saved", events, t.made)
	}
	return err
}

func (t *trial) readInGo(ctx context.Context) error {
	cell, err := reader.Open(reader.Options{Replicas: []string{t.cell.Store}, Decoders: 8})
	if err != nil {
		return err
	}
	defer cell.Close()
	return t.measure("Go reader, 8 decoders", t.made, 1, 1, func(int) error {
		events := 0
		err := cell.Stream(ctx, reader.StreamOptions{}).Each(ctx, func(page *reader.Page) error {
			for _, batch := range page.Batches {
				events += batch.Len()
			}
			return nil
		})
		return t.checkCount(events, err)
	})
}

// readPages counts the events of each page, and parses only its cursor.
func (t *trial) readPages(ctx context.Context, limit int) error {
	return t.measure(fmt.Sprint("JSON pages of ", limit), t.made, 1, 1, func(int) (err error) {
		var body pageBody
		var page struct{ Cursor string }
		for err == nil && body.events < t.made {
			body.text = body.text[:0]
			url := fmt.Sprintf("http://%s/v1/events?limit=%d&cursor=%s", t.cell.Store, limit, page.Cursor)
			if err = call(ctx, http.MethodGet, url, "", nil, &body); err == nil {
				tail := body.text[max(bytes.LastIndex(body.text, []byte(`"notices"`)), 0):]
				err = json.Unmarshal(slices.Concat([]byte("{"), tail), &page)
			}
		}
		return t.checkCount(body.events, err)
	})
}

// pageBody counts events as they arrive.
type pageBody struct {
	text   []byte
	events int
}

func (b *pageBody) Write(p []byte) (int, error) {
	const mark = `{"host":`
	from := max(len(b.text)-len(mark)+1, 0)
	b.text = append(b.text, p...)
	b.events += bytes.Count(b.text[from:], []byte(mark))
	return len(p), nil
}

type lineCounter int

func (c *lineCounter) Write(p []byte) (int, error) {
	*c += lineCounter(bytes.Count(p, []byte{'\n'}))
	return len(p), nil
}

// command times a run of the binary, which must print at least so many lines.
func (t *trial) command(ctx context.Context, name string, count, lines int, args ...string) error {
	peak := 0
	err := t.measure(name, count, 1, 1, func(int) error {
		var printed lineCounter
		var errs strings.Builder
		cmd := exec.CommandContext(ctx, t.binary, args...)
		cmd.Stdout, cmd.Stderr = &printed, &errs
		if err := cmd.Start(); err != nil {
			return err
		}
		done := make(chan error)
		go func() { done <- cmd.Wait() }()
		for { // the size in its exit status would include this process's own
			select {
			case <-time.After(5 * time.Millisecond):
				peak = max(peak, uptest.PeakMiB(cmd.Process.Pid))
			case err := <-done:
				if err != nil || int(printed) < lines {
					return errors.Join(err, fmt.Errorf("%d of %d lines: %s", printed, lines, &errs))
				}
				return nil
			}
		}
	})
	if err == nil {
		t.results[len(t.results)-1].mib = peak
	}
	return err
}
