package dst

import (
	"bytes"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/consensus"
)

// history is the committed log of one life of the cell. It checks each entry when the first
// replica applies it, working from the decoded events and not from what the entry says of them.
type history struct {
	check   *checker
	id      consensus.Identity
	earlier *history // the life before a recovery
	shared  uint64   // the last entry taken from it
	entries []committed
	leaders map[uint64]string

	level       int
	watermark   event.Time
	frontier    event.Time            // these two as a replica gives them
	final       map[string]event.Time // each tenant's watermark
	producers   []*producer
	landed      map[*fact]place
	awaited     []*fact // confirmed, and not landed
	repeats     []row   // retries of billed events that the recovery lost
	windows     map[event.Time]tally
	columns     event.Columns
	lastStamped map[*host]*fact
	cuts        cutHistory
	generations generations
}

// committed is one entry.
type committed struct {
	term      uint64
	data      []byte
	expanded  *wire.Entry // with only ordinary blocks; nil if the entry is void
	rows      []row
	watermark event.Time // after it
	cutoff    event.Time // likewise
	level     int        // likewise
}

// row is a landed event.
type row struct {
	fact *fact
	place
}

type place struct {
	event.Producer
	seq                   event.Seq
	time, reported, first event.Time
	down                  event.Time
	clockFault            bool
	guessed               bool // it says that its time is an estimate, or that no journal watched that time
}

type tally struct {
	event.Tally
	firstIndex uint64
}

type producer struct {
	event.Producer
	seq          event.Seq
	order        int // of its last event
	bound        event.Time
	fenced, left bool
	runs         runs.Table
	branch       bool
	closed       bool // no journal speaks for it
	loss, drop   *wire.Loss
	lostAt       uint64 // the entry that has either
	enrolledAt   uint64
}

func newHistory(c *checker, id consensus.Identity) *history {
	return &history{
		check: c, id: id, level: cell.FirstLevel, entries: make([]committed, 1), leaders: map[uint64]string{},
		landed: map[*fact]place{}, windows: map[event.Time]tally{}, final: map[string]event.Time{}, lastStamped: map[*host]*fact{},
		cuts: cutHistory{due: map[*fact]event.Time{}, tallies: map[event.Time]cell.Cut{}, made: map[event.Time]cell.Cut{}},
	}
}

func (h *history) has(f *fact) bool {
	_, landed := h.landed[f]
	return landed
}

func (h *history) last() uint64 { return uint64(len(h.entries) - 1) }

// inherit begins a recovered life. Every confirmed event that it lacks must land again.
func (h *history) inherit(earlier *history, shared uint64) {
	h.shared, shared = shared, min(shared, earlier.last()) // some may be committed and not yet applied
	// No replica gives the frontier of these entries again. Each has been held to its own.
	h.frontier = earlier.frontier
	for i, e := range earlier.entries[1 : shared+1] {
		h.applied("the survivor", uint64(i+1), e.term, e.data)
	}
	h.earlier, h.frontier = earlier, event.Unset
	for _, f := range h.check.facts {
		_, had := earlier.landed[f]
		if _, has := h.landed[f]; !has && (had || f.saved.Seq != 0) {
			h.awaited = append(h.awaited, f)
			// A journal can send again only what it has kept.
			f.host.irregular = f.host.irregular || had && f.host.trimmed
		}
	}
}

func (h *history) applied(by string, index, term uint64, data []byte) {
	if index <= h.last() {
		if was := h.entries[index]; was.term != term || !bytes.Equal(was.data, data) && !h.holds(was, data) {
			fail("P3", "%s applies an entry %d of term %d, and another, of term %d, was committed", by, index, term, was.term)
		}
		return
	}
	h.check.mix(uint64(crc32.ChecksumIEEE(data)))
	c := committed{term: term, data: data}
	if e := parse(data); len(data) > 0 && e.Term == term {
		h.takeLevel(index, e)
		h.expand(index, e)
		c.expanded = e
		c.rows = h.rows(e)
		checked := len(h.repeats)
		h.checkDue(e, c.rows)
		h.land(index, e, c.rows)
		for _, n := range e.Namings {
			p := h.member(n.Host, n.Epoch)
			p.runs, p.closed = p.runs.Splice(tableOf(n)), n.Closed
			h.check.tell("entry %d: %v goes on as %v, closed %t, owing %v", index, p.Producer, tableOf(n), n.Closed, n.Owes)
		}
		h.checkRepeats(h.repeats[checked:])
		for _, n := range e.Notices {
			h.notice(index, n)
		}
		h.advance(index, e)
		h.checkCuts(index, e, data)
	}
	c.watermark, c.cutoff, c.level = h.watermark, h.cuts.cutoff, h.level
	h.entries = append(h.entries, c)
}

