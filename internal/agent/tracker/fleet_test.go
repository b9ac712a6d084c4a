package tracker_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/biller/billing/billingtest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	tick     = 200 * time.Millisecond
	maxLease = 12 * time.Second
	// markAge is how far a journal's last sign of life on its disk can be behind a power cut.
	markAge = 1500 * time.Millisecond
)

// fleet is a few hosts to which things happen at random, and the truth about their sandboxes.
type fleet struct {
	random  *rand.Rand
	now     event.Time
	hosts   []*daemon
	lives   []*life
	story   []string
	bug     bug
	lastID  int
	refusal error // the first by a journal or a start, of which a sound fleet has none

	appendOf map[savePlace]int // the events of one append have one number

	// What the seed allows. Disorder under a wrong clock cannot be undone, so a history never has both.
	wrongClocks, disorder, images bool
	sharedTimes                   bool          // meters come in groups of one time
	wholeSeconds                  bool          // changes happen only at whole seconds, often several at once, and all have ids
	lateness                      int           // a daemon hears of one change in so many ticks
	spacing                       time.Duration // the least time between two changes of a sandbox
}

func pick[T any](f *fleet, choices ...T) T { return choices[f.random.IntN(len(choices))] }

func (f *fleet) one(in int) bool { return f.random.IntN(in) == 0 }

func (f *fleet) upTo(d time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(d.Microseconds())) * time.Microsecond
}

func (f *fleet) since(t event.Time) float64 { return t.Sub(billingtest.Start).Seconds() }

func (f *fleet) tell(what ...any) {
	f.story = append(f.story, fmt.Sprintln(append([]any{f.since(f.now)}, what...)...))
}

func (f *fleet) lifeOf(name tracker.Name) *life { return f.lives[name.Sandbox[0]-'a'] }

func newFleet(seed uint64, planted bug) *fleet {
	f := &fleet{random: rand.New(rand.NewPCG(seed, 1)), now: billingtest.Start.Add(time.Second), bug: planted, appendOf: map[savePlace]int{}}
	f.wrongClocks, f.images = f.one(3), f.one(3)
	f.sharedTimes = seed >= firstSharedTimesSeed
	f.lateness = pick(f, 2, 5, 20)
	f.wholeSeconds = seed >= firstWholeSecondsSeed
	f.disorder = !f.wrongClocks && !f.wholeSeconds && f.one(2) // nothing could put changes of one time back in order
	for _, name := range []string{"a", "b", "c"} {
		f.lives = append(f.lives, &life{Name: tracker.Name{Tenant: "tenant " + name, Sandbox: name}, egress: map[event.Time]int64{}})
	}
	for i := range pick(f, 1, 2, 2, 3) {
		d := &daemon{machine: newMachine(f, fmt.Sprint("h", i)), asks: f.one(2), pushes: f.one(3), stated: map[tracker.Name]event.Time{}, leases: map[tracker.Name]time.Duration{}}
		f.hosts = append(f.hosts, d)
		d.start()
	}
	if len(f.hosts) > 1 { // the rules allow for a second of skew between hosts
		f.spacing = 1100 * time.Millisecond
	}
	return f
}

// step lets one tick pass. With trouble, things may also happen.
func (f *fleet) step(trouble bool) {
	before := f.now
	f.now = f.now.Add(tick + f.upTo(time.Millisecond))
	onTheSecond := f.wholeSeconds && f.now.Window(time.Second) > before
	if onTheSecond {
		f.now = f.now.Window(time.Second)
	}
	for _, d := range f.hosts {
		if d.away != event.Unset && f.now >= d.away {
			f.comeBack(d)
		}
		if d.away == event.Unset {
			d.tend()
		}
	}
	for _, l := range f.lives {
		switch {
		case !trouble || f.now < l.changed.Add(f.spacing):
		case !f.wholeSeconds && f.one(25):
			f.change(l)
		case onTheSecond && f.one(5):
			f.changeAtOnce(l)
		}
	}
	f.now = f.now.Add(2 * time.Millisecond) // a daemon asks after a change, and not at its very moment
	for _, d := range f.hosts {
		if d.away != event.Unset {
			continue
		}
		if d.core != nil {
			d.work()
		}
		if f.wholeSeconds {
			d.tendNeighbour()
		}
		f.noteEvidence(d)
		if trouble {
			f.gossip(d)
		}
		if trouble && f.one(15) {
			f.trouble(d)
		}
	}
}

