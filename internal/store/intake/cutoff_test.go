package intake

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// newCutoffRig returns a cell of the highest level, whose leader is no longer new, with so many hosts that have kept up.
func newCutoffRig(t *testing.T, n int) (r *rig, hosts []*host) {
	r = newDropRig(t)
	for i := range n {
		hosts = append(hosts, r.enrol(fmt.Sprint("h", i)))
	}
	r.keepUp(time.Second, hosts...)
	return r, hosts
}

// cuts returns what a reader of the whole log gets.
func (r *rig) cuts() (cuts []cell.Cut) {
	for _, e := range r.log {
		var parsed entry.Entry
		r.check(parsed.Parse(testkit.Must(proto.Marshal(e))))
		cuts = parsed.AppendCuts(cuts, r.id.Window, cell.Cursor{})
	}
	return cuts
}

// wantPassed fails unless the cuts so far have named just these hosts.
func (r *rig) wantPassed(want ...*host) {
	r.Helper()
	var got, names []string
	for _, cut := range r.cuts() {
		for _, p := range cut.Passed {
			got = append(got, p.Host)
		}
	}
	for _, h := range want {
		names = append(names, h.id.Host)
	}
	slices.Sort(got)
	if got = slices.Compact(got); !slices.Equal(got, slices.Sorted(slices.Values(names))) {
		r.Fatalf("the cuts name %v, want %v", got, names)
	}
}

// worstCutoffLag keeps some hosts up, and returns the most that the cutoff trailed the clock meanwhile.
func (r *rig) worstCutoffLag(d time.Duration, hosts ...*host) (worst time.Duration) {
	for ; d > 0; d -= 100 * time.Millisecond {
		r.keepUp(100*time.Millisecond, hosts...)
		worst = max(worst, r.now.Wall.Sub(r.follower.applied.Cutoff()))
	}
	return worst
}

func (h *host) sendBacklog(left uint64, bound event.Time, times ...event.Time) {
	b := h.batch(bound, times...)
	b.Backlog = true
	h.up(&wire.Up{Batch: b, Report: &wire.Report{SavedSeq: uint64(h.seq) + left, BacklogBytes: left}})
}

func (r *rig) tell(d cell.Database) (before cell.Testimony) {
	r.check(r.ask(func(done func(error), now clock.Now) {
		r.leader.Witness(cell.WitnessRequest{Database: &d}, func(t cell.Testimony, err error) { before = t; done(err) }, now)
	}))
	return before
}

func TestTheCutoffPassesAnAbsentHostAndItsBacklogIsDueWhenItLands(t *testing.T) {
	for name, leave := range map[string]func(*host){"closed": func(h *host) { h.rig.leader.Close(h.session) }, "silent": func(*host) {}} {
		t.Run(name, func(t *testing.T) {
			r, hosts := newCutoffRig(t, 2)
			here, away, left := hosts[0], hosts[1], r.now.Wall
			away.send(left, left)
			r.run(50 * time.Millisecond)
			leave(away)
			if lag := r.worstCutoffLag(8*time.Second, here); lag > passAfter+300*time.Millisecond {
				t.Fatalf("the cutoff trailed by %v", lag)
			}
			cuts, w := r.cuts(), r.watermark()
			last := cuts[len(cuts)-1]
			if w.Watermark > left || w.Passed != 1 || !w.HeldBy[0].Passed || w.HeldBy[1].Passed || w.Cutoff < last.End {
				t.Fatalf("the host left at %v, and the cell says %+v", left, w)
			}
			if want := (cell.Passed{Producer: away.id, Bound: w.Watermark, LandedSeq: away.seq}); !slices.Equal(last.Passed, []cell.Passed{want}) || last.CompleteThrough != w.Watermark {
				t.Fatalf("the last cut is %+v, want it to pass %+v", last, want)
			}

			away = r.connect(away.again())
			away.sendBacklog(1<<20, left.Add(time.Second), left, left.Add(time.Second))
			if lag := r.worstCutoffLag(3*time.Second, here); lag > 300*time.Millisecond {
				t.Fatalf("while the host caught up, the cutoff trailed by %v", lag)
			}
			away.sendBacklog(0, r.now.Wall, left.Add(2*time.Second))
			here.send(r.now.Wall, r.now.Wall.Add(time.Second))
			r.keepUp(3*time.Second, here, away)
			var late uint64
			for _, last = range r.cuts() {
				late += last.Late.Events
			}
			if w = r.watermark(); late != 3 || len(last.Passed) > 0 || last.CompleteThrough != last.End || w.Cutoff != event.Unset {
				t.Fatalf("%d events were late, the last cut is %+v, and the cell says %+v", late, last, w)
			}
			r.failOver()
		})
	}
}

