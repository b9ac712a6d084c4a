package rules

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Rules 10 to 13 turn what a tracker has stated into the takes, renews and stops of a daemon that was
// never late. They go through each host's points by themselves, before any other rule looks at them.

// Listing is time that the bill lists as unresolved, charged or not.
type Listing struct {
	From, To event.Time
	Why      Doubt
}

// Doubt is why time is listed.
type Doubt uint8

// The doubts.
const (
	UnwatchedTime Doubt = iota // by rule 13, between two events of one host
	GuessedTime                // likewise
	DisputedTerms              // the first microsecond of a stay that would inherit other terms at level 2
)

// reach is how far rule 12 lets a take or renew cover.
type reach uint8

const (
	byLease  reach = iota // what rules 4 and 5 give
	toNext                // up to the host's next event, whatever the lease
	ifInTime              // a doubt comes next: up to the renew or stop after it, if that is within the lease
	toAdopt               // a doubt comes next, and only an adopt can outweigh it
	nowhere               // the host went down before its next event
)

func (r reach) doubted() bool { return r == ifInTime || r == toAdopt }

func (p *point) tracked() bool { return p.step.Boot != Untracked }

func (p *point) boot() Boot { return p.step.Boot.Name() }

// isGone reports whether the point is a tracked assumed stop.
func (p *point) isGone() bool { return p.step.Flags&Assumed != 0 && p.tracked() }

func (p *point) isDoubt() bool { return p.isGone() || p.step.Marks.Note() == event.Missing }

func (p *point) onlyMeters() bool { return p.kind == event.Renew && p.step.Marks&OnlyMeters != 0 }

// change returns the change that the point is, or that it has heard.
func (p *point) change() Change {
	switch p.part {
	case firstPart:
		return p.step.Change
	case stopPart:
		return p.step.StopChange
	}
	return Change{}
}

// isChange reports whether the point is a take, resize or stop that really happened.
func (p *point) isChange() bool {
	switch {
	case IsTake(p.kind):
		return p.kind != event.Wake || p.step.Marks&WakeAssumed == 0
	case IsStop(p.kind):
		return p.step.Flags&Assumed == 0
	}
	return p.kind == event.Renew && p.change() != Change{}
}

// restate applies rules 10 to 13, and leaves only takes, renews and stops among the points.
func (j *Judge) restate() {
	if j.changes == nil {
		j.changes, j.boots = map[Change]hold{}, map[Boot]int{}
	}
	j.own = j.own[:0]
	for i := range j.points {
		j.points[i].next = int32(i) // so that a point can be referred to until they are compacted
		j.own = append(j.own, &j.points[i])
	}
	slices.SortStableFunc(j.own, func(a, b *point) int { return cmp.Compare(a.host, b.host) })
	for rest := j.own; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].host == rest[0].host {
			n++
		}
		own := rest[:n]
		rest = rest[n:]
		if slices.ContainsFunc(own, (*point).tracked) {
			j.askForPast(own)
			j.askForLives(own)
			j.doubtInterleaved(own)
			own = j.dropMistaken(j.applyHolds(own))
			j.findWatched(own)
			j.listUndated(own)
			j.weigh(own)
		}
	}
	restated := j.spare[:0]
	for _, p := range j.points {
		if p.leftOut {
			continue
		}
		p.next = none
		restated = append(restated, p)
		if p.goneBy != none {
			gone := j.points[p.goneBy]
			gone.place, gone.next, gone.leftOut = p.place, none, false
			restated = append(restated, gone)
		}
	}
	j.points, j.spare = restated, j.points
}

// askForPast says when a host's steps from before its first point could change what rules 10 to 13 give.
func (j *Judge) askForPast(own []*point) {
	j.NeedsPast = j.NeedsPast || !IsTake(own[0].kind)
	j.MayRepeat = j.MayRepeat || own[0].tracked() // its boot bears on a stay that the host left open
	boot := Untracked
	for _, p := range own {
		if p.tracked() {
			j.NeedsPast = j.NeedsPast || p.boot() == Unwatched || boot != Untracked && boot != p.boot() || p.mayShowMistake(own[0])
			boot = p.boot()
		}
	}
}

