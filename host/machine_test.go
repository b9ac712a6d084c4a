package host

import (
	"cmp"
	"context"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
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
	t           *testing.T
	disk        *memdisk.FS
	journal     *journal.Journal
	now, booted event.Time    // true times
	wrong       time.Duration // the wall clock's error
	bootsWrong  time.Duration // the same, after a reboot
	tracker     *lifecycles   // nil while the daemon is down
	began       time.Duration // that error when the daemon started
	out         saver
	found       []Found // at the tracker's start
	script      *transcript
	maxLate     time.Duration
	confirmed   map[Name]time.Time // the last stop

	inFlight func() // an append of a daemon that has died
	early    bool   // it is saved before the next one's list

	failing  bool       // appends fail, and some are saved all the same
	refusing bool       // none are, and the journal does not see the clock
	cutOff   bool       // from the cell
	quiet    bool       // nothing happens to sandboxes
	crowded  bool       // the list has room for only one sandbox
	plain    bool       // the journal has no Lookup
	wrapped  bool       // nor has it, but its list is the journal's own
	relisted event.Time // if it is set, the list has this time, as for a sandbox that it had dropped before a late change
	appends  int        // if it is set, the daemon dies after one fewer
}

func newMachine(t *testing.T, script *transcript) *machine {
	m := &machine{t: t, disk: memdisk.New(0), now: worldStart, booted: worldStart.Add(-time.Minute), script: script, confirmed: map[Name]time.Time{}}
	m.open()
	testkit.Check(t, m.journal.Begin(1, 1, m.now, m.clocks()))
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
	if list.Incomplete = m.crowded; m.crowded && len(list.Sandboxes) > 0 {
		list.Sandboxes = []Sandbox{slices.MaxFunc(list.Sandboxes, func(a, b Sandbox) int { return cmp.Compare(a.Time, b.Time) })}
	}
	for i := range list.Sandboxes {
		list.Sandboxes[i].Time = cmp.Or(m.relisted, list.Sandboxes[i].Time)
	}
	if m.wrapped {
		return journal.WithLookup(list, m.Lookup)
	}
	return list
}

// Append has no grant for a take while the host is cut off.
func (m *machine) Append(ctx context.Context, events []event.Event) ([]Saved, error) {
	takes := func(e event.Event) bool {
		return e.Type == event.Claim || e.Type == event.Wake || e.Type == event.Adopt
	}
	if m.cutOff && !new(journal.Call).In(ctx).SaveUngranted && slices.ContainsFunc(events, takes) {
		return nil, cell.Errorf(cell.NoGrant, "the host is cut off")
	}
	return m.AppendUngranted(ctx, events)
}

func (m *machine) AppendUngranted(ctx context.Context, events []event.Event) ([]Saved, error) {
	return m.append(new(journal.Call).In(ctx), events)
}

func (m *machine) Backfill(ctx context.Context, by Clock, events []event.Event) ([]Saved, error) {
	return m.append((&journal.Call{ByJournal: true, ByClock: by}).In(ctx), events)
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
	found, err := m.journal.Lookup(journal.Slice(events), m.clocks())
	if m.found = append(m.found, found...); m.early {
		m.land()
	}
	return found, err
}

func (m *machine) read() reading { return reading{m.wall(), m.now.Add(m.began)} }

func (m *machine) observe() {
	now := m.read()
	m.script.add("observe", now.wall, now.steady)
	m.tracker.clock.observe(now)
}

func (m *machine) track(lease time.Duration, history []Change) {
	m.began, m.out = m.wrong, saver{journal: m, now: m.read}
	if m.out.recovery = m; m.plain || m.wrapped {
		m.out.recovery = recovererOf(struct{ Recorder }{m})
	}
	m.tracker = newLifecycles(lease, reading{m.wall(), m.wall()})
	m.tracker.queueHistory(history)
	m.script.add("track", lease.Microseconds(), int64(m.wall()), history, describeAll(m.tracker.questions()))
	m.found = []Found{}
	if testkit.Check(m.t, m.tracker.survey(m.t.Context(), m, m.out.recovery, m.read)); m.out.recovery == nil {
		m.script.add("reconcile", m.Running(), nil)
	} else {
		m.script.add("reconcile", m.Running(), m.found[len(m.found)-len(m.tracker.questions()):])
	}
	m.land()
}

func (m *machine) land() {
	if m.inFlight != nil {
		m.inFlight()
	}
	m.inFlight = nil
}

// record gives a change that is true, so any refusal is of a meter or resize that is given again after its stop.
func (m *machine) record(c Change) {
	m.observe()
	_, err := m.tracker.record(c, func(err error) {
		if err == nil && c.Step.stops() && c.At.After(m.confirmed[c.Name]) {
			m.confirmed[c.Name] = c.At
		}
	})
	m.script.add("record", c, err != nil)
}

func (m *machine) renew(alive func(Name) bool) {
	m.observe()
	due := m.tracker.due()
	slices.SortFunc(due, func(a, b Name) int { return slices.Compare([]byte(a.Sandbox), []byte(b.Sandbox)) })
	m.script.add("due", due)
	for _, name := range due {
		m.script.add("heard", name, m.tracker.clock.now, alive(name))
		m.tracker.heard(name, m.tracker.clock.now, alive(name))
	}
}

// send does what a Tracker's sender does until an append fails, and reports whether all is saved.
func (m *machine) send(random *rand.Rand) bool {
	for limit := 1 + random.IntN(20); ; {
		if m.appends--; m.appends == 0 {
			return true
		}
		if len(m.tracker.unsure) > 0 {
			list := m.Running()
			m.script.add("relist", list)
			m.tracker.relist(list, m.tracker.clock.now)
		}
		steps := m.tracker.plan(limit)
		m.script.plan(limit, steps)
		if questions := m.tracker.lateQuestions(limit); len(steps) == 0 && len(questions) == 0 {
			return true
		} else if len(steps) == 0 && m.failing {
			return false
		} else if len(steps) == 0 {
			found := testkit.Must(m.journal.Lookup(journal.Slice(questions), m.clocks()))
			m.script.add("told", limit, describeAll(questions), found)
			m.tracker.told(len(questions), found, m.tracker.clock.now)
			continue
		}
		var saved []Saved
		var err error
		if !m.failing || !m.refusing && random.IntN(10) == 0 {
			saved, err = m.out.save(m.t.Context(), steps)
		}
		switch {
		case m.failing:
			m.script.add("failed")
			failed(steps)
			return false
		case err != nil && !isRefusal(err):
			m.t.Fatal(err)
		case err != nil && len(steps) > 1:
			limit = len(steps) / 2
		default:
			m.script.answer(saved, err)
			answer(steps, saved, err)
		}
	}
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
