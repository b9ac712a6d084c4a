package main

// Sandboxes that live as real ones do. Each keeps what it really did, by true time, beside what its daemons said.

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxSkew     = second / 10 // of a daemon's clock, either way
	leaseMargin = second / 2  // a renew with less of its lease left may be seen as late
	drainLimit  = 6 * time.Second
)

// How a sandbox's daemons date its events: the rows of "Choosing the time", and a clock that is a little off.
const (
	byClock       = "own clock"
	bySkewedClock = "skewed clock"
	byStamp       = "stamps"
	byHold        = "holds"
)

// fleet runs sandboxes on the daemons of every cell.
type fleet struct {
	lab     *lab
	daemons atomic.Pointer[[]*daemon] // those that may take a sandbox
	living  context.Context           // once it ends, each sandbox is stopped
	trying  context.Context           // once it ends, daemons give up
}

// useCells places sandboxes only in these cells from now on.
func (f *fleet) useCells(cells ...*cell) {
	var daemons []*daemon
	for _, c := range cells {
		for _, h := range c.hosts {
			daemons = append(daemons, h.daemon)
		}
	}
	f.daemons.Store(&daemons)
}

// startLives keeps count sandboxes going, and gives the function that ends them and waits for their reports.
func (l *lab) startLives(count int) (stop func()) {
	f := &fleet{lab: l}
	f.useCells(l.cells...)
	l.lives = f
	var stopLiving, stopTrying context.CancelFunc
	f.living, stopLiving = context.WithCancel(l.ctx)
	f.trying, stopTrying = context.WithCancel(l.ctx)
	var slots, tellers sync.WaitGroup
	for slot := range count {
		rng := rand.New(rand.NewPCG(l.Seed, uint64(slot)+1<<32))
		slots.Go(func() {
			for serial := 0; f.living.Err() == nil; serial++ {
				s := f.newSandbox(rng, fmt.Sprintf("t%d-%d", slot, serial))
				s.liveAndReturn()
				tellers.Go(s.tell)
			}
		})
	}
	return sync.OnceFunc(func() {
		stopLiving()
		defer time.AfterFunc(drainLimit, stopTrying).Stop()
		slots.Wait()
		tellers.Wait()
		stopTrying()
	})
}

// sandbox is one name, of a tenant that has no other, so that the tenant's bills are this sandbox's.
type sandbox struct {
	*fleet
	rng     *rand.Rand
	story   story
	dating  string
	terse   bool // a wake or an adopt within a cell leaves out the size and the lease
	wordy   bool // every renew gives them
	skews   map[*daemon]micros
	spoke   map[*daemon]micros // when each last took or stopped it
	reports sync.WaitGroup

	lease  micros // 0 for none
	vcpu   int64
	on     *daemon // nil while it does not run
	uptime *uptime // of that machine, when it started there
	since  micros  // up to when its usage is in the story
	heard  micros  // when its host last said that it runs
	dated  micros  // the time that its last event was given
}

func (f *fleet) newSandbox(rng *rand.Rand, tenant string) *sandbox {
	s := &sandbox{fleet: f, rng: rng, story: story{Tenant: tenant}, terse: rng.IntN(3) == 0, wordy: rng.IntN(4) == 0, skews: map[*daemon]micros{}, spoke: map[*daemon]micros{}}
	s.dating = pick(rng, byClock, byClock, bySkewedClock, byStamp, byStamp, byHold)
	if s.dating == bySkewedClock {
		for _, d := range *f.daemons.Load() {
			s.skews[d] = micros(rng.Int64N(int64(2*maxSkew))) - maxSkew
		}
	}
	return s
}

func (s *sandbox) memory() int64 { return 64 + 2*s.vcpu }

// tell records the story, once its daemons have said all that they will.
func (s *sandbox) tell() {
	s.reports.Wait()
	s.lab.rec.add(line{Sent: now(), Story: &s.story})
}