func TestBelowItsLevelTheCutoffIsTheWatermark(t *testing.T) {
	r := newRig(t)
	here, away := r.enrol("here"), r.enrol("away")
	r.leader.Close(away.session)
	r.keepUp(15*time.Second, here)
	if i := slices.IndexFunc(r.log, func(e *wire.Entry) bool { return e.Cutoff != 0 || e.Cuts != nil }); i >= 0 {
		t.Fatalf("an entry has a cutoff: %v", r.log[i])
	}
}

// Every machine in reach has rebooted. They agree, and are all an hour fast.
func TestTheCutoffPassesNoAbsentHostByATimeThatIsNotProven(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	r.tell(cell.Database{Owner: "db", ID: "a", CloseAt: []cell.CloseAtChange{{From: t0, Cutoff: true}}})
	r.keepUp(time.Second, hosts...)
	r.rebootAll(time.Hour)
	here := r.connect(hosts[0].again())
	for range 150 {
		r.keepUp(100*time.Millisecond, here)
		if cutoff, now := r.follower.applied.Cutoff(), r.now.Wall.Add(-time.Hour); cutoff > now {
			t.Fatalf("at %v, the cutoff is %v", now, cutoff)
		}
	}
	if troubles := r.watermark().Troubles; len(troubles) != 1 || troubles[0].Cause != cell.CauseCellClock {
		t.Fatalf("the bills wait for the time to be proven, and the troubles are %+v", troubles)
	}
}

func TestANewLeaderWaitsForTheHostsThatHadKeptUpAndForNoOther(t *testing.T) {
	r, hosts := newCutoffRig(t, 3)
	quick, slow, away := hosts[0], hosts[1], hosts[2]
	r.keepUp(5*time.Second, quick, slow)
	r.failOver()
	quick = r.connect(quick.again())
	r.keepUp(4800*time.Millisecond, quick)
	slow = r.connect(slow.again())
	r.keepUp(time.Second, quick, slow)

	r.failOver()
	quick, slow = r.connect(quick.again()), r.connect(slow.again())
	if lag := r.worstCutoffLag(3*time.Second, quick, slow); lag > 300*time.Millisecond {
		t.Fatalf("the new leader waited %v for a host that had been passed", lag)
	}
	r.wantPassed(away)

	r.failOver()
	r.keepUp(6*time.Second, r.connect(quick.again()))
	r.wantPassed(away, slow)
}

func TestAnOverloadedCellPassesNoHostThatHadKeptUp(t *testing.T) {
	for name, overload := range map[string]func(r *rig, hosts []*host){
		"slow commits": func(r *rig, hosts []*host) {
			r.commitDelay = 1500 * time.Millisecond
			r.keepUp(time.Second, hosts...)
			r.keepUp(10*time.Second, hosts[0])
		},
		"most bounds arrive late": func(r *rig, hosts []*host) {
			for from := r.now.Wall; r.now.Wall.Sub(from) < 10*time.Second; r.keepUp(100*time.Millisecond, hosts[0]) {
				for _, h := range hosts[1:] {
					h.send(from.Add(r.now.Wall.Sub(from) / 10))
				}
			}
		},
		"one host has turned to backlog": func(r *rig, hosts []*host) {
			for from := r.now.Wall; r.now.Wall.Sub(from) < 10*time.Second; r.keepUp(100*time.Millisecond, hosts[1:]...) {
				bound := from.Add(r.now.Wall.Sub(from) / 10)
				hosts[0].sendBacklog(1<<20, bound, bound)
			}
		},
		"no host is heard": func(r *rig, hosts []*host) {
			r.run(3 * time.Second)
			r.keepUp(900*time.Millisecond, hosts[0])
		},
		"the store is full": func(r *rig, hosts []*host) {
			r.space = 0
			hosts[0].send(r.now.Wall, r.now.Wall)
			r.keepUp(10*time.Second, hosts...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, hosts := newCutoffRig(t, 8)
			overload(r, hosts)
			if lag := r.now.Wall.Sub(r.follower.applied.Watermark()); lag < passAfter+time.Second {
				t.Fatalf("the watermark trails by only %v", lag)
			}
			r.wantPassed()
		})
	}
}

