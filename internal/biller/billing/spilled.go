package billing

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// One fault can leave every sandbox of a window unresolved. So once the totals have many listings and unresolved entries, those move
// to a pile, in order of their sandboxes. The window's end finishes a few sandboxes at a time, and sorts the results on another pile.
// A saved Book has the pile as a file of pages, numbered from 0, each with whole entries.

func bySandbox(a, b *entry) int {
	if order := strings.Compare(a.Tenant, b.Tenant); order != 0 {
		return order
	}
	return strings.Compare(a.Sandbox, b.Sandbox)
}

// mostEntries gives those in memory a thirty-second of it.
func (b *Book) mostEntries() int {
	const bytesEach, fewest = 256, 2
	return max(int(b.MaxBytes/32/bytesEach), fewest)
}

// spillIfFull moves some totals' entries to their pile, if they are many. A failure stays in the totals.
func (b *Book) spillIfFull(t *totals) {
	if t.failure == nil && len(t.listed)+len(t.unresolved) > b.mostEntries() {
		t.failure = b.spill(t, &t.spilled)
	}
}

func (b *Book) spill(t *totals, to *pile) error {
	some := make([]entry, 0, len(t.listed)+len(t.unresolved))
	for u := range t.unresolved {
		some = append(some, entry{Unresolved: u})
	}
	for l, amount := range t.listed {
		if amount != 0 {
			some = append(some, entry{Unresolved{For: l.window, Reason: l.reason, Tenant: b.Tenants.Value(l.tenant), Sandbox: l.sandbox}, amount})
		}
	}
	t.unresolved, t.listed = map[Unresolved]bool{}, map[listing]int64{}
	return to.add(&b.room, some)
}

// takeBack adds a spilled entry to one of two maps.
func (b *Book) takeBack(e *entry, unresolved map[Unresolved]bool, listed map[listing]int64) {
	if e.amount == 0 {
		unresolved[e.Unresolved] = true
	} else {
		listed[listing{account{e.For, b.TenantNumber(e.Tenant)}, e.Reason, e.Sandbox}] += e.amount
	}
}

// finishSpilled is finishListed for totals that have a pile. It leaves them no entry.
func (b *Book) finishSpilled(t *totals) (SpilledUnresolved, error) {
	if err := b.spill(t, &t.spilled); err != nil {
		return SpilledUnresolved{}, err
	}
	from, to := t.spilled, pile{order: func(a, b *entry) int { return compareUnresolved(a.Unresolved, b.Unresolved) }}
	t.spilled.tapes = nil
	listed, sums, last := map[listing]int64{}, growths{}, entry{}
	finishSome := func(all bool) error {
		t.addGrowths(sums, listed, &b.Tenants, b.Window)
		clear(listed)
		t.takeGrowths(sums, func(u Unresolved) bool { return all || u.Sandbox != "" }) // later sandboxes add to a tenant's own
		return b.spill(t, &to)
	}
	for e, err := range from.all {
		if err == nil && len(listed)+len(t.unresolved) > b.mostEntries()+len(sums) && bySandbox(e, &last) != 0 {
			err = finishSome(false)
		}
		if err != nil {
			return SpilledUnresolved{}, err
		}
		last = *e
		b.takeBack(e, t.unresolved, listed)
	}
	if err := finishSome(true); err != nil {
		return SpilledUnresolved{}, err
	}
	var before Unresolved
	return (&SpilledUnresolved{pile: to, book: b}).only(func(u Unresolved) (isNew bool) {
		isNew, before = u != before, u
		return isNew
	})
}

// SpilledUnresolved is a Bill's unresolved entries, if they did not fit in memory. The zero value has none.
type SpilledUnresolved struct {
	pile     pile // with one tape
	book     *Book
	count    int
	byReason map[Reason]int
	first    Unresolved
}

// only returns those of the entries that meet a condition.
func (s *SpilledUnresolved) only(meets func(Unresolved) bool) (kept SpilledUnresolved, err error) {
	kept = SpilledUnresolved{book: s.book, byReason: map[Reason]int{}}
	kept.pile, err = s.pile.only(&s.book.room, func(e *entry) bool {
		if !meets(e.Unresolved) {
			return false
		}
		if kept.count++; kept.count == 1 {
			kept.first = e.Unresolved
		}
		kept.byReason[e.Reason]++
		return true
	})
	return kept, err
}

// UnresolvedCount is how many unresolved entries the bill has.
func (b *Bill) UnresolvedCount() int { return b.Spilled.count + len(b.Unresolved) }

// UnresolvedByReason counts them for each reason.
func (b *Bill) UnresolvedByReason() map[Reason]int {
	counts := map[Reason]int{}
	maps.Copy(counts, b.Spilled.byReason)
	for _, u := range b.Unresolved {
		counts[u.Reason]++
	}
	return counts
}

// FirstUnresolved returns the first, of a bill that has any.
func (b *Bill) FirstUnresolved() Unresolved {
	if b.Spilled.count > 0 {
		return b.Spilled.first
	}
	return b.Unresolved[0]
}

// UnresolvedReader returns a function that gives each in turn, UnresolvedCount times. The Book must not have been discarded.
func (b *Bill) UnresolvedReader() func() (Unresolved, error) {
	spilled, left, rest := entryReader{}, b.Spilled.count, b.Unresolved
	if left > 0 {
		spilled.tape = b.Spilled.pile.tapes[0].Reader()
	}
	return func() (u Unresolved, err error) {
		if left--; left >= 0 {
			_, err = spilled.next()
			return spilled.Unresolved, err
		}
		u, rest = rest[0], rest[1:]
		return u, nil
	}
}

// DropUnresolved leaves out those for which a function returns true.
func (b *Bill) DropUnresolved(drops func(Unresolved) bool) (err error) {
	if b.Spilled.count > 0 {
		b.Spilled, err = b.Spilled.only(func(u Unresolved) bool { return !drops(u) })
	}
	b.Unresolved = slices.DeleteFunc(b.Unresolved, drops)
	return err
}

// writePile writes a file, and returns how many bytes that took.
func writePile(pages history.Store, file int64, from pile) (written int64, err error) {
	const pageBytes = 1 << 20
	var content []byte
	var number int64
	put := func(last int64) error {
		page := history.NewPage(file, number, last, content)
		page.Passing, content, number, written = true, content[:0], number+1, written+int64(len(page.Data))
		return pages.Put([]history.Page{page})
	}
	for e, err := range from.all {
		if err == nil && len(content) >= pageBytes {
			err = put(number)
		}
		if err != nil {
			return 0, err
		}
		content = e.append(content)
	}
	err = put(history.End)
	return written, err
}

// loadEntries adds those of one such page to the Book's totals.
func (b *Book) loadEntries(content []byte) error {
	for r, e := varint.NewReader(content), new(entry); r.Len() > 0; b.spillIfFull(b.totals) {
		if e.read(&r); r.Bad() {
			return fmt.Errorf("%w: an unresolved entry is malformed", state.ErrBadState)
		}
		b.takeBack(e, b.totals.unresolved, b.totals.listed)
	}
	return b.totals.failure
}
