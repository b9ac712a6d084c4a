package naive_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
	"github.com/larchpoint/plimsoll/internal/testing/truth"
)

var trackedLives = flag.Uint64("tracked", 400, "how many lives are tracked in each way")

// fact is what a tracker saves, and when. A note has no kind.
type fact struct {
	host, cell   int
	kind         event.Type
	note         string // heard, sign or missing
	at, saved    event.Time
	lease        event.Time
	size         int64
	boot, change int
	assumed      bool
}

func (f fact) stops() bool { return f.kind == event.Reap || f.kind == event.Hibernate }
func (f fact) takes() bool { return f.kind != 0 && f.kind != event.Renew && !f.stops() }

func inPlace(fs []fact) []fact {
	return slices.SortedStableFunc(slices.Values(fs), func(a, b fact) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.saved, b.saved)) })
}

// plainEvents gives facts as the events of a tracker of release 0.3.
func plainEvents(fs []fact) (es []naive.Event) {
	for i, f := range fs {
		e := naive.Event{Cell: f.cell, Seq: event.Seq(i + 1)}
		e.Host, e.Epoch, e.Type, e.Time = string(rune('a'+f.host)), 1, f.kind, zero+f.at
		if !f.stops() {
			e.Values = []event.Value{{Name: event.LeaseMS, Amount: int64((f.lease + ms - 1) / ms)}, {Name: event.VCPUMilli, Amount: f.size}}
		}
		es = append(es, e)
	}
	return es
}

// trackedEvents gives facts as the events of the present tracker.
func trackedEvents(fs []fact) []naive.Event {
	es := plainEvents(fs)
	for i, f := range fs {
		e := &es[i]
		e.Tracked, e.Boot, e.Seq = true, event.Boot(fmt.Sprintf("%08d", max(f.boot, 1))), event.Seq(zero+f.saved)<<8+event.Seq(i%256)
		if f.change != 0 {
			e.Change = fmt.Sprintf("%012x", uint32(f.change))
		}
		if f.assumed {
			e.Labels = []event.Label{{Name: event.AssumedLabel, Text: "true"}}
		}
		if f.note != "" {
			e.Type, e.Note, e.Values = event.Note, testkit.Must(event.ParseNoteKind(f.note)), nil
		}
	}
	return es
}

// factsOf gives whole terms to the events of a life, which must have no skew, and marks its changes.
func factsOf(events []naive.Event, lease event.Time) (fs []fact) {
	var sizes [len(cellOf)]int64
	var size int64
	var holder int
	for i, e := range slices.SortedStableFunc(slices.Values(events), func(a, b naive.Event) int { return cmp.Compare(a.Time, b.Time) }) {
		f := fact{host: int(e.Host[0] - 'a'), cell: e.Cell, kind: e.Type, at: e.Time - zero, lease: lease, boot: 1}
		if f.size = sizes[f.host]; f.takes() {
			f.size = size
		}
		for _, v := range e.Values {
			if v.Name == event.VCPUMilli {
				f.size = v.Amount
			}
		}
		if f.takes() {
			holder = f.host
		} else if f.kind == event.Renew && f.host != holder { // it raced a move, so it has the old size
			f.size = sizes[f.host]
		}
		if f.kind != event.Renew || f.size != sizes[f.host] {
			if f.change = i + 1; !f.stops() {
				size = f.size
			}
		}
		sizes[f.host], f.saved = f.size, f.at
		fs = append(fs, f)
	}
	return fs
}

// The ways in which a life is tracked.
const (
	prompt        = "prompt"
	lateChanges   = "late changes and daemon outages"
	noAfterMove   = "Alive says no after a move"
	wrongNo       = "Alive says no once, wrongly"
	earlyNo       = "a no is dated before the stop"
	deadReboots   = "a dead host reboots"
	deadSuspended = "a dead host was suspended"
)