// doubtInterleaved asks for the hidden renews of each step that has another event of its host among them,
// unless that event is just one more such renew.
func (j *Judge) doubtInterleaved(own []*point) {
	hiding := j.hiding[:0]
	for _, p := range own {
		hiding = slices.DeleteFunc(hiding, func(first *point) bool {
			alike := p.kind == event.Renew && !p.isChange() && p.step.Boot == first.step.Boot && (p.step.Marks^first.step.Marks)&meterMarks == 0
			if first.step != p.step && !alike {
				j.doubtStep(first)
			}
			return first.step == p.step || !alike
		})
		if p.part == firstPart && p.step.Renews > ShownRenews {
			hiding = append(hiding, p)
		}
	}
	j.hiding = hiding
}

// alter records that rules 10 to 12 give a point another meaning than it has by itself.
func (j *Judge) alter(p *point) { j.Altered = min(j.Altered, p.place) }

// applyHolds is rule 10, for one host. It returns the points that are left, and overwrites own.
func (j *Judge) applyHolds(own []*point) []*point {
	clear(j.changes)
	for i, p := range own {
		switch name := p.change(); {
		case name == Change{}:
		case p.isChange():
			j.changes[name] = hold{from: i, to: i}
		case p.kind == event.Note:
			p.leftOut = true
			h, known := j.changes[name]
			if !known {
				j.needLives()
			} else {
				j.changes[name] = hold{from: h.from, to: j.extendHold(own[h.from], own[:i], h.to+1) - 1}
			}
		}
	}
	return slices.DeleteFunc(own, func(p *point) bool { return p.leftOut })
}

// hold is the first and last of a host's points at which one change is known to hold.
type hold struct{ from, to int }

// extendHold applies a change to a host's points from one on, and returns the index of the first that it does not reach.
func (j *Judge) extendHold(change *point, own []*point, from int) int {
	for i := from; i < len(own); i++ {
		p := own[i]
		if p.kind == event.Wake && !p.tracked() && p.step.Marks&WakeRead == 0 || IsStop(change.kind) && p.step.Marks&SomeMeters != 0 {
			j.doubtStep(p)
		}
		renews := p.kind == event.Renew || p.kind == event.Wake
		switch {
		case p.isResize() && IsStop(change.kind) && change.step.Boot.AtLevel4(): // only a take ends such a stop
			p.leftOut = true
			j.alter(p)
		case p.isChange():
			return i
		case p.isGone(), renews && IsStop(change.kind) && !p.onlyMeters():
			p.leftOut = true
			j.alter(p)
		case renews && !IsStop(change.kind):
			p.sizedBy = change.index
			if p.step.Size != change.step.Size || p.step.Sets != change.step.Sets || (p.step.Given^change.step.Given)&^LeaseBit != 0 {
				j.alter(p)
			}
		}
	}
	return len(own)
}

// findWatched marks each of a host's points if some boot has a point on each side of the time after it.
// The later side ends with the next take or stop, and before the next point that is not tracked.
func (j *Judge) findWatched(own []*point) {
	clear(j.boots)
	for i, p := range slices.Backward(own) {
		j.boots[p.boot()] = i
	}
	j.boots[Unwatched] = len(own)
	earliest := len(own) // the first point with any of the boots that the later side has
	for i, p := range slices.Backward(own) {
		p.watched = earliest <= i
		switch {
		case !p.tracked():
			earliest = len(own)
		case IsTake(p.kind) || IsStop(p.kind):
			earliest = j.boots[p.boot()]
		default:
			earliest = min(earliest, j.boots[p.boot()])
		}
	}
}

// neighbours reports whether the first two of some points are both tracked.
func neighbours(from []*point) bool { return len(from) > 1 && from[0].tracked() && from[1].tracked() }

