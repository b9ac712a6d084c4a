package producer

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// laterBoot is the system's clock, with another boot id.
type laterBoot struct{ clock.System }

func (laterBoot) BootID() string { return "later" }

func claimForAnHour(sandbox string) event.Event {
	return event.Event{Type: event.Claim, Tenant: "t", Sandbox: sandbox, Values: []event.Value{{Name: event.LeaseMS, Amount: time.Hour.Milliseconds()}}}
}

// landedNotes waits for so many notes.
func (c *testCell) landedNotes(count int) (notes []event.Event) {
	c.t.Helper()
	c.eventually("the notes land", func() bool {
		notes = nil
		for _, j := range c.landed() {
			notes = append(notes, slices.DeleteFunc(j.Events, func(e event.Event) bool { return e.Type != event.Note })...)
		}
		return len(notes) >= count
	})
	return notes
}

// pageAt returns the JSON that a reader of some level gets from the log's start.
func (c *testCell) pageAt(level int) string {
	c.t.Helper()
	reply, err := http.Get(fmt.Sprintf("http://%s/v1/events?level=%d", c.Addrs[0], level))
	c.check(err)
	defer reply.Body.Close()
	return string(testkit.Must(io.ReadAll(reply.Body)))
}

func TestBug5034AProducerTellsTheCellOfASandboxThatARebootHasEnded(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	c := startCell(t)
	cfg := c.config(memdisk.New(1), false)
	p := c.open(cfg)
	began := testkit.Must(p.Append(c.ctx, []event.Event{claimForAnHour("s")}))[0].Time
	c.check(p.Close())
	off := event.TimeOf(time.Now())

	cfg.Clock = laterBoot{}
	c.open(cfg).SayFarewells()
	note := c.landedNotes(1)[0]
	if note.Down < began || note.Down > off || note.Guessed || c.billed() != note.Down.Sub(began) {
		t.Errorf("it ran from %v until about %v, and is charged %v after %+v", began, off, c.billed(), note)
	}
	c.eventually("a reader of level 4 gets the note", func() bool { return strings.Contains(c.pageAt(4), `"note":"missing"`) })
	if page := c.pageAt(3); strings.Contains(page, `"note"`) {
		t.Errorf("a reader of level 3 gets %s", page)
	}
}

// sleepingClock is the system's clock, ahead by the time for which it has been suspended.
type sleepingClock struct {
	clock.System
	slept atomic.Int64
}

func (c *sleepingClock) Now() clock.Now {
	return afterSleep(c.System.Now(), time.Duration(c.slept.Load()))
}

func afterSleep(now clock.Now, slept time.Duration) clock.Now {
	now.Wall, now.Boot, now.Suspended = now.Wall.Add(slept), now.Boot+slept, slept
	return now
}

func TestBug3305AnAppendGoesBehindTheNotesOfASuspension(t *testing.T) {
	t.Parallel()
	const slept = 100 * time.Millisecond
	c, machine := startCell(t), new(sleepingClock)
	cfg := c.config(memdisk.New(1), false)
	cfg.Clock = machine
	p := c.open(cfg)
	p.SayFarewells()
	began := testkit.Must(p.Append(c.ctx, []event.Event{claimForAnHour("s")}))[0].Time
	p.locked(func() { // the journal looks on either side, and saves no note until it is asked
		before := machine.Now()
		p.journal.NoteAlive(before)
		machine.slept.Store(int64(slept))
		p.journal.NoteAlive(afterSleep(before, slept))
	})
	ended := testkit.Must(p.Append(c.ctx, []event.Event{{Type: event.Reap, Tenant: "t", Sandbox: "s"}}))[0].Time
	c.eventually("the suspension is free", func() bool { return c.billed() == ended.Sub(began)-slept })
}
