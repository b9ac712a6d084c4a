package tracker

import (
	"hash/maphash"
	"maps"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
)

const (
	// A change that comes late is put in order among this many of its sandbox's changes.
	keptChanges = 32
	// This many stopped sandboxes are kept, for a take or meter that comes after its stop.
	keptStopped = 1 << 13
)

// table holds the sandboxes that run or have lately stopped.
type table struct {
	// sandboxes is by the hash of the name, which halves the map. The chance that a name meets another in a full table is one in 10^14.
	sandboxes map[uint64]*sandbox
	stopped   queue[*sandbox] // oldest first; some may be running again
	terms     termsTable
	running   int

	trimmedRuns trimmedRuns
}

func newTable() table { return table{sandboxes: map[uint64]*sandbox{}, terms: termsTable{}} }

// get returns nil for a name that the table lacks.
func (t *table) get(name Name) *sandbox { return t.sandboxes[maphash.Comparable(hashSeed, name)] }

// sorted returns the sandboxes in order of name, so that a seeded run saves the same events each time.
func (t *table) sorted() []*sandbox {
	all := slices.AppendSeq(make([]*sandbox, 0, len(t.sandboxes)), maps.Values(t.sandboxes))
	slices.SortFunc(all, func(a, b *sandbox) int { return strings.Compare(a.names, b.names) })
	return all
}

func (t *table) getOrAdd(name Name) *sandbox {
	if s := t.get(name); s != nil {
		return s
	}
	s := &sandbox{names: name.Tenant + name.Sandbox, tenantBytes: uint32(len(name.Tenant))}
	t.sandboxes[maphash.Comparable(hashSeed, name)] = s
	return s
}

// add gives a sandbox a change, with the terms that the change itself gave. A start says that it keeps no set. A wake or adopt
// leaves the sets that it does not give to the biller, since another host may have changed them.
func (t *table) add(s *sandbox, k known, own terms) {
	if k.kind == event.Claim {
		own = own.keepingNothing()
	}
	if own.sizes == nil && !k.kind.IsTake() {
		k.flags |= keepsSizes
	}
	if own.dimensions == nil && !k.kind.IsTake() {
		k.flags |= keepsDimensions
	}
	k.terms = t.terms.acquire(own)
	s.changes = slices.Concat(s.changes, []known{k}) // with no room to spare
	t.follow(s)
}

// remove takes away the change at an index of the sandbox's changes.
func (t *table) remove(s *sandbox, i int) {
	t.terms.release(s.changes[i].terms)
	s.changes = slices.Concat(s.changes[:i], s.changes[i+1:])
}

// follow works out whether a sandbox runs, and the terms that each of its changes keeps from the change before.
func (t *table) follow(s *sandbox) {
	var before *sharedTerms
	runs := false
	for _, k := range inOrder(s.changes) {
		if before != nil {
			k.terms = t.terms.exchange(k.terms, k.following(before.terms))
		}
		before, runs = k.terms, k.runsAfter(runs)
	}
	switch {
	case runs && !s.runs:
		t.running++
	case s.runs && !runs:
		t.running--
	}
	s.runs = runs
}

// following returns a change's terms, given those before it.
func (k *known) following(before terms) terms {
	after := k.terms.terms
	if k.has(keepsSizes) {
		after.sizes = before.sizes
	}
	if k.has(keepsDimensions) {
		after.dimensions = before.dimensions
	}
	return after
}

// tidy forgets a sandbox's oldest changes, and the sandboxes that stopped longest ago.
func (t *table) tidy(s *sandbox) {
	t.trim(s)
	if !s.runs && !s.retired {
		s.retired = true
		t.stopped.push(s)
	}
	t.forgetStopped()
}

// trim keeps a sandbox's last changes. It keeps all while the journal has yet to answer for any of them.
func (t *table) trim(s *sandbox) {
	if len(s.changes) <= keptChanges || s.hasUnsaved() {
		return
	}
	life, ran := inOrder(s.changes), false
	for len(life) > keptChanges || len(life) > 1 && life[0].kind.IsStop() {
		t.terms.release(life[0].terms)
		t.trimmedRuns.note(s, life[0])
		life, ran = life[1:], life[0].runsAfter(ran)
	}
	kept := make([]known, len(life))
	for i, k := range life {
		kept[i] = *k
	}
	kept[0].flags &^= keepsSizes | keepsDimensions
	if ran && kept[0].kind == event.Renew { // it now stands for the take of its run
		t.trimmedRuns.note(s, &kept[0])
		kept[0].kind = event.Wake
	}
	s.changes, s.trimmed = kept, true
}

func (t *table) forgetStopped() {
	for t.stopped.len() > keptStopped {
		s := t.stopped.pop()
		if s.retired = false; s.runs || s.hasUnsaved() {
			continue
		}
		for len(s.changes) > 0 {
			t.remove(s, 0)
		}
		delete(t.trimmedRuns, s)
		if key := maphash.Comparable(hashSeed, s.name()); t.sandboxes[key] == s {
			delete(t.sandboxes, key)
		}
	}
}
