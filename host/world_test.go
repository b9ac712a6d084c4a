package host

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/producer"
	"github.com/larchpoint/plimsoll/internal/biller/billing/naive"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const worldTick = 100 * time.Millisecond

// longWait is longer than a journal or a tracker of any release has kept the times of renews in memory.
const longWait = 5 * time.Minute

// usage is microseconds, those times the size, and meters.
type usage struct{ running, vcpu, egress int64 }

// life is what really happens to one name.
type life struct {
	Name
	history  []Change
	unsent   []Change // that the daemon hears of at sendAt
	sendAt   event.Time
	size     int64 // zero while it is stopped
	since    event.Time
	idle     event.Time // nothing happens to it until then
	ran      usage
	marks    []mark
	unproven int64 // microseconds before deaths that were never reported
	// A death that no event records leaves the same journal at a power cut as a sandbox that ran until then,
	// with its daemon down. So it may be charged for its last lease.
	unreaped time.Duration
	overpaid int64
	// Time between a boot and a sandbox's first evidence in it is free, and so is time after its last. A meter is no evidence.
	unseen   bool       // there has been no evidence in this boot
	evidence event.Time // its last take or resize
}

// mark is what had run by a time, in microseconds times the size.
type mark struct {
	at   event.Time
	vcpu int64
}

// world is a host on which things happen at random.
type world struct {
	*machine
	random *rand.Rand
	lives  []*life
	story  []string

	trusting bool // the tracker has no Alive
	stamps   bool // the daemon dates its changes with Now, so they have an uptime

	wholeSeconds bool // changes happen only at whole seconds, often several at once, and all have ids
	smallSteps   bool // a wrong clock is off by so little that it shows some times twice
	mayList      bool // a sandbox that has a guessed event may be billed for other times, though not for other meters
}

func (w *world) tell(what ...any) {
	w.story = append(w.story, fmt.Sprintln(append([]any{w.now.Sub(worldStart).Seconds()}, what...)...))
}

func (w *world) one(in int) bool { return w.random.IntN(in) == 0 }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(d.Microseconds())) * time.Microsecond
}

func (l *life) account(now event.Time) {
	if l.size != 0 && !l.unseen {
		l.ran.running += int64(now - l.since)
		l.ran.vcpu += int64(now-l.since) * l.size
	}
	l.since, l.marks = now, append(l.marks, mark{now, l.ran.vcpu})
}

// restore has a sandbox run again in a new boot, if it ran in the last.
func (l *life) restore(now event.Time) { l.since, l.unseen = now, true }

// see notes evidence that a sandbox runs.
func (l *life) see(now event.Time) {
	if l.unseen {
		l.since, l.unseen = now, false
	}
}

// outlive ends a boot whose journal last showed life at down. The time after that is charged only up to a take or resize.
func (l *life) outlive(down, now event.Time) {
	l.account(now)
	if free := int64(now - max(down, l.evidence)); l.size != 0 {
		l.ran.running, l.ran.vcpu = l.ran.running-free, l.ran.vcpu-free*l.size
	}
}

// seeRunning is for a moment at which the tracker must renew each sandbox that has had no evidence in this boot.
func (w *world) seeRunning() {
	for _, l := range w.lives {
		if w.toldItRuns(l.Name) {
			l.see(w.now)
		}
	}
}

// change makes something happen to a sandbox.
func (w *world) change(l *life, stop bool) {
	c := Change{Name: l.Name, At: w.wall().Std(), Size: Size{VCPUMilli: 1 + w.random.Int64N(9)}}
	if w.stamps {
		c.Uptime = w.uptime()
	}
	steps := []Step{Resize, Resize, Meter, Meter, Hibernate, End}
	if stop {
		steps = []Step{End}
	} else if l.size == 0 {
		steps = []Step{Start, Wake, Adopt}
	}
	c.Step = steps[w.random.IntN(len(steps))]
	l.account(w.now)
	if c.Step.Sizes() {
		l.size, l.evidence, l.unseen = c.VCPUMilli, w.now, false
	} else if c.Step.Stops() {
		l.size = 0
	}
	if w.wholeSeconds {
		w.lastID++
		c.ID = fmt.Sprint(w.lastID)
	}
	for range 2 {
		if !c.Step.Takes() {
			c = w.metered(c, 1+w.random.Int64N(100)/50) // so the two are often equal
			l.ran.egress += c.Meters["egress"]
		}
		w.tell(l.Sandbox, c.Step, c.VCPUMilli)
		l.history, l.unsent = append(l.history, c), append(l.unsent, c)
		if c.Step != Meter || !w.one(3) { // or else its sample has a second meter
			break
		}
	}
	l.sendAt = w.now
	if w.wrong == 0 && !c.Step.Takes() && w.one(4) {
		l.sendAt = w.now.Add(w.upTo(5 * time.Second))
	}
	l.idle = l.sendAt.Add(1100 * time.Millisecond) // billing takes what is closer for a race
}

