package shipper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// Search finds which of a journal's events have landed, by comparing fingerprints with the host's
// batches in the log.
//
// Under the journal's own epoch, an event has the same seq in every copy. A branch has left out
// whatever its copy could not read or found landed, so its events are looked up one by one.
type Search struct {
	// Request is for the read service. Its frames go to Shipper.Found.
	Request *wire.ReadRequest

	fork     error     // why the journal cannot go on under its epoch; nil if it may
	gapEnd   event.Seq // the last event that cannot be carried and is not known to have landed
	searched event.Epoch
	view     hostView
	saved    event.Seq    // later events were saved after the welcome
	events   []localEvent // this journal's readable events, from where it is known to have landed
	byPrint  []int32      // indexes events, once a branch has needed it
	own      epochInStore
	diverged bool             // the own epoch's next event is not the journal's
	matched  journal.Position // and its events up to here are
	told     event.Seq        // or up to here, by an operator's word
	branches []*epochInStore

	from       uint64 // the index at which the stream began
	holdsFloor bool   // the own epoch has kept the watermark at the floor that it began with

	columns event.Columns
	prints  []event.Fingerprint
}

// localEvent is one of the journal's own events.
type localEvent struct {
	seq   event.Seq
	print event.Fingerprint
	held  bool // a branch has landed it
}

// epochInStore is an epoch that may have some of the journal's events.
type epochInStore struct {
	epoch    event.Epoch
	standing *wire.Standing
	after    event.Seq  // it has none of the journal's events up to here
	floor    event.Time // that it enrolled with
	yields   bool       // it waits for this journal, and so lands no more of its events
	seen     event.Seq  // the search has seen all its events up to here
}

// Search is the search that this connection waits for, or nil.
func (s *Shipper) Search() *Search { return s.search }

func (s *Shipper) beginSearch(w *wire.Welcome, st *wire.Standing, agrees bool, fork error, now clock.Now) error {
	q := &Search{
		Request: &wire.ReadRequest{Version: wire.ReadVersion, Host: s.j.State().Host, Search: true},
		fork:    fork, saved: s.j.Saved().Seq, own: epochInStore{epoch: event.Epoch(w.Epoch), standing: st},
		holdsFloor: !hasLeft(st) && event.Time(st.Bound) <= s.j.State().EnrolFloor,
	}
	if v := s.j.Verified(); v.Life == w.Life && v.Seq <= event.Seq(st.Seq) && v.Seq <= q.saved {
		q.matched = v.Position
		if !s.thorough && v.Index > 0 {
			q.Request.Cursor = cell.Cursor{Cell: w.CellId, Life: w.Life, Index: v.Index + 1}.String()
		}
	}
	if agrees {
		q.matched = position(st)
	}
	s.chooseBranches(q, w)
	if err := q.collect(s.j); err != nil {
		return err
	}
	if s.replay != nil { // the later events went to the journal's own next epoch
		q.saved = min(q.saved, s.replay.Landed.Seq)
		q.events = q.events[:len(q.events)-len(q.readable(q.saved))]
	}
	trouble := wire.Trouble_TROUBLE_FORKED
	if journal.IsDamage(fork) {
		trouble = wire.Trouble_TROUBLE_DAMAGED
	}
	s.stallOn(trouble, cmp.Or(fork, errors.New("a copy of the journal has branched, and may have landed the next events")), now)
	if q.matched.Seq == q.saved || agrees && len(q.branches) == 0 {
		return s.conclude(q, now) // the log has nothing to add
	}
	s.search = q
	return nil
}

// collect takes the journal's fingerprints. With no branch to look in, it stops beyond what has
// landed, so that memory does not follow the backlog: the rest count as saved after the welcome.
func (q *Search) collect(j *journal.Journal) error {
	enough := errors.New("enough")
	err := j.Walk(q.matched.Seq, func(first event.Seq, count int, c *event.Columns) error {
		if c == nil {
			q.gapEnd = first + event.Seq(count) - 1
			return nil
		}
		q.prints = c.Fingerprints(q.prints[:0])
		for i, print := range q.prints {
			q.events = append(q.events, localEvent{seq: first + event.Seq(i), print: print})
		}
		if last := first + event.Seq(count) - 1; len(q.branches) == 0 && last > event.Seq(q.own.standing.Seq) {
			q.saved = last
			return enough
		}
		return nil
	})
	if errors.Is(err, enough) {
		return nil
	}
	return err
}