func tableOf(n *wire.Naming) runs.Table {
	table, err := runs.TableOf(n.GetRuns())
	must(err)
	return table
}

func parse(data []byte) *wire.Entry {
	e := new(wire.Entry)
	must(proto.Unmarshal(data, e))
	return e
}

// holds reports whether data is the committed entry. Packing may encode its blocks afresh.
func (h *history) holds(c committed, data []byte) bool {
	was, is := parse(c.data), parse(data)
	if !slices.Equal(h.rows(was), h.rows(is)) {
		return false
	}
	for _, b := range slices.Concat(was.Batches, is.Batches) {
		b.Block = nil
	}
	return proto.Equal(was, is)
}

func (h *history) rows(e *wire.Entry) (rows []row) {
	for _, b := range e.Batches {
		if len(b.Block) == 0 {
			continue
		}
		must(block.Decode(b.Block, &h.columns))
		for i, e := range h.columns.All() {
			at := place{event.Producer{Host: b.Host, Epoch: event.Epoch(b.Epoch)}, event.Seq(b.FirstSeq) + event.Seq(i), e.Time, e.ReportedTime, e.FirstTime(), e.Down, e.ClockFault, false}
			at.guessed = e.Guessed || e.Boot.Guessed() || e.Tracked && e.Boot == ""
			f := h.check.factOf(e)
			f.checkID(e.ID)
			h.check.checkTracked(f, e)
			rows = append(rows, row{f, at})
		}
	}
	return rows
}

func (h *history) find(id event.Producer) *producer {
	if i := slices.IndexFunc(h.producers, func(p *producer) bool { return p.Producer == id }); i >= 0 {
		return h.producers[i]
	}
	return nil
}

func (h *history) member(host string, epoch uint32) *producer {
	p := h.find(event.Producer{Host: host, Epoch: event.Epoch(epoch)})
	if p == nil || p.left {
		fail("P6", "an entry names %s/%d, which is not in the minimum", host, epoch)
	}
	return p
}

func (h *history) land(index uint64, e *wire.Entry, rows []row) {
	h.checkNotEarly(event.Time(max(e.Watermark, e.Frontier, e.Cutoff)))
	for _, r := range rows {
		f, p := r.fact, h.member(r.Host, uint32(r.Epoch))
		switch first, again := h.landed[f]; {
		case again && (f.untraceable == 0 || !r.guessed):
			fail("P1", "%v lands as %v seq %d, and has landed as %v seq %d", f, r.Producer, r.seq, first.Producer, first.seq)
		case f.order == 0 || f.host.name != r.Host:
			fail("P1", "%v lands, though %s never took it", f, r.Host)
		case r.seq != p.seq+1:
			fail("P2", "%v lands as %v seq %d, and the last was seq %d", f, r.Producer, r.seq, p.seq)
		case r.time < h.watermark:
			fail("P5", "%v lands at %s, after the watermark was %s", f, show(r.time), show(h.watermark))
		case r.time > h.check.trueTime().Add(3*maxSkew) && r.time > h.check.trueTime().Add(3*maxSkew+h.check.cellLeeway().late):
			fail("P5", "%v lands in the future, at %s", f, show(r.time))
		}
		if h.has(f) {
			f.untraceable--
			h.check.reached["repeat that is listed"]++
		}
		h.checkFinal(f, r.place)
		h.checkBilledOnce(f, r.place)
		try := h.checkTries(f, r.place, p.order)
		h.landed[f], p.seq, p.order = r.place, r.seq, try.order
		start := r.time.Window(window)
		t := h.windows[start]
		if t.Events == 0 {
			t.firstIndex = index
		}
		t.Events, t.Digest = t.Events+1, t.Digest+r.DigestKey().Term(r.seq, r.time)
		if r.reported != event.Unset {
			t.Moved++
		}
		h.windows[start] = t
		h.check.reached["event landed"]++
	}
	for _, b := range e.Batches {
		p := h.member(b.Host, b.Epoch)
		p.bound = max(p.bound, event.Time(b.Bound))
	}
}