// pass lets time go by, with the daemon at work if it is up.
func (w *world) pass(d time.Duration) {
	for ; d > 0; d -= worldTick {
		if w.wholeSeconds {
			w.advance(w.now.Window(worldTick).Add(worldTick).Sub(w.now))
		} else {
			w.advance(worldTick + w.upTo(time.Millisecond))
		}
		for _, l := range w.lives {
			switch {
			case w.now < l.idle || w.quiet:
			case !w.wholeSeconds && w.one(40):
				w.change(l, false)
			case w.wholeSeconds && w.now == w.now.Window(time.Second) && w.one(4):
				for range 1 + w.random.IntN(4) {
					w.change(l, false)
				}
			}
			if w.tracker != nil && w.now >= l.sendAt {
				for _, c := range l.unsent {
					w.record(c)
				}
				l.unsent = nil
			}
		}
		if w.tracker != nil {
			w.seeRunning()
			w.renew(func(name Name) bool {
				return w.trusting || slices.ContainsFunc(w.lives, func(l *life) bool { return l.Name == name && l.size != 0 })
			})
			w.send(w.random)
		}
	}
}

// settle lets the daemon save all that has happened.
func (w *world) settle() {
	w.quiet, w.failing = true, false
	w.pass(5200 * time.Millisecond)
	w.quiet = false
}

func (w *world) startDaemon() {
	w.startWith([]time.Duration{3 * time.Second, 3 * time.Second, 4 * time.Second, 12 * time.Second}[w.random.IntN(4)])
}

func (w *world) startWith(lease time.Duration) {
	var history []Change
	for _, l := range w.lives {
		history, l.unsent = append(history, l.history...), nil
	}
	w.tell("the daemon starts, with a lease of", lease)
	w.track(lease, history)
	w.seeRunning()
	for w.failing = w.one(3); !w.send(w.random); {
		w.failing = false
	}
	w.failing = false
}

func (w *world) wrongClock() time.Duration {
	if w.smallSteps {
		return []time.Duration{-30 * time.Second, 30 * time.Second}[w.random.IntN(2)]
	}
	return []time.Duration{-time.Hour, -10 * time.Minute, 10 * time.Minute, time.Hour}[w.random.IntN(4)] + w.upTo(time.Minute)
}

// trouble does one thing to the host.
func (w *world) trouble() {
	l := w.lives[w.random.IntN(len(w.lives))]
	switch w.random.IntN(8) {
	case 0:
		w.tell("the daemon dies")
		w.tracker = nil
		w.pass(w.upTo(15 * time.Second))
		w.startDaemon()
	case 1:
		w.tell("the journal fails")
		w.failing = true
		w.pass(w.upTo(15 * time.Second))
		if w.failing = false; w.one(2) {
			w.startDaemon()
		}
	case 2:
		w.settle()
		w.wrong = w.wrongClock()
		w.tell("the clock is off by", w.wrong)
		w.pass(w.upTo(15 * time.Second))
		if w.one(2) {
			w.startDaemon()
			w.pass(w.upTo(5 * time.Second))
		}
		w.tell("the clock is right")
		w.wrong = 0
	case 3:
		w.reboot()
	case 4:
		if saved := l.history[:len(l.history)-len(l.unsent)]; len(saved) > 0 {
			c := saved[w.random.IntN(len(saved))]
			w.tell("given again:", c.Sandbox, c.Step, c.At.Sub(worldStart.Std()))
			w.record(c)
		}
	case 5:
		if w.settle(); l.size != 0 {
			w.tell(l.Sandbox, "dies unreported")
			l.account(w.now)
			l.unproven += (w.lease/3 + 2*worldTick).Microseconds()
			l.unreaped = w.lease
			l.size, l.history, l.idle = 0, nil, w.now.Add(4*time.Second+3*worldTick)
			w.settle()
		}
	case 6:
		if w.settle(); l.size == 0 && len(l.history) > 0 {
			take := l.history[0]
			w.tell(l.Sandbox, "is forgotten, and its first change is given again")
			l.history = nil
			w.startDaemon()
			w.record(take)
		}
	case 7:
		w.settle()
		w.wrong = w.wrongClock()
		w.tell("the journal fails for all the time that the clock is off by", w.wrong)
		w.failing, w.refusing = true, true
		w.pass(w.upTo(15 * time.Second))
		w.failing, w.refusing, w.wrong = false, false, 0
		w.settle()
	}
}