func TestAFewConnectedHostsWhoseBoundsDoNotArriveArePassed(t *testing.T) {
	r, hosts := newCutoffRig(t, 8)
	for range 60 {
		hosts[0].up(&wire.Up{Report: &wire.Report{}})
		hosts[1].up(&wire.Up{Report: &wire.Report{Trouble: wire.Trouble_TROUBLE_DISK}})
		if lag := r.worstCutoffLag(100*time.Millisecond, hosts[2:]...); lag > 3500*time.Millisecond {
			t.Fatalf("the cutoff trails by %v", lag)
		}
	}
	r.wantPassed(hosts[0], hosts[1])
}

func TestHostsThatKeepJoiningNeitherStopTheCutoffNorArePassed(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	away, hosts := hosts[0], hosts[1:]
	for i := range 80 {
		hello := newHello(fmt.Sprint("new", i), "journal")
		hello.Clock, hello.MaxSkewMs = int64(r.now.Wall), 5000
		joining := r.connect(hello)
		if lag := r.worstCutoffLag(100*time.Millisecond, hosts...); lag > passAfter+500*time.Millisecond {
			t.Fatalf("the cutoff trails by %v", lag)
		}
		hosts = append(hosts, joining)
	}
	r.wantPassed(away)
}

func TestACellKeepsEachChangeOfCloseAtAndTakesNoneBack(t *testing.T) {
	r, _ := newCutoffRig(t, 0)
	first, second := cell.CloseAtChange{From: at(time.Second), Cutoff: true}, cell.CloseAtChange{From: at(time.Minute)}
	for _, said := range [][]cell.CloseAtChange{{second}, {first}, {{From: first.From}}, nil} {
		r.tell(cell.Database{Owner: "db", ID: "a", CloseAt: said})
	}
	r.failOver()
	if got := r.tell(cell.Database{Owner: "db", ID: "a"}).Databases[0].CloseAt; !slices.Equal(got, []cell.CloseAtChange{first, second}) {
		t.Fatalf("the cell has %+v", got)
	}
}

func TestAPassedHostsBacklogWaitsForTheBillerAndOtherBacklogsDoNot(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	here, away, left := hosts[0], hosts[1], r.now.Wall
	r.tell(cell.Database{Owner: "db", ID: "a", CloseAt: []cell.CloseAtChange{{From: t0, Cutoff: true}}})
	biller := Registration{Name: "tally"}
	if _, err := r.leader.Progress(biller, flow.UsualRoom, r.now); cell.CodeOf(err) != cell.NotFound {
		t.Fatalf("a reader that is not registered got %v", err)
	}
	r.check(r.ask(func(done func(error), now clock.Now) {
		r.leader.Register(biller, Turn{}, func(_ cell.Reader, err error) { done(err) }, now)
	}))
	r.keepUp(5*time.Second, here)
	away = r.connect(away.again())
	away.sendBacklog(1<<30, left)
	r.keepUp(200*time.Millisecond, here)

	biller.Cursor.Index = r.index + 1
	testkit.Must(r.leader.Progress(biller, flow.UsualRoom, r.now))
	const batches, each = 20, 1 << 16
	for range batches {
		away.sendBacklog(1<<30, left, slices.Repeat([]event.Time{left}, each)...)
		r.run(5 * time.Millisecond)
	}
	here.sendBacklog(1<<30, r.now.Wall, r.now.Wall)
	r.keepUp(100*time.Millisecond, here)
	away.wantLanded(1 << 20)
	here.wantLanded(1)

	biller.Cursor.Index = r.index + 1
	testkit.Must(r.leader.Progress(biller, flow.UsualRoom, r.now))
	r.keepUp(100*time.Millisecond, here)
	away.wantLanded(batches * each)
}