// happen makes a change on a host. Its daemon hears of it at once or later.
func (f *fleet) happen(l *life, d *daemon, step tracker.Step) {
	at := d.moment()
	c := tracker.Change{Name: l.Name, Step: step, At: at.Time.Std()}
	if f.wrongClocks || f.one(2) {
		c.Uptime = at.Uptime
	}
	if !step.Takes() {
		c.Meters = map[string]int64{"egress": 1 + f.random.Int64N(100)}
		c.ID, c.Dimensions = fmt.Sprint(f.now, step), map[string]string{}
		l.egress[f.now] += c.Meters["egress"]
	}
	if f.wholeSeconds {
		f.lastID++
		c.ID = fmt.Sprint(f.lastID)
	}
	switch {
	case step.Sizes():
		c.VCPUMilli = 1 + f.random.Int64N(9)
		c.MemoryMiB = 1 + int64(f.now)%997 // varies apart from the vCPUs
		l.become(d, c.Size, f.now)
	case step.Stops():
		l.become(nil, tracker.Size{}, f.now)
	}
	if step == tracker.Adopt || step == tracker.Wake {
		d.excuseDeathOf(l, f.now) // with no note of the death, the take may follow an aborted move, or a hibernate that another copy saved
	}
	l.changed = f.now
	f.tell(d.name, l.Sandbox, step, c.VCPUMilli)
	r := &report{Change: c, happened: f.now}
	if d.reports = append(d.reports, r); len(d.unheard()) == 1 && f.one(2) {
		d.hear(r)
	}
	if f.sharedTimes && step == tracker.Meter {
		f.meterAgain(l, d, c)
	}
}

// change makes something happen to a sandbox, if the hosts that this needs are up.
func (f *fleet) change(l *life) {
	from, to := l.host, pick(f, f.hosts...)
	switch {
	case from == nil && to.away == event.Unset && !l.vanished(f.now):
		step := tracker.Start
		if l.paused {
			step = tracker.Wake
		}
		f.happen(l, to, step)
	case from == nil || from.away != event.Unset:
	case to != from && to.away == event.Unset && f.one(3):
		f.happen(l, from, tracker.End)
		f.happen(l, to, tracker.Adopt)
	default:
		step := pick(f, tracker.Resize, tracker.Resize, tracker.Meter, tracker.Meter, tracker.Hibernate, tracker.End)
		l.paused = step == tracker.Hibernate
		f.happen(l, from, step)
	}
}

// gossip has a daemon hear of an earlier change, give one again, or forget a sandbox that has stopped.
func (f *fleet) gossip(d *daemon) {
	switch unheard := d.unheard(); {
	case len(unheard) > 0 && f.disorder && f.one(f.lateness):
		d.hear(pick(f, unheard...))
	case len(unheard) > 0 && f.one(f.lateness):
		d.hear(unheard[0])
	case len(d.reports) > 0 && d.core != nil && d.started && f.one(40):
		if r := pick(f, d.reports...); r.heard {
			d.hear(r)
		}
	case len(d.forgotten) > 0 && d.core != nil && d.started && f.one(40):
		c := pick(f, d.forgotten...)
		f.tell(d.name, "gives again", c.Sandbox, c.Step, "from", f.since(event.TimeOf(c.At)))
		d.observe()
		d.core.Record(&c)
	case f.one(30):
		if l := pick(f, f.lives...); l.host != d && d.settled(l.Name) {
			f.tell(d.name, "forgets", l.Sandbox)
			for _, r := range d.reports {
				if r.Name == l.Name && !f.images { // an image cannot tell a change that it never had from a new one
					d.forgotten = append(d.forgotten, r.Change)
				}
			}
			d.forget(l.Name)
		}
	}
}

// trouble does one thing to a host.
func (f *fleet) trouble(d *daemon) {
	if d.core == nil && f.one(2) {
		d.start()
		return
	}
	switch f.random.IntN(14) {
	case 0:
		f.tell(d.name, "is killed")
		d.core = nil
	case 1:
		d.start()
		d.appends = f.random.IntN(2) * (1 + f.random.IntN(5))
	case 2, 3:
		d.failing = !d.failing && f.one(2)
		f.tell(d.name, "has a journal that fails:", d.failing)
	case 4, 5:
		d.cutOff = !d.cutOff && f.one(2)
		f.tell(d.name, "is cut off:", d.cutOff)
	case 6:
		f.powerOff(d)
	case 7:
		f.tell(d.name, "is suspended")
		d.journal.NoteAlive(d.clocks()) // the time after the journal's last look is free
		f.stand(d, 2*time.Second+f.upTo(20*time.Second))
	case 8, 9:
		if f.wrongClocks {
			f.setClock(d, f.clockError(d.wrong == 0))
		}
	case 10:
		f.vanish(d, pick(f, f.lives...))
	case 11, 12:
		if f.images && d.image == nil && d.original == nil && !d.cutOff {
			f.tell(d.name, "has an image made")
			d.image, d.shared, d.imageBoot = d.disk.Snapshot(), d.journal.Saved().Seq, d.moment().Uptime.BootID
		}
	}
}

func (f *fleet) setClock(d *daemon, wrong time.Duration) {
	f.tell(d.name, "has a clock that is off by", wrong)
	for _, l := range f.lives {
		if l.host == d && wrong > d.wrong {
			l.beginBoot(f.now.Add(-tick))
		}
	}
	if wrong > d.wrong {
		d.excuseDeaths()
	}
	d.wrong = wrong
}

func (f *fleet) clockError(isWrong bool) time.Duration {
	if !isWrong {
		return 0
	}
	return pick(f, -time.Hour, -10*time.Minute, -40*time.Second, 20*time.Second, 10*time.Minute, time.Hour) + f.upTo(10*time.Second)
}