// track returns what a tracker of release 0.3 left once it had mended its own events, and what the present one saves.
func track(ideal []fact, dead []span, way string, r *rand.Rand) (old, tracked []fact) {
	old = slices.Clone(ideal)
	for host := range cellOf {
		own := slices.DeleteFunc(slices.Clone(ideal), func(f fact) bool { return f.host != host })
		var known fact
		var heardAt event.Time
		for i, f := range own {
			say := func(kind event.Type, note string, at event.Time, boot int) fact {
				g := fact{host: host, cell: f.cell, kind: kind, note: note, at: at, saved: at, lease: f.lease, size: f.size, boot: boot}
				tracked = append(tracked, g)
				return g
			}
			beat, next := f.lease/3, fact{at: f.at + 1e5*sec}
			if i+1 < len(own) {
				next = own[i+1]
			}
			lost := slices.IndexFunc(ideal, func(g fact) bool { return g.host != host && g.takes() && f.at <= g.at && g.at < next.at })
			goesOn := !f.stops() && lost < 0 && next.kind != 0 && !next.takes() && next.at <= f.at+f.lease
			if way == lateChanges && f.change != 0 && (goesOn || f.stops()) && r.IntN(2) == 0 {
				heardAt = max(heardAt, f.at+event.Time(r.Int64N(int64(4*f.lease))))
			}
			switch {
			case f.change != 0 && f.at < heardAt:
				heardAt++
				f.saved = heardAt
				tracked = append(tracked, f, fact{host: host, cell: f.cell, note: "heard", at: heardAt, saved: heardAt + 1, change: f.change})
				for at := f.at + beat/2; f.stops() && known.kind != 0 && !known.stops() && at < min(heardAt, next.at); at += beat {
					say(event.Renew, "", at, 1)
					tracked[len(tracked)-1].size = known.size
				}
			case f.change != 0:
				known, tracked = f, append(tracked, f)
			case way == lateChanges && goesOn && (r.IntN(3) == 0 || f.at < heardAt && (known.kind == 0 || known.stops())): // missed
			case way == wrongNo && goesOn && own[i-1].kind == event.Renew && r.IntN(10) == 0 && tracked[len(tracked)-1].note == "" && next.at <= own[i-1].at+f.lease:
				say(0, "missing", f.at, 1)
				old = slices.DeleteFunc(old, func(g fact) bool { return g == f })
			default:
				if f.at < heardAt && known.size != 0 {
					f.size = known.size
				}
				tracked = append(tracked, f)
			}
			if f.change != 0 && next.at >= heardAt {
				known = f
			}
			switch died := slices.ContainsFunc(dead, func(s span) bool { return s.from == f.at }); {
			case f.stops():
			case way == noAfterMove && !died && lost >= 0 && ideal[lost].kind == event.Adopt && next.kind != 0 && ideal[lost].at < f.at+beat && f.at+beat < next.at:
				say(0, "missing", f.at+beat, 1)
			case way == earlyNo && goesOn && next.stops() && next.at > f.at+beat-300*ms:
				say(0, "missing", next.at-100*ms, 1)
			case way == deadReboots && died && next.kind == 0:
				back := f.at + 20*sec + event.Time(r.Int64N(int64(600*sec)))
				say(0, "sign", f.at+1, 1)
				say(event.Reap, "", back, 2)
				tracked[len(tracked)-1].assumed = true
				old = append(old, fact{host: host, cell: f.cell, kind: event.Reap, at: f.at + 1})
			case way == deadSuspended && died && next.kind == 0 && lost >= 0 && ideal[lost].kind == event.Adopt:
				back := max(ideal[lost].at, f.at+f.lease) + 2*sec + event.Time(r.Int64N(int64(2*f.lease)))
				old = append(old, say(event.Renew, "", back, 2), say(event.Reap, "", back+beat/2, 2))
				tracked[len(tracked)-1].change = -1
			}
		}
	}
	return inPlace(old), tracked
}

func skewed(fs []fact, skews [len(cellOf)]event.Time) []fact {
	fs = slices.Clone(fs)
	for i := range fs {
		fs[i].at += skews[fs[i].host]
	}
	return fs
}