// chooseBranches picks the epochs that can hold events which the journal has after matched. Lower
// ones cannot, since the search that began its epoch waited for them, unless the epoch is doubtful.
func (s *Shipper) chooseBranches(q *Search, w *wire.Welcome) {
	q.view = viewOf(w)
	carrying := q.matched.Seq < s.carried()
	for _, e := range w.Epochs {
		q.searched = max(q.searched, event.Epoch(e.Epoch))
		l := &epochInStore{epoch: event.Epoch(e.Epoch), standing: e.Standing, floor: event.Time(e.EnrolFloor)}
		from := event.Epoch(e.Branch.GetEpoch())
		switch parent := q.branch(from); {
		case l.epoch < q.own.epoch && carrying && doubtful(w):
			l.yields, l.seen, q.Request.Cursor = true, s.leftBehind(l.epoch), ""
		case e.Branch == nil || l.epoch <= q.own.epoch || s.isOwn(l.epoch):
			continue
		case e.Branch.Doubtful:
			q.Request.Cursor = ""
		case from == q.own.epoch && event.Seq(e.Branch.Seq) >= q.matched.Seq:
			l.after = event.Seq(e.Branch.Seq)
		case parent != nil:
			l.after = parent.after
		case from == q.own.epoch || !carrying:
			continue // it parted from this journal before what is known to match
		}
		// What an epoch carried over, copies that stayed behind in earlier epochs have too.
		q.branches = append(q.branches, l)
	}
}

func (q *Search) branch(epoch event.Epoch) *epochInStore {
	if i := slices.IndexFunc(q.branches, func(l *epochInStore) bool { return l.epoch == epoch }); i >= 0 {
		return q.branches[i]
	}
	return nil
}

// readable is the journal's readable events after seq.
func (q *Search) readable(seq event.Seq) []localEvent {
	return q.events[sort.Search(len(q.events), func(i int) bool { return q.events[i].seq > seq }):]
}

// next is the seq of the first event after seq that is readable, or yet to be saved.
func (q *Search) next(seq event.Seq) event.Seq {
	if rest := q.readable(seq); len(rest) > 0 {
		return rest[0].seq
	}
	return max(seq, q.saved) + 1
}

// Found takes a frame of the search's stream, and reports whether it was the last. An error ends
// the connection. No commit job may be under way.
func (s *Shipper) Found(frame *wire.ReadFrame, now clock.Now) (done bool, err error) {
	q := s.search
	if code := cell.Code(frame.ErrorCode); code != "" {
		if q.Request.Cursor != "" && code != cell.Unavailable {
			s.thorough = true
			return true, fmt.Errorf("searching for the fork: %s: %w", frame.ErrorMessage, ErrReconnect)
		}
		return true, fmt.Errorf("searching for the fork: %s", frame.ErrorMessage)
	}
	if q.from == 0 {
		if q.from = frame.NextIndex; len(frame.Entries) > 0 {
			q.from = frame.Entries[0].Index
		}
	}
	for _, logged := range frame.Entries {
		var entry wire.Entry
		if err := proto.Unmarshal(logged.Entry, &entry); err != nil {
			return true, fmt.Errorf("searching for the fork: entry %d: %w", logged.Index, err)
		}
		for _, landing := range entry.Batches {
			if err := s.match(q, landing); err != nil {
				return true, fmt.Errorf("searching for the fork: entry %d: %w", logged.Index, err)
			}
		}
	}
	if !frame.Done {
		return false, nil
	}
	s.search = nil
	return true, s.conclude(q, now)
}

// match compares a batch with the journal.
func (s *Shipper) match(q *Search, b *wire.Landing) error {
	l, own, first := q.branch(event.Epoch(b.Epoch)), event.Epoch(b.Epoch) == q.own.epoch, event.Seq(b.FirstSeq)
	if b.Host != q.Request.Host || b.Count == 0 || l == nil && (!own || q.diverged) {
		return nil
	}
	if err := block.Decode(b.Block, &q.columns); err != nil {
		return err
	}
	q.prints = q.columns.Fingerprints(q.prints[:0])
	if own {
		return s.matchOwn(q, journal.Position{Seq: first - 1, Sum: event.Sum(b.Sum) - event.Sum(0).After(first, q.prints)})
	}
	if first <= l.seen+1 {
		q.prints = q.prints[min(l.seen+1-first, event.Seq(len(q.prints))):]
		l.seen += event.Seq(len(q.prints))
	}
	for _, print := range q.prints {
		q.hold(print, l.after)
	}
	return nil
}

