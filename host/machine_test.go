package host

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var worldStart = event.TimeOf(time.Date(2027, 1, 4, 10, 0, 0, 0, time.UTC))

// bootTime is from a boot to the opening of the journal.
const bootTime = 6 * time.Second

// machine is a real journal and a tracker's core, on simulated clocks.
type machine struct {
	lastID      int
	t           *testing.T
	disk        *memdisk.FS
	journal     *journal.Journal
	now, booted event.Time    // true times
	wrong       time.Duration // the wall clock's error
	bootsWrong  time.Duration // the same, after a reboot
	tracker     *tracker.Core // nil while the daemon is down
	lease       time.Duration
	started     bool // the journal has answered for the history
	sender      tracker.Sender
	recorded    []recorded // stops that wait for the journal
	maxLate     time.Duration
	confirmed   map[Name]time.Time // the last stop
	given       map[Name][]Change  // the takes, resizes and stops that this tracker has been given, each once

	inFlight func() // an append of a daemon that has died
	early    bool   // it is saved before the next tracker reads the list

	failing  bool       // appends fail, and some are saved all the same
	refusing bool       // none are, and the journal does not see the clock
	cutOff   bool       // from the cell
	quiet    bool       // nothing happens to sandboxes
	crowded  bool       // the list has room for only one sandbox
	plain    bool       // the tracker's Recorder has only Append and Running
	relisted event.Time // if it is set, the list has this time, as for a sandbox that it had dropped before a late change
	appends  int        // if it is set, the daemon dies after one fewer
}

type recorded struct {
	Change
	*tracker.Pending
}

func newMachine(t *testing.T) *machine {
	m := &machine{t: t, disk: memdisk.New(0), now: worldStart, booted: worldStart.Add(-time.Minute), confirmed: map[Name]time.Time{}}
	m.open()
	testkit.Check(t, m.journal.Begin(1, 1, m.now, m.clocks()))
	testkit.Check(t, m.journal.RaiseLevel(cell.HighestLevel))
	m.advance(time.Second)
	return m
}

func (m *machine) wall() event.Time { return m.now.Add(m.wrong) }

func (m *machine) clocks() clock.Now { return clock.Now{Wall: m.wall(), Boot: m.now.Sub(m.booted)} }

func (m *machine) open() {
	m.journal = testkit.Must(journal.Open(journal.Options{
		FS: m.disk, Dir: "/journal", Host: "h", BootID: fmt.Sprint(m.booted), Rand: crand.Reader,
		Grace: 250 * time.Millisecond, MaxSkew: producer.DefaultMaxSkew, MaxLate: m.maxLate,
	}, m.clocks()))
}

// advance moves the clocks on, and lets the journal hear the cell's and raise its floor.
func (m *machine) advance(d time.Duration) {
	if m.now = m.now.Add(d); m.refusing {
		return
	}
	switch cellTime := (journal.CellTime{Time: m.now}); {
	case m.cutOff:
		m.journal.Disconnected()
	case m.journal.Unsettled(m.clocks()):
		testkit.Check(m.t, m.journal.Settle(cellTime, journal.ShiftLimits{}, m.clocks()))
	default:
		m.journal.Observe(cellTime, m.clocks())
	}
	if job := m.journal.NextMark(m.clocks()); job != nil {
		job.Run()
		testkit.Check(m.t, job.Finish())
	}
	m.journal.Advance(m.clocks())
}

func (m *machine) powerCycle(outage time.Duration) {
	m.journal.NoteAlive(m.clocks())
	testkit.Check(m.t, m.journal.Close())
	m.now = m.now.Add(outage)
	m.booted, m.wrong = m.now.Add(-bootTime), m.bootsWrong
	m.open()
	m.advance(0)
}

// restartJournal stands for a restart of the agent.
func (m *machine) restartJournal() {
	testkit.Check(m.t, m.journal.Close())
	m.open()
	m.advance(0)
}

