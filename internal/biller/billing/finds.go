package billing

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/trail"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A late event can need renews that a saved Book hides, and that are older than the transcript. So what each search has found goes
// with its window, and a Book that bills the transcript looks there. Numbers are varints, and a text is a length and bytes.
//
//	find      cell | host text | epoch | count | count × sighting
//	sighting  seq − that of the one before | place − that of the one before | marks (1)

// Finds is what the searches have found in the legs of a window that its transcript may have.
type Finds struct {
	Pages [][]byte // each has whole finds
	// Lacking says that some are left out, so that only a saved Book has all that the window has read.
	Lacking bool
	// Reach is the earliest place of a late event that has a step of renews begin after it, or Unset. Another
	// Book may have joined that step to the one before, and then needs renews for the event that this one did not.
	Reach event.Time

	bytes int64
}

// noteReach comes before any search. Finds.Reach is only for the legs that a transcript may have.
func (w *worker) noteReach(old []rules.Step, arrivals []fold.Arrival) {
	for i := range arrivals {
		place := arrivals[i].Place
		follows := func(s rules.Step) bool { return s.Kind == event.Renew && s.Place+state.Margin > place }
		if place < w.Start && w.book.keepsFinds(w.round) && slices.ContainsFunc(old, follows) {
			w.reach = earlier(w.reach, place)
		}
	}
}

// earlier returns the earlier of two times, of which either may be Unset.
func earlier(a, b event.Time) event.Time { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func (b *Book) keepsFinds(r *round) bool {
	return !r.rehearsal && r.End > b.LastLegs(r.Start, fold.MostLegs)
}

// keepFind notes what a search has found so far.
func (b *Book) keepFind(r *round, s *search) {
	const pageBytes, memoryShare = 1 << 20, 16
	f := &b.finds
	if !b.keepsFinds(r) || f.Lacking {
		return
	}
	if s.forLabel || f.bytes > b.MaxBytes/memoryShare {
		*f = Finds{Lacking: true}
		return
	}
	if len(s.sighted) == 0 {
		return
	}
	if n := len(f.Pages); n == 0 || len(f.Pages[n-1]) >= pageBytes {
		f.Pages = append(f.Pages, nil)
	}
	page, host := &f.Pages[len(f.Pages)-1], b.Hosts.Value(s.step.Host)
	dst := varint.AppendSized(binary.AppendUvarint(*page, uint64(host.Cell)), host.Name)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.step.Epoch)), uint64(len(s.sighted)))
	var last rules.Sighting
	for i, seen := range s.sighted {
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(seen.Seq-last.Seq)), int64(seen.Place-last.Place))
		dst, last = append(dst, byte(s.marks[i])), seen
	}
	f.bytes += int64(len(dst) - len(*page))
	*page = dst
}

type foundKey struct {
	trail.Journal
	seq event.Seq
}

type foundEvent struct {
	place  event.Time
	before event.Seq // of its sandbox's event before, or 0 if that is unknown
	marks  rules.Marks
}

// LoadFinds gives the Book a page of Finds, for a transcript that it is about to bill.
func (b *Book) LoadFinds(page []byte) error {
	if b.found == nil {
		b.found = map[foundKey]foundEvent{}
	}
	r := varint.NewReader(page)
	for r.Len() > 0 {
		host := b.HostNumber(rules.Host{Cell: r.UpTo(b.Cells - 1), Name: ident.Borrow(r.Sized())})
		key, place := foundKey{Journal: trail.Journal{Host: host, Epoch: event.Epoch(r.Uint())}}, event.Unset
		for range r.UpTo(r.Len()) {
			before := key.seq
			key.seq, place = key.seq+event.Seq(r.Uint()), place+event.Time(r.Int())
			if marks := r.Take(1); r.Check(key.seq > before && !r.Bad()) {
				b.found[key] = foundEvent{place, max(before, b.found[key].before), rules.Marks(marks[0])}
			}
		}
	}
	if r.Bad() {
		return fmt.Errorf("%w: a transcript's finds are malformed", ErrBadState)
	}
	return nil
}

// DropFinds lets go of what LoadFinds has given.
func (b *Book) DropFinds() { b.found = nil }

// searchFinds gives a search so many of its step's last events, if the loaded finds have more of them than it has.
func (b *Book) searchFinds(s *search, count int) {
	var sighted []rules.Sighting
	var marks []rules.Marks
	key := foundKey{trail.Journal{Host: s.step.Host, Epoch: s.step.Epoch}, s.step.LastSeq}
	for e, known := b.found[key]; known && len(sighted) < count; e, known = b.found[key] {
		sighted, marks = append(sighted, rules.Sighting{Seq: key.seq, Place: e.place}), append(marks, e.marks)
		key.seq = e.before
	}
	if len(sighted) > len(s.sighted) {
		slices.Reverse(sighted)
		slices.Reverse(marks)
		s.sighted, s.marks = sighted, marks
	}
}