// reboot cuts the power, perhaps with the daemon down. What ran is restored when the daemon starts.
func (w *world) reboot() {
	if w.one(2) {
		w.tell("the daemon dies")
		w.tracker = nil
		w.pass(w.upTo(10 * time.Second))
	}
	w.cutPower(15*time.Second + w.upTo(time.Minute))
}

func (w *world) cutPower(outage time.Duration) {
	w.tell("the power is cut")
	listed := w.Running().Sandboxes
	for _, l := range w.lives {
		l.account(w.now)
		if slices.ContainsFunc(listed, func(s Sandbox) bool { return s.Name == l.Name }) && len(l.history) == len(l.unsent) {
			l.overpaid += l.unreaped.Microseconds()
		}
	}
	w.tracker = nil
	for slices.ContainsFunc(w.lives, func(l *life) bool { return l.twoReadings(w.now.Add(outage + w.bootsWrong)) }) {
		outage += time.Second
	}
	w.powerCycle(outage)
	for _, l := range w.lives {
		l.restore(w.now)
		l.idle = w.now.Add(1100 * time.Millisecond)
	}
	w.startDaemon()
}

// twoReadings reports whether a sandbox's last change is unsaved, and has a time that a new boot's clock has shown again by
// the time that it shows wall. Nothing then says on which side of the outage it happened.
func (l *life) twoReadings(wall event.Time) bool {
	if len(l.unsent) == 0 {
		return false
	}
	ago := wall.Sub(event.TimeOf(l.unsent[len(l.unsent)-1].At))
	return -producer.DefaultMaxSkew <= ago && ago <= bootTime+producer.DefaultMaxSkew
}

// isolation cuts the host off while other things happen, or boots it with a wrong clock.
func (w *world) isolation() {
	w.settle()
	w.tell("the host is cut off")
	w.cutOff = true
	switch w.pass(w.upTo(5 * time.Second)); w.random.IntN(3) {
	case 0:
		w.trouble()
	case 1:
		w.tell("the agent restarts")
		w.restartJournal()
	case 2:
		w.settle()
		w.cutOff, w.quiet = w.one(2), true
		w.bootsWrong = w.wrongClock()
		w.tell("the next boot is off by", w.bootsWrong, "and cut off:", w.cutOff)
		w.reboot()
		w.quiet = false
		w.pass(w.upTo(10 * time.Second))
		w.tell("the clock is right")
		w.wrong, w.bootsWrong = 0, 0
	}
	w.pass(w.upTo(5 * time.Second))
	w.tell("the host is back")
	w.cutOff = false
}

// mixedTrouble has troubles one after another.
func (w *world) mixedTrouble() {
	for range 8 {
		w.pass(w.upTo(6 * time.Second))
		w.trouble()
	}
	for range 2 {
		w.isolation()
	}
}

func runWorld(t *testing.T, seed uint64, plot func(*world)) {
	w := &world{machine: newMachine(t), random: rand.New(rand.NewPCG(seed, 1))}
	for _, name := range []string{"a", "b", "c"} {
		w.lives = append(w.lives, &life{Name: Name{Tenant: "Zoë", Sandbox: name}})
	}
	w.startDaemon()
	plot(w)
	w.settle()
	for _, l := range w.lives {
		if l.size != 0 {
			w.change(l, true)
		}
	}
	w.settle()
	w.startDaemon()
	saved := w.savedOnce()
	if w.startDaemon(); w.savedOnce() != saved || len(w.journal.Running().Sandboxes) > 0 {
		t.Errorf("seed %d: a restart changed %s to %s, or left %v running", seed, saved, w.savedOnce(), w.journal.Running().Sandboxes)
	}
	for _, l := range w.lives {
		events := w.events(l.Name)
		got := billOf(events)
		less := usage{l.ran.running - got.running, l.ran.vcpu - got.vcpu, l.ran.egress - got.egress}
		if w.mayList && isListed(events) && less != (usage{}) && less.egress == 0 {
			t.Logf("%s is listed, and billed %+v less than it ran", l.Sandbox, less)
			continue
		}
		if less.running < -l.overpaid || less.running > l.unproven || less.vcpu < -9*l.overpaid || less.vcpu > 9*l.unproven || less.egress != 0 {
			t.Fatalf("seed %d: %s is billed %+v, and ran %+v; they part %s\n%s%s", seed, l.Sandbox, got, l.ran, l.parting(events), strings.Join(w.story, ""), describe(events))
		}
	}
}