// passedBehindABiller returns a host whose backlog finds no room in a biller.
func passedBehindABiller(t *testing.T, space int64) (r *rig, away *host) {
	r, hosts := newCutoffRig(t, 2)
	here, left := hosts[0], r.now.Wall
	r.leader.cfg.Retain, r.space = 4*time.Second, space
	r.keepBilling(10*time.Second, here)
	testkit.Must(r.leader.Progress(Registration{Name: "tally", Owner: "db", Cursor: cell.Cursor{Index: r.index + 1}}, 0, r.now))
	away = r.connect(hosts[1].again())
	away.sendBacklog(1<<30, left, left)
	r.keepUp(time.Second, here)
	return r, away
}

func TestBug6032ABacklogThatWaitsForABillerSaysSo(t *testing.T) {
	r, away := passedBehindABiller(t, 1<<40)
	away.wantLanded(0)
	if h := r.watermark().HeldBy[0]; h.Cause != cell.CauseAwaitsBiller || !h.Passed {
		t.Fatalf("the watermark is held by %+v", h)
	}
}

// The biller takes up late events only once the cutoff has moved, and that waits for them.
func TestBug5108NoBacklogWaitsForABillerWhileTheCutoffRests(t *testing.T) {
	_, away := passedBehindABiller(t, testReserve+64<<20)
	away.wantLanded(1)
}

// A session must not land a moment's worth at the cell's full speed before it is found to be passed, nor under a new leader.
func TestBug5620APassedHostsBacklogWaitsFromItsFirstBatch(t *testing.T) {
	for name, newLeader := range map[string]bool{"told": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			r, hosts := newCutoffRig(t, 2)
			here, away, left := hosts[0], hosts[1], r.now.Wall
			r.billerAt(1)
			r.keepUp(5*time.Second, here)
			biller := Registration{Name: "tally", Owner: "db", Cursor: cell.Cursor{Index: r.index + 1}}
			testkit.Must(r.leader.Progress(biller, 0, r.now))
			if newLeader {
				r.failOver()
				here = r.connect(here.again())
			}
			away = r.connect(away.again())
			away.sendBacklog(1<<30, left, left)
			r.keepUp(time.Second, here)
			away.wantLanded(0)

			backlog := testkit.Must(r.leader.Progress(biller, 1, r.now))
			if want := (cell.PassedBacklog{Events: 1<<30 + 1, From: backlog.From, Turn: 1 << 20, Waits: true, Cutoff: backlog.Cutoff}); backlog != want {
				t.Errorf("the biller hears %+v", backlog)
			}
			away.sendBacklog(1<<30, left, left, left)
			r.keepUp(100*time.Millisecond, here)
			away.wantLanded(3) // room for one event is room for a turn
		})
	}
}

// billerAt registers a biller that closes at the cutoff, and has closed every window that is cut.
func (r *rig) billerAt(index uint64) {
	closed := r.follower.applied.Cutoff().Window(r.id.Window)
	r.tell(cell.Database{Owner: "db", ID: "a", ClosedThrough: closed, CloseAt: []cell.CloseAtChange{{From: t0, Cutoff: true}}})
	r.check(r.ask(func(done func(error), now clock.Now) {
		r.leader.Register(Registration{Name: "tally", Owner: "db", Cursor: cell.Cursor{Index: index}}, Turn{}, func(_ cell.Reader, err error) { done(err) }, now)
	}))
}

func TestBug6002RetentionKeepsThoseWindowsAfterTheBillerHasLeftTheCutoff(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	here, away := hosts[0], hosts[1]
	r.keepUp(20*time.Second, hosts...)
	first := r.index + 1
	here.send(r.now.Wall, r.now.Wall)
	r.keepUp(30*time.Second, here)
	r.billerAt(r.index)
	r.tell(cell.Database{Owner: "db", ID: "a", CloseAt: []cell.CloseAtChange{{From: r.follower.applied.Cutoff().Window(r.id.Window)}}})
	away = r.connect(away.again())
	r.keepUp(30*time.Second, here, away)
	if keep := r.follower.applied.Keep(0); keep > first {
		t.Errorf("the biller may read entry %d again, and retention keeps the log from entry %d", first, keep)
	}

	r.keepUp(30*time.Second, here)
	position := r.index
	r.billerAt(position)
	away = r.connect(away.again())
	r.keepUp(30*time.Second, here, away)
	if keep := r.follower.applied.Keep(0); keep != position {
		t.Errorf("the biller has waited for every window before entry %d, and retention keeps the log from entry %d", position, keep)
	}
}

