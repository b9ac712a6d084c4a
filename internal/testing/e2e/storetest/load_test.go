package storetest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/biller"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/reader"
)

// load is hosts that save 1,500 events a second, the biller, and a poller of the watermark.
type load struct {
	*testCell
	db        string
	stopHosts func()

	mu        sync.Mutex
	saved     map[event.Producer][]event.Time // by seq
	published event.Time                      // the highest watermark that anyone saw
	closed    event.Time
}

func (c *testCell) startLoad() *load {
	return c.startLoadOf(func(string, event.Seq) event.Event {
		return event.Event{Type: event.Reap, Tenant: "acme", Sandbox: rand.Text() + rand.Text()}
	})
}

func (c *testCell) startLoadOf(eventAt func(host string, seq event.Seq) event.Event) *load {
	c.eventAt = eventAt
	l := &load{testCell: c, db: filepath.Join(c.TempDir(), "bills"), saved: map[event.Producer][]event.Time{}}
	hosts, client, addrs := make([]*producer.Producer, 3), c.reader(nil), c.addrs()
	for i := range hosts {
		p, err := producer.Open(producer.Config{Host: fmt.Sprint("h", i), Dir: c.TempDir(), Cell: "test", Replicas: addrs, Net: c.net})
		c.check(err)
		c.Cleanup(func() { _ = p.Close() })
		c.check(p.WaitEnrolled(testkit.Context(c)))
		hosts[i] = p
	}
	var saving, watching sync.WaitGroup
	ctx, cancel := context.WithCancel(c.Context())
	l.stopHosts = func() {
		cancel()
		saving.Wait()
	}
	c.Cleanup(watching.Wait)
	c.Cleanup(l.stopHosts)
	for _, p := range hosts {
		saving.Go(func() { l.save(ctx, p) })
	}
	watching.Go(func() { l.poll(addrs) })
	watching.Go(func() {
		if err := biller.Run(c.Context(), biller.Config{Cells: []*reader.Client{client}, DB: l.db, OnClosed: l.onClosed}); err != nil {
			c.Errorf("the biller stopped: %v", err)
		}
	})
	l.flows()
	return l
}

// reader reads from one replica, or from any.
func (c *testCell) reader(only *replica) *reader.Client {
	client, err := reader.Open(reader.Options{Replicas: c.addrs(), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if only != nil && addr != only.addr {
			return nil, errors.New("not this one")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}})
	c.check(err)
	c.Cleanup(func() { _ = client.Close() })
	return client
}

func (l *load) save(ctx context.Context, p *producer.Producer) {
	host, seq := p.Status().Host, event.Seq(0)
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		events := make([]event.Event, 10)
		for i := range events {
			seq++
			events[i] = l.eventAt(host, seq)
		}
		saved, err := p.Append(context.WithoutCancel(ctx), events)
		if err != nil {
			l.Errorf("an append failed: %v", err)
			return
		}
		l.note(host, saved)
	}
}

func (l *load) note(host string, saved []journal.Saved) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range saved {
		id := event.Producer{Host: host, Epoch: s.Epoch}
		l.saved[id] = append(l.saved[id], s.Time)
	}
}

func (l *load) poll(addrs []string) {
	var highest event.Time
	for turn := 0; l.Context().Err() == nil; turn++ {
		var w cell.Watermark
		if l.net.Call(l.Context(), addrs[turn%len(addrs)], http.MethodGet, "/v1/watermark", nil, &w) == nil {
			if w.Watermark < highest {
				l.Errorf("P4: the watermark fell from %v to %v", highest, w.Watermark)
			}
			highest = w.Watermark
			l.mu.Lock()
			l.published = max(l.published, highest)
			l.mu.Unlock()
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (l *load) onClosed(start, end event.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if start < l.closed {
		l.Errorf("P7: the window at %v was closed again", start)
	}
	l.closed, l.published = end, max(l.published, end)
}

func (l *load) progress() (published, closed event.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.published, l.closed
}

// flows waits until the biller has closed the present window.
func (l *load) flows() {
	l.Helper()
	now := event.TimeOf(time.Now())
	testkit.Eventually(l, "the present window to be billed", func() bool {
		_, closed := l.progress()
		return closed > now
	})
}

// verify ends the load. The bills must have exactly what was saved, and so must each replica
// that runs, from its oldest retained event on.
func (l *load) verify() {
	l.Helper()
	l.stopHosts()
	l.flows()
	l.roles()
	want := map[event.Time]event.Tally{}
	for id, times := range l.saved {
		for i, t := range times {
			sum := want[t.Window(time.Second)]
			sum.Add(event.Tally{Events: 1, Digest: id.DigestKey().Term(event.Seq(i+1), t)})
			want[t.Window(time.Second)] = sum
		}
	}
	db, err := billdb.OpenExisting(testkit.Context(l), l.db)
	l.check(err)
	defer db.Close()
	billed := map[event.Time]event.Tally{}
	for w, err := range db.Windows(testkit.Context(l), 0, 0) {
		if l.check(err); w.Events > 0 {
			billed[w.Start] = w.Tally
		}
	}
	if !maps.Equal(billed, want) {
		l.Errorf("P1, P7: billed %v\nsaved %v", billed, want)
	}
	for _, r := range l.replicas {
		if r.process != nil {
			l.verifyLog(r)
		}
	}
}

func (l *load) verifyLog(r *replica) {
	l.Helper()
	next, whole := map[event.Producer]event.Seq{}, !slices.Contains(l.flags, "--retain")
	var watermark event.Time
	err := l.reader(r).Stream(testkit.Context(l), reader.StreamOptions{}).Each(testkit.Context(l), func(p *reader.Page) error {
		for _, b := range p.Batches {
			last, seen := next[b.Producer]
			saved := l.saved[b.Producer]
			from := min(int(b.FirstSeq)-1, len(saved))
			if (whole || seen) && b.FirstSeq != last+1 || !slices.Equal(b.Times, saved[from:min(from+b.Len(), len(saved))]) || slices.Min(b.Times) < watermark {
				return fmt.Errorf("P2, P5: after seq %d and the watermark %v, %v has seq %d at %v", last, watermark, b.Producer, b.FirstSeq, b.Times)
			}
			next[b.Producer] = b.FirstSeq + event.Seq(b.Len()) - 1
		}
		watermark = p.Watermark
		return nil
	})
	if err != nil && (whole || cell.CodeOf(err) != cell.CursorExpired) {
		l.Fatalf("%s: %v", r.addr, err)
	}
	for id, times := range l.saved {
		if whole && int(next[id]) != len(times) {
			l.Errorf("P1: %s has %d of the %d events of %v", r.addr, next[id], len(times), id)
		}
	}
}