// vanish is a death that nobody dates. The daemon leaves the sandbox out of its history, and any tracker that is up learns of it by asking.
func (f *fleet) vanish(d *daemon, l *life) {
	if l.host != d || !d.settled(l.Name) || !d.asks && d.core != nil {
		return
	}
	f.tell(d.name, l.Sandbox, "dies unreported")
	l.excuse(afterEvidence, l.evidence, f.now)
	d.deaths = append(d.deaths, death{life: l, at: f.now, lease: d.leases[l.Name]})
	if l.unseen != event.Unset && d.imaged != event.Unset { // the image does not list it, so the original's last event has its lease
		l.excuse(undatedDeath, d.imaged, d.imaged.Add(maxLease))
	}
	l.become(nil, tracker.Size{}, f.now)
	l.changed, l.died, l.paused = f.now, f.now, false
	d.forget(l.Name)
}

// powerOff shuts a host down, cuts its power, or replaces its disk by the image.
func (f *fleet) powerOff(d *daemon) {
	if d.unchecked && f.wrongClocks { // no journal could tell when a boot was whose clock nobody ever checked
		return
	}
	// Nor could an image date a change by a wrong clock of a boot that it never saw.
	undatable := func(r *report) bool {
		return !r.confirmed && r.Uptime.BootID != d.imageBoot && event.TimeOf(r.At) != r.happened
	}
	restores, cut := d.image != nil && !d.cutOff && !slices.ContainsFunc(d.reports, undatable), f.one(3)
	f.tell(d.name, "goes down; its image is restored:", restores, "; its power is cut:", cut)
	for _, l := range f.lives {
		if restores { // the image knows nothing of what its original had yet to say, nor of its suspensions
			l.excused = append(l.excused, span{from: d.stated[l.Name], to: f.now, limit: afterEvidence, host: d})
			d.excuseDeathOf(l, event.MaxTime) // the image may not list it, or may take its own moment for a power cut
		} else if l.host == d && cut && f.now.Sub(d.listedNone) < markAge { // a journal that lists nothing writes no signs of life
			l.excuse(afterEvidence, l.evidence, f.now)
		} else if l.host == d && cut {
			l.excuse(afterEvidence, max(l.evidence, f.now.Add(-markAge)), f.now)
		}
	}
	switch {
	case restores:
		d.original, d.disk, d.image = d.journal, d.image, nil
		d.imaged = f.now
	case cut:
		d.disk.Crash()
	default:
		d.journal.NoteAlive(d.clocks())
		testkit.OK(d.journal.Close())
	}
	d.core, d.neighbour, d.failing, d.isOff = nil, nil, false, true
	f.stand(d, 10*time.Second+f.upTo(20*time.Second))
}

// stand stops a host and its sandboxes for a while.
func (f *fleet) stand(d *daemon, length time.Duration) {
	d.excuseDeaths()
	d.away, d.left = f.now.Add(length), f.now
	for _, l := range f.lives {
		if l.host == d {
			l.pause(f.now)
		}
	}
}

// comeBack resumes or boots a host. Its sandboxes run again at once.
func (f *fleet) comeBack(d *daemon) {
	for _, l := range f.lives {
		if l.host == d {
			l.resume(f.now, d.isOff)
		}
	}
	if d.away, d.nextReport = event.Unset, 0; !d.isOff {
		d.suspended += f.now.Sub(d.left)
		return
	}
	d.isOff, d.unchecked, d.suspended, d.booted = false, true, 0, f.now.Add(-3*time.Second)
	d.wrong = f.clockError(f.wrongClocks && f.one(2))
	f.tell(d.name, "boots, with a clock that is off by", d.wrong)
	if d.open(); f.one(2) {
		d.start()
	}
}

// noteEvidence notes how far a tracker that is at work must have proved each sandbox that it runs.
func (f *fleet) noteEvidence(d *daemon) {
	if d.idle() && d.original == nil && d.image == nil {
		d.deaths = slices.DeleteFunc(d.deaths, func(dead death) bool { return dead.noticed })
	}
	for _, l := range f.lives {
		if !d.idle() || !d.settled(l.Name) {
			continue
		}
		if d.stated[l.Name] = f.now; l.host == d {
			l.prove(f.now, d.lease/3+2*tick)
			d.stated[l.Name] = l.evidence
			if d.image == nil && l.evidence > d.began {
				d.leases[l.Name] = d.lease
			}
		}
	}
}

// play generates a history, brings every host back, and ends every sandbox.
func (f *fleet) play() {
	for range 300 + f.random.IntN(500) {
		f.step(true)
	}
	for _, d := range f.hosts {
		for d.away != event.Unset {
			f.step(false)
		}
		if d.failing, d.cutOff, d.appends = false, false, 0; d.core == nil {
			d.start()
		}
	}
	for range 10 {
		f.step(false)
	}
	for _, l := range f.lives {
		if l.host != nil {
			f.happen(l, l.host, tracker.End)
		}
	}
	for range 2 + maxLease/tick {
		for _, d := range f.hosts {
			for _, r := range d.unheard() {
				d.hear(r)
			}
		}
		f.step(false)
	}
}
