package intake

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/store/stall"
)

// withHosts starts the rig from a ledger in which each producer has been through the given notices.
func (r *rig) withHosts(producers []event.Producer, history func(i int) []wire.NoticeKind) {
	l := ledger.New()
	for i, p := range producers {
		for _, kind := range history(i) {
			r.check(l.Note(&wire.Notice{Kind: kind, Host: p.Host, Epoch: uint32(p.Epoch), Loss: &wire.Loss{}}))
		}
	}
	r.check(r.leader.Restore(r.leader.Identity(), 0, l.Checkpoint()))
	r.leader.Lead(99, r.now)
}

const enrolled, fenced = wire.NoticeKind_NOTICE_ENROLLED, wire.NoticeKind_NOTICE_FENCED

var histories = [][]wire.NoticeKind{
	{enrolled}, {enrolled, fenced}, {enrolled, fenced, wire.NoticeKind_NOTICE_RETIRED}, {enrolled, fenced, wire.NoticeKind_NOTICE_LOST},
}

func TestPagesOfHostsAddUpToWhatTheFiltersChoose(t *testing.T) {
	var producers []event.Producer
	for i := range 120 {
		producers = append(producers, event.Producer{Host: fmt.Sprint("h", i%24), Epoch: event.Epoch(1 + i/24*3)})
	}
	r := newRig(t)
	r.withHosts(producers, func(i int) []wire.NoticeKind { return histories[i*i/7%4] })
	all, err := r.leader.Hosts("", r.now)
	if r.check(err); len(all) != len(producers) || !slices.IsSortedFunc(all, func(a, b cell.Host) int { return a.Compare(b.Producer) }) {
		t.Fatalf("got %v", all)
	}
	states := map[cell.State]int{}
	for _, h := range all {
		states[h.State]++
	}
	counts := cell.HostCounts{Live: states["live"], Fenced: states["fenced"], Retired: states["retired"], Lost: states["lost"]}
	for _, q := range []stall.HostQuery{
		{Limit: 1}, {Limit: 60}, {Limit: 7, Prefix: "h1"}, {Limit: 2, Host: "h2"}, {Prefix: "x"}, {Host: "h2", Prefix: "h3"},
		{Limit: 5, States: []cell.State{cell.StateLive, cell.StateFenced}}, {Limit: 3, Prefix: "h2", States: []cell.State{cell.StateLost}},
	} {
		var got, want []event.Producer
		for _, h := range all {
			if strings.HasPrefix(h.Host, q.Prefix) && (q.Host == "" || h.Host == q.Host) && (q.States == nil || slices.Contains(q.States, h.State)) {
				want = append(want, h.Producer)
			}
		}
		for {
			list, err := r.leader.ListHosts(q, r.now)
			r.check(err)
			page := list.Page()
			if *page.Counts != counts || len(page.Hosts) > q.Limit {
				t.Fatalf("%+v: %d hosts, and the counts %+v", q, len(page.Hosts), page.Counts)
			}
			for _, h := range page.Hosts {
				got = append(got, h.Producer)
			}
			if page.Next == "" {
				break
			}
			q.After = got[len(got)-1]
		}
		if !slices.Equal(got, want) {
			t.Errorf("%+v: got %v, want %v", q, got, want)
		}
	}
}

func TestASnapshotDoesNotChangeWithItsLedger(t *testing.T) {
	r := newRig(t)
	a, b := r.enrol("a"), r.enrol("b")
	want, encode := r.follower.Checkpoint(), r.follower.Snapshot()
	a.send(at(5*time.Second), at(4*time.Second))
	r.leader.Close(b.session)
	r.run(10 * time.Second)
	r.check(r.declareLost(b))
	if bytes.Equal(r.follower.Checkpoint(), want) || !bytes.Equal(encode(), want) {
		t.Fatal("the snapshot has changed, or the ledger has not")
	}
}

// Allocations stand in for time, which a busy machine cannot measure.
func TestHostsThatHaveLeftCostTheLoopNothing(t *testing.T) {
	cost := func(retired int) float64 {
		producers := make([]event.Producer, 10+retired)
		for i := range producers {
			producers[i] = event.Producer{Host: fmt.Sprint("h", i), Epoch: 1}
		}
		r := newRig(t)
		r.withHosts(producers, func(i int) []wire.NoticeKind { return histories[2*min(i/10, 1)] })
		return testing.AllocsPerRun(3, func() {
			r.leader.Lead(99, r.now)
			r.leader.Snapshot()
			_, err := r.leader.ListHosts(stall.HostQuery{}, r.now)
			r.check(err)
		})
	}
	if few, many := cost(10), cost(20_000); many > 1.1*few {
		t.Fatalf("%v allocations beside 10 retired hosts, and %v beside 20,000", few, many)
	}
}
