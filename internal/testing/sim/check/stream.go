package check

import (
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/reader"
)

// Window sums up the events of one window.
type Window struct {
	Start event.Time `json:"start"`
	event.Tally
	Tenants uint64 `json:"tenants,string"` // the sum of TenantHash over the events
}

// Add counts u's events in w.
func (w *Window) Add(u Window) {
	w.Tally.Add(u.Tally)
	w.Tenants += u.Tenants
}

// Summary is what a Stream needs of a page. Making it is the costly part, and can be done for
// many pages at once.
type Summary struct {
	batches   []batch
	windows   []Window
	notices   []cell.Notice
	sealed    []cell.Manifest
	cursor    cell.Cursor
	watermark event.Time

	onTime []Window // the parts of windows that are due in them
	late   []lateRun
	cuts   []cell.Cut
	cutoff event.Time
}

type batch struct {
	event.Producer
	first    event.Seq
	trail    Trail
	placed   Trail
	moved    int
	earliest event.Time
	cutoff   event.Time
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// Summarize reads a page, and keeps none of its memory.
func Summarize(page *reader.Page, window time.Duration) *Summary {
	s := &Summary{notices: slices.Clone(page.Notices), sealed: slices.Clone(page.Sealed), cursor: page.Cursor, watermark: page.Watermark}
	s.cuts, s.cutoff = slices.Clone(page.Cuts), page.Cutoff
	u, _ := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	for _, b := range page.Batches {
		if b.Len() == 0 {
			continue
		}
		var trail, placed Trail
		for i, r := range u.unpack(b.Columns) {
			trail.Add(b.FirstSeq+event.Seq(i), r)
			placed.Add(b.FirstSeq+event.Seq(i), Receipt{r.Content, b.Times[i]})
		}
		s.batches = append(s.batches, batch{b.Producer, b.FirstSeq, trail, placed, len(b.Moves), slices.Min(b.Times), b.Cutoff})
		tenants := u.shapes[:0]
		for i := range b.Shapes {
			tenants = append(tenants, TenantHash(b.Shapes[i].Tenant))
		}
		refs := b.Refs
		for start, tally := range b.Tallies(b.DigestKey(), b.FirstSeq, window) {
			w := Window{Start: start, Tally: tally}
			for _, ref := range refs[:tally.Events] {
				w.Tenants += tenants[ref]
			}
			if done := b.Len() - len(refs); b.Cutoff >= start.Add(window) {
				earliest := slices.Min(b.Times[done:][:tally.Events])
				s.late = append(s.late, lateRun{w, b.Producer, b.FirstSeq + event.Seq(done), earliest, b.Cutoff.Window(window)})
			} else {
				s.onTime = append(s.onTime, w)
			}
			refs, s.windows = refs[tally.Events:], append(s.windows, w)
		}
	}
	return s
}

// Landed is what a reader saw of one host.
type Landed struct {
	Trail
	// Placed is the trail with the times that the events landed at, where Trail has those before any move.
	Placed  Trail       `json:"placed"`
	Drops   []cell.Drop `json:"drops,omitzero"`
	Moved   uint64      `json:"moved,omitzero"`
	Retired bool        `json:"retired,omitzero"` // one of its epochs was
	Lost    bool        `json:"lost,omitzero"`
}

type producer struct {
	last event.Seq
	left bool
}

// Stream checks one cell's pages, from the first, and the answers to its watermark queries.
// It is safe for concurrent use.
type Stream struct {
	violations *Violations
	window     time.Duration

	mu        sync.Mutex
	producers map[event.Producer]*producer
	hosts     map[string]*Landed
	open      map[event.Time]*Window
	sealed    []Window // those with events, in order
	drops     []cell.Drop
	events    uint64
	cursor    cell.Cursor
	watermark event.Time       // of the last page
	floor     event.Time       // the highest watermark that a page or a query gave at or before cursor
	claims    []cell.Watermark // answers whose cursors the pages have yet to reach
	answered  event.Time       // the highest watermark of any page or answer
}

// NewStream returns a checker that reports to v.
func NewStream(v *Violations, window time.Duration) *Stream {
	return &Stream{
		violations: v, window: window,
		producers: map[event.Producer]*producer{}, hosts: map[string]*Landed{}, open: map[event.Time]*Window{},
	}
}

func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}

// Page checks the next page.
func (s *Stream) Page(page *Summary) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claims = slices.DeleteFunc(s.claims, func(claim cell.Watermark) bool {
		reached := claim.Cursor.Compare(s.cursor) <= 0
		if reached {
			s.floor = max(s.floor, claim.Watermark)
		}
		return reached
	})
	for _, b := range page.batches {
		s.batch(b)
	}
	for _, w := range page.windows {
		open := entry(s.open, w.Start)
		open.Start = w.Start
		open.Add(w)
	}
	for _, n := range page.notices {
		host := entry(s.hosts, n.Host)
		host.Retired, host.Lost = host.Retired || n.Kind == cell.NoticeRetired, host.Lost || n.Kind == cell.NoticeLost
		if n.Kind == cell.NoticeDropped {
			s.drop(host, n)
		}
		if n.Kind == cell.NoticeRetired || n.Kind == cell.NoticeLost || n.Kind == cell.NoticeDropped {
			entry(s.producers, n.Producer).left = true
		}
	}
	if page.cursor.Compare(s.cursor) < 0 {
		s.violations.Addf("P3", "the cursor went back from entry %d to %d", s.cursor.Index, page.cursor.Index)
	}
	if page.watermark < s.watermark {
		s.violations.Addf("P4", "the watermark went back from %s to %s between pages", s.watermark, page.watermark)
	}
	s.cursor, s.watermark = page.cursor, page.watermark
	s.floor, s.answered = max(s.floor, page.watermark), max(s.answered, page.watermark)
	s.seal(page.sealed)
}

