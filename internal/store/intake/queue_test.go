package intake

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// spanningBlock has a small event at early, and then about 2 MiB of events at late.
func spanningBlock(early, late event.Time) *event.Builder {
	var events event.Builder
	events.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: early})
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, 40<<10)
	for range 50 {
		testkit.Must(random.Read(noise))
		labels := []event.Label{{Name: "x", Text: base64.StdEncoding.EncodeToString(noise)}}
		events.Add(&event.Event{Type: event.Renew, Tenant: "t", Sandbox: "s", Time: late, Labels: labels})
	}
	return &events
}

func TestBug2075BatchesThatWaitNeverKeepOutThoseThatTheyWaitFor(t *testing.T) {
	testkit.Slow(t)
	r := newShortRig(t)
	early, late := at(11*time.Second), at(30*time.Second)
	events := spanningBlock(early, late)
	encoded := block.Append(nil, &events.Columns)
	hosts := make([]*host, maxQueuedBytes/len(encoded)+5)
	for i := range hosts {
		hosts[i] = r.enrol(fmt.Sprint("h", i))
	}
	r.run(time.Second)
	for _, h := range hosts {
		h.send(early)
	}
	r.run(20 * time.Second)
	sendBlock := func(h *host) {
		checker := NewChecker(h.id, time.Second)
		checker.Retain = time.Second
		batch := &wire.Batch{FirstSeq: 1, Count: uint32(events.Len()), Bound: int64(late), Block: encoded, Sum: uint64(h.sum.After(1, events.Fingerprints(nil)))}
		r.leader.Receive(h.session, checker.Check(&wire.Up{Batch: batch}), r.now)
		if queued := r.leader.term.queuedBytes; queued > maxQueuedBytes {
			t.Fatalf("%d MiB are queued", queued>>20)
		}
		r.settle()
	}
	last, others := hosts[0], hosts[1:]
	var ended *host
	for _, h := range others {
		sendBlock(h)
		h.wantLanded(1)
	}
	for _, h := range others {
		if h.refusal != nil {
			ended = h
		}
	}

	// A host that made way stays connected, and is not asked for what would only be refused.
	ended = r.connect(ended.again())
	ended.up(&wire.Up{Report: &wire.Report{BacklogBytes: uint64(len(encoded))}})
	if r.settle(); ended.refusal != nil || ended.last.Credit > 0 {
		t.Fatalf("a host that made way got the refusal %v, and %d bytes of credit", ended.refusal, ended.last.Credit)
	}
	sendBlock(last)
	r.wantWatermark(late)
	if r.settle(); ended.last.Credit == 0 {
		t.Error("it gets no credit when its turn has come")
	}
}

// An operator or the rescuer may turn to the host that holds the watermark only once this adoption has ended.
func TestBug2416BatchesThatWaitNeverKeepOutAnAdoption(t *testing.T) {
	r := newShortRig(t)
	holder, adopted := r.enrol("holder"), r.enrol("adopted")
	holder.send(at(10 * time.Second))
	r.run(20 * time.Second)
	adopted.send(at(12 * time.Second))
	r.check(r.ask(func(done func(error), now clock.Now) { r.leader.Fence(adopted.id, "op", done, now) }))
	r.settle()
	r.leader.term.queuedBytes += maxQueuedBytes // of other hosts
	adopted.send(at(30*time.Second), at(29*time.Second))
	r.leader.term.queuedBytes -= maxQueuedBytes
	r.settle()
	adopted.wantLanded(1)
}
