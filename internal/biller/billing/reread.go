package billing

import (
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/trail"
)

// search is a step whose events are being read again: its stop alone, if that lacks its label, or else all but that.
type search struct {
	*visitor
	step   rules.Step
	places []event.Time
	marks  []rules.Marks // in step with places
	from   event.Time    // the events with earlier places are not read from the cell

	sighted []rules.Sighting // the last of its events, as its trail or its cell has them

	forLabel bool
	stopSeq  event.Seq // once the reading has come to it
	assumed  bool
}

// peelCount is how many renews to take off the end of the step: a few at first, and more each time that its visitor comes back.
func (s *search) peelCount() int {
	const firstPeel = 4 * rules.ShownRenews
	count := int(s.step.Renews) + 1
	if s.step.Peelable() {
		count = min(count, firstPeel<<min(2*s.peelings, 32))
	}
	return count
}

// since is the place from which on to read the cell. A step may be months long, so that is about peelCount renews before the late event.
func (s *search) since() event.Time {
	count := s.peelCount()
	switch {
	case s.forLabel:
		return s.step.Last()
	case count > int(s.step.Renews):
		return s.step.Place
	}
	late, interval := s.step.Until, (s.step.Until-s.step.Place)/event.Time(s.step.Renews)+1
	for i := range s.arrivals {
		if a := &s.arrivals[i]; !isWithin(&a.Step, &s.step) {
			late = min(late, a.Place)
		}
	}
	return max(late-event.Time(count)*interval, s.step.Place)
}

// see takes the next event of the step's sandbox and journal, and reports whether that ends a search for a label.
func (s *search) see(seq event.Seq, kind event.Type, place event.Time, shape *event.Shape, level int) bool {
	if !s.forLabel {
		if s.step.Seq <= seq && seq <= s.step.LastSeq && (place >= s.from || s.from == s.step.Place) {
			s.places, s.marks = append(s.places, place), append(s.marks, rules.RereadMarks(kind, shape, level))
			s.sighted = append(s.sighted, rules.Sighting{Seq: seq, Place: place})
		}
		return false
	}
	if s.stopSeq != 0 || seq < s.step.LastSeq || seq == s.step.LastSeq && s.step.Stop != 0 {
		return false
	}
	if s.stopSeq = seq; rules.IsStop(kind) && place == s.step.Last() {
		s.places, s.assumed = append(s.places, place), event.IsAssumed(shape.Labels)
	}
	return true
}

// reread finds the hidden renews and the labels that visitors need. Those that the trails lack come from the cells.
func (b *Book) reread(r *round, visitors []*visitor) error {
	var all []*search
	for _, v := range visitors {
		if len(v.inexact) == 0 || v.unjoin() {
			continue
		}
		for _, s := range v.inexact {
			next := &search{visitor: v, step: s, forLabel: s.MayBeAssumed(b.unlabelled(r))}
			next.from, all = next.since(), append(all, next)
		}
	}
	byCell := make([][]*search, b.Cells)
	for _, s := range b.searchTrails(r, all) {
		if r.rehearsal {
			b.guessed.Store(true)
			s.apply()
			continue
		}
		byCell[b.CellOf(&s.step)] = append(byCell[b.CellOf(&s.step)], s)
	}
	for cell, searches := range byCell {
		for _, together := range readings(searches) {
			if err := b.search(cell, together); err != nil {
				return err
			}
		}
	}
	for _, s := range slices.Concat(byCell...) {
		if b.keepFind(r, s); !s.hasAll() && (s.peel() || !s.forLabel && s.from > s.step.Place) { // the bill may not need the step's start
			continue
		}
		if !s.apply() && r.window >= b.Since && (s.amend == nil || s.step.Last()+s.step.Reach() > b.Since) {
			r.totals.unresolved[Unresolved{For: s.step.Place.Window(b.Window), Reason: NotRetained, Tenant: b.Tenants.Value(s.Tenant), Sandbox: s.Name()}] = true
		}
	}
	return nil
}

// doubtVague lists a sandbox whose arrival is placed among renews that were not to be had. No search is made for those again.
func (w *worker) doubtVague(sb *state.Sandbox, arrivals []fold.Arrival) {
	for i := range w.steps {
		s := &w.steps[i]
		if s.Flags&rules.Vague != 0 && slices.ContainsFunc(arrivals, func(a fold.Arrival) bool { return s.Place < a.Place && a.Place < s.Until && !isWithin(&a.Step, s) }) {
			w.unresolve(sb, arrivals, s.Place, NotRetained)
		}
	}
}

// isWithin reports whether a step has been joined to another.
func isWithin(part, whole *rules.Step) bool {
	return part.Host == whole.Host && part.Epoch == whole.Epoch && whole.Seq <= part.Seq && part.Seq <= whole.LastSeq
}

