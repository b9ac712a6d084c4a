package rules

import "github.com/larchpoint/plimsoll/event"

// Most histories are plain: their steps come from one journal, in the order of both seq and place,
// no renew follows a stop, no step hides a lapse, and none has a down. If they are tracked, they have one boot and
// no note or doubt. Nothing then overlaps, and no event bears on any but the one before it, so the rules come
// down to one pass over the steps. Bill gives the same verdict with or without this file, which is tested.

// billPlain fills in the verdict if the steps are plain, and reports whether they are.
func (j *Judge) billPlain(steps []Step) bool {
	tracked := steps[0].Boot != Untracked
	if !inOrder(steps) || tracked && !undoubted(steps) {
		return false
	}
	cover := Cover{Stay: none, Cell: int32(j.Hosts(steps[0].Host).Cell)}
	var terms Terms
	open := false
	j.NeedsPast, j.MayRepeat = !IsTake(steps[0].Kind), steps[0].Kind == event.Claim || tracked
	j.NeedsLives = steps[0].Kind != event.Claim
	for i := range steps {
		s := &steps[i]
		switch {
		case s.Flags&Summary != 0: // its GapMS says nothing
			return false
		case s.Down != event.Unset, open && IsTake(s.Kind) && steps[i-1].MayBeUndated():
			return false
		case i == 0 && s.Kind == event.Renew && s.Marks&meterMarks != 0: // it may begin no stay
			return false
		case IsStop(s.Kind):
			open = false
			continue
		case s.Kind != event.Renew || i == 0:
			terms = j.plainTerms(s, terms, open)
			cover.Stay++
			j.Stays = append(j.Stays, Stay{Host: s.Host, Kind: s.Kind, From: s.Place})
		case !open:
			return false
		}
		terms.Update(&s.Terms)
		if s.Gap() > terms.Reach() {
			return false
		}
		nextKind, nextPlace := s.Stop, s.StopAt
		open = s.Stop == 0
		if open && i+1 < len(steps) {
			nextKind, nextPlace = steps[i+1].Kind, steps[i+1].Place
		}
		stay := &j.Stays[cover.Stay]
		stay.To, stay.End = plainEnd(s.Until, &terms, nextKind, nextPlace)
		if tracked && nextKind != 0 && !IsTake(nextKind) { // rule 12
			stay.To, stay.End = nextPlace, EndingAt(nextKind)
		}
		if stay.End == Lapsed {
			j.Lapses = append(j.Lapses, stay.To)
		}
		if stay.To > s.Place {
			cover.From, cover.To = s.Place, stay.To
			cover.Size, cover.Sets, cover.Given = terms.Size, terms.Sets, terms.Given
			j.Covers = AppendCover(j.Covers, cover)
		}
	}
	j.Charged = append(j.Charged, j.Covers...)
	j.describePlain(steps, &terms, open)
	return true
}

// inOrder reports whether steps are of one journal and boot, as it wrote them, and no place falls.
func inOrder(steps []Step) bool {
	for i := 1; i < len(steps); i++ {
		s, before := &steps[i], &steps[i-1]
		if s.Host != before.Host || s.Epoch != before.Epoch || s.Boot != before.Boot || s.Seq <= before.LastSeq || s.Place < before.Last() {
			return false
		}
	}
	return true
}

// undoubted reports whether rules 10, 11 and 13 have nothing to say about tracked steps of one boot.
func undoubted(steps []Step) bool {
	for i := range steps {
		if steps[i].Kind == event.Note || steps[i].Flags&Assumed != 0 {
			return false
		}
	}
	return !steps[0].Boot.Doubtful()
}

// plainTerms is rule 3 for the stay that a step begins, given the last terms and whether their stay is open.
func (j *Judge) plainTerms(s *Step, last Terms, open bool) Terms {
	if s.Kind == event.Claim && !open || j.Complete(&s.Terms) || s.Flags&StandIn != 0 {
		return Terms{}
	}
	j.NeedsPast = j.NeedsPast || len(j.Stays) == 0
	if last.Lease == 0 {
		last.Given &^= LeaseBit
	}
	return last
}

// plainEnd is rules 4 and 5 for a take or renew, given the event after it. The kind is 0 if there is none.
func plainEnd(place event.Time, terms *Terms, nextKind event.Type, nextPlace event.Time) (event.Time, Ending) {
	expiry := place + terms.Reach()
	switch {
	case nextKind == 0:
		return expiry, Lapsed
	case !IsTake(nextKind) && (nextPlace <= expiry || !terms.Leased()):
		return nextPlace, EndingAt(nextKind)
	case nextPlace <= expiry:
		return nextPlace, Cut
	default:
		return expiry, Lapsed
	}
}

// describePlain is describeLast, given the last terms and whether their stay is open.
func (j *Judge) describePlain(steps []Step, terms *Terms, open bool) {
	end := len(steps) - 1
	s, last, others := &steps[end], &j.Last, j.Stays
	*last = Latest{Step: end, Kind: s.Kind, Place: s.Last()}
	if s.Stop != 0 {
		last.Kind = s.Stop
	} else if s.Renews > 0 {
		last.Kind = event.Renew
	}
	if !IsStop(s.Kind) {
		others = others[:len(others)-1]
		last.Apart = s.Place > 2*Slack && (end == 0 || steps[end-1].Last() < s.Place)
	}
	if len(others) > 0 {
		last.Others = others[len(others)-1].To
	}
	if open {
		j.Open = 1
		if s.MayBeUndated() {
			j.Undated = append(j.Undated, silenceAfter(s.Until, s.Until, s.Lease))
		}
		last.Runs = terms.Reach() > 0 && last.Place >= Slack
	}
	if open || last.Apart {
		last.Terms = *terms
	}
}
