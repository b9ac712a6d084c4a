package grants

import (
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// maxUnanswered limits the changes on their way. Later asks and releases join the next.
const maxUnanswered = 32

// talk is what an epoch's owner and the store have said of grants on the present connection.
type talk struct {
	connected bool
	published event.Time // the earlier lives of the cell may have made any window before this final
	asks      []string   // these two have yet to be sent
	releases  []string
	sent      [][]string // the asks of each change that has not been answered
	answered  uint64
	bytes     int // of the tenants' grants that the store will have once it has taken every change
}

// Stored is the store's list of a producer's grants.
type Stored map[string]event.Time

// StoredOf reads a welcome's list.
func StoredOf(w *wire.Grants) Stored {
	if w == nil {
		return Stored{All: event.Unset}
	}
	s := Stored{}
	for _, g := range w.Grants {
		s[g.Tenant] = event.Time(g.Start)
	}
	return s
}

func (s Stored) start(tenant string) event.Time {
	if start, ok := s[tenant]; ok {
		return start
	}
	return Never
}

// From is the earliest time that the store takes for the tenant whatever its frontier, or Never.
func (s Stored) From(tenant string) event.Time { return min(s.start(tenant), s.start(All)) }

// Welcome begins a connection of the epoch's owner, which has so many events.
//
// A grant in use keeps its start as long as the store backs it, as a recovered cell does with the
// grant for all tenants. Any other that the store has is taken up, but from no earlier than published.
func (t *Table) Welcome(stored Stored, published event.Time, saved event.Seq) {
	t.talk = talk{connected: true, published: published}
	for tenant := range stored {
		t.talk.bytes += tenantBytes(tenant)
		if t.entries[tenant] == nil {
			t.add(tenant).lastSeq = saved
		}
	}
	t.all.lastSeq = saved
	for _, tenant := range slices.Sorted(maps.Keys(t.entries)) {
		e := t.entries[tenant]
		e.stored, e.asked, e.retiring = stored.start(tenant), false, false
		if e.filed != Never {
			t.file(tenant, e, max(e.filed, stored.From(tenant)))
		} else if e.stored != Never {
			t.obtain(tenant, e)
		}
		if e.stored == Never && t.wants(e) {
			t.ask(tenant, e)
		}
	}
}

// wants reports whether a grant that the store lacks is of the kind that the host goes by.
func (t *Table) wants(e *entry) bool { return t.byTenant == (e != t.all) }

// Disconnected ends a connection.
func (t *Table) Disconnected() { t.talk = talk{} }

// StoredFrom is Stored.From for what the store has now.
func (t *Table) StoredFrom(tenant string) event.Time {
	if e := t.entries[tenant]; e != nil {
		return min(e.stored, t.all.stored)
	}
	return t.all.stored
}

// ask falls back on the grant for all tenants once the store's list is full. That can be before the table
// is, as the store may have grants that the host had forgotten when it came to want others.
func (t *Table) ask(tenant string, e *entry) {
	switch k := &t.talk; {
	case !k.connected || e.asked:
	case e == t.all || k.bytes < wire.MaxGrantBytes:
		e.asked, k.asks, k.bytes = true, append(k.asks, tenant), k.bytes+tenantBytes(tenant)
	case t.all.filed == Never:
		t.obtain(All, t.all)
	}
}

func tenantBytes(tenant string) int {
	if tenant == All {
		return 0
	}
	return wire.GrantBytes(tenant)
}

// release follows the sync that took a grant out of the file. If the host is cut off by then, the next
// welcome hands the grant back.
func (t *Table) release(tenant string, e *entry) {
	if t.talk.connected && e.stored != Never {
		t.talk.releases, t.talk.bytes = append(t.talk.releases, tenant), t.talk.bytes-tenantBytes(tenant)
	}
	e.stored, e.retiring = Never, false
	t.remove(tenant)
}

// HasChange reports whether NextChange has something to send.
func (t *Table) HasChange() bool {
	return len(t.talk.asks)+len(t.talk.releases) > 0 && len(t.talk.sent) < maxUnanswered
}

// NextChange returns the releases and asks to send now, or nil.
func (t *Table) NextChange() *wire.GrantChange {
	if !t.HasChange() {
		return nil
	}
	k := &t.talk
	slices.Sort(k.asks)        // so that a simulation repeats
	room := wire.MaxGrantBytes // the store takes twice that in a change
	take := func(from *[]string) (taken []string) {
		for ; len(*from) > 0 && room > 0; *from = (*from)[1:] {
			taken, room = append(taken, (*from)[0]), room-wire.GrantBytes((*from)[0])
		}
		return taken
	}
	c := &wire.GrantChange{Releases: take(&k.releases), Asks: take(&k.asks)}
	k.sent = append(k.sent, c.Asks)
	return c
}

// Answer takes the store's word on the changes that have landed.
func (t *Table) Answer(a *wire.GrantAnswer) {
	k := &t.talk
	for ; k.answered < a.GetChanges() && len(k.sent) > 0; k.answered++ {
		for _, tenant := range k.sent[0] {
			e := t.entries[tenant]
			e.stored, e.asked = event.Time(a.Start), false
			t.file(tenant, e, min(e.filed, e.stored))
		}
		k.sent = k.sent[1:]
	}
}

// Plain reports whether the host has, and will keep, the grant for all tenants and all times.
func (t *Table) Plain() bool { return !t.byTenant && t.all.stored == event.Unset }
