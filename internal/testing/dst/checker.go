package dst

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

// checker knows what callers, readers and operators were told. What was committed is in a history.
type checker struct {
	*world
	facts         []*fact
	appends       int
	identities    map[string]*identity
	lives         map[uint64]*history
	current       *history
	published     event.Time                   // the highest watermark that a reader has seen
	declared      map[event.Producer]bool      // an operator has asked to declare it lost
	billedThrough map[event.Producer]event.Seq // as an operator has answered with --billed
	manifests     map[event.Time]cell.Manifest // each sealed window, as first given
}

// identity is a host name, and which promises its faults have weakened.
type identity struct {
	name string
	// A journal was cloned, rolled back, damaged, destroyed or declared lost. Events may then be
	// left behind the watermark, and land later under a new epoch.
	irregular bool
	copied    bool            // another copy may have let the watermark pass its events
	backedUp  bool            // a backup may yet be restored in place
	cloned    bool            // a block-level image has been taken
	images    []*memdisk.FS   // those that have yet to start
	replaced  map[*host]*host // the journal that each was restored over, in place
	trimmed   bool            // landed events may have been deleted
	flipped   bool            // a bit of one of its disks
	struckIDs []string        // the files of ids in which one was flipped
	badClock  bool
	// watchedAt is when a journal that could write last looked at the clock. absences are the gaps of over maxSkew up to a start.
	watchedAt event.Time
	absences  [][2]event.Time
	// A sealed copy has been landed from another machine.
	adoptedCopy bool
	wrongStamps []stamp // made by a wrong clock while the time was not known
	showings    []*showing
}

// fact is one event.
type fact struct {
	number  int
	host    *identity
	event   event.Event   // as the caller gave it
	heldAt  event.Time    // if it came within the life of its hold
	order   int           // among all appends; zero if no journal took it
	saved   journal.Saved // as confirmed; zero if it never was
	savedAt event.Time    // by the true clock
	stamp   stamp
	dated   *dating // nil if the journal stamped it
	rivals  []stamp
	// Its hold named its tenant; it was saved with no grant; it was saved at its grant's start, after its own time.
	heldFor, ungranted, liftedByGrant bool
	idStays, idShips                  bool // it was saved with local ids; without. Two copies may each have saved it.
	damaged                           bool // a flipped bit has made a copy of it unreadable
	// The retries that were saved as new events. Any one try may land, and is held to its own place, time and order.
	savedAgain []*fact
	// How many of those were saved after every trace of the id had gone. Each may land too, if it is marked as guessed.
	untraceable int
	retryTime   *dating // the reading of the wall clock that its retries give
	// The highest bound that its disk had sent, if a flipped bit may have made the journal forget that.
	// The event could land no earlier.
	promised event.Time
	// A file copy saved it, and was destroyed before it had enrolled an epoch of its own.
	unenrolled bool
	// The first confirmation came from an epoch with --ack landed, so saved is where the event landed.
	confirmedLanded bool
	// Its disk was destroyed, and a block-level image that the store could not tell from it kept the epoch going.
	twinned bool
}

func (f *fact) String() string {
	return fmt.Sprintf("event %d (saved as %s/%d seq %d at %s)", f.number, f.host.name, f.saved.Epoch, f.saved.Seq, show(f.saved.Time))
}

// show writes a time as the story does.
func show(t event.Time) string { return fmt.Sprintf("%.6f", float64(t-beginning)/1e6) }

func newChecker(w *world) *checker {
	return &checker{
		world: w, identities: map[string]*identity{}, lives: map[uint64]*history{},
		declared: map[event.Producer]bool{}, manifests: map[event.Time]cell.Manifest{}, billedThrough: map[event.Producer]event.Seq{},
	}
}

func (c *checker) factOf(e *event.Event) *fact {
	name := e.Sandbox
	if len(e.Labels) > 0 && e.Labels[0].Name == "fact" {
		name = e.Labels[0].Text
	}
	number, err := strconv.Atoi(name)
	must(err)
	return c.facts[number]
}

// checkID fails an event that has landed without the id that it should have, or with one that it should not.
func (f *fact) checkID(id string) {
	shipped, stayed := f.idShips && id == f.event.ID, f.idStays && id == ""
	if f.order != 0 && !shipped && !stayed {
		fail("P1", "%v has the id %q, and lands with %q", f, f.event.ID, id)
	}
}

