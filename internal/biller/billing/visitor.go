package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
)

// visitor is a sandbox that has left its shard to wait for what it needs. All visitors of a round
// are served together, in few requests.
type visitor struct {
	sandbox
	shard    *shard
	steps    []rules.Step // in place of the sandbox's
	arrivals []arrival
	need     need
	inexact  []rules.Step
}

func (w *worker) wait(sb *sandbox, need need) {
	v := &visitor{sandbox: *sb, shard: w.shard, steps: slices.Clone(w.old), arrivals: slices.Clone(w.arrivals), need: need}
	if v.nameBytes == 0 {
		v.setText(nameOf(sb, w.arrivals), sb.older())
	}
	for i := range v.arrivals {
		v.arrivals[i].name, v.arrivals[i].gaps = nil, slices.Clone(v.arrivals[i].gaps)
	}
	w.enlist(v)
}

// enlist has a visitor wait for what rebill has just found it to need.
func (w *worker) enlist(v *visitor) {
	v.inexact = nil
	if v.need == hiddenRenews {
		for _, i := range w.before.Inexact {
			v.inexact = append(v.inexact, v.steps[i])
		}
		for _, i := range w.after.Inexact {
			if !slices.Contains(v.inexact, w.steps[i]) {
				v.inexact = append(v.inexact, w.steps[i])
			}
		}
	}
	w.waiting = append(w.waiting, v)
}

// serveVisitors bills the sandboxes that wait, and returns them to their shards.
func (b *Book) serveVisitors(r *round) error {
	const nanosPerVisitor = 1000
	for {
		var visitors []*visitor
		for _, w := range b.workers {
			visitors = append(visitors, w.waiting...)
			w.waiting = nil
		}
		if len(visitors) == 0 {
			return nil
		}
		slices.SortFunc(visitors, func(u, v *visitor) int { return slices.Compare(u.key[:], v.key[:]) })
		var byShard [][]*visitor
		for i, v := range visitors {
			if i == 0 || v.shard != visitors[i-1].shard {
				byShard = append(byShard, nil)
			}
			byShard[len(byShard)-1] = append(byShard[len(byShard)-1], v)
		}
		if err := b.recall(byShard); err != nil {
			return err
		}
		if err := b.reread(r, visitors); err != nil {
			return err
		}
		_ = b.work(r, len(byShard), len(visitors)*nanosPerVisitor, func(w *worker, i int) error {
			for _, v := range byShard[i] {
				w.shard = v.shard
				if v.need = w.rebill(&v.sandbox, v.steps, v.arrivals); v.need != nothing {
					w.enlist(v)
				} else if w.settle(&v.sandbox, v.arrivals) {
					v.shard.add(v.sandbox)
				}
			}
			return nil
		})
	}
}

// recall gives their archived steps to the visitors that need them.
func (b *Book) recall(byShard [][]*visitor) error {
	byKey := map[key]*visitor{}
	wanted := map[int64]bool{}
	var locators []int64
	var retired [][]byte
	want := func(k key, tenant string, v *visitor) {
		byKey[k] = v
		wanted[k.locator(tenant)] = true
		locators = append(locators, k.locator(tenant))
	}
	for _, visitors := range byShard {
		before := len(locators)
		for _, v := range visitors {
			if v.need != past {
				continue
			}
			v.takeOlder(b)
			if v.whole {
				continue
			}
			tenant := b.tenants.value(v.tenant)
			want(v.key, tenant, v)
			for cell := range b.UpgradedCells {
				want(releasedKey(cell, tenant, v.name()), "", v)
			}
			v.steps = slices.DeleteFunc(v.steps, func(s rules.Step) bool { return s.Flags&rules.Archived != 0 })
			v.whole = true
		}
		if len(locators) > before {
			retired = append(retired, visitors[0].shard.retired.chunks()...)
		}
	}
	if len(locators) == 0 {
		return nil
	}
	visit := func(locator int64, body []byte) error {
		if !wanted[locator] {
			return nil
		}
		found, err := b.readRecord(body)
		if v := byKey[found.key]; v != nil {
			if v.nameBytes == 0 {
				v.setText(found.name, nil)
			}
			for _, s := range found.steps {
				s.Flags |= rules.Archived
				v.steps = append(v.steps, s)
			}
		}
		return err
	}
	for _, records := range append(retired, b.unnamed.retired.chunks()...) {
		if err := history.EachRecord(records, visit); err != nil {
			return err
		}
	}
	slices.Sort(locators)
	err := history.Lookup(b.Pages, b.Runs, slices.Compact(locators), visit)
	for _, v := range byKey {
		v.steps = rules.DropSplit(v.steps)
	}
	return err
}