// searchTrails takes apart the steps whose events the trails or the loaded finds have, and returns the other searches. A late event is
// mostly placed near a step's end, so it peels off only peelCount renews.
func (b *Book) searchTrails(r *round, searches []*search) (left []*search) {
	const perTask, nanosPerSearch = 256, 20_000
	slices.SortStableFunc(searches, func(s, t *search) int { return cmp.Compare(s.step.Host, t.step.Host) })
	tasks := slices.Collect(slices.Chunk(searches, perTask))
	_ = b.pool.Do(len(tasks), len(searches)*nanosPerSearch, func(_, i int) error {
		reader := trail.Reader{Log: b.trails}
		for _, s := range tasks[i] {
			count := s.peelCount()
			if b.trails != nil {
				s.sighted, s.marks = reader.Last(trail.Journal{Host: s.step.Host, Epoch: s.step.Epoch}, s.step.LastSeq, count)
			}
			b.searchFinds(s, count)
		}
		return nil
	})
	for _, s := range searches {
		b.keepFind(r, s)
	}
	return slices.DeleteFunc(searches, (*search).applySighted)
}

// applySighted takes the step apart as far as its trail allows, and reports whether it did.
func (s *search) applySighted() bool {
	for _, seen := range s.sighted {
		s.places = append(s.places, seen.Place)
	}
	if !s.forLabel && s.hasAll() {
		return s.apply()
	}
	peeled := s.peel()
	s.places, s.marks, s.sighted = nil, nil, nil
	s.peelings++
	return peeled
}

// peel takes the sighted renews off the end of the step, and reports whether there were any that it hid.
func (s *search) peel() bool {
	return !s.forLabel && s.takeApart(func(part *rules.Step) []rules.Step {
		if *part != s.step {
			return nil
		}
		return part.Peel(s.sighted)
	})
}

// hasAll reports whether the search has found just the events that its step was folded from, but for the stop.
func (s *search) hasAll() bool {
	n := len(s.places)
	return n == int(s.step.Renews)+1 && s.places[0] == s.step.Place && s.places[n-1] == s.step.Until && slices.IsSorted(s.places)
}

// readings divides one cell's searches by host, if they are of few. A cell finds one host's events by
// its index, and for several must send them all.
func readings(searches []*search) [][]*search {
	const fewHosts = 16
	var byHost [][]*search
	for _, s := range searches {
		at := slices.IndexFunc(byHost, func(others []*search) bool { return others[0].step.Host == s.step.Host })
		if at < 0 && len(byHost) == fewHosts {
			return [][]*search{searches}
		} else if at < 0 {
			at, byHost = len(byHost), append(byHost, nil)
		}
		byHost[at] = append(byHost[at], s)
	}
	return byHost
}

// search fills in the places of some steps from one cell.
func (b *Book) search(cell int, searches []*search) error {
	type journalName struct {
		event.Producer
		tenant, sandbox string
	}
	byName, ends := map[journalName][]*search{}, map[event.Producer]event.Seq{}
	labelsLeft := map[event.Producer]int{}
	var filter Filter
	since := event.MaxTime
	for i, s := range searches {
		name := journalName{event.Producer{Host: b.Hosts.Value(s.step.Host).Name, Epoch: s.step.Epoch}, b.Tenants.Value(s.Tenant), s.Name()}
		byName[name] = append(byName[name], s)
		ends[name.Producer] = max(ends[name.Producer], s.step.LastSeq)
		if since = min(since, s.from); s.forLabel {
			labelsLeft[name.Producer]++
		}
		filter = filter.widen(Filter{Host: name.Host, Tenant: name.tenant, Sandbox: name.sandbox}, i == 0)
	}
	return b.Reread(cell, since, filter, func(batch fold.Batch) bool {
		end, wanted := ends[batch.Producer]
		if !wanted {
			return true
		}
		places := batch.Times
		if len(batch.Moves) > 0 {
			places = fold.PlacesOf(batch.Columns, nil)
		}
		byShape := make([][]*search, len(batch.Shapes))
		for i := range batch.Shapes {
			byShape[i] = byName[journalName{batch.Producer, batch.Shapes[i].Tenant, batch.Shapes[i].Sandbox}]
		}
		for i, ref := range batch.Refs {
			for _, s := range byShape[ref] {
				if batch.Types[i] != event.Usage && s.see(batch.FirstSeq+event.Seq(i), batch.Types[i], places[i], &batch.Shapes[ref], batch.Level) {
					labelsLeft[batch.Producer]--
				}
			}
		}
		if batch.FirstSeq+event.Seq(batch.Len()) > end && labelsLeft[batch.Producer] == 0 {
			delete(ends, batch.Producer)
		}
		return len(ends) > 0
	})
}

// widen returns the narrowest filter that lets through what both do, or else the second alone.
func (f Filter) widen(other Filter, alone bool) Filter {
	if alone {
		return other
	}
	common := func(a, b string) string {
		if a != b {
			return ""
		}
		return a
	}
	return Filter{Host: common(f.Host, other.Host), Tenant: common(f.Tenant, other.Tenant), Sandbox: common(f.Sandbox, other.Sandbox)}
}

// apply takes apart the visitor's step or arrival that the search was for. If it did not find
// just the events that were folded, it marks that as vague or as not assumed instead, and reports false.
func (s *search) apply() (found bool) {
	n := len(s.places)
	if found = n == 1; !s.forLabel {
		found = s.hasAll()
	}
	s.takeApart(func(part *rules.Step) []rules.Step {
		if *part != s.step {
			return nil
		}
		if s.forLabel {
			return part.Label(s.stopSeq, s.assumed)
		}
		if found {
			parts := part.Split(s.places)
			for i := range parts {
				parts[i].Marks = s.marks[i]
			}
			return parts
		}
		part.Flags |= rules.Vague
		return []rules.Step{*part}
	})
	return found
}