func (m *machine) Running() Running {
	list := m.journal.RunningAt(m.clocks())
	if !m.refusing {
		list = m.journal.List(m.clocks())
	}
	if list.Incomplete = m.crowded; m.crowded && len(list.Sandboxes) > 0 {
		list.Sandboxes = []Sandbox{slices.MaxFunc(list.Sandboxes, func(a, b Sandbox) int { return cmp.Compare(a.Time, b.Time) })}
	}
	for i := range list.Sandboxes {
		list.Sandboxes[i].Time = cmp.Or(m.relisted, list.Sandboxes[i].Time)
	}
	return list
}

// Append has no grant for a take while the host is cut off.
func (m *machine) Append(ctx context.Context, events []event.Event) ([]Saved, error) {
	takes := func(e event.Event) bool {
		return e.Type == event.Claim || e.Type == event.Wake || e.Type == event.Adopt
	}
	if m.cutOff && slices.ContainsFunc(events, takes) {
		return nil, cell.Errorf(cell.NoGrant, "the host is cut off")
	}
	return m.AppendUngranted(ctx, events)
}

func (m *machine) AppendUngranted(_ context.Context, events []event.Event) ([]Saved, error) {
	return m.append(new(journal.Call), events)
}

func (m *machine) Backfill(_ context.Context, by Clock, events []event.Event) ([]Saved, error) {
	return m.append(&journal.Call{ByJournal: true, ByClock: by}, events)
}

func (m *machine) append(call *journal.Call, events []event.Event) ([]Saved, error) {
	saved := make([]Saved, len(events))
	testkit.Check(m.t, journal.Check(events))
	if _, err := m.journal.AppendCall(call, journal.Slice(events), saved, m.clocks()); err != nil {
		return nil, err
	}
	m.journal.Flush()
	return saved, nil
}

func (m *machine) Lookup(_ context.Context, events []event.Event) ([]Found, error) {
	testkit.Check(m.t, journal.Check(events))
	return m.journal.Lookup(journal.Slice(events), m.clocks())
}

func (m *machine) BreaksSince(at event.Time, uptime event.Uptime) []journal.Break {
	if m.refusing {
		return slices.DeleteFunc(m.Running().Breaks, func(b journal.Break) bool { return b.Down < at })
	}
	return m.journal.BreaksSince(at, uptime, m.clocks())
}

func (m *machine) KeepInOrder(readings []journal.Reading) {
	if !m.refusing {
		m.journal.KeepInOrder(readings, m.clocks())
	}
}

func (m *machine) FloorUptime() time.Duration { return m.journal.FloorUptime(m.clocks()) }

func (m *machine) MayHaveID(id string) bool { return m.journal.MayHaveID(id, m.clocks()) }

func (m *machine) uptime() event.Uptime {
	return event.Uptime{BootID: fmt.Sprint(m.booted), Elapsed: m.now.Sub(m.booted)}
}

func (m *machine) steady() time.Duration { return m.now.Sub(worldStart) }

func (m *machine) read() tracker.Now {
	return tracker.Now{Moment: tracker.Moment{Time: m.wall(), Uptime: m.uptime()}, Steady: m.steady()}
}

func (m *machine) observe() { m.tracker.Observe(m.read()) }

// track begins a tracker, which send then starts as Track does.
func (m *machine) track(lease time.Duration, history []Change) {
	var recorder Recorder = m
	if m.plain {
		recorder = struct{ Recorder }{m}
	}
	if m.early {
		m.land()
	}
	m.lease, m.started, m.recorded, m.sender = lease, false, nil, tracker.Sender{Journal: m}
	m.tracker = tracker.NewCore(tracker.Config{Lease: lease, Paced: true}.Connect(recorder), m.read())
	m.land()
	m.given = map[Name][]Change{}
	for _, c := range history {
		m.noteGiven(c)
	}
	for part := range slices.Chunk(bySandbox(history), tracker.MaxBatch) {
		m.tracker.Replay(part)
	}
	for _, c := range history {
		m.tracker.Vouch(c.Name)
	}
}