// takeOlder puts the older steps that the visitor has in the place of its stand-in.
func (v *visitor) takeOlder(b *Book) {
	recent := slices.DeleteFunc(v.steps, func(s rules.Step) bool { return s.Flags&rules.StandIn != 0 })
	v.steps, _ = b.decodeSteps(recent, v.older())
	v.text = v.text[:v.nameBytes]
}

// search is a step whose events are being read again.
type search struct {
	*visitor
	step   rules.Step
	seqs   []event.Seq
	places []event.Time
}

// reread finds the hidden renews that visitors need, from each cell that has any.
func (b *Book) reread(r *round, visitors []*visitor) error {
	byCell := make([][]*search, b.Cells)
	for _, v := range visitors {
		for _, s := range v.inexact {
			cell := b.hosts.value(s.Host).Cell
			byCell[cell] = append(byCell[cell], &search{visitor: v, step: s})
		}
	}
	for cell, searches := range byCell {
		for _, together := range b.readings(searches) {
			if err := b.search(cell, together); err != nil {
				return err
			}
		}
		for _, s := range searches {
			if !s.apply() && r.window >= b.Since {
				r.totals.unresolved[Unresolved{For: s.step.Place.Window(b.Window), Reason: NotRetained, Tenant: b.tenants.value(s.tenant), Sandbox: s.name()}] = true
			}
		}
	}
	return nil
}

// readings divides one cell's searches by host, if they are of few. A cell finds one host's events by
// its index, and for several must send them all.
func (b *Book) readings(searches []*search) [][]*search {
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
	var filter Filter
	since := event.MaxTime
	for i, s := range searches {
		name := journalName{event.Producer{Host: b.hosts.value(s.step.Host).Name, Epoch: s.step.Epoch}, b.tenants.value(s.tenant), s.name()}
		byName[name] = append(byName[name], s)
		ends[name.Producer] = max(ends[name.Producer], s.step.LastSeq)
		since = min(since, s.step.Place)
		filter = filter.widen(Filter{name.Host, name.tenant, name.sandbox}, i == 0)
	}
	return b.Reread(cell, since, filter, func(batch Batch) bool {
		end, wanted := ends[batch.Producer]
		if !wanted {
			return true
		}
		places := batch.Times
		if len(batch.Moves) > 0 {
			places = placesOf(batch.Columns, nil)
		}
		byShape := make([][]*search, len(batch.Shapes))
		for i := range batch.Shapes {
			byShape[i] = byName[journalName{batch.Producer, batch.Shapes[i].Tenant, batch.Shapes[i].Sandbox}]
		}
		for i, ref := range batch.Refs {
			for _, s := range byShape[ref] {
				if seq := batch.FirstSeq + event.Seq(i); s.step.Seq <= seq && seq <= s.step.LastSeq {
					s.seqs = append(s.seqs, seq)
					s.places = append(s.places, places[i])
				}
			}
		}
		if batch.FirstSeq+event.Seq(batch.Len()) > end {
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
	return Filter{common(f.Host, other.Host), common(f.Tenant, other.Tenant), common(f.Sandbox, other.Sandbox)}
}

// apply takes apart the visitor's steps and arrivals that the search was for. If it did not find
// just the events that were folded, it marks them as vague instead, and reports false.
func (s *search) apply() (found bool) {
	n := len(s.places)
	found = n == int(s.step.Renews)+1 && s.places[0] == s.step.Place && s.places[n-1] == s.step.Until && slices.IsSorted(s.places)
	// A crowded sandbox's step may have been searched for as it is with an arrival joined to it.
	within := func(part *rules.Step) bool {
		return part.Host == s.step.Host && part.Epoch == s.step.Epoch && s.step.Seq <= part.Seq && part.LastSeq <= s.step.LastSeq
	}
	split := func(part *rules.Step) []rules.Step {
		at, _ := slices.BinarySearch(s.seqs, part.Seq)
		if end := at + 1 + int(part.Renews); found && end <= n {
			return part.Split(s.places[at:end])
		}
		part.Flags |= rules.Vague
		return []rules.Step{*part}
	}
	for i := range len(s.steps) {
		if s.steps[i].Renews > 0 && within(&s.steps[i]) {
			s.steps = replace(s.steps, i, split(&s.steps[i]))
		}
	}
	for i := range len(s.arrivals) {
		if a := s.arrivals[i]; within(&a.Step) {
			a.after, a.gaps = 0, nil
			for j, part := range split(&a.Step) {
				if a.Step = part; j == 0 {
					s.arrivals[i] = a
				} else {
					s.arrivals = append(s.arrivals, a)
				}
			}
		}
	}
	return found
}
