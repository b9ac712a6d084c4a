package dst

import (
	"fmt"
	"hash/crc32"
	"io"
	"reflect"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
)

// Daemons that save events of level 2, and the checks of those events' content and boots.

// RunWithTrackers is RunWithLateCallers for such daemons. Their hosts are also suspended, and some cells use grants.
func RunWithTrackers(seed uint64, story io.Writer) Result {
	w := newWorld(seed, story)
	w.lateCallers, w.tracking = true, &tracking{boots: map[hostBoot]*fact{}}
	w.plan.addFault(pick(w, "host clock step", "host reboots with a wrong clock", "host freeze", "host power loss", "host clone"))
	w.plan.faults = append(w.plan.faults, fault{"host suspension", onHost((*host).suspend)})
	if w.oneIn(4) {
		w.useGrants()
	}
	return w.play()
}

// tracking has an event of each boot that has landed.
type tracking struct{ boots map[hostBoot]*fact }

type hostBoot struct {
	host *identity
	boot event.Boot
}

// stretch is a time in which a machine really ran without a reboot or a suspension.
type stretch struct {
	bootID    string
	suspended time.Duration
}

// suspend stops a machine while both of its clocks go on.
func (h *host) suspend() {
	if h.now < h.pausedUntil || h.process == nil {
		return
	}
	d := time.Second + h.while()
	h.pausedUntil, h.asleep = h.now+d, sleep{h.suspendedFor(), h.now, h.now + d}
}

// sleep is a machine's last suspension in this boot, and the total of those before it.
type sleep struct{ before, from, until time.Duration }

// wake cuts a suspension short. No real one takes less than a few tens of milliseconds.
func (m *machine) wake() {
	if m.now < m.asleep.until {
		m.asleep = sleep{before: m.asleep.before + max(m.now-m.asleep.from, 20*ms)}
	}
}

func (m *machine) suspendedFor() time.Duration {
	return m.asleep.before + min(m.now, m.asleep.until) - m.asleep.from
}

// track makes most events into those of a tracker, once the journal can take them.
func (h *host) track(e *event.Event) {
	if h.tracking == nil || h.journal.Level() < cell.HighestLevel && !h.oneIn(8) {
		return
	}
	change := fmt.Sprintf("%012x", len(h.check.facts))
	region := []event.Label{{Name: "region", Text: pick(h.world, "eu", "us")}}
	switch h.rand.IntN(8) {
	case 0:
	case 1:
		e.Type, e.Values, e.Dimensions = event.Usage, []event.Value{{Name: "tokens", Amount: 1 + h.rand.Int64N(1000)}}, region
	case 2:
		e.Type, e.Values, e.Tracked, e.Note = event.Note, nil, true, pick(h.world, event.Sign, event.Missing)
	case 3:
		e.Type, e.Values, e.Tracked, e.Note, e.Change = event.Note, nil, true, event.Heard, change
	case 4:
		e.Tracked, e.Change, e.Sizes, e.Dimensions = true, change, []event.Value{{Name: "gpu", Amount: h.rand.Int64N(8)}}, region
	default:
		e.Tracked, e.Sizes, e.Dimensions = true, []event.Value{}, []event.Label{}
	}
	if e.Tracked && crc32.ChecksumIEEE([]byte(e.Sandbox))%2 == 0 { // two trackers share the journal
		e.Tracker = "pods"
	}
}

// readUptime lets a daemon read the boot-time clock together with the wall clock.
func (h *host) readUptime(f *fact) {
	if h.tracking != nil && h.oneIn(2) {
		f.event.Hints = &event.Hints{Uptime: event.Uptime{BootID: h.bootID, Elapsed: h.clock().Boot}}
	}
}

// isOfAbsence reports whether a caller gave a bare time at which no journal watched the clock, or which a slow clock can have
// shown then. Such an event is marked.
func (f *fact) isOfAbsence() bool {
	t := f.event.Time
	return f.event.Hints == nil && t != event.Unset && slices.ContainsFunc(f.host.absences, func(a [2]event.Time) bool {
		savedAfter := f.savedAt == event.Unset || f.savedAt >= a[1] // or it was never confirmed
		return a[0] < t && t < a[1] || t < a[0].Add(-time.Second) && savedAfter
	})
}

// checkTracked holds a landed event to what its caller gave. If it is certain when the event's time was read,
// its boot must be that of no event from another stretch.
func (c *checker) checkTracked(f *fact, landed *event.Event) {
	if c.tracking == nil {
		return
	}
	content := func(e *event.Event) event.Event {
		kept := e.Clone()
		kept.ID, kept.Hold, kept.Hints, kept.Boot, kept.Labels = "", "", nil, "", nil
		kept.Time, kept.ReportedTime, kept.ClockFault, kept.Guessed = event.Unset, event.Unset, false, false
		return kept
	}
	if !reflect.DeepEqual(content(landed), content(&f.event)) {
		fail("P1", "%v was given as %+v, and lands as %+v", f, f.event, *landed)
	}
	if landed.Guessed {
		c.reached["guessed event"]++
		if !f.host.badClock && !f.host.irregular && !c.cellClockWrong && !f.isOfAbsence() {
			fail("P9", "%v is guessed, though its host has had one journal and a right clock", f)
		}
	}
	read, certain := f.readIn()
	if !landed.Tracked || !certain {
		return
	}
	if landed.Boot == "" {
		if f.stamp.own {
			fail("P9", "%v has no boot, though its journal stamped it", f)
		}
		c.reached["unwatched time"]++
		return
	}
	key := hostBoot{f.host, landed.Clone().Boot}
	if other := c.tracking.boots[key]; other == nil {
		c.tracking.boots[key] = f
		if c.reached["boot"]++; key.boot.Guessed() {
			c.reached["guessed boot"]++
		}
	} else if was, _ := other.readIn(); was != read {
		fail("P9", "boot %q has %v from %+v, and %v from %+v", key.boot, other, was, f, read)
	}
}

// readIn returns the stretch in which an event's time was read, and whether its journal can be certain of that. A bare time
// can have been shown in several, and each try of an event with an id has a time of its own.
func (f *fact) readIn() (read stretch, certain bool) {
	if f.event.Hints != nil {
		return stretch{f.dated.bootID, f.dated.suspended}, true
	}
	return stretch{f.stamp.bootID, f.stamp.suspended}, f.stamp.own && f.event.ID == ""
}
