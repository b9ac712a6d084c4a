package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
)

const examplesShown = 5

// verdict counts how often each rule was applied, and lists how it was broken.
type verdict struct {
	applied map[string]int
	broken  map[string][]string
	shares  map[string]int // how the sandboxes with a story were judged
}

func (v *verdict) expect(rule string, ok bool, format string, args ...any) bool {
	v.applied[rule]++
	if !ok {
		v.broken[rule] = append(v.broken[rule], fmt.Sprintf(format, args...))
	}
	return ok
}

func (v *verdict) report(w io.Writer) error {
	for _, rule := range slices.Sorted(maps.Keys(v.applied)) {
		broken := v.broken[rule]
		fmt.Fprintf(w, "%-24s %8d checked %6d broken\n", rule, v.applied[rule], len(broken))
		for _, example := range broken[:min(len(broken), examplesShown)] {
			fmt.Fprintln(w, "    "+strings.ReplaceAll(example, "\x00", `\0`))
		}
	}
	stories := 0
	for _, count := range v.shares {
		stories += count
	}
	for _, how := range slices.Sorted(maps.Keys(v.shares)) {
		fmt.Fprintf(w, "%6d sandboxes (%4.1f%%) %s\n", v.shares[how], 100*float64(v.shares[how])/float64(stories), how)
	}
	if len(v.broken) > 0 {
		return fmt.Errorf("broken: %q", slices.Sorted(maps.Keys(v.broken)))
	}
	return nil
}

// cellCheck checks one cell's lines against its final reading.
type cellCheck struct {
	*verdict
	name   string
	lines  []line
	window micros           // its length
	faults map[fault]micros // when each was last recorded
	// crashes gives when each host's agents were killed. It is nil if the faults came from outside, with no record.
	crashes map[string][]micros

	landed    []usage          // the longest final reading
	watermark micros           // and where it ended
	events    []usage          // the same, with what a recovery has lost
	forgot    []string         // the tenant of each event that was read only before a recovery
	levels    map[position]int // at which each event landed
	passes    map[string][]*page
	ends      map[string]int // how many events lie before each cursor
	states    map[producer]hostState
	sealed    map[micros][]*manifest // as first seen, and as `cell recover` changed it
}

func check(lines []line) *verdict {
	v := &verdict{map[string]int{}, map[string][]string{}, map[string]int{}}
	faults, byCell := map[fault]micros{}, map[string][]line{}
	var crashes map[string][]micros
	for _, l := range lines {
		if l.Fault != nil {
			if l.Fault.Kind == "start" && crashes == nil {
				crashes = map[string][]micros{}
			} else if l.Fault.Kind == faultCrashed && crashes != nil {
				crashes[l.Fault.Target] = append(crashes[l.Fault.Target], l.Got)
			}
			if faults[*l.Fault] = l.Got; slices.Contains([]string{faultKept, faultResumed, faultUpgraded}, l.Fault.Kind) {
				faults[*l.Fault] = l.Sent
			}
			v.expect("commands", l.Fault.Kind != faultBroken, "%s", l.Fault.Target)
		}
		if l.Cell != "" {
			byCell[l.Cell] = append(byCell[l.Cell], l)
		}
	}
	var cells []*cellCheck
	for _, name := range slices.Sorted(maps.Keys(byCell)) {
		c := &cellCheck{verdict: v, name: name, lines: byCell[name], faults: faults, crashes: crashes, window: window}
		for _, l := range c.lines {
			if l.Window != nil {
				c.window = l.Window.End - l.Window.Start
			}
		}
		if c.checkPasses() {
			c.checkSamples()
			c.checkWindows()
			c.checkResealed()
			c.checkSelections()
			c.checkSearches()
			c.checkWindowList()
			c.checkArchive()
			c.checkAccess()
			c.checkLeaving()
			c.checkDrops()
			c.checkAppends()
			c.checkQueries()
			c.checkTenantQueries()
			c.checkStalls()
			c.checkHolders()
			c.checkDepartures()
			cells = append(cells, c)
		}
	}
	windows, rows := v.checkListings(lines)
	// Bills can be recounted only from all the events of every cell.
	if v.expect("complete", len(cells) > 0 && len(cells) == len(byCell), "the record is incomplete, so no bill was recounted: it needs a file of `watch` that ran to its end for each cell") {
		v.checkClosing(windows, cells)
		v.checkTruth(lines, rows, cells, v.checkBills(lines, windows, rows, cells))
		v.expect("complete", v.applied["P1 lands"] > 0, "the record has no saved event")
	}
	return v
}