// matchOwn extends matched by the decoded events, which follow the position before.
func (s *Shipper) matchOwn(q *Search, before journal.Position) error {
	if before.Seq > q.matched.Seq {
		// The log no longer has the events before these, but their checksum may vouch for them.
		if before.Seq > q.saved {
			return nil
		}
		if probe, err := s.j.Probe(before.Seq); err != nil || !probe.Known || probe.Sum != before.Sum {
			return err
		}
		q.matched = before
	}
	for _, print := range q.prints[min(q.matched.Seq-before.Seq, event.Seq(len(q.prints))):] {
		// An event that cannot be read here cannot be landed from here, so it may as well match.
		seq := q.matched.Seq + 1
		if q.diverged = seq > q.saved || q.next(seq-1) == seq && q.readable(seq - 1)[0].print != print; q.diverged {
			break
		}
		q.matched = journal.Position{Seq: seq, Sum: q.matched.Sum.Next(seq, print)}
	}
	return nil
}

// hold marks the first event after seq that has this fingerprint and is not yet held.
func (q *Search) hold(print event.Fingerprint, after event.Seq) {
	if q.byPrint == nil {
		q.byPrint = make([]int32, len(q.events))
		for i := range q.byPrint {
			q.byPrint[i] = int32(i)
		}
		slices.SortFunc(q.byPrint, func(a, b int32) int {
			return cmp.Or(cmp.Compare(q.events[a].print, q.events[b].print), cmp.Compare(a, b))
		})
	}
	at := sort.Search(len(q.byPrint), func(i int) bool {
		e := &q.events[q.byPrint[i]]
		return e.print > print || e.print == print && e.seq > after
	})
	for ; at < len(q.byPrint) && q.events[q.byPrint[at]].print == print; at++ {
		if e := &q.events[q.byPrint[at]]; !e.held {
			e.held = true
			return
		}
	}
}

// conclude acts on a finished search: it prepares a branch with the events that no epoch holds.
func (s *Shipper) conclude(q *Search, now clock.Now) error {
	for _, l := range append([]*epochInStore{&q.own}, q.branches...) {
		switch err := q.settled(l); {
		case errors.Is(err, errMissed) && q.Request.Cursor != "":
			s.thorough = true
			return fmt.Errorf("the search must start earlier: %w", ErrReconnect)
		case errors.Is(err, errMissed) && q.fork == nil:
			// What has expired is before the watermark, which this epoch's waiting events are not.
		case err != nil && s.replay != nil:
			return s.postponeReplay(fmt.Sprint("epoch ", l.epoch), now)
		case errors.Is(err, errMissed):
			if err = s.askLanded(q, l); err == nil {
				continue
			}
			fallthrough
		case err != nil:
			s.stallOn(troubleOf(err, wire.Trouble_TROUBLE_FORKED), fmt.Errorf("%s; epoch %d %w", s.stall.detail, l.epoch, err), now)
			if errors.Is(err, errUnsettled) {
				s.stall.until = now.Boot + s.waiting.next(q.view)
			}
			return nil
		}
	}
	s.thorough = false
	if q.fork == nil && !slices.ContainsFunc(q.events, func(e localEvent) bool { return e.held }) {
		s.cleared = clearance{q.view, event.Seq(q.own.standing.Seq)}
		return fmt.Errorf("no branch holds this journal's events: %w", ErrReconnect)
	}
	if s.replay != nil { // it stays in the minimum, where it stalls by name
		return s.endReplay("cannot be sent again, as a branch has landed some of its events")
	}
	next, err := s.plan(q)
	if err == nil {
		err = s.protectBilled(q, next)
	}
	if err == nil {
		err = s.accountForGap(q, next)
	}
	if err == nil {
		err = s.j.Prepare(next)
	}
	if err != nil {
		s.stallFor(fmt.Errorf("%s; %w", s.stall.detail, err), now)
		return nil
	}
	return fmt.Errorf("%s; going on under a new epoch, from event %d of epoch %d: %w", s.stall.detail, next.Branch.Seq+1, next.Branch.Epoch, ErrReconnect)
}

var (
	errMissed    = errors.New("has events that the log no longer holds, so the common position cannot be found")
	errUnsettled = errors.New("may be about to land this journal's events, so it must get further or be declared lost first")
)

// waiting paces the searches that wait for another branch. Most branches land at once, and copies
// take turns, so a long pause for each would add up to a stall that invites a needless loss.
type waiting struct {
	view  hostView
	pause time.Duration
}

