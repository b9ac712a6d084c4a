package billingtest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

var assumedLabels = []event.Label{{Name: event.AssumedLabel, Text: "true"}}

// GenerateTracked makes a history of sandboxes whose daemons have trackers. They have long runs of renews, with late,
// repeated and disordered changes, doubts, signs, reboots, copies of a journal, moves and usage events between them.
// Some begin under a tracker of release 0.3, and some hosts' events are moved far forward.
func GenerateTracked(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 13))
	beat := pick[event.Time](r, 300_000, 2e6, 20e6, 600e6)
	h := History{Cells: 1 + r.IntN(2), Window: (beat * pick[event.Time](r, 5, 20, 60)).Sub(0)}
	h.End = Start.Add(h.Window * 3).Add((beat * event.Time(r.IntN(150))).Sub(0)).Window(h.Window).Add(h.Window)
	saved := make([][]savedEvent, journalsPerHost*hostsPerCell*h.Cells)
	for n := range 1 + r.IntN(3) {
		s := trackedSandbox{
			Rand: r, saved: saved, beat: beat, name: n, now: Start + event.Time(r.Int64N(int64(10*beat))),
			host: r.IntN(hostsPerCell * h.Cells), size: 1, lease: pick[event.Time](r, 2, 3, 10) * beat, boots: map[int]event.Boot{},
		}
		s.trackedFrom = s.now + pick[event.Time](r, 0, 0, 0, 30)*beat
		s.change(event.Claim)
		for trouble := pick(r, 1, 4, 15); s.now < h.End; s.now += beat/2 + event.Time(r.Int64N(int64(beat))) {
			if r.IntN(trouble) == 0 {
				s.misbehave()
			} else {
				s.renew()
			}
		}
	}
	for i, events := range saved {
		host := i / journalsPerHost
		producer := event.Producer{Host: fmt.Sprint("h", host%hostsPerCell), Epoch: event.Epoch(1 + i%journalsPerHost)}
		h.Journals = append(h.Journals, Journal{Cell: host / hostsPerCell, Producer: producer, Events: inJournal(r, events, beat, h.End), Level2From: 1})
	}
	return h.risingToLevel4(seed)
}

const hostsPerCell, journalsPerHost = 3, 2

// savedEvent is an event, and when its journal saved it.
type savedEvent struct {
	event.Event
	at event.Time
}

// inJournal orders a journal's events. It moves those that are too late, and perhaps those of an outage.
func inJournal(r *rand.Rand, saved []savedEvent, beat, end event.Time) (events []event.Event) {
	slices.SortStableFunc(saved, func(a, b savedEvent) int { return int(a.at - b.at) })
	lost, lateness := Start+event.Time(r.Int64N(int64(end-Start))), pick(r, beat/2, 3*beat, 100*beat)
	back := lost + pick(r, 0, 0, 5*beat, 100*beat)
	for _, e := range saved {
		floor := e.at - lateness
		if lost <= e.at && e.at < back {
			floor = back
		}
		if e.Time < floor {
			e.Time, e.ReportedTime = floor, e.Time
			e.Guessed = e.ReportedTime%3 == 0
		}
		if e.Time < end {
			events = append(events, e.Event)
		}
	}
	return append(events, event.Event{Type: event.Usage, Tenant: "t0", Time: end - 1})
}

// trackedSandbox writes the events of one name.
type trackedSandbox struct {
	*rand.Rand
	saved                         [][]savedEvent // by journal
	beat, now, lease, trackedFrom event.Time
	name, host, copy              int
	size                          int64
	boots                         map[int]event.Boot // by journal
	changes                       []event.Event
}

func (s *trackedSandbox) journal() int { return s.host*journalsPerHost + s.copy }

func (s *trackedSandbox) reboot() {
	s.boots[s.journal()] = bootNamed(fmt.Sprint(pick(s.Rand, "b", "b", "b", event.GuessedBootPrefix), s.IntN(1000)))
}