func (c *cellCheck) had(kind, target string) bool {
	_, had := c.faults[fault{Kind: kind, Target: target}]
	return had
}

func (c *cellCheck) recovered() bool { return c.had(faultRecovered, c.name) }

// position names an event of a cell.
type position struct {
	producer
	seq uint64
}

// walk is a pass, put together again.
type walk struct {
	name            string
	events          []usage
	notices         []notice
	ends            map[string]int // how many events lie before each cursor
	tenants         tenantMarks
	watermark       micros // the highest that was published for what it has read
	final, diverged bool
}

func (c *cellCheck) replay(name string, pages []*page) *walk {
	w := &walk{name: name, ends: map[string]int{}, tenants: tenantMarks{own: map[string]micros{}}}
	var last micros
	seqs, states := map[producer]uint64{}, map[producer]string{}
	for _, p := range pages {
		if p.Refused != "" {
			w.diverged = c.expect("P3 cursor kept", p.Refused == "cursor_diverged" && c.recovered(), "%s: %s", name, p.Refused)
			break
		}
		for _, e := range p.Events {
			who := e.producer()
			c.expect("P2 no gap", e.Seq == seqs[who]+1, "%s: %v has seq %d after %d", name, who, e.Seq, seqs[who])
			c.expect("P5 nothing late", e.Time >= w.watermark, "%s: %v seq %d at %v came after watermark %v", name, who, e.Seq, e.Time, w.watermark)
			if mark := w.tenants.of(e.Tenant); mark > w.watermark {
				c.expect("P10 nothing late", e.Time >= mark, "%s: %+v came after its tenant's watermark %v", name, e, mark)
			}
			c.expect("P6 gone for good", states[who] != "retired" && states[who] != "lost" && states[who] != "dropped", "%s: %v seq %d came after it left", name, who, e.Seq)
			seqs[who] = e.Seq
		}
		for _, n := range p.Notices {
			if n.Kind == "retired" {
				c.expect("P6 fenced first", states[n.producer] == "fenced", "%s: %v went from %q to retired", name, n.producer, states[n.producer])
			}
			states[n.producer] = n.Kind
		}
		c.expect("P4 pages", p.Watermark >= last, "%s: watermark %v after %v", name, p.Watermark, last)
		last, w.watermark, w.final = p.Watermark, max(w.watermark, p.Watermark, p.Promised), p.Final
		w.events, w.notices = append(w.events, p.Events...), append(w.notices, p.Notices...)
		w.ends[p.Cursor] = len(w.events)
		c.takeMarks(w, p)
	}
	return w
}

// checkPasses finds the final reading, and compares every other with it.
func (c *cellCheck) checkPasses() bool {
	pages := map[string][]*page{}
	for _, l := range c.lines {
		if name := l.Recorder + " " + l.Client; l.Page != nil && !l.Page.Sample {
			pages[name] = append(pages[name], l.Page)
		}
	}
	var walks []*walk
	var final *walk
	for _, name := range slices.Sorted(maps.Keys(pages)) {
		w := c.replay(name, pages[name])
		if walks = append(walks, w); w.final && (final == nil || cmp.Or(len(w.events)-len(final.events), int(w.watermark-final.watermark)) > 0) {
			final = w
		}
	}
	if !c.expect("complete", final != nil, "the record is incomplete: cell %s has no final reading", c.name) {
		return false
	}
	ends := map[string]int{}
	c.landed, c.events, c.watermark, c.passes, c.ends = final.events, slices.Clone(final.events), final.watermark, pages, ends
	for _, w := range walks {
		for cursor, at := range w.ends {
			if before, seen := ends[cursor]; seen {
				c.expect("P3 same cursor", at == before, "%s: cursor %s follows %d events, and %d in another pass", w.name, cursor, at, before)
			}
			ends[cursor] = at
		}
		c.compare(w, final)
	}
	c.levels = map[position]int{}
	for _, w := range walks {
		c.remember(w)
		c.noteLevels(pages[w.name])
	}
	c.noteLevels(pages[final.name]) // an event can land at a higher level after a recovery
	return true
}

func (c *cellCheck) noteLevels(pages []*page) {
	for _, p := range pages {
		for _, e := range p.Events {
			c.levels[position{e.producer(), e.Seq}] = p.Level
		}
	}
}

