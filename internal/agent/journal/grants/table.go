// Package grants is a host's record of the tenants for which it may save events with their own times.
//
// The store's list is the truth, and each welcome repeats it. The table keeps what the host uses
// within that list, across crashes and lost messages, by two rules:
//
//	ask      sent → landed → start synced → used
//	release  no longer used → synced → sent
//
// So a crash can only leave the store with a grant that the host lacks. The next welcome hands it
// back, and it is released again unless it is needed.
//
// A Table holds no clock or file. Its journal syncs what Unsynced returns, and its shipper sends what
// NextChange does.
package grants

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

const (
	// All is the tenant of the grant for all tenants.
	All = wire.AllTenants
	// Never is the start of a grant that is not held.
	Never = event.MaxTime
	// DefaultIdle is how long a grant outlasts its use.
	DefaultIdle = 10 * time.Minute
)

// Grant lets a host save a tenant's events from Start on.
type Grant struct {
	Tenant string     `json:"tenant"`
	Start  event.Time `json:"start,omitzero"`
}

// entry is one grant, or the wish for one. Its three starts are Never where it is not held.
type entry struct {
	stored event.Time // as the store last gave it
	filed  event.Time // as the file will have it after the next sync
	usable event.Time // never before filed, and equal to it once that is synced

	asked    bool // on this connection, and not yet answered
	retiring bool // it is being released
	lastSeq  event.Seq
	usedAt   time.Duration // on the boot-time clock; zero if it never was
}

// Table is the grants of one epoch.
type Table struct {
	byTenant bool // or else the host wants the grant for all tenants
	entries  map[string]*entry
	all      *entry     // also in entries, and never removed
	bytes    int        // of the others
	latest   event.Time // no usable grant starts after it
	settled  event.Seq
	unsynced map[string]bool
	talk     talk
}

// New returns the table of an epoch that has just begun, with so many events.
func New(byTenant bool, saved event.Seq) *Table {
	all := &entry{lastSeq: saved}
	return &Table{byTenant: byTenant, entries: map[string]*entry{All: all}, all: all, unsynced: map[string]bool{}}
}

// Restore returns the table that a file's records describe, for a journal with so many events.
func Restore(byTenant bool, records []*wire.GrantRecord, saved event.Seq, now time.Duration) *Table {
	starts := map[string]event.Time{}
	t := New(byTenant, saved)
	for _, r := range records {
		t.settled = max(t.settled, min(event.Seq(r.Settled), saved))
		for _, tenant := range r.Releases {
			delete(starts, tenant)
		}
		for _, g := range r.Grants {
			starts[g.Tenant] = event.Time(g.Start)
		}
	}
	t.all.stored, t.all.filed, t.all.usable = Never, Never, Never
	for tenant, start := range starts {
		e := t.all
		if tenant != All {
			e = t.add(tenant)
			e.lastSeq, e.usedAt = saved, now
		}
		e.stored, e.filed, e.usable = start, start, start
		t.latest = max(t.latest, start)
	}
	return t
}

func (t *Table) add(tenant string) *entry {
	e := &entry{stored: Never, filed: Never, usable: Never}
	t.entries[strings.Clone(tenant)] = e // the name may be a slice of a whole request
	t.bytes += wire.GrantBytes(tenant)
	return e
}

func (t *Table) remove(tenant string) {
	if tenant != All {
		delete(t.entries, tenant)
		t.bytes -= wire.GrantBytes(tenant)
	}
}

// From is the earliest time that an event of the tenant may have, or Never.
func (t *Table) From(tenant string) event.Time {
	if e := t.entries[tenant]; e != nil {
		return min(e.usable, t.all.usable)
	}
	return t.all.usable
}

// AllFrom is From for a tenant with no grant of its own.
func (t *Table) AllFrom() event.Time { return t.all.usable }

// Latest is at or after the start of every grant in use.
func (t *Table) Latest() event.Time { return t.latest }

// Settled is an event up to which all had landed, so that they need no grant any more.
func (t *Table) Settled() event.Seq { return t.settled }

// List returns the tenants' grants that are in use, by name.
func (t *Table) List() []Grant {
	list := []Grant{}
	for _, tenant := range slices.Sorted(maps.Keys(t.entries)) {
		if e := t.entries[tenant]; e != t.all && e.usable != Never {
			list = append(list, Grant{tenant, e.usable})
		}
	}
	return list
}

// Len is the number of tenants whose grants are held or wanted.
func (t *Table) Len() int { return len(t.entries) - 1 }

// Use says that the tenant needs a grant now, and until the event at seq has landed. It asks for one
// if need be. Once the table is full, further tenants need the grant for all.
func (t *Table) Use(tenant string, seq event.Seq, now time.Duration) {
	e := t.entries[tenant]
	switch {
	case !t.byTenant, e == nil && t.bytes >= wire.MaxGrantBytes:
		tenant, e = All, t.all
	case e == nil:
		e = t.add(tenant)
	}
	e.lastSeq, e.usedAt = max(e.lastSeq, seq), max(e.usedAt, now, 1)
	if e.filed == Never {
		t.obtain(strings.Clone(tenant), e)
	}
}

// obtain takes the next step towards using a grant that the file lacks.
func (t *Table) obtain(tenant string, e *entry) {
	e.retiring = false
	if t.talk.connected && e.stored != Never {
		t.file(tenant, e, max(e.stored, t.talk.published))
	} else {
		t.ask(tenant, e)
	}
}

// file changes a start. One that allows less holds at once, and one that allows more once it is synced.
func (t *Table) file(tenant string, e *entry, start event.Time) {
	if start == e.filed {
		return
	}
	e.filed, e.usable = start, max(e.usable, start)
	t.unsynced[tenant] = true
	if start != Never {
		t.latest = max(t.latest, start)
	}
}

// HasUnsynced reports whether the file is behind.
func (t *Table) HasUnsynced() bool { return len(t.unsynced) > 0 }

// Unsynced returns the record that brings the file up to date. The caller must then call Synced with it.
func (t *Table) Unsynced() *wire.GrantRecord {
	r := t.record(slices.Sorted(maps.Keys(t.unsynced)))
	clear(t.unsynced)
	return r
}

// Whole returns a record that stands for the file and all that is unsynced.
func (t *Table) Whole() *wire.GrantRecord {
	r := t.record(slices.Sorted(maps.Keys(t.entries)))
	r.Releases = nil
	return r
}

func (t *Table) record(tenants []string) *wire.GrantRecord {
	r := &wire.GrantRecord{Settled: uint64(t.settled)}
	for _, tenant := range tenants {
		if e := t.entries[tenant]; e == nil || e.filed == Never {
			r.Releases = append(r.Releases, tenant)
		} else {
			r.Grants = append(r.Grants, &wire.Grant{Tenant: tenant, Start: int64(e.filed)})
		}
	}
	return r
}

// Synced takes the result of writing a record.
func (t *Table) Synced(r *wire.GrantRecord, durable bool) {
	// current returns the entry, unless it has changed again or must be written again.
	current := func(tenant string) *entry {
		if !durable {
			t.unsynced[tenant] = true
		}
		if t.unsynced[tenant] {
			return nil
		}
		return t.entries[tenant]
	}
	for _, g := range r.Grants {
		if e := current(g.Tenant); e != nil {
			e.usable = e.filed
		}
	}
	for _, tenant := range r.Releases {
		if e := current(tenant); e != nil && e.retiring {
			t.release(tenant, e)
		}
	}
}