// wentDown reports whether a new boot comes after the first of some points.
func wentDown(from []*point) bool {
	return neighbours(from) && !from[0].watched && from[1].boot() != Unwatched
}

// nextFact returns the index of the first take, renew or stop that is no doubt, after the first of some points, or len(from).
func nextFact(from []*point) int {
	next := 1
	for next < len(from) && (from[next].kind == event.Note || from[next].isGone()) {
		next++
	}
	return next
}

// goesOn reports whether that is a renew or stop. It also reports whether a new boot comes on the way there.
func goesOn(from []*point) (goesOn, rebooted bool) {
	next := nextFact(from)
	for i := range next {
		rebooted = rebooted || wentDown(from[i:])
	}
	return next < len(from) && !IsTake(from[next].kind), rebooted
}

// reachOf is rule 12, for the first of some points.
func reachOf(from []*point) reach {
	switch {
	case !neighbours(from):
		return byLease
	case wentDown(from):
		return nowhere
	case IsTake(from[1].kind):
		return byLease
	case !from[1].isDoubt():
		return toNext
	}
	if goesOn, rebooted := goesOn(from); goesOn && !rebooted {
		return ifInTime
	}
	return toAdopt
}

// weigh is rules 11 to 13, for one host.
func (j *Judge) weigh(own []*point) {
	var last *point // the last take or renew, unless a stop has come since
	stopped, doubted, unwatched := false, false, false
	for i, p := range own {
		from := own[i:]
		if last == nil && p.step.Marks&SomeMeters != 0 && p.kind == event.Renew {
			j.doubtStep(p)
		}
		switch {
		case p.isDoubt():
			p.leftOut, doubted = true, true
			if last == nil || !p.isGone() {
				continue
			}
			j.alter(last)
			if goesOn, _ := goesOn(from); !goesOn {
				last.goneBy = p.next
				last, stopped = nil, true
			}
			continue
		case IsStop(p.kind):
			last, stopped = nil, true
			continue
		case p.kind == event.Note && (last == nil || doubted):
			p.leftOut = true
			continue
		case p.kind == event.Note && last.reach == nowhere:
			p.leftOut = true
		case p.kind == event.Note:
			p.kind = event.Renew
		case last == nil && p.onlyMeters():
			continue
		case stopped && p.kind == event.Renew && p.tracked():
			p.kind = event.Wake
		}
		if !p.leftOut {
			last, stopped, doubted, unwatched = p, false, false, false
			if p.reach = reachOf(from); p.reach > toNext {
				j.alter(p)
			}
		}
		if neighbours(from) {
			unwatched = j.list(p, from[1], unwatched)
		}
	}
	if last != nil && own[len(own)-1].tracked() {
		j.hosts[last.host].awaitsBoot = true
	}
}

// list is rule 13, for the time between two neighbours. It is told whether unwatched time goes on past the first,
// which is then a sign that counted for nothing, and reports whether this time is unwatched.
func (j *Judge) list(p, next *point, goesOn bool) (unwatched bool) {
	unwatched = goesOn || !p.watched && (p.boot() == Unwatched || next.boot() == Unwatched)
	if unwatched && p.place < next.place {
		j.Listed = append(j.Listed, Listing{From: p.place, To: next.place, Why: UnwatchedTime})
	}
	if (p.boot().Guessed() || next.boot().Guessed()) && p.place < next.place {
		j.Listed = append(j.Listed, Listing{From: p.place, To: next.place, Why: GuessedTime})
	}
	return unwatched
}

// provenUntil is the last row of rule 12. It returns the time up to which a point's boot stands in for its lease.
func (j *Judge) provenUntil(p *point) event.Time {
	until := j.points[p.next].place
	for _, at := range j.marksAfter(max(j.Stays[p.stay].From, p.place-Slack)) {
		take := &j.points[at]
		if take.place >= until {
			break
		}
		if IsTake(take.kind) && take.host != p.host && take.reaches(p) {
			return take.place
		}
	}
	return until
}
