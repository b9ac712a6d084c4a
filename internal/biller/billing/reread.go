package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// search is a step whose events are being read again: its stop alone, if that lacks its label, or else all but that.
type search struct {
	*visitor
	step   rules.Step
	places []event.Time
	marks  []rules.Marks // in step with places

	forLabel bool
	stopSeq  event.Seq // once the reading has come to it
	assumed  bool
}

// since is the place of the first event that the search is for.
func (s *search) since() event.Time {
	if s.forLabel {
		return s.step.Last()
	}
	return s.step.Place
}

// see takes the next event of the step's sandbox and journal, and reports whether that ends a search for a label.
func (s *search) see(seq event.Seq, kind event.Type, place event.Time, shape *event.Shape, atLevel2 bool) bool {
	if !s.forLabel {
		if s.step.Seq <= seq && seq <= s.step.LastSeq {
			s.places, s.marks = append(s.places, place), append(s.marks, rules.RereadMarks(kind, shape, atLevel2))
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

// reread finds the hidden renews and the labels that visitors need. Those that the Folder has not noted come from the cells.
func (b *Book) reread(r *round, visitors []*visitor) error {
	labelled := !r.former || r.revising // whether the rules look at labels
	byCell := make([][]*search, b.Cells)
	for _, v := range visitors {
		if len(v.inexact) == 0 || v.unjoin() || b.uncover(v) {
			continue
		}
		for _, s := range v.inexact {
			cell := b.Hosts.Value(s.Host).Cell
			byCell[cell] = append(byCell[cell], &search{visitor: v, step: s, forLabel: labelled && s.MayBeAssumed(b.FormerUntil)})
		}
	}
	for cell, searches := range byCell {
		for _, together := range readings(searches) {
			if err := b.search(cell, together); err != nil {
				return err
			}
		}
	}
	for _, s := range slices.Concat(byCell...) {
		if !s.apply() && r.window >= b.Since && (!r.revising || s.step.Last()+s.step.Reach() > b.Since) {
			r.totals.unresolved[Unresolved{For: s.step.Place.Window(b.Window), Reason: NotRetained, Tenant: b.Tenants.Value(s.Tenant), Sandbox: s.Name()}] = true
		}
	}
	return nil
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
		if since = min(since, s.since()); s.forLabel {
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
				if batch.Types[i] != event.Usage && s.see(batch.FirstSeq+event.Seq(i), batch.Types[i], places[i], &batch.Shapes[ref], batch.AtLevel2) {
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
		found = n == int(s.step.Renews)+1 && s.places[0] == s.step.Place && s.places[n-1] == s.step.Until && slices.IsSorted(s.places)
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

// uncover takes a visitor's overtaken renews out of the steps that hide them, and reports whether there were any.
func (b *Book) uncover(v *visitor) (found bool) {
	for _, o := range b.overtakings.Of(&v.Key) {
		took := v.takeApart(func(s *rules.Step) []rules.Step {
			if s.Host != o.Host || s.Epoch != o.Epoch {
				return nil
			}
			return s.Peel(o.Events)
		})
		found = found || took
	}
	return found
}
