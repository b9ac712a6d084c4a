package main

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

func smallBacklog(t *testing.T, c *codec) (*workload.Workload, *backlog) {
	t.Helper()
	w, err := workload.Parse([]byte("{name: t, ids: uuid, labels: 2, host_zipf: 1, backlog: {hosts: 3, span: 10s, rate_per_host: 50}}"), "")
	if err != nil {
		t.Fatal(err)
	}
	b, err := encodeBacklog(t.Context(), w, c, 100, 1e6, everyHost)
	if err != nil {
		t.Fatal(err)
	}
	return w, b
}

// memoryLog is a peer that stores what tamper makes of each new record.
type memoryLog struct {
	tamper func(record) []record
	resend bool // stores a record again

	mu      sync.Mutex
	seen    map[position]bool
	records []record
}

func (m *memoryLog) writer(context.Context) (func(context.Context, []record) error, error) {
	return func(_ context.Context, records []record) error {
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, r := range records {
			if p := (position{r.host, r.first}); m.resend || !m.seen[p] {
				m.seen[p], m.records = true, append(m.records, m.tamper(r)...)
			}
		}
		return nil
	}, nil
}

func (m *memoryLog) snapshot() []record {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.records
}

func (m *memoryLog) reader(context.Context) (func(context.Context, func(record) error) error, error) {
	return func(ctx context.Context, emit func(record) error) error {
		for next := 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for records := m.snapshot(); next < len(records); next++ {
				if err := emit(records[next]); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	}, nil
}

func (m *memoryLog) count(context.Context) (uint64, error) { return uint64(len(m.snapshot())), nil }

func (m *memoryLog) stop() {}

func keep(r record) []record { return []record{r} }

func TestEveryCodecCarriesTheSimulatorsEvents(t *testing.T) {
	var digests []uint64
	for _, c := range []*codec{rowCodec, blockCodec, eventCodec} {
		w, b := smallBacklog(t, c)
		got, err := trial{tuning: tuning{writers: 4, commit: 2}, backlog: b, decoders: 3}.measure(t.Context(), &memoryLog{tamper: keep, seen: map[position]bool{}})
		if want, _ := countBacklog(w); err != nil || got.Events != want {
			t.Errorf("%s: %d events, %v; want %d", c.name, got.Events, err, want)
		}
		digests = append(digests, b.digest)
	}
	if len(slices.Compact(digests)) != 1 {
		t.Errorf("the codecs were given different events: %x", digests)
	}
}

func TestAWrongAnswerFailsTheRun(t *testing.T) {
	_, b := smallBacklog(t, eventCodec)
	one := func(change func(record) []record) func(record) []record {
		return func(r record) []record {
			if r.host == 1 && r.first == 7 {
				return change(r)
			}
			return keep(r)
		}
	}
	for _, c := range []struct {
		want  string
		limit time.Duration
		log   *memoryLog
	}{
		{"deadline", 200 * time.Millisecond, &memoryLog{tamper: one(func(record) []record { return nil })}},
		{"came twice", time.Minute, &memoryLog{tamper: one(func(r record) []record { return []record{r, r} })}},
		{"the log has", time.Minute, &memoryLog{tamper: keep, resend: true}},
		{"digest", time.Minute, &memoryLog{tamper: one(func(r record) []record {
			r.data = slices.Clone(r.data)
			r.data[len(r.data)-1]++
			return keep(r)
		})}},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), c.limit)
		c.log.seen = map[position]bool{}
		_, err := trial{tuning: tuning{writers: 4, commit: 10}, backlog: b}.measure(ctx, c.log)
		cancel()
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want an error with %q", err, c.want)
		}
	}
}

func TestOnlyAGoodSimulatorRunCounts(t *testing.T) {
	for text, good := range map[string]bool{
		`{"ok": true, "offered": 100, "saved": 100, "return": {"events": 10, "read_seconds": 2}}`:  true,
		`{"ok": false, "offered": 100, "saved": 100, "return": {"events": 10, "read_seconds": 2}}`: false,
		`{"ok": true, "offered": 100, "saved": 98, "return": {"events": 10, "read_seconds": 2}}`:   false,
		`{"ok": true, "offered": 100, "saved": 100, "return": {"events": 9, "read_seconds": 2}}`:   false,
		`{"ok": true, "offered": 100, "saved": 100, "return": {"events": 10}}`:                     false,
	} {
		if _, err := readSimReport([]byte(text), 10); (err == nil) != good {
			t.Errorf("%s: %v", text, err)
		}
	}
}