// storyOf is a life from package truth. What ran is taken from its events.
func storyOf(seed uint64) (r record, ok bool) {
	s := truth.Tell(rand.New(rand.NewPCG(seed, 4)), truth.Fleet{Hosts: 5, Cells: 1 + int(seed%2)}, "t", "sb", time.Minute)
	var last [5]event.Type
	for i, a := range s.Acts {
		if a.Event.Type == event.Renew && i > 0 && s.Acts[i-1].Host != a.Host && s.Acts[i-1].At == a.At {
			a.Event.Type = event.Adopt // it aborts a move, as docs/integrating/hosts.md asks
		}
		if raced := a.Event.Type == event.Renew && last[a.Host] == event.Reap; !a.Repeat && !raced {
			e := naive.Event{Cell: a.Host % (1 + int(seed%2)), Event: a.Event}
			e.Host, e.Time, last[a.Host] = string(rune('a'+a.Host)), zero+event.Time(a.At.Microseconds()), e.Type
			r.events = append(r.events, e)
		}
	}
	for _, s := range byTheRules(plainEvents(factsOf(r.events, 4*sec))) {
		if n := len(r.ran); n > 0 && r.ran[n-1].to == s.from && r.ran[n-1].size == s.size {
			r.ran[n-1].to = s.to
		} else {
			r.ran = append(r.ran, s)
		}
	}
	return r, !s.Unprovable
}

func length(bill []span) (sum event.Time) {
	for _, s := range bill {
		sum += s.to - s.from
	}
	return sum
}

// lifeToTrack returns a life with whole terms and no skew, its lease, and the skews to add.
func lifeToTrack(seed uint64) (r record, lease event.Time, skews [len(cellOf)]event.Time, ok bool) {
	l := someLife(seed)
	if seed%2 == 1 {
		l = l.raced(seed)
	}
	skews, l.skews, l.values = l.skews, skews, 2
	r, ok = l.play()
	return r, l.lease, skews, ok && l.lease > 0 && l.unhurried()
}

func storyToTrack(seed uint64) (r record, lease event.Time, skews [len(cellOf)]event.Time, ok bool) {
	r, ok = storyOf(seed)
	return r, 4 * sec, someLife(seed).skews, ok
}

// Lives that move between hosts are compared with what ran. The tracker of release 0.3 mended its own events, so
// rules 10 to 12 must bill the facts that the present one states no worse than those, to within twice the skew.
func TestP9TrackedLivesAreBilledAsWellAsMendedOnes(t *testing.T) {
	ways := []string{prompt, lateChanges, noAfterMove, wrongNo, earlyNo}
	for _, way := range ways {
		t.Run("stories/"+way, func(t *testing.T) { compareWithMended(t, storyToTrack, way) })
	}
	for _, way := range append(ways, deadReboots, deadSuspended) { // no story's host dies
		t.Run("lives/"+way, func(t *testing.T) { compareWithMended(t, lifeToTrack, way) })
	}
}

func compareWithMended(t *testing.T, source func(uint64) (record, event.Time, [len(cellOf)]event.Time, bool), way string) {
	t.Parallel()
	seeds, compared := testkit.Seeds(*trackedLives), 0
	for seed := range seeds {
		r, lease, skews, ok := source(seed)
		if !ok {
			continue
		}
		mended, tracked := track(factsOf(r.events, lease), r.dead, way, rand.New(rand.NewPCG(seed, 11)))
		if way != prompt && slices.Equal(inPlace(tracked), mended) {
			continue
		}
		compared++
		mendedEvents := plainEvents(skewed(mended, skews))
		mendedBill, bill := byTheRules(mendedEvents), byTheRules(trackedEvents(skewed(tracked, skews)))
		was, is := r.judge(mendedBill), r.judge(bill)
		chargesMore := is.size > was.size || length(bill) > length(mendedBill) // and not just a dead host's lease at another size
		if chargesMore && is.over+is.size-was.over-was.size > 2*skew || is.under-was.under > 2*skew {
			t.Errorf("seed %d is wrong by %+v, and was by %+v: %v", seed, is, was, record{events: mendedEvents})
		}
	}
	if t.Logf("%d histories", compared); compared == 0 && !testing.Short() {
		t.Error("none was compared")
	}
}