func TestRetentionKeepsTheWindowsWhoseLateEventsABillerHasYetToBill(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	here, away := hosts[0], hosts[1]
	r.keepUp(20*time.Second, hosts...)
	first := r.index + 1
	here.send(r.now.Wall, r.now.Wall)
	r.keepUp(30*time.Second, here)
	r.billerAt(r.index)
	r.keepUp(2*time.Second, here, r.connect(away.again()))
	l := r.follower.applied
	if keep := l.Keep(0); keep > first || keep < first/3 || l.KeepWithoutReaders(0) <= first {
		t.Fatalf("the sealed windows begin at entry %d, and retention keeps those from %d", first, keep)
	}
	r.keepUp(2*time.Second, here, r.connect(away.again()))
	proven := r.index - 10
	if r.billerAt(proven); l.Keep(0) != proven {
		t.Fatalf("the biller has billed all up to entry %d, and retention keeps those from %d", proven, l.Keep(0))
	}
}

// The position is the first event of the biller's open window, which has landed before anybody is passed.
func TestBug6034RetentionKeepsAWindowThatWasCutAfterTheBillersPosition(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	here, away := hosts[0], hosts[1]
	first := r.index + 1
	here.send(r.now.Wall, r.now.Wall)
	r.keepUp(time.Second, here)
	closed := r.now.Wall.Window(r.id.Window)
	position := Registration{Name: "tally", Owner: "db", Cursor: cell.Cursor{Index: r.index + 1}, ClosedThrough: closed}
	here.send(r.now.Wall, r.now.Wall)
	r.keepUp(4*time.Second, here)
	r.billerAt(position.Cursor.Index)
	r.check(r.ask(func(done func(error), now clock.Now) {
		r.leader.Register(position, Turn{}, func(_ cell.Reader, err error) { done(err) }, now)
	}))
	r.keepUp(2*time.Second, here, r.connect(away.again()))
	if l := r.follower.applied; l.Keep(0) > first || l.KeepWithoutReaders(0) <= first {
		t.Fatalf("the sealed window begins at entry %d, and retention keeps those from %d", first, l.Keep(0))
	}
}

// A late stop can be dated a little before its host left.
func TestBug5982RetentionKeepsTheSecondsBeforeAHostWasPassed(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	r.keepUp(20*time.Second, hosts...)
	earlier := r.index
	r.keepUp(5*time.Second, hosts...)
	r.keepBilling(30*time.Second, hosts[0])
	position := Registration{Name: "tally", Owner: "db", Cursor: cell.Cursor{Index: r.index}, ClosedThrough: r.follower.applied.Cutoff().Window(r.id.Window)}
	r.check(r.ask(func(done func(error), now clock.Now) {
		r.leader.Register(position, Turn{}, func(_ cell.Reader, err error) { done(err) }, now)
	}))
	if keep := r.follower.applied.Keep(0); keep > earlier {
		t.Fatalf("entry %d landed 5 s before the host left, and retention keeps those from %d", earlier, keep)
	}
}

func TestAFullStoreThatOnlyACloseCanFreePassesTheHostsThatWaitForRoom(t *testing.T) {
	r, hosts := newCutoffRig(t, 1)
	r.leader.cfg.Retain = time.Second
	r.keepUp(30*time.Second, hosts...)
	r.space = 0
	hosts[0].send(r.now.Wall, r.now.Wall)
	r.keepUp(5*time.Second, hosts...)
	r.wantPassed()
	r.billerAt(1)
	r.keepUp(2*time.Second, hosts...)
	r.wantPassed(hosts[0])
}