// checkPlace compares where an event landed with what its caller and earlier readers were told.
func (h *history) checkPlace(f *fact, at place) {
	s, shifted := f.saved, f.stamp.mayBeShifted() || h.corrected(f, at)
	switch {
	case s.Seq == 0:
	case at.Epoch == s.Epoch && at.seq != s.Seq, at.Epoch != s.Epoch && !f.host.irregular && !h.check.followsBilled(f):
		fail("P2", "%v lands as %v seq %d", f, at.Producer, at.seq)
	case at.time != s.Time && (at.reported == event.Unset && !s.Moved || at.Epoch == s.Epoch && !at.clockFault && !s.Duplicate && !shifted && !h.mayLackGrant(f, at)):
		fail("P1", "%v lands at %s, and is not marked as moved for a reason", f, show(at.time))
	case at.time > s.Time && s.Time >= h.passed(f) && !shifted && h.earlier == nil:
		fail("P5", "%v is moved to %s, though the watermark had not passed it", f, show(at.time))
	}
	h.checkMarkKept(f, at)
	if h.earlier == nil || f.host.irregular || h.check.followsBilled(f) {
		return
	}
	was, had := h.earlier.landed[f]
	was.guessed = was.guessed || at.guessed // the journal may since have learned of level 2 or of a wrong clock, but may not lose a mark
	if was != at && (had || at.time < h.closedFor(f.event.Tenant)) {
		fail("P7", "%v lands as %+v after the recovery, and had landed as %+v", f, at, was)
	}
}

// checkMarkKept fails an event that one undamaged journal sends to a recovered cell without the mark guessed that it had.
func (h *history) checkMarkKept(f *fact, at place) {
	if id := f.host; h.earlier == nil || at.guessed || id.copied || id.adoptedCopy || id.backedUp || id.flipped {
		return
	}
	marked := at
	marked.guessed = true
	if h.earlier.landed[f] == marked {
		fail("P9", "%v lands again as %v seq %d after the recovery, and has lost the mark guessed", f, at.Producer, at.seq)
	}
}

func (h *history) notice(index uint64, n *wire.Notice) {
	h.check.tell("entry %d: %v %s/%d, branch %d:%d", index, n.Kind, n.Host, n.Epoch, n.Branch.GetEpoch(), n.Branch.GetSeq())
	if n.Kind == wire.NoticeKind_NOTICE_ENROLLED {
		id := event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}
		if h.find(id) != nil {
			fail("P1", "%v enrols twice", id)
		}
		if n.Branch != nil {
			h.check.reached["fork recovered"]++
			// A journal leaves out the events that an operator has called billed, by branching just after them.
			parent := event.Producer{Host: n.Host, Epoch: event.Epoch(n.Branch.Epoch)}
			through, told := h.check.billedThrough[parent]
			asTold := told && through == event.Seq(n.Branch.Seq)
			if !asTold && !h.check.identities[n.Host].irregular {
				fail("P2", "%v branches, though its journal was never copied, damaged or declared lost", id)
			}
		}
		h.producers = append(h.producers, &producer{
			Producer: id, bound: event.Time(n.Floor), branch: n.Branch != nil, runs: tableOf(n.Naming), closed: n.Naming.Closed,
			enrolledAt: index,
		})
		return
	}
	p := h.member(n.Host, n.Epoch)
	switch {
	case n.Kind == wire.NoticeKind_NOTICE_FENCED:
		p.fenced = true
	case !p.fenced:
		fail("P6", "%v leaves the minimum without a fence", p.Producer)
	case n.Kind == wire.NoticeKind_NOTICE_RETIRED:
		p.left = true
		h.check.reached["producer retired"]++
	case n.Kind == wire.NoticeKind_NOTICE_DROPPED:
		h.drop(p, index, n)
	case !h.check.declared[p.Producer]:
		fail("P6", "%v is lost, though no operator said so", p.Producer)
	case event.Seq(n.Loss.LandedSeq) != p.seq || event.Time(n.Loss.From) > p.bound:
		fail("P6", "the loss of %v, at seq %d and bound %s, is given as %v", p.Producer, p.seq, show(p.bound), n.Loss)
	default:
		p.left, p.loss, p.lostAt = true, n.Loss, index
		h.check.identities[n.Host].irregular = true
		h.check.reached["producer lost"]++
	}
}