func (s *sandbox) did(what string) {
	if !slices.Contains(s.story.Did, what) {
		s.story.Did = append(s.story.Did, what)
	}
}

// excuse notes why the events cannot tell the truth.
func (s *sandbox) excuse(why string) { s.story.Excuse = cmp.Or(s.story.Excuse, why) }

// account adds what has run up to at.
func (s *sandbox) account(at micros) {
	if s.on != nil && at > s.since {
		ran := int64(at - s.since)
		s.story.Running += ran
		s.story.VCPU += ran * s.vcpu
		s.story.Memory += ran * s.memory()
		s.story.LargestVCPU, s.story.LargestMemory = max(s.story.LargestVCPU, s.vcpu), max(s.story.LargestMemory, s.memory())
		if s.lease > 0 && at-s.heard > s.lease-leaseMargin {
			s.excuse("did not renew in time")
		}
	}
	s.since = at
}

// runOn makes d the host that runs the sandbox from at, or with nil, none.
func (s *sandbox) runOn(d *daemon, at micros) {
	s.account(at)
	if s.on, s.heard = d, at; d != nil {
		s.uptime, _ = d.state()
	}
}

// saying is what an event means to its sandbox.
type saying struct {
	kind  string
	terms bool   // give the size and the lease
	at    micros // when it happened, if that was not now
	dated micros // and the time to give for it, if that is not at
}

// say has d report an event, and gives its true time. The report goes on in the background.
func (s *sandbox) say(d *daemon, what saying) micros {
	token := fmt.Sprintf("%s.%d", s.story.Tenant, len(s.story.Acts))
	e := usage{ID: token, Type: what.kind, Tenant: s.story.Tenant, Sandbox: "sb", Values: s.values(what), Labels: map[string]string{tokenLabel: token}}
	a := &act{Token: token, At: cmp.Or(what.at, now()), Edge: what.kind != "renew" || what.terms}
	s.story.Acts = append(s.story.Acts, a)
	if what.kind != "renew" {
		s.spoke[d] = a.At
	}
	r := &report{appendCall: appendCall{Host: d.host.host, Events: []usage{e}}, stillHeld: func() bool { return false }}
	r.trueTime = cmp.Or(what.dated, a.At+s.skews[d])
	r.Events[0].Time, a.Earliest, a.Latest = r.trueTime, r.trueTime, r.trueTime
	var dawdle time.Duration
	switch {
	case what.at != 0:
	case s.dating == byStamp:
		r.Events[0].Time = 0
	case s.dating == byHold && a.Edge:
		if d.hold(r); r.HoldTime != 0 {
			a.Latest, dawdle = now(), time.Duration(s.rng.IntN(1500))*time.Millisecond
		}
	}
	s.dated = cmp.Or(r.HoldTime, r.trueTime)
	stamped := r.Events[0].Time == 0 && r.HoldTime == 0
	s.reports.Go(func() {
		if dawdle > 0 || what.at != 0 {
			rest(s.trying, dawdle)
			d.awaitUp(s.trying)
		}
		if stampedBy := d.deliver(s.trying, r); stamped {
			a.Latest = stampedBy
		}
	})
	return a.At
}

func (s *sandbox) values(what saying) map[string]integer {
	values := map[string]integer{}
	set := func(name string, amount int64) { values[name] = integer(strconv.FormatInt(amount, 10)) }
	if what.terms || what.kind == "renew" && s.wordy {
		set("vcpu_milli", s.vcpu)
		set("memory_mib", s.memory())
		if s.lease > 0 {
			set("lease_ms", int64(s.lease/1000))
		}
	}
	if s.rng.IntN(3) == 0 {
		egress := s.rng.Int64N(1 << 30)
		set("egress_bytes", egress)
		s.story.Egress += egress
	}
	return values
}