// event returns one that is dated now, by the host's clock.
func (s *trackedSandbox) event(kind event.Type) event.Event {
	e := event.Event{Type: kind, Tenant: fmt.Sprint("t", s.name%2), Sandbox: fmt.Sprint("sb", s.name), Time: s.now + event.Time(s.host)*30_000}
	if kind == event.Renew || kind.IsTake() {
		e.Values = []event.Value{{Name: event.LeaseMS, Amount: int64(s.lease / 1000)}, {Name: event.MemoryMiB, Amount: 8}, {Name: event.VCPUMilli, Amount: s.size}}
	}
	if e.Tracked = s.now >= s.trackedFrom && kind != event.Usage; e.Tracked {
		if s.boots[s.journal()] == "" {
			s.boots[s.journal()] = bootNamed(fmt.Sprint("h", s.host))
		}
		e.Boot = s.boots[s.journal()]
	}
	return e
}

func (s *trackedSandbox) save(e event.Event) {
	e.Time = max(e.Time, Start)
	s.saved[s.journal()] = append(s.saved[s.journal()], savedEvent{e, s.now})
}

func (s *trackedSandbox) renew() {
	s.save(s.event(event.Renew))
	if s.IntN(4) == 0 {
		usage := s.event(event.Usage)
		usage.Sandbox = pick(s.Rand, usage.Sandbox, usage.Sandbox, "")
		usage.Time -= s.lateness()
		usage.Values = []event.Value{{Name: "tokens", Amount: 7}}
		usage.Dimensions = pick(s.Rand, nil, []event.Label{{Name: "region", Text: "eu"}})
		s.save(usage)
	}
}

func (s *trackedSandbox) note(kind event.NoteKind, change string, before event.Time) {
	if e := s.event(event.Note); e.Tracked {
		e.Note, e.Change = kind, change
		e.Time -= before
		s.save(e)
	}
}

func (s *trackedSandbox) lateness() event.Time {
	return event.Time(s.Int64N(1 + int64(s.beat*pick[event.Time](s.Rand, 0, 0, 0, 1, 2, 6, 40))))
}

// change saves a take, resize or stop that may be late, and then its heard.
func (s *trackedSandbox) change(kind event.Type) {
	e, late := s.event(kind), s.lateness()
	e.Time -= late
	if e.Tracked {
		e.Change = changeNumbered(len(s.changes))
		s.changes = append(s.changes, e)
		if late > 0 && s.IntN(5) == 0 {
			e.Boot = ""
		}
		if !kind.IsStop() {
			e.Sizes = pick(s.Rand, nil, []event.Value{{Name: "gpu", Amount: 8}})
		}
	}
	s.save(e)
	if late > 0 || s.IntN(4) == 0 {
		s.note(event.Heard, e.Change, 0)
	}
}

// retell says again that one of the last changes was heard, as a tracker that starts does. It may repeat the change.
func (s *trackedSandbox) retell() {
	if len(s.changes) == 0 {
		return
	}
	change := s.changes[max(len(s.changes)-pick(s.Rand, 1, 1, 2, 5), 0)]
	if s.IntN(4) == 0 {
		change.Time += pick(s.Rand, 0, 0, s.beat)
		change.Time = min(change.Time, s.now)
		s.save(change)
	}
	s.note(event.Heard, change.Change, 0)
}

func (s *trackedSandbox) assume(kind event.Type) {
	e := s.event(kind)
	e.Labels = assumedLabels
	s.save(e)
}

func (s *trackedSandbox) wait() {
	s.now += event.Time(s.Int64N(int64(s.beat * pick[event.Time](s.Rand, 1, 4, 30))))
}

