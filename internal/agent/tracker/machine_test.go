package tracker_test

import (
	crand "crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// machine is a host with a real journal, on simulated clocks and a disk in memory.
type machine struct {
	*fleet
	name    string
	disk    *memdisk.FS
	journal *journal.Journal

	booted     event.Time    // the true time at which its uptime was zero
	wrong      time.Duration // its wall clock's error
	suspended  time.Duration // in this boot
	away       event.Time    // it is off or suspended until then
	left       event.Time    // and since then
	listedNone event.Time    // when its journal last listed no sandbox
	isOff      bool
	cutOff     bool // from the cell
	failing    bool // appends fail, and some are saved all the same
	unchecked  bool // it has booted, and has not reached the cell since

	image     *memdisk.FS      // an older copy of its disk
	imageBoot string           // in which that was made
	shared    event.Seq        // the events that the image has
	original  *journal.Journal // the journal that the image has replaced
	imaged    event.Time       // when the image replaced that journal
	recalled  bool             // the image has read what the original landed
}

func (m *machine) clocks() clock.Now {
	return clock.Now{Wall: m.now.Add(m.wrong), Boot: m.now.Sub(m.booted), Suspended: m.suspended}
}

func (m *machine) moment() tracker.Moment {
	return tracker.Moment{Time: m.clocks().Wall, Uptime: event.Uptime{BootID: fmt.Sprint(m.name, m.booted), Elapsed: m.clocks().Boot}}
}

func (m *machine) steady() time.Duration { return m.clocks().Boot - m.suspended }

func (m *machine) open() {
	m.journal = testkit.Must(journal.Open(journal.Options{
		FS: m.disk, Dir: "/journal", Host: m.name, BootID: m.moment().Uptime.BootID, Rand: crand.Reader,
		Grace: 250 * time.Millisecond, MaxSkew: producer.DefaultMaxSkew,
	}, m.clocks()))
}

func newMachine(f *fleet, name string) *machine {
	m := &machine{fleet: f, name: name, disk: memdisk.New(0), booted: f.now.Add(-time.Minute)}
	m.open()
	testkit.OK(m.journal.Begin(1, 1, m.now, m.clocks()))
	testkit.OK(m.journal.RaiseLevel(cell.HighestLevel))
	m.tend()
	return m
}

// tend does what a producer does between appends: it hears the cell's clock, writes a mark and raises the floor.
func (m *machine) tend() {
	switch cellTime := (journal.CellTime{Time: m.now}); {
	case m.cutOff:
		m.journal.Disconnected()
	case m.journal.Unsettled(m.clocks()):
		testkit.OK(m.journal.Settle(cellTime, journal.ShiftLimits{}, m.clocks()))
	default:
		m.journal.Observe(cellTime, m.clocks())
	}
	if m.unchecked = m.unchecked && m.cutOff; !m.cutOff && m.original != nil && !m.recalled {
		m.recall()
	}
	m.journal.NoteAlive(m.clocks())
	if job := m.journal.NextMark(m.clocks()); job != nil {
		job.Run()
		testkit.OK(job.Finish())
	}
	m.journal.Advance(m.clocks())
	if len(m.journal.Running().Sandboxes) == 0 {
		m.listedNone = m.now
	}
}

// recall has a restored image read what its original went on to save, as its shipper does before it sends anything.
func (m *machine) recall() {
	m.recalled = true
	common, last := runs.Between(0, m.shared), m.original.Saved().Seq
	landings := journal.HostLandings{Epochs: map[event.Epoch]event.Seq{1: last}, Own: common, Known: map[event.Epoch]runs.Ranges{1: common}}
	recall := testkit.Must(m.journal.BeginRecall(landings, m.clocks()))
	if recall == nil { // the original saved nothing more
		return
	}
	for after := m.shared; after < last; {
		var columns event.Columns
		batch := testkit.Must(m.original.Read(after, last))
		testkit.OK(block.Decode(batch.Block, &columns))
		testkit.OK(recall.Take(1, after+1, &columns, m.original.Clues(batch)))
		after = batch.End.Seq
	}
	testkit.OK(recall.Done())
}

var errJournalFails = errors.New("the journal fails")

// save is one append of a tracker, after the planted bug has had its way with it.
func (m *machine) save(events []event.Event) ([]journal.Saved, error) {
	if m.failing && !m.one(10) {
		return nil, errJournalFails
	}
	saved := make([]journal.Saved, len(events))
	var kept []event.Event
	var places []int
	for i := range events {
		if m.bug.keeps == nil || m.bug.keeps(&events[i]) {
			kept, places = append(kept, events[i]), append(places, i)
		}
	}
	testkit.OK(journal.Check(kept))
	results := make([]journal.Saved, len(kept))
	if _, err := m.journal.Append(kept, results, m.clocks()); err != nil {
		return nil, err
	}
	m.journal.Flush()
	m.noteAppend(results)
	for i, result := range results {
		result.Duplicate = result.Duplicate && !m.bug.hidesDuplicates
		saved[places[i]] = result
	}
	if m.failing { // the answer is lost
		return nil, errJournalFails
	}
	return saved, nil
}

// savePlace is where an event lands.
type savePlace struct {
	event.Producer
	seq event.Seq
}

// noteAppend gives the new events of one append a number in common.
func (m *machine) noteAppend(results []journal.Saved) {
	by, number := event.Producer{Host: m.name, Epoch: 1}, len(m.appendOf)+1
	if m.original != nil {
		by.Epoch = 2
	}
	for _, result := range results {
		if !result.Duplicate {
			m.appendOf[savePlace{by, result.Seq}] = number
		}
	}
}

func (f *fleet) savedTogether(by event.Producer, a, b event.Seq) bool {
	return f.appendOf[savePlace{by, a}] == f.appendOf[savePlace{by, b}]
}

// landed returns what the host's journals land. An image lands under a new epoch, without the events that its original had.
func (m *machine) landed() []billingtest.Journal {
	read := func(j *journal.Journal, epoch event.Epoch, after event.Seq) billingtest.Journal {
		landed := billingtest.Journal{Producer: event.Producer{Host: m.name, Epoch: epoch}, Level2From: 1, Level3From: 1, Level4From: 1}
		testkit.OK(j.Walk(0, func(first event.Seq, _ int, columns *event.Columns) error {
			for i, e := range columns.All() {
				if seq := first + event.Seq(i); seq > after && !j.State().Enrolment.Disputed.Has(seq) {
					landed.Events = append(landed.Events, e.Clone())
				}
			}
			return nil
		}))
		return landed
	}
	if m.original == nil {
		return []billingtest.Journal{read(m.journal, 1, 0)}
	}
	return []billingtest.Journal{read(m.original, 1, 0), read(m.journal, 2, m.shared)}
}
