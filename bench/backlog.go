package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/sim/traffic"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// backlogStart is a window boundary, as in the simulator.
var backlogStart = event.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

// A record is a row or a message: consecutive events of one host.
type record struct {
	host  int
	first event.Seq
	data  []byte
}

// totals is what a reader must arrive at.
type totals struct {
	events uint64
	digest uint64 // the sum of each event's term
}

// A backlog is encoded before any timing starts, as Plimsoll's is in its hosts' journals.
type backlog struct {
	totals
	codec   *codec
	schema  schema
	hosts   [][]record
	records uint64
	bytes   uint64

	shipments [][]shipment // when each host sends its records, if they are live load
}

// encodeBacklog generates the events that the simulator gives w's returning hosts. With a codec
// that has a record for each event, it stops at about prefix events. Hosts that are not mine get no records.
func encodeBacklog(ctx context.Context, w *workload.Workload, c *codec, batch, prefix int, mine func(host int) bool) (*backlog, error) {
	if c.single {
		short := *w
		perSecond := w.Backlog.RatePerHost * float64(w.Backlog.Hosts)
		short.Backlog.Span = time.Duration(min(float64(w.Backlog.Span), float64(prefix)/perSecond*1e9))
		w = &short
	}
	if c == blockCodec {
		batch = event.MaxColumnEvents
	}
	hosts, err := w.Deal()
	if err != nil {
		return nil, err
	}
	hosts = slices.DeleteFunc(hosts, func(h workload.Host) bool { return !h.Backlogged })
	model := traffic.NewModel(w)
	b := newBacklog(model, c, len(hosts))
	parts := make([]totals, len(hosts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, h := range hosts {
		if !mine(i) {
			continue
		}
		group.Go(func() error {
			for events := range model.Host(h.Index, 0).Backlog(h, backlogStart, batch) {
				b.add(i, &parts[i], events)
				if ctx.Err() != nil {
					return ctx.Err()
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	b.total(parts)
	return b, nil
}

func newBacklog(model *traffic.Model, c *codec, hosts int) *backlog {
	var sample event.Event
	model.Host(0, 0).Next(backlogStart, &sample)
	return &backlog{codec: c, schema: schema{sample.Values, sample.Labels}, hosts: make([][]record, hosts)}
}

// add encodes a host's next events, counts them in that host's part, and returns their records.
func (b *backlog) add(host int, part *totals, events []event.Event) []record {
	var d digester
	before := len(b.hosts[host])
	for len(events) > 0 {
		data, n := b.codec.encode(events)
		first := event.Seq(part.events + 1)
		b.hosts[host] = append(b.hosts[host], record{host, first, bytes.Clone(data)})
		for i := range n {
			part.digest += d.term(host, first+event.Seq(i), &events[i])
		}
		part.events, events = part.events+uint64(n), events[n:]
	}
	return b.hosts[host][before:]
}

// total adds up the hosts' parts, once all are encoded.
func (b *backlog) total(parts []totals) {
	for i, part := range parts {
		b.events, b.digest = b.events+part.events, b.digest+part.digest
		for _, r := range b.hosts[i] {
			b.records, b.bytes = b.records+1, b.bytes+uint64(len(r.data))
		}
	}
}

func everyHost(int) bool { return true }

// commits cuts each host's records into runs of at most size, and orders them so that all hosts
// finish together. Writers take them in turn, so a busy host is not limited to one connection.
func (b *backlog) commits(size int) [][]record {
	var commits [][]record
	for _, records := range b.hosts {
		commits = slices.AppendSeq(commits, slices.Chunk(records, size))
	}
	progress := func(commit []record) float64 {
		records := b.hosts[commit[0].host]
		return float64(commit[0].first-1) / float64(records[len(records)-1].first)
	}
	slices.SortStableFunc(commits, func(x, y []record) int { return cmp.Compare(progress(x), progress(y)) })
	return commits
}

// digester hashes every field of an event with its position. It shares nothing with the codecs.
type digester struct{ text []byte }

func (d *digester) term(host int, seq event.Seq, e *event.Event) uint64 {
	text := d.text[:0]
	for _, n := range []uint64{uint64(host), uint64(seq), uint64(e.Time), uint64(e.Type)} {
		text = binary.LittleEndian.AppendUint64(text, n)
	}
	add := func(s string) { text = append(append(text, s...), 0) }
	add(e.ID)
	add(e.Tenant)
	add(e.Sandbox)
	for _, v := range e.Values {
		add(v.Name)
		text = binary.LittleEndian.AppendUint64(text, uint64(v.Amount))
	}
	for _, l := range e.Labels {
		add(l.Name)
		add(l.Text)
	}
	d.text = text
	return xxh3.Hash(text)
}
