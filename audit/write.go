package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	lanes         = 2 // concurrent callers of one agent
	maxBatch      = 5
	holdTTL       = 30 * time.Second
	appendTimeout = 3 * time.Second
)

// writer appends to one journal, and records every try.
type writer struct {
	Cell   string `required:"" help:"The name of the host's cell."`
	Host   string `required:"" help:"The agent's --host."`
	Socket string `required:"" help:"The agent's Unix socket."`
	Rate   int    `default:"100" help:"Events a second, at most."`
	Seed   uint64 `default:"1" help:"Seeds the events."`

	released bool // the agent may be of the previous release, which takes no gzip or dimensions, and ends its holds when it restarts
}

func (w writer) record(ctx context.Context, rec *recorder) error {
	var group sync.WaitGroup
	defer group.Wait()
	name := fmt.Sprintf("%s@%x", w.Host, int64(now()))
	for i := range lanes {
		l := w.newLane(rec, name, i)
		group.Go(func() { l.run(ctx) })
	}
	return nil
}

func (w writer) newLane(rec *recorder, name string, number int) *lane {
	agent, _ := newClient("", w.Socket, appendTimeout) // only certificates can fail
	hash := fnv.New64a()
	fmt.Fprint(hash, w.Host, number)
	return &lane{writer: w, rec: rec, agent: agent, name: name, number: number, rng: rand.New(rand.NewPCG(w.Seed, hash.Sum64()))}
}

type lane struct {
	writer
	rec          *recorder
	agent        *client
	rng          *rand.Rand
	name         string
	number, made int
}

func (l *lane) run(ctx context.Context) {
	defer l.agent.http.CloseIdleConnections()
	var earlier *appendCall
	for rest(ctx, time.Second*lanes*(maxBatch+1)/2/time.Duration(max(l.Rate, 1))) {
		call, withIDs := appendCall{Host: l.Host}, l.rng.IntN(4) > 0
		for range 1 + l.rng.IntN(maxBatch) {
			call.Events = append(call.Events, l.invent(withIDs))
		}
		stillHeld := func() bool { return false }
		if l.rng.IntN(25) == 0 {
			stillHeld = l.hold(l.agent, &call)
			rest(ctx, time.Duration(l.rng.IntN(900))*time.Millisecond)
		}
		status := l.try(call, stillHeld)
		for withIDs && (status == 0 || status >= 500) && rest(ctx, 200*time.Millisecond) {
			status = l.try(call, stillHeld)
		}
		// Send a saved batch again much later, with luck across a restart.
		if withIDs && status == http.StatusOK && l.rng.IntN(30) == 0 {
			if earlier != nil {
				l.try(*earlier, func() bool { return false })
			}
			earlier = &call
		}
	}
}

// hold stamps the first event. The function it returns says whether the hold must still be live.
func (w writer) hold(agent *client, call *appendCall) func() bool {
	var hold struct {
		Hold string
		Time micros
	}
	taken := time.Now()
	if agent.call(context.Background(), "localhost", "/v1/holds", map[string]string{"ttl": holdTTL.String()}, &hold) != nil {
		return func() bool { return false }
	}
	dials := agent.dials.Load() // an agent that has restarted needs a new connection
	call.Events[0].Hold, call.Events[0].Time, call.HoldTime = hold.Hold, 0, hold.Time
	return func() bool { return (!w.released || agent.dials.Load() == dials) && time.Since(taken) < holdTTL }
}

// try sends the batch once, in any of the encodings, and now and then asks only for counts.
func (l *lane) try(call appendCall, stillHeld func() bool) int {
	sent, body := now(), l.encode(call.Events)
	call.Status = inFlight
	l.rec.add(line{Client: l.name, Cell: l.Cell, Sent: sent, Append: &call})
	var reply any = &struct{ Saved *[]receipt }{&call.Saved}
	if call.HoldTime == 0 && l.rng.IntN(8) == 0 {
		body.header.Set("Prefer", "return=minimal")
		reply = &call.Counts
	}
	err := l.agent.call(context.Background(), "localhost", "/v1/events", body, reply)
	call.Status, call.NoGrant, call.TooOld, call.HoldLive = statusOf(err), lacksGrant(err), isTooOld(err), stillHeld()
	l.rec.add(line{Client: l.name, Cell: l.Cell, Sent: sent, Append: &call})
	return call.Status
}

func (l *lane) encode(events []usage) encoded {
	values, header := []any{events}, http.Header{}
	switch form := l.rng.IntN(4); {
	case form == 0: // JSON Lines
		values = nil
		for _, e := range events {
			values = append(values, e)
		}
	case form == 1 && events[0].ID != "": // a CloudEvent always has an id
		var batch []any
		for _, e := range events {
			source, id, _ := strings.Cut(e.ID, " ")
			e.ID = ""
			batch = append(batch, map[string]any{"specversion": "1.0", "source": source, "id": id, "type": cloudEventType + e.Type, "data": e})
		}
		values = []any{batch}
		header.Set("Content-Type", "application/cloudevents-batch+json")
	}
	var text bytes.Buffer
	for _, value := range values {
		must(json.NewEncoder(&text).Encode(value))
	}
	if l.released || l.rng.IntN(8) > 0 {
		return encoded{text.Bytes(), header}
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, err := text.WriteTo(packer)
	must(errors.Join(err, packer.Close()))
	header.Set("Content-Encoding", "gzip")
	return encoded{packed.Bytes(), header}
}

// idFor gives an id that a CloudEvent's source and id can spell, so that a retry may change its encoding.
func idFor(token string) string { return "/audit " + token }

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

// invent follows no lifecycle, and all hosts draw on the same few sandboxes at a time,
// so that every billing rule meets every other.
func (l *lane) invent(withID bool) usage {
	l.made++
	token := fmt.Sprintf("%s.%d.%d", l.name, l.number, l.made)
	e := usage{
		Type:    pick(l.rng, "claim", "renew", "renew", "renew", "renew", "hibernate", "wake", "adopt", "reap"),
		Tenant:  pick(l.rng, "acme", "=1+1", "żółć \"<&>\"", "a\\0\x00b"),
		Sandbox: fmt.Sprintf("sb-%d-%d", int(now()/(3*second))+l.rng.IntN(4), l.rng.IntN(1+l.rng.IntN(60))),
		Values:  map[string]integer{},
		Labels:  map[string]string{tokenLabel: token},
	}
	if l.rng.IntN(16) == 0 { // a name that comes back after many windows
		e.Sandbox = fmt.Sprint("sb-old-", l.rng.IntN(1+l.rng.IntN(300)))
	}
	if !l.released {
		e.Labels[setsLabel] = "true"
	}
	if withID {
		e.ID = idFor(token)
	}
	maybe := func(name string, amounts ...int64) {
		if l.rng.IntN(2) == 0 {
			e.Values[name] = integer(strconv.FormatInt(pick(l.rng, amounts...), 10))
		}
	}
	maybe("lease_ms", 0, 300, 1500, 1500, 4000, 20000, math.MaxInt64)
	maybe("vcpu_milli", 0, 500, 2000, 2000)
	maybe("memory_mib", 128, 4096, math.MaxInt64)
	maybe("egress_bytes", 1, 1500, -7, math.MaxInt64, math.MinInt64)
	if l.rng.IntN(4) == 0 {
		e.Time = now() + pick(l.rng, 0, -second/10, -second/4, -second/2, -4*second, -40*second, second, 3600*second)
	}
	if l.rng.IntN(1000) == 0 { // rare, since it adjusts 1,800 windows
		e.Time = now() - 3600*second
	}
	return e
}
