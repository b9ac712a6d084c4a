package billing

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const second = event.Time(time.Second / time.Microsecond)

// Much of a history decides a bill only if a rare event comes later. So the short cuts, for steady
// renews and for sandboxes whose past is not recalled, must leave the very histories that playing
// every step does.
func TestShortCutsLeaveTheSameHistories(t *testing.T) {
	for seed := range uint64(300) {
		r, b, plain := rand.New(rand.NewPCG(seed, 3)), New(Options{Cells: 1, Window: time.Second, MaxDormant: 1 << 20}), newCloser()
		for _, name := range []string{"a", "b"} {
			b.hostNumber(Host{0, name})
		}
		b.tenantNumber("t")
		plain.book, plain.shard = b, &shardState{}
		var want []history
		s := step{epoch: 1, events: 1}
		for start := second; start < 30*second; start += second {
			s.window, s.due, s.place, s.seq = start, start, start+event.Time(r.Int64N(int64(second))), s.seq+1
			s.terms = terms{2 * second, [dimensions]int64{1, 2 + r.Int64N(8)/7}, 2*leaseBit - 1}
			if s.until, s.kind = s.place, event.Renew; s.stop != 0 {
				s.kind, s.host, s.epoch = event.Claim, r.Uint32N(4)/3, event.Epoch(1+r.IntN(2))
			} else if r.IntN(3) == 0 {
				s.terms = terms{}
			}
			if s.stop = 0; r.IntN(4) == 0 {
				s.stop = event.Reap
			}
			d := &draft{}
			d.add(&s, second)
			testkit.Must(b.Close(&Window{Start: start, drafts: []*draft{d}, handed: new(atomic.Int64)}))
			plain.start, plain.end, plain.mine = start, start+second, []*step{&s}
			want = slices.Clone(plain.bill(s.key, 0, want))

			sh, pasts := &b.shards[0], map[Key][]history{{}: nil}
			testkit.Check(t, b.remember(sh.retired, pasts))
			got := pasts[Key{}]
			if len(sh.heads) > 0 && sh.sandboxes[0].partial {
				got = resume(got, history{summary: sh.sandboxes[0].summary})
			} else if len(sh.heads) > 0 {
				got = sh.histories(nil, Key{}, &sh.sandboxes[0])
			}
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, window %v:\ngot  %+v\nwant %+v", seed, start, got, want)
			}
		}
	}
}

// After a restart, the Folder may know better than it did that no later window comes first.
func TestStepsAfterASavedStragglerStraggleToo(t *testing.T) {
	c := newCloser()
	c.book.hostNumber(Host{0, "a"})
	c.shard, c.start, c.end = &shardState{}, 2*second, 3*second
	c.mine = []*step{
		{kind: event.Claim, events: 1, epoch: 1, window: second, due: 5 * second, place: second, until: second},
		{kind: event.Renew, events: 2, epoch: 1, window: 2 * second, due: 2 * second, place: 2 * second, until: 2*second + 1, gapMS: 1},
	}
	if hosts := c.bill(Key{}, 0, nil); len(hosts) != 0 || len(c.shard.stragglers) != 2 || len(c.inexact) != 1 {
		t.Errorf("histories %+v, stragglers %+v, hosts to read one by one %v", hosts, c.shard.stragglers, c.inexact)
	}
}

// A straggler's place may yet rise, so it cannot be what set a size in the history.
func TestRetraceLeavesOutStragglers(t *testing.T) {
	c, host, sized := newCloser(), Host{0, "a"}, terms{given: 1 << vcpu}
	c.book.hostNumber(host)
	c.start, c.book.Retraces = 9*second, []*Retrace{{Host: host, Window: 9 * second, trails: map[Key]map[event.Epoch][]trace{
		{}: {1: {{place: 3 * second, time: 3 * second, seq: 7, terms: sized}}},
	}}}
	vague := &change{after: rank{second, 2}, limit: rank{5 * second, 2}}
	for straggler, want := range map[event.Seq]rank{7: vague.limit, 8: {3 * second, 1}} {
		c.mine = []*step{{epoch: 1, seq: straggler}}
		if got, ok := c.next(Key{}, vcpu, vague); !ok || got != want {
			t.Errorf("with a straggler at seq %d, the size was set at %v, want %v", straggler, got, want)
		}
	}
}

func TestMergeKeepsEveryWorkersSegments(t *testing.T) {
	first, other := &draft{segments: make([]segment, 1)}, &draft{segments: make([]segment, 2)}
	if merge(first, other); len(first.segments) != 3 || len(other.segments) != 0 {
		t.Errorf("%d and %d segments", len(first.segments), len(other.segments))
	}
}
