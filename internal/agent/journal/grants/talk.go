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

func (t *Table) ask(tenant string, e *entry) {
	if t.talk.connected && !e.asked {
		e.asked, t.talk.asks = true, append(t.talk.asks, tenant)
	}
}

// release follows the sync that took a grant out of the file. If the host is cut off by then, the next
// welcome hands the grant back.
func (t *Table) release(tenant string, e *entry) {
	if t.talk.connected && e.stored != Never {
		t.talk.releases = append(t.talk.releases, tenant)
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
	slices.Sort(k.asks) // so that a simulation repeats
	c := &wire.GrantChange{Releases: k.releases, Asks: k.asks}
	k.sent, k.asks, k.releases = append(k.sent, k.asks), nil, nil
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