// place picks a host whose daemon is up, other than not. Most stay in the cell of near.
func (s *sandbox) place(near, not *daemon) *daemon {
	anywhere := near == nil || s.rng.IntN(4) == 0
	for {
		daemons := *s.daemons.Load()
		anywhere = anywhere || !slices.Contains(daemons, near)
		d := pick(s.rng, daemons...)
		if _, up := d.state(); d != not && (up || s.trying.Err() != nil) && (anywhere || d.host.cell == near.host.cell) {
			return d
		}
		rest(s.trying, time.Millisecond)
	}
}

// take has d wake or adopt the sandbox from the host that last ran it.
func (s *sandbox) take(kind string, d, from *daemon) micros {
	if d.host.cell != from.host.cell {
		s.did(kind + " in another cell")
	}
	return s.say(d, saying{kind: kind, terms: !s.terse || d.host.cell != from.host.cell})
}

// liveAndReturn lives once, and sometimes again under the same name.
func (s *sandbox) liveAndReturn() {
	s.did("dated by " + s.dating)
	for s.live(); s.story.Excuse == "" && s.rng.IntN(3) == 0 && rest(s.living, s.pause(0.3, 1.5, 3)); s.live() {
		s.did("reused name")
	}
}

func (s *sandbox) pause(seconds ...float64) time.Duration {
	return time.Duration(pick(s.rng, seconds...) * float64(time.Second))
}

func (s *sandbox) live() {
	s.lease, s.vcpu = pick(s.rng, 0, 5*second, 30*second), pick[int64](s.rng, 250, 1000, 2000, 16000)
	if s.lease == 0 {
		s.did("no lease")
	}
	first := s.place(nil, nil)
	s.runOn(first, s.say(first, saying{kind: "claim", terms: true}))
	for steps := s.rng.IntN(7); s.idle(s.pause(0.3, 0.7, 1.2, 2.5)); steps-- {
		if steps == 0 || s.living.Err() != nil {
			s.end()
			return
		}
		s.step()
	}
}

// idle lets the sandbox run, until its daemon can act again. It reports whether the sandbox has survived that.
func (s *sandbox) idle(length time.Duration) bool {
	select {
	case <-s.uptime.ended:
		return s.dieWithHost()
	case <-time.After(length):
	}
	for crashed := false; ; crashed = true {
		_, up := s.on.state()
		if s.hostFailed() {
			return s.dieWithHost()
		}
		if crashed {
			s.catchUp()
		}
		if up || !rest(s.trying, 200*time.Millisecond) {
			return true
		}
		if s.did("outlived its daemon"); s.rng.IntN(12) == 0 && !s.hostFailed() {
			s.catchUp()
			s.runOn(nil, s.say(s.on, saying{kind: "reap", at: now()}))
			return false
		}
	}
}

// catchUp has the daemon send, once it is back, the renews that it missed.
func (s *sandbox) catchUp() {
	for s.lease > 0 && s.heard+s.lease/3 < now() {
		at := s.say(s.on, saying{kind: "renew", at: s.heard + s.lease/3})
		s.account(max(at, s.since))
		s.heard = at
	}
}

func (s *sandbox) hostFailed() bool {
	select {
	case <-s.uptime.ended:
		return true
	default:
		return false
	}
}

// dieWithHost ends the sandbox when its machine failed. The daemon reaps it once it is back, at last_alive.
// It reports whether another host has started the sandbox again.
func (s *sandbox) dieWithHost() bool {
	s.did("died with its host")
	dead, past := s.on, s.uptime
	ended := max(past.endedAt, s.since)
	s.runOn(nil, ended)
	select {
	case <-past.reviewed:
	case <-s.trying.Done():
		s.excuse("not ended by its host")
		return false
	}
	dated := max(cmp.Or(past.lastAlive, ended), s.dated+second/100, s.heard+s.skews[dead]+second/100)
	s.say(dead, saying{kind: "reap", at: ended, dated: dated})
	if s.rng.IntN(2) == 0 {
		return false
	}
	rest(s.living, s.pause(0.3, 1.5))
	next := s.place(dead, nil)
	s.runOn(next, s.take("adopt", next, dead))
	return s.idle(s.pause(0.3, 1.2))
}