func (s *trackedSandbox) misbehave() {
	other := s.IntN(len(s.saved) / journalsPerHost)
	switch s.IntN(13) {
	case 0:
		s.size = 1 + s.Int64N(4)
		s.change(event.Renew)
	case 1: // the daemon is away
		s.wait()
		s.retell()
	case 2:
		s.change(event.Hibernate)
		s.wait()
		s.host = pick(s.Rand, s.host, other)
		s.change(event.Wake)
	case 3:
		s.move(other)
	case 4:
		s.change(event.Reap)
		s.wait()
		s.host = pick(s.Rand, s.host, other)
		s.change(pick(s.Rand, event.Claim, event.Claim, event.Renew))
	case 5:
		s.note(event.Missing, "", pick(s.Rand, 0, s.beat/2))
		if s.IntN(2) == 0 {
			s.wait()
		}
	case 6, 7:
		for range pick(s.Rand, 1, 1, 2) {
			s.note(event.Sign, "", 0)
			s.wait()
			s.reboot()
		}
		s.retell()
	case 8: // the history has nothing of it
		s.wait()
		s.assume(event.Reap)
		s.wait()
		if s.now < s.trackedFrom {
			s.assume(event.Wake)
		} else if s.IntN(2) == 0 {
			s.reboot()
			s.change(pick(s.Rand, event.Claim, event.Wake))
		}
	case 9: // the other copy of the journal goes on
		s.copy = 1 - s.copy
		if s.IntN(2) == 0 {
			s.reboot()
		}
		s.retell()
	case 10: // a change that a later one overtook, or that no renew follows
		s.change(pick(s.Rand, event.Hibernate, event.Wake, event.Reap, event.Adopt))
	case 11: // the host dies, or comes back
		s.wait()
		s.host = other
		s.reboot()
		s.change(pick(s.Rand, event.Claim, event.Adopt, event.Wake))
	case 12: // the daemon posts meters on renews of its own
		s.change(pick(s.Rand, event.Hibernate, event.Renew))
		for range s.IntN(30) {
			e := s.event(event.Renew)
			e.Tracked, e.Boot, e.Values = false, "", []event.Value{{Name: "bytes", Amount: 3}}
			s.save(e)
			s.now += s.beat
		}
	}
}

// move has another host adopt the sandbox. The old one may then renew, miss it or clear up.
func (s *trackedSandbox) move(to int) {
	from := s.host
	s.host = to
	s.change(event.Adopt)
	s.host = from
	for range s.IntN(3) {
		s.now += pick(s.Rand, 100_000, s.beat/2)
		switch s.IntN(3) {
		case 0:
			s.renew()
		case 1:
			s.note(event.Missing, "", 0)
		default:
			s.change(event.Reap)
		}
	}
	s.host = to
}

// GenerateScrambled takes another kind of history, and at random makes its events tracked, notes, changes or
// carriers of meters. No tracker would say such things, but the rules give a verdict on any events.
func GenerateScrambled(seed uint64) History {
	r := rand.New(rand.NewPCG(seed, 17))
	h := pick(r, Generate, GenerateLives, GenerateMoves, GenerateReuses, GenerateImages)(seed)
	tracked, odd, reboots := pick(r, 0, 0.7, 1, 1), pick(r, 0.03, 0.1, 0.4), pick(r, 0, 0.02, 0.2)
	meters := pick(r, 0, 0.3, 0.9) * (1 - tracked)
	for i := range h.Journals {
		j := &h.Journals[i]
		j.Level2From = event.Seq(1 + pick(r, 0, 0, r.IntN(1+len(j.Events))))
		boot, changes := bootNamed("a"), 0
		events := slices.Clone(j.Events[:j.Level2From-1])
		for _, e := range j.Events[j.Level2From-1:] {
			if r.Float64() < reboots {
				boot = bootNamed(pick(r, "a", "b", "c", "", "~a"))
			}
			if e.Type != event.Renew && r.Float64() < odd {
				e.Labels = assumedLabels
			}
			if e.Type == event.Renew && r.Float64() < meters {
				e.Values = []event.Value{{Name: "x", Amount: 1}}
			}
			if e.Tracked = r.Float64() < tracked; e.Tracked {
				e.Boot = boot
			}
			if e.Tracked && (e.Type != event.Renew || r.Float64() < odd/4) {
				changes++
				e.Change = changeNumbered(changes)
			}
			events = append(events, e)
			if r.Float64() < odd {
				events = append(events, aside(r, &e, boot, max(changes-pick(r, 0, 0, 1, 3), 0), tracked > 0))
			}
		}
		j.Events = events
	}
	return h.risingToLevel4(seed)
}

// aside returns a usage event or a note, about the same sandbox and time as an event.
func aside(r *rand.Rand, of *event.Event, boot event.Boot, change int, mayBeNote bool) event.Event {
	e := event.Event{Type: event.Usage, Tenant: of.Tenant, Sandbox: of.Sandbox, Time: of.Time}
	if !mayBeNote || r.IntN(4) == 0 {
		e.Values = []event.Value{{Name: "x", Amount: 5}}
		return e
	}
	e.Type, e.Tracked, e.Boot, e.Note = event.Note, true, boot, pick(r, event.Heard, event.Heard, event.Sign, event.Missing)
	if e.Note == event.Heard {
		e.Change = changeNumbered(change)
	}
	return e
}