// savedOnce counts the saved events that are not notes or renews, which a restart may say again, and gives the bills.
func (w *world) savedOnce() (text string) {
	for _, l := range w.lives {
		events := w.events(l.Name)
		text += fmt.Sprint(billOf(events), len(slices.DeleteFunc(events, func(e naive.Event) bool { return e.Type == event.Note || e.Type == event.Renew && e.ID == "" })))
	}
	return text
}

func billOf(events []naive.Event) (u usage) {
	for _, c := range naive.Rules(events).Covers {
		u.running += int64(c.To - c.From)
		u.vcpu += int64(c.To-c.From) * c.VCPUMilli
	}
	for _, e := range events {
		u.egress += valueOf(&e.Event, "egress")
	}
	return u
}

// parting says where a bill first differs from what ran.
func (l *life) parting(events []naive.Event) string {
	covers, from := naive.Rules(events).Covers, worldStart
	for _, m := range l.marks {
		for _, c := range covers {
			m.vcpu -= int64(max(min(c.To, m.at)-c.From, 0)) * c.VCPUMilli
		}
		if m.vcpu != 0 {
			return fmt.Sprint("between ", from.Sub(worldStart).Seconds(), " and ", m.at.Sub(worldStart).Seconds())
		}
		from = m.at
	}
	return "at the end"
}

func valueOf(e *event.Event, name string) int64 {
	if i := slices.IndexFunc(e.Values, func(v event.Value) bool { return v.Name == name }); i >= 0 {
		return e.Values[i].Amount
	}
	return 0
}

func describe(events []naive.Event) (text string) {
	for _, e := range events {
		kind := e.Type.String()
		if e.Type == event.Note {
			kind = e.Note.String()
		}
		text += fmt.Sprintf("%s%.3s %v x%d [%.2s], ", kind, " "+e.Change, e.Place().Sub(worldStart).Seconds(), valueOf(&e.Event, event.VCPUMilli), e.Boot)
	}
	return text
}

// The bills are exact to the microsecond. TRACKER_SEEDS=N tries more seeds.
func TestATrackerBillsWhatRanThroughAnyTrouble(t *testing.T) { runSeeds(t, (*world).mixedTrouble) }

func TestBug3000ATrackerBillsChangesOfOneSecondThroughAnyTrouble(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.wholeSeconds = true
		w.mixedTrouble()
	})
}

// These seeds have a start that a fast clock dated while the journal failed, and that a later history gives again.
func TestBug740AStartThatAnUnseenClockDatedDoesNotEndItsOwnRun(t *testing.T) {
	for _, seed := range []uint64{18, 20, 387} {
		runWorld(t, seed, func(w *world) {
			w.smallSteps = true
			w.mixedTrouble()
		})
	}
}

func runSeeds(t *testing.T, plot func(*world)) {
	t.Parallel()
	seeds, _ := strconv.Atoi(os.Getenv("TRACKER_SEEDS"))
	for seed := range uint64(cmp.Or(seeds, testkit.Seeds(200))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runWorld(t, seed, plot)
		})
	}
}

// quietWorld has one sandbox, to which nothing happens unless the test says so.
func quietWorld(t *testing.T) (*world, *life) {
	l := &life{Name: Name{Tenant: "t", Sandbox: "a"}}
	w := &world{machine: newMachine(t), random: rand.New(rand.NewPCG(0, 1)), lives: []*life{l}}
	w.quiet = true
	w.startWith(3 * time.Second)
	return w, l
}

func (l *life) misbilled(events []naive.Event) error {
	if got := billOf(events); got.running != l.ran.running {
		return fmt.Errorf("%d µs are billed as %d", l.ran.running, got.running)
	}
	return nil
}