func (s *sandbox) renew() {
	at := s.say(s.on, saying{kind: "renew"})
	s.account(at)
	s.heard = at
}

// overlap lets two copies run for a moment, and then has one host reap its copy.
func (s *sandbox) overlap(drops *daemon) {
	rest(s.trying, s.pause(0.05, 0.3, 1.3))
	s.say(drops, saying{kind: "reap"})
	if s.hostFailed() {
		s.excuse("died while a copy ran")
	}
}

func (s *sandbox) step() {
	here := s.on
	other := s.place(here, here)
	switch what := pick(s.rng, "renew", "renew", "renew", "resize", "resize", "migration", "migration", "aborted migration", "dropped copy", "takeover", "hibernation", "hibernation", "repeated claim", "silence"); what {
	case "renew":
		s.renew()
	case "resize":
		s.did(what)
		at := now()
		s.account(at)
		s.vcpu = pick[int64](s.rng, 250, 1000, 2000, 16000)
		s.say(here, saying{kind: "renew", terms: true})
		s.story.Acts[len(s.story.Acts)-1].At, s.heard = at, at
	case "migration":
		s.did(what)
		s.runOn(other, s.take("adopt", other, here))
		s.overlap(here)
	case "aborted migration":
		s.did(what)
		s.runOn(other, s.take("adopt", other, here))
		rest(s.trying, s.pause(0.05, 0.3, 1.3))
		s.runOn(here, s.take("adopt", here, other))
		s.overlap(other)
	case "dropped copy": // the old host never stops, and only renews
		s.did(what)
		s.take("adopt", other, here)
		s.overlap(other)
		if !s.hostFailed() {
			s.renew()
		}
	case "takeover": // the old host never says that it stopped
		s.did(what)
		s.story.Left = append(s.story.Left, here.host.host)
		s.runOn(other, s.take("adopt", other, here))
	case "hibernation":
		s.did(what)
		s.runOn(nil, s.say(here, saying{kind: "hibernate"}))
		rest(s.living, s.pause(0.3, 1.5, 6))
		next := s.place(here, nil)
		s.runOn(next, s.take("wake", next, here))
	case "repeated claim": // by a daemon that cannot tell whether it had reported the first
		s.did(what)
		if s.contested(here) {
			s.excuse(claimedAgain)
		}
		s.runOn(here, s.say(here, saying{kind: "claim", terms: true}))
	case "silence": // longer than the short lease
		s.did(what)
		select {
		case <-s.uptime.ended:
		case <-s.living.Done():
		case <-time.After(s.pause(1, 6)):
		}
	}
}

// contested reports whether another host took or stopped the sandbox at about the time that owner was last heard from.
// A claim by owner then reads just like a late renew of a dead sandbox, and a new one of the same name.
func (s *sandbox) contested(owner *daemon) bool {
	for d, at := range s.spoke {
		if d != owner && at > s.heard-slack-2*maxSkew-lateStamp {
			return true
		}
	}
	return false
}

func (s *sandbox) end() {
	here := s.on
	switch s.rng.IntN(20) {
	case 0:
		s.excuse("not ended by its host")
		s.story.Left = append(s.story.Left, here.host.host)
		s.runOn(nil, now())
	case 1:
		s.excuse("not ended by its host")
		s.story.Left = append(s.story.Left, here.host.host)
		s.runOn(nil, s.say(s.place(here, here), saying{kind: "reap"}))
	case 2, 3:
		s.did("renew that raced the reap")
		s.runOn(nil, s.say(here, saying{kind: "reap"}))
		rest(s.trying, 20*time.Millisecond)
		s.say(here, saying{kind: "renew"})
	default:
		s.runOn(nil, s.say(here, saying{kind: "reap"}))
	}
}