// keepBilling is keepUp, with a biller that reads everything and closes every window that is cut.
func (r *rig) keepBilling(d time.Duration, hosts ...*host) {
	for ; d > 0; d -= time.Second {
		r.keepUp(time.Second, hosts...)
		r.billerAt(r.index)
	}
}

func TestBug3860AFullStoreThatNoCloseCanFreePassesNoHealthyHost(t *testing.T) {
	r, hosts := newCutoffRig(t, 2)
	here, away := hosts[0], hosts[1]
	r.leader.cfg.Retain = time.Second
	r.keepBilling(20*time.Second, hosts...)
	left := r.now.Wall
	here.send(left, left)
	away.send(left)
	r.keepBilling(5*time.Second, here)
	away = r.connect(away.again())
	r.space = 0
	away.sendBacklog(1<<20, left, left)
	here.send(r.now.Wall, r.now.Wall)
	for range 10 {
		away.up(&wire.Up{Report: &wire.Report{SavedSeq: 1 << 20, BacklogBytes: 1 << 20}})
		r.keepBilling(time.Second, here)
	}
	r.wantPassed(away)
}

func TestBug3860TheCutoffStandsOnceAFullStoresCloseIsMade(t *testing.T) {
	r, hosts := newCutoffRig(t, 1)
	r.leader.cfg.Retain = time.Second
	r.keepUp(30*time.Second, hosts...)
	r.billerAt(1)
	r.space = 0
	hosts[0].send(r.now.Wall, r.now.Wall)
	r.keepUp(5*time.Second, hosts...)
	r.wantPassed(hosts[0])
	r.keepBilling(time.Second, hosts...)
	cutoff := r.follower.applied.Cutoff()
	if r.keepBilling(5*time.Second, hosts...); r.follower.applied.Cutoff() != cutoff {
		t.Fatalf("the cutoff has gone on from %v to %v with no host", cutoff, r.follower.applied.Cutoff())
	}
}

// A crowd that is still arriving may have a healthy host behind it.
func TestALargeCellsNewLeaderWaitsOnlyWhileHostsArrive(t *testing.T) {
	testkit.Slow(t)
	r, hosts := newDropRig(t), make([]*host, 8000)
	for i := range hosts {
		hosts[i] = r.dial(newHello(fmt.Sprint("h", i), "journal"))
	}
	r.settle()
	keepUp := func(d time.Duration, hosts []*host) {
		for ; d > 0; d -= 500 * time.Millisecond {
			r.keepUp(100*time.Millisecond, hosts...)
			r.run(400 * time.Millisecond)
		}
	}
	failOver := func(late int) {
		r.failOver()
		for i := late; i < len(hosts); i++ {
			hosts[i] = r.dial(hosts[i].again())
		}
		r.settle()
	}
	keepUp(time.Second, hosts)
	const stragglers = 12
	failOver(stragglers)
	for i := stragglers - 1; i >= 0; i-- {
		keepUp(500*time.Millisecond, hosts[i+1:])
		hosts[i] = r.connect(hosts[i].again())
	}
	keepUp(time.Second, hosts)
	r.wantPassed()
	failOver(1)
	keepUp(5500*time.Millisecond, hosts[1:])
	r.wantPassed(hosts[0])
}

func BenchmarkChoosingTheCutoff(b *testing.B) {
	for name, prepare := range map[string]func(r *rig, hosts []*host){
		"all late": func(r *rig, hosts []*host) {
			for range 4 {
				for _, h := range hosts {
					h.up(&wire.Up{Report: &wire.Report{}})
				}
				r.run(time.Second)
			}
		},
		"a third away": func(r *rig, hosts []*host) { r.keepUp(4*time.Second, hosts[len(hosts)/3:]...) },
	} {
		b.Run(name, func(b *testing.B) {
			r, hosts := newDropRig(b), make([]*host, 15_000)
			for i := range hosts {
				hosts[i] = r.dial(newHello(fmt.Sprint("h", i), "journal"))
			}
			r.settle()
			r.keepUp(8*time.Second, hosts...)
			prepare(r, hosts)
			r.leader.term.cellClock = r.now.Wall.Add(time.Second)
			for b.Loop() {
				r.leader.lowestAwaited(r.now)
			}
		})
	}
}