func (m *machine) land() {
	if m.inFlight != nil {
		m.inFlight()
	}
	m.inFlight = nil
}

// metered returns a change with a meter, and with an id that no other change has.
func (m *machine) metered(c Change, egress int64) Change {
	m.lastID++
	c.ID, c.Meters, c.Dimensions = fmt.Sprint(m.lastID), map[string]int64{"egress": egress}, map[string]string{}
	return c
}

// record gives a change that is true, so any refusal is of a resize that is given again after its stop.
func (m *machine) record(c Change) {
	m.noteGiven(c)
	m.observe()
	if pending := m.tracker.Record(&c); c.Step.Stops() {
		m.recorded = append(m.recorded, recorded{c, pending})
	}
}

func (m *machine) noteGiven(c Change) {
	isRepeat := func(earlier Change) bool {
		return earlier.ID == c.ID && earlier.Step == c.Step && earlier.At.Equal(c.At)
	}
	if c.Step != Meter && !slices.ContainsFunc(m.given[c.Name], isRepeat) {
		m.given[c.Name] = append(m.given[c.Name], c)
	}
}

// toldItRuns reports whether the last change that the tracker was given is a take or resize. It does not ask the
// tracker, which could then excuse itself by forgetting the sandbox.
func (m *machine) toldItRuns(name Name) bool {
	given := m.given[name]
	return len(given) > 0 && given[len(given)-1].Step.Sizes()
}

func (m *machine) renew(alive func(Name) bool) {
	m.observe()
	m.answer(m.tracker.Due(), alive)
}

func (m *machine) answer(q tracker.Question, alive func(Name) bool) {
	said := make([]bool, len(q.Names))
	for i, name := range q.Names {
		said[i] = alive(name)
	}
	m.tracker.Answer(q, said)
}

// send does what a Tracker's sender does until an append fails, and reports whether all is saved.
func (m *machine) send(random *rand.Rand) bool {
	for m.observe(); ; {
		if m.appends--; m.appends == 0 {
			return true
		}
		batch := m.tracker.Next()
		if batch == nil && !m.started {
			m.start()
			batch = m.tracker.Next()
		}
		if batch == nil {
			return true
		}
		if m.failing {
			if !m.refusing && random.IntN(10) == 0 {
				_, _ = m.sender.Send(m.t.Context(), batch, m.steady) // the answer is lost
			}
			testkit.Check(m.t, m.tracker.Settle(batch, nil, errors.New("the journal fails")))
			return false
		}
		saved, err := m.sender.Send(m.t.Context(), batch, m.steady)
		if err != nil && !tracker.IsRefusal(err) {
			m.t.Fatal(err)
		}
		_ = m.tracker.Settle(batch, saved, err) // the bills show whether a refusal was right
		m.noteConfirmed()
	}
}

// start ends the history. None of the sandboxes that it leaves out is running.
func (m *machine) start() {
	m.started = true
	_, err := m.tracker.Start(true)
	testkit.Check(m.t, err)
}

func (m *machine) noteConfirmed() {
	m.recorded = slices.DeleteFunc(m.recorded, func(r recorded) bool {
		if r.Done && r.Err == nil && r.At.After(m.confirmed[r.Name]) {
			m.confirmed[r.Name] = r.At
		}
		return r.Done
	})
}

func (m *machine) events(name Name) (events []naive.Event) {
	testkit.Check(m.t, m.journal.Walk(0, func(first event.Seq, _ int, c *event.Columns) error {
		for i, e := range c.All() {
			if e.Sandbox == name.Sandbox {
				events = append(events, naive.Event{Producer: m.journal.Producer(), Seq: first + event.Seq(i), Event: e.Clone()})
			}
		}
		return nil
	}))
	return events
}