func (s *Stream) batch(b batch) {
	p, host := entry(s.producers, b.Producer), entry(s.hosts, b.Host)
	switch {
	case b.first > p.last+1:
		s.violations.Addf("P3", "%s: seq %d follows %d, so rows were skipped or reordered", b.Producer, b.first, p.last)
	case b.first <= p.last:
		s.violations.Addf("P2", "%s: seq %d follows %d, so rows were repeated or reordered", b.Producer, b.first, p.last)
	}
	if b.earliest < s.floor {
		s.violations.Addf("P5", "%s: an event at %s came after the watermark %s", b.Producer, b.earliest, s.floor)
	}
	if p.left {
		s.violations.Addf("P6", "%s: seq %d landed after it had left", b.Producer, b.first)
	}
	p.last = max(p.last, b.first+event.Seq(b.trail.Events)-1)
	host.merge(b.trail)
	host.Placed.merge(b.placed)
	host.Moved += uint64(b.moved)
	s.events += b.trail.Events
}

func (s *Stream) drop(host *Landed, n cell.Notice) {
	if n.Drop == nil {
		s.violations.Addf("P11", "the notice of %s's drop does not describe the drop", n.Producer)
		return
	}
	if last := entry(s.producers, n.Producer).last; n.Drop.LandedSeq != last {
		s.violations.Addf("P11", "%s was dropped at seq %d, and a reader saw up to %d", n.Producer, n.Drop.LandedSeq, last)
	}
	host.Drops = append(host.Drops, *n.Drop)
	s.drops = append(s.drops, *n.Drop)
}

func (s *Stream) seal(manifests []cell.Manifest) {
	for _, m := range manifests {
		seen := *entry(s.open, m.Start)
		delete(s.open, m.Start)
		if m.End > s.watermark {
			s.violations.Addf("P7", "window %s was sealed at the watermark %s", m.Start, s.watermark)
		}
		CompareManifest(s.violations, m, seen)
		CompareDrops(s.violations, "manifest", Listing{m.Start, m.End, m.Drops}, s.drops)
		if seen.Events > 0 {
			s.sealed = append(s.sealed, seen)
		}
	}
	for start := range s.open {
		if start.Add(s.window) <= s.watermark {
			s.violations.Addf("P7", "window %s has events that no manifest covers at the watermark %s", start, s.watermark)
			delete(s.open, start)
		}
	}
}

// CompareManifest checks a sealed window's manifest against what a reader saw.
func CompareManifest(v *Violations, m cell.Manifest, seen Window) {
	if !m.Sealed || m.Tally != seen.Tally {
		v.Addf("P7", "window %s: the manifest has %+v and sealed=%t, and a reader saw %+v", m.Start, m.Tally, m.Sealed, seen.Tally)
	}
}

// Query runs a watermark query and checks its answer against all that came before it began.
func (s *Stream) Query(ask func() (cell.Watermark, error)) (cell.Watermark, error) {
	s.mu.Lock()
	before := s.answered
	s.mu.Unlock()
	answer, err := ask()
	if err != nil {
		return answer, err
	}
	if answer.Watermark < before {
		s.violations.Addf("P4", "a query gave the watermark %s after %s was published", answer.Watermark, before)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answered = max(s.answered, answer.Watermark)
	s.claims = append(s.claims, cell.Watermark{Watermark: answer.Watermark, Cursor: answer.Cursor})
	return answer, nil
}

// Progress returns the number of events seen, and the last page's watermark and cursor.
func (s *Stream) Progress() (uint64, event.Time, cell.Cursor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.events, s.watermark, s.cursor
}

// Result returns what was seen of each host, and the sealed windows that have events.
func (s *Stream) Result() (map[string]Landed, []Window) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hosts := map[string]Landed{}
	for name, landed := range s.hosts {
		hosts[name] = *landed
	}
	return hosts, slices.Clone(s.sealed)
}

// CompareBills checks that the biller billed the windows that readers saw sealed, which are added
// up over the cells, and nothing else. Only windows that start before until count.
func CompareBills(v *Violations, sealed, billed []Window, until event.Time) {
	both := map[event.Time]*[2]Window{}
	var starts []event.Time
	for side, windows := range [][]Window{sealed, billed} {
		for _, w := range windows {
			entry(both, w.Start)[side].Add(w)
			starts = append(starts, w.Start)
		}
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		switch seen, bill := both[start][0], both[start][1]; {
		case start >= until:
		case seen.Events != bill.Events:
			v.Addf("P7", "window %s has %d events, and %d were billed", start, seen.Events, bill.Events)
		case seen.Tenants != bill.Tenants:
			v.Addf("P7", "window %s was billed to other tenants than its events name", start)
		}
	}
}
