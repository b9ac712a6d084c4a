package billing

import (
	"errors"
	"maps"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
)

// No rule looks beyond one tenant, so each tenant can be at a window of its own. Book.AsOf is where
// the last of them is, and Book.Ahead says where the others are. An early round bills a window for
// some tenants, from a copy of its open slices. The slices stay in the Folder, for the other tenants
// and to be checked against the manifests, and every later round passes over the tenants that have
// had theirs. So a sandbox is held and billed once, however many tenants are ahead.

// Carry is what the early rounds of a window add to the counts that the whole window closes with.
type Carry struct {
	Counts
	Earlier
}

// Earlier is how many adjustments, made and unresolved, a window has in the bills of its early rounds.
type Earlier struct {
	Adjustments int64 `json:"adjustments"`
	Unresolved  int64 `json:"unresolved"`
}

// party is the tenants that a round bills. The zero value is all of them.
type party struct {
	onlyListed bool         // otherwise, all but those
	listed     []bool       // by tenant number
	within     *tags.Wanted // in a preview, no other tenant is billed
}

func (p *party) bills(tenant uint32) bool {
	if p.within != nil && !p.within.Has(tenant) {
		return false
	}
	return p.onlyListed == p.lists(tenant)
}

func (p *party) lists(tenant uint32) bool { return int(tenant) < len(p.listed) && p.listed[tenant] }

// without returns the tenants that are in p and not in another party.
func (p party) without(other party) party {
	rest := party{onlyListed: p.onlyListed || !other.onlyListed, listed: make([]bool, max(len(p.listed), len(other.listed)))}
	for tenant := range uint32(len(rest.listed)) {
		rest.listed[tenant] = rest.onlyListed == (p.bills(tenant) && !other.bills(tenant))
	}
	return rest
}

func (p *party) billsRecord(records []byte) bool {
	if !p.onlyListed && p.listed == nil && p.within == nil {
		return true
	}
	return p.bills(fold.RecordTenant(records))
}

// partyOf returns the tenants whose times pass a test.
func (b *Book) partyOf(times fold.Progress, passes func(event.Time) bool) party {
	p := party{onlyListed: !passes(times.Through)}
	for tenant, t := range times.Held {
		if passes(t) != p.onlyListed {
			continue
		}
		number := int(b.TenantNumber(tenant))
		p.listed = append(p.listed, make([]bool, max(number+1-len(p.listed), 0))...)
		p.listed[number] = true
	}
	return p
}

// partyFor returns the tenants that have yet to be billed for a slice.
func (b *Book) partyFor(slice *fold.Slice) party {
	return b.partyOf(b.Ahead, func(through event.Time) bool { return through < slice.End })
}

// Reached returns the time up to which a tenant has been billed.
func (s *State) Reached(tenant string) event.Time { return max(s.AsOf, s.Ahead.Of(tenant)) }

// CloseEarly bills the rest of one window, as Copy gave it, for the tenants whom next puts further
// than they are. They must have been billed up to the first slice, and all their events must be in.
// The bill has no Counts: they come with the whole window's.
func (b *Book) CloseEarly(copies []*fold.Slice, next fold.Progress) (Bill, error) {
	defer b.Guard.Hold()()
	window, end := copies[0].Start.Window(b.Window), copies[len(copies)-1].End
	moves := b.Ahead.Combine(next, func(was, now event.Time) event.Time {
		if was < end && end <= now {
			return end
		}
		return event.Unset
	})
	party, to := b.partyOf(moves, func(t event.Time) bool { return t == end }), newTotals(b.room.NewLedger())
	b.earlyTotals = to
	b.earlyMoves = moves
	defer func() { b.earlyTotals = nil }()
	if window < b.AsOf {
		if err := b.split(&party, to); err != nil {
			return Bill{}, err
		}
	}
	for _, slice := range copies {
		if err := b.billRound(b.newRound(slice, to, party)); err != nil {
			return Bill{}, err
		}
	}
	b.Ahead = b.Ahead.Max(moves)
	bill, err := b.finish(to, window, b.uncommitted.add(b.Ahead))
	if err != nil {
		return Bill{}, err
	}
	carry := b.Carried[int64(window)]
	carry.add(bill.Counts)
	carry.Adjustments += int64(bill.Adjustments.Len())
	carry.Unresolved += int64(bill.UnresolvedCount())
	if carry != b.Carried[int64(window)] {
		carried := map[int64]Carry{} // a saved State shares the old one
		maps.Copy(carried, b.Carried)
		carried[int64(window)] = carry
		b.Carried = carried
	}
	bill.Counts = Counts{}
	return bill, nil
}

// takeCarry returns what the early rounds have counted of the window that the last slice ended.
func (b *Book) takeCarry() Carry {
	window := int64(b.AsOf - b.Length)
	carry, found := b.Carried[window]
	if found {
		b.Carried = maps.Clone(b.Carried)
		delete(b.Carried, window)
	}
	if b.Ahead.Through <= b.AsOf {
		b.Ahead = fold.Progress{}
	}
	return carry
}

// split moves some tenants out of the Book's totals, into others.
func (b *Book) split(p *party, theirs *totals) error {
	t := b.totals
	theirs.paidThrough = t.paidThrough
	moveIf(theirs.listed, t.listed, func(l listing) bool { return p.bills(l.tenant) })
	moveIf(theirs.unresolved, t.unresolved, func(u Unresolved) bool { return p.bills(b.TenantNumber(u.Tenant)) })
	if all := t.spilled; len(all.tapes) > 0 {
		var theirErr, err error
		theirs.spilled, theirErr = all.only(&b.room, func(e *entry) bool { return p.bills(b.TenantNumber(e.Tenant)) })
		t.spilled, err = all.only(&b.room, func(e *entry) bool { return !p.bills(b.TenantNumber(e.Tenant)) })
		if err = errors.Join(err, theirErr); err != nil {
			return err
		}
	}
	from, to := t, theirs
	if !p.onlyListed { // the listed tenants are few, so only they are moved
		t.swapUsage(theirs)
		from, to = theirs, t
	}
	return b.pool.Do(stripes, from.ledger.Weight()+len(p.listed), func(_, i int) error {
		from.stripes[i].moveTo(&to.stripes[i], p.lists)
		return from.ledger.MoveTo(to.ledger, i, p.lists)
	})
}

func moveIf[K comparable, V any](to, from map[K]V, moves func(K) bool) {
	for key, value := range from {
		if moves(key) {
			to[key] = value
			delete(from, key)
		}
	}
}