// advance checks an entry's watermark and the windows that it seals.
func (h *history) advance(index uint64, e *wire.Entry) {
	before, now := h.watermark, event.Time(e.Watermark)
	if now < before || event.Time(e.WatermarkBefore) != before {
		fail("P4", "entry %d moves the watermark from %s to %s", index, show(before), show(now))
	}
	if lowest := h.lowest(); lowest != nil && lowest.bound < now {
		fail("P6", "the watermark is %s, and the bound of %v is %s", show(now), lowest.Producer, show(lowest.bound))
	}
	h.watermark = now
	h.checkAwaited()
	due := 0
	for start := range h.windows {
		if end := start.Add(window); before < end && end <= now {
			due++
		}
	}
	if due != len(e.Sealed) {
		fail("P7", "entry %d seals %d windows with events, and should seal %d", index, len(e.Sealed), due)
	}
	for _, w := range e.Sealed {
		got, start := tally{event.Tally{Events: w.Events, Moved: w.Moved, Digest: event.Digest(w.Digest)}, w.FirstIndex}, event.Time(w.Start)
		if got != h.windows[start] || start.Add(window) > now {
			fail("P7", "entry %d seals the window at %s as %+v, and %+v landed in it", index, show(start), got, h.windows[start])
		}
	}
}

// pinnedBytes is about the size of the log from the first event of any unsealed window.
func (h *history) pinnedBytes() (bytes int64) {
	const header = 34
	from := h.last()
	for start, t := range h.windows {
		if start.Add(window) > h.watermark {
			from = min(from, t.firstIndex)
		}
	}
	for _, e := range h.entries[from:] {
		bytes += header + int64(len(e.data))
	}
	return bytes
}

// lowest is a producer in the minimum with the lowest bound, or nil.
func (h *history) lowest() (lowest *producer) {
	for _, p := range h.producers {
		if !p.left && (lowest == nil || p.bound < lowest.bound) {
			lowest = p
		}
	}
	return lowest
}

// checkAwaited looks for a confirmed event that has been left behind. The store would refuse it or
// move it, so it would never show as a late row.
func (h *history) checkAwaited() {
	h.awaited = slices.DeleteFunc(h.awaited, func(f *fact) bool {
		if _, landed := h.landed[f]; landed || f.host.irregular || f.saved.Seq == 0 {
			return true
		}
		p, latest := h.find(event.Producer{Host: f.host.name, Epoch: f.saved.Epoch}), f.saved.Time
		if h.mayGetOwnTimeBack(f) {
			latest = max(latest, f.event.Time)
		}
		switch {
		case p != nil && p.left:
			fail("P6", "%v has retired, and %v has not landed", p.Producer, f)
		case f.mayBeShifted(), f.ungranted: // its landing is checked all the same
		case p != nil && latest < p.bound, latest < h.watermark:
			fail("P5", "%v has not landed, and its bound or the watermark, %s, has passed it", f, show(h.watermark))
		}
		return false
	})
}

// checkHolders checks a list of the producers that hold the present watermark.
func (h *history) checkHolders(by *replica, holders []cell.Holder) {
	lowest := h.lowest()
	if lowest == nil {
		return
	}
	if len(holders) == 0 || holders[0].Bound != lowest.bound {
		fail("P8", "%v holds the watermark, and the list is %+v", lowest.Producer, holders)
	}
	for _, held := range holders {
		p := h.find(held.Producer)
		if p == nil || p.left || p.bound != held.Bound || held.Reason == "" || held.Reason != cell.Healthy && held.Remedy == "" {
			fail("P8", "%+v does not describe %+v", held, p)
		}
		if silence := by.now - by.lostTime - by.frozenFor() - by.heard[held.Producer]; held.Reason == cell.Healthy && silence > 2*time.Second {
			fail("P8", "%v is called healthy after %v of silence", held.Producer, silence)
		}
		h.check.reached["holder is "+string(held.Reason)]++
	}
}

// tellsOf reports whether a loss tells billing of an event that is gone: in its own window or, if a
// copy or an earlier loss had let that close, in a later one.
func (h *history) tellsOf(f *fact) bool {
	from, to := max(f.saved.Time, f.promised), f.saved.Time // the loss must begin by the one, and reach the other
	if f.host.badClock {
		to = min(to, f.savedAt)
	}
	if f.mayBeShifted() { // a slow clock's reading then belongs at its true time
		from = max(from, f.stamp.at)
	}
	return slices.ContainsFunc(h.producers, func(p *producer) bool {
		return p.Host == f.host.name && p.loss != nil && (to <= event.Time(p.loss.To) || h.check.cellClockWrong) &&
			(event.Time(p.loss.From) <= from || f.host.copied || h.lostBefore(p))
	})
}

// lostBefore reports whether an earlier epoch of the same host was declared lost first.
func (h *history) lostBefore(p *producer) bool {
	return slices.ContainsFunc(h.producers, func(q *producer) bool { return q.Host == p.Host && q.loss != nil && q.lostAt < p.lostAt })
}