func (c *checker) newIdentity() *identity {
	id := &identity{name: fmt.Sprint("h", len(c.identities)), trimmed: c.plan.journalBytes > 0 || c.plan.keep < forever}
	id.replaced = map[*host]*host{}
	c.identities[id.name] = id
	return id
}

// life returns the history of a life of the cell. A new one begins with what it shares with the last.
func (c *checker) life(id consensus.Identity) *history {
	if h := c.lives[id.Life]; h != nil {
		return h
	}
	h := newHistory(c, id)
	if n := len(id.Earlier); n > 0 {
		h.inherit(c.lives[id.Earlier[n-1].ID], id.Earlier[n-1].LastIndex)
	}
	c.lives[id.Life], c.current = h, h
	return h
}

// confirmed takes the result of an append.
func (c *checker) confirmed(f *fact, saved journal.Saved) {
	if saved.Duplicate {
		c.reached["append deduplicated"]++
	}
	if f.saved.Seq != 0 {
		// An epoch that confirms at its own disk gives the place of the first save, and the other mode gives the landed place.
		if !saved.Duplicate || saved.Seq != f.saved.Seq && (!f.confirmedLanded || saved.Epoch == f.saved.Epoch) {
			fail("P1", "%v was saved again, as %+v", f, saved)
		}
		return
	}
	f.saved, f.savedAt = saved, c.trueTime()
	h := c.current
	if saved.Moved && !f.lifted() && !f.host.badClock && !c.cellClockWrong && h.earlier == nil {
		switch {
		case f.liftedByGrant && (!f.heldFor || saved.Time <= f.heldAt || f.heldAt == event.Unset):
		case f.event.Time == event.Unset && f.event.Hold == "":
			fail("P5", "%v was moved, though the journal gave it its time", f)
		case f.heldAt != event.Unset && (f.heldAt >= h.passed(f) || !f.host.irregular):
			fail("P5", "%v was moved from its hold at %s, with the watermark at %s", f, show(f.heldAt), show(h.watermark))
		}
	}
	if at, landed := h.landed[f]; landed {
		h.checkPlace(f, at)
	} else {
		h.awaited = append(h.awaited, f)
		h.checkAwaited()
	}
}

// sawWatermark checks the answer to a query that began when the watermark was at least floor.
func (c *checker) sawWatermark(by *replica, w cell.Watermark, floor event.Time) {
	h := c.lives[w.Cursor.Life]
	at := h.entries[w.Cursor.Index-1]
	switch {
	case w.Watermark < floor:
		fail("P4", "%s answers %s to a query that came after %s", by.name, show(w.Watermark), show(floor))
	case w.Watermark != at.watermark:
		fail("P5", "%s answers %s at entry %d, where it is %s", by.name, show(w.Watermark), w.Cursor.Index-1, show(at.watermark))
	}
	c.published = max(c.published, w.Watermark)
	if w.Cursor.Index == h.last()+1 {
		h.checkHolders(by, w.HeldBy)
	}
}

// sawManifest checks the answer to a query that began when the watermark was at least floor.
func (c *checker) sawManifest(by *replica, m cell.Manifest, floor event.Time) {
	h := c.lives[m.ToCursor.Life]
	if !m.Sealed {
		if m.End <= floor {
			fail("P7", "%s calls the window at %s open, after the watermark was %s", by.name, show(m.Start), show(floor))
		}
		return
	}
	c.reached["sealed window queried"]++
	c.published = max(c.published, m.End)
	if first, seen := c.manifests[m.Start]; !seen {
		c.manifests[m.Start] = m
	} else if !m.Resealed && (m.Tally != first.Tally || !slices.Equal(m.Losses, first.Losses)) {
		fail("P7", "%s gives the window at %s as %+v, and it was %+v", by.name, show(m.Start), m, first)
	}
	if at := h.entries[m.ToCursor.Index-1]; at.watermark < m.End || m.Tally != h.windows[m.Start].Tally {
		fail("P7", "%s gives the window at %s as %+v, and %+v landed in it", by.name, show(m.Start), m.Tally, h.windows[m.Start].Tally)
	}
	h.checkDrops(m)
	for _, p := range h.producers {
		listed := slices.ContainsFunc(m.Losses, func(l cell.Loss) bool { return l.Producer == p.Producer })
		if overlaps := p.loss != nil && p.lostAt < m.ToCursor.Index && event.Time(p.loss.From) < m.End && event.Time(p.loss.To) >= m.Start; listed != overlaps {
			fail("P7", "the window at %s lists the loss of %v: %t, want %t", show(m.Start), p.Producer, listed, overlaps)
		}
	}
}