// remember puts back what a pass of the earlier life read and a recovery has lost. It landed, and was billed.
func (c *cellCheck) remember(w *walk) {
	for _, e := range w.events {
		if w.diverged && c.had(faultForgotten, e.Host) {
			last := -1
			for i, known := range c.events {
				if known.producer() == e.producer() {
					last = i
				}
			}
			if last < 0 || c.events[last].Seq < e.Seq {
				c.events = slices.Insert(c.events, last+1, e)
				c.forgot = append(c.forgot, e.Tenant)
			}
		}
	}
}

func (c *cellCheck) compare(w, final *walk) {
	// After `cell recover` a pass of the old life has another order, but must have had the same events.
	unmatched := map[position]*usage{}
	for i := range w.events {
		unmatched[position{w.events[i].producer(), w.events[i].Seq}] = &w.events[i]
	}
	for i := range final.events {
		e := &final.events[i]
		at := position{e.producer(), e.Seq}
		if seen := unmatched[at]; seen != nil {
			c.expect("P3 same event", reflect.DeepEqual(seen, e), "%s read %+v, and the final reading %+v", w.name, seen, e)
		} else {
			c.expect("P5 nothing missed", e.Time >= max(w.watermark, w.tenants.of(e.Tenant)), "%s had watermark %v, and %v for the tenant, without %v at %v", w.name, w.watermark, w.tenants.of(e.Tenant), at, e.Time)
		}
		if delete(unmatched, at); i < len(w.events) && !w.diverged {
			c.expect("P3 same order", w.events[i].producer() == at.producer && w.events[i].Seq == e.Seq, "%s differs at event %d", w.name, i)
		}
	}
	for at := range unmatched {
		c.expect("P3 same event", w.diverged && c.had(faultForgotten, at.Host), "%s read %v, which the final reading lacks", w.name, at)
	}
	if n := min(len(w.notices), len(final.notices)); !w.diverged {
		c.expect("P3 same order", slices.Equal(w.notices[:n], final.notices[:n]), "%s has other notices", w.name)
	}
}

// checkSamples checks the pages that were asked for with old cursors, or none, while retention was at work.
func (c *cellCheck) checkSamples() {
	for _, l := range c.lines {
		p := l.Page
		if p == nil || !p.Sample {
			continue
		}
		if p.Refused != "" {
			c.expect("P3 expired or whole", p.Refused == "cursor_expired" && p.From != "", "cursor %q got %s", p.From, p.Refused)
		} else if len(p.Events) > 0 {
			at := c.ends[p.From]
			if p.From == "" {
				at = max(0, slices.IndexFunc(c.events, func(e usage) bool { return e.token() == p.Events[0].token() }))
			}
			want := c.events[at:min(at+len(p.Events), len(c.events))]
			c.expect("P3 expired or whole", reflect.DeepEqual(want, p.Events), "%s skipped or changed events after cursor %q", l.Replica, p.From)
		}
	}
}

// checkSelections checks that a filtered window has the window's matching events, in order, and no others.
func (c *cellCheck) checkSelections() {
	for _, l := range c.lines {
		s := l.Selection
		if s == nil {
			continue
		}
		want := c.matching(s.filter)
		if versions := c.sealed[s.Start]; versions != nil && versions[len(versions)-1].Resealed && !s.Resealed {
			c.expect("P7 resealed", strings.Contains(s.Refused, "with --resealed"), "`read` gave the window at %v unasked. %s", s.Start, s.Refused)
			continue
		}
		c.expect("filtered reads", s.Refused == "" && reflect.DeepEqual(want, s.Events),
			"%v, tenant %q, sandbox %q: got %d events, and the stream has %d. %s", s.Start, s.Tenant, s.Sandbox, len(s.Events), len(want), s.Refused)
	}
}

// watermarkAbove gives a watermark that was in force once the event at that place had landed.
func (c *cellCheck) watermarkAbove(place int) micros {
	lowest := c.watermark
	for _, pages := range c.passes {
		if i := slices.IndexFunc(pages, func(p *page) bool { return c.ends[p.Cursor] > place }); i >= 0 {
			lowest = min(lowest, pages[i].Watermark)
		}
	}
	return lowest
}