func (w *waiting) next(view hostView) time.Duration {
	if w.view != view {
		*w = waiting{view: view}
	}
	w.pause = min(max(2*w.pause, Heartbeat), stallRetry)
	return w.pause
}

// askLanded marks the events that an operator says are in the expired part of the log, or else
// returns the question. It asks afresh unless the search saw all that has landed since the last time.
func (s *Shipper) askLanded(q *Search, l *epochInStore) error {
	question := journal.Question{Topic: journal.Expired, Epoch: q.own.epoch, Life: q.view.life, Index: q.own.standing.Index}
	if asked, ok := s.j.Asked(question); ok && q.from <= asked.Index+1 {
		question = asked
	}
	if question.Answer == nil {
		return cmp.Or(s.j.Ask(question), fmt.Errorf("%w: %s", errMissed, tellAdvice(q.own.epoch)))
	}
	for i := range q.events {
		q.events[i].held = q.events[i].held || q.events[i].seq <= *question.Answer
	}
	if l == &q.own {
		q.told = *question.Answer
	}
	return nil
}

// settled returns nil if the search has seen every event of the journal that an epoch will ever hold.
func (q *Search) settled(l *epochInStore) error {
	landed, rest := event.Seq(l.standing.GetSeq()), q.readable(max(l.after, q.matched.Seq))
	switch {
	case !slices.ContainsFunc(rest, func(e localEvent) bool { return !e.held }):
		return nil
	case l == &q.own && (q.diverged || landed < rest[0].seq):
		return nil // the store refuses the branch if a copy lands more meanwhile
	case l == &q.own:
		return errMissed
	case l.yields && q.holdsFloor:
		return nil // what it landed of this journal is in windows that are open, and so is retained
	case !l.yields && !hasLeft(l.standing) && event.Time(l.standing.GetBound()) <= l.floor:
		return errUnsettled // its bound stays at its floor until all that it carried over has landed
	case l.seen < landed:
		return errMissed
	}
	return nil
}

// plan lists the events that no epoch has. It branches before the first that can be read and that
// the own epoch lacks, so every copy that goes on under that epoch stops there and searches.
func (s *Shipper) plan(q *Search) (*journal.Enrolment, error) {
	at := q.matched
	if seq := q.next(max(at.Seq, q.told)) - 1; seq > at.Seq {
		probe, err := s.j.Probe(seq)
		if err != nil {
			return nil, err
		}
		at = journal.Position{Seq: seq, Sum: probe.Sum}
	}
	next := &journal.Enrolment{
		Branch: &journal.Branch{Epoch: q.own.epoch, Position: at}, Searched: q.searched, Life: q.view.life, Landed: q.matched,
		Ahead:     event.Seq(q.own.standing.Seq) <= at.Seq,
		KeepTimes: s.j.Reached() > at.Seq || journal.IsDamage(q.fork) && !q.diverged,
	}
	var held, gaps journal.Ranges
	for _, e := range q.readable(at.Seq) {
		if e.held {
			held.Add(e.seq-1, e.seq)
		}
	}
	// Gaps are named too, so that every copy which begins the epoch numbers its events alike.
	err := s.j.Walk(at.Seq, func(first event.Seq, count int, c *event.Columns) error {
		if c == nil {
			q.gapEnd = first - 1 + event.Seq(count)
			gaps.Add(first-1, q.gapEnd)
		}
		return nil
	})
	next.Carry = journal.Ranges{{After: at.Seq, Through: journal.End}}.Without(held).Without(gaps)
	return next, err
}

// renumber asks for a branch that carries the whole epoch. No search is needed first, as the store
// marks it doubtful.
func (s *Shipper) renumber(r *wire.Refusal) error {
	s.j.Flush()
	s.life = life{r.Life, event.Time(r.SealedBefore)}
	q := &Search{
		saved: s.j.Saved().Seq, searched: wire.NotSearched, view: hostView{life: r.Life},
		own: epochInStore{epoch: s.j.State().Epoch, standing: &wire.Standing{Bound: r.Watermark}},
	}
	if err := q.collect(s.j); err != nil {
		return err
	}
	next, err := s.plan(q)
	if err != nil {
		return err
	}
	next.Ahead, next.KeepTimes = false, true
	if err := s.protectBilled(q, next); err != nil {
		return err
	}
	next.OwesLoss = q.gapEnd > 0 // the old epoch is another journal's
	return s.j.Prepare(next)
}