// checkQueries checks that a query reflects all that its recorder had been told before sending it.
func (c *cellCheck) checkQueries() {
	type moment struct {
		at        micros
		published micros
		query     *line
	}
	timelines := map[string][]moment{}
	for i, l := range c.lines {
		told := moment{at: l.Got + 1}
		switch {
		case l.Watermark != nil:
			told.published = l.Watermark.Watermark
		case l.Page != nil:
			told.published = l.Page.Watermark
		case l.Window != nil && l.Window.Sealed:
			told.published = l.Window.End
		}
		timelines[l.Recorder] = append(timelines[l.Recorder], told, moment{at: l.Sent, query: &c.lines[i]})
	}
	for _, timeline := range timelines {
		slices.SortFunc(timeline, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
		var known micros
		for _, m := range timeline {
			known = max(known, m.published)
			switch l := m.query; {
			case l == nil:
			case l.Watermark != nil:
				c.expect("P4 queries", l.Watermark.Watermark >= known, "at %v, %s gave %v after %v", l.Sent, l.Replica, l.Watermark.Watermark, known)
			case l.Window != nil:
				c.expect("P7 stays sealed", l.Window.Sealed || l.Window.End > known, "at %v, %s had %v open under watermark %v", l.Sent, l.Replica, l.Window.Start, known)
			default:
				for _, h := range l.Hosts {
					if h.inMinimum() {
						c.expect("P6 in the minimum", h.Bound >= known, "at %v, watermark %v had passed %+v", l.Sent, known, h)
					}
				}
			}
		}
	}
}

func (c *cellCheck) checkLeaving() {
	c.states = map[producer]hostState{}
	for _, l := range c.lines {
		for _, h := range l.Hosts {
			was := c.states[h.producer]
			if was.State != "retired" && was.State != "lost" && was.State != "dropped" {
				c.states[h.producer] = h
			}
			if h.State == "dropped" {
				c.expect("P11 dropped if silent", c.had(faultSilenced, h.Host), "%v was dropped, though it is healthy or lacks --ack landed", h.producer)
			}
			if h.State == "lost" {
				c.expect("P6 lost by hand", c.had(faultDeclared, h.Host), "nobody declared %v lost", h.producer)
			}
		}
	}
}

const (
	reasonDelay = 5 * second  // how long a reason may be out of date
	stallLag    = 10 * second // a watermark so far behind is stalled
)

// awaitsOperator reports whether a call may have met a recovery that was not yet confirmed, which no producer causes.
func (c *cellCheck) awaitsOperator(l line) bool {
	confirmed, timed := c.faults[fault{Kind: faultConfirmed, Target: c.name}]
	return c.recovered() && (!timed || c.faults[fault{Kind: faultRecovered, Target: c.name}] < l.Got && l.Sent < confirmed)
}

func (c *cellCheck) checkStalls() {
	reasons := []string{"healthy", "unreachable", "backlog", "hold", "clock", "fenced", "forked", "damaged"}
	var absences []line
	for _, l := range c.lines {
		if l.Fault != nil && l.Fault.Kind == faultAway {
			absences = append(absences, l)
		}
	}
	type standstill struct{ watermark, since micros }
	unexplained := map[string]standstill{}
	for _, l := range c.lines {
		if l.Watermark == nil {
			continue
		}
		w, held := l.Watermark.Watermark, l.Watermark.HeldBy
		c.expect("P8 lowest first", slices.IsSortedFunc(held, func(a, b hostState) int { return cmp.Compare(a.Bound, b.Bound) }), "at %v: %v", l.Sent, held)
		if l.Sent-w > stallLag && !c.awaitsOperator(l) {
			named := c.expect("P8 names", len(held) > 0 && held[0].Bound == w, "at %v, watermark %v is held by %v", l.Sent, w, held)
			if still := unexplained[l.Recorder]; !named || held[0].Reason != "healthy" {
				delete(unexplained, l.Recorder)
			} else if still.watermark != w {
				unexplained[l.Recorder] = standstill{w, l.Got}
			} else {
				c.expect("P8 says why", l.Sent-still.since <= reasonDelay, "at %v, %v has stalled the cell and been called healthy since %v", l.Sent, held[0], still.since)
			}
		}
		for _, h := range held {
			c.expect("P8 says why", slices.Contains(reasons, h.Reason), "at %v: %v", l.Sent, h)
			for _, away := range absences {
				if away.Fault.Target == h.Host && away.Sent+reasonDelay < l.Sent && l.Got < away.Got {
					c.expect("P8 absent host", slices.Contains([]string{"unreachable", "fenced", "forked", "damaged"}, h.Reason), "at %v, gone since %v: %v", l.Sent, away.Sent, h)
				}
			}
		}
	}
}
