package tracker

import (
	"hash/maphash"
	"maps"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/event"
)

const (
	// AgentBytes is the agent's limit on a tracker's sandboxes. It holds about 125,000 whose tenant and name take 50 bytes together.
	AgentBytes = 21 << 19

	// What a sandbox takes without its names and changes, and what each change takes, once packed; see cold.go.
	sandboxBytes = recordHeadBytes
	knownBytes   = packedKnownBytes

	// A change that comes late is put in order among this many of its sandbox's changes.
	keptChanges = 32
	// This many stopped sandboxes are kept, for a take or meter that comes after its stop.
	keptStopped = 1 << 13
	// A full table is searched for room only if that would free this many changes.
	worthShedding = 1000
)

// Cost is how many bytes of Options.MaxBytes the sandbox of a take needs, apart from the terms that sandboxes share.
func Cost(c *Change) int { return sandboxBytes + knownBytes + len(c.Tenant) + len(c.Sandbox) }

// table holds the sandboxes that run or have lately stopped, and counts their memory.
type table struct {
	// sandboxes is by the hash of the name, which halves the map. The chance that a name meets another in a full table is one in 10^14.
	sandboxes map[uint64]*sandbox
	cold      cold            // those that are not in sandboxes
	stopped   queue[*sandbox] // oldest first; some may be running again
	terms     termsTable
	limit     int // of bytes; zero is none
	nameBytes int
	changes   int
	running   int
}

func newTable(limit int) table {
	return table{sandboxes: map[uint64]*sandbox{}, terms: termsTable{byKey: map[termsKey]*sharedTerms{}, byNumber: map[uint32]*sharedTerms{}}, limit: limit}
}

func (t *table) count() int { return len(t.sandboxes) + t.cold.count }

func (t *table) bytes() int {
	return t.count()*sandboxBytes + t.nameBytes + t.changes*knownBytes + t.terms.bytes
}

func (t *table) full() bool { return t.limit > 0 && t.bytes() >= t.limit }

// fitsHistory reports whether the table can take another sandbox of a history. The terms do not count, since resizes
// are never refused and can have taken them past the limit. So every history whose changes were confirmed fits.
func (t *table) fitsHistory() bool {
	return t.limit == 0 || t.count()*(sandboxBytes+knownBytes)+t.nameBytes < t.limit
}

// get returns nil for a name that the table lacks.
func (t *table) get(name Name) *sandbox {
	if s := t.sandboxes[maphash.Comparable(hashSeed, name)]; s != nil {
		return s
	}
	if bucket, offset := t.cold.find(name); offset >= 0 {
		return t.unpack(bucket, offset)
	}
	return nil
}

// sorted returns the unpacked sandboxes in order of name, so that a seeded run saves the same events each time.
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
	t.nameBytes += len(s.names)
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
	s.changes = append(slices.Clip(s.changes), k)
	t.changes++
	t.follow(s)
}

// remove takes away the change at an index of the sandbox's changes.
func (t *table) remove(s *sandbox, i int) {
	t.terms.release(s.changes[i].terms)
	s.changes = slices.Concat(s.changes[:i], s.changes[i+1:])
	t.changes--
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
	if t.full() {
		t.trim(s, 1)
	} else {
		t.trim(s, keptChanges)
	}
	if !s.runs && !s.retired {
		s.retired = true
		t.stopped.push(s)
	}
	t.forgetStopped(keptStopped)
}

// trim keeps a sandbox's last changes. It keeps all while the journal has yet to answer for any of them.
func (t *table) trim(s *sandbox, keep int) {
	if len(s.changes) <= keep || s.hasUnsaved() {
		return
	}
	life, ran := inOrder(s.changes), false
	for len(life) > keep || len(life) > 1 && life[0].kind.IsStop() {
		t.terms.release(life[0].terms)
		t.changes--
		life, ran = life[1:], life[0].runsAfter(ran)
	}
	kept := make([]known, len(life))
	for i, k := range life {
		kept[i] = *k
	}
	kept[0].flags &^= keepsSizes | keepsDimensions
	if ran && kept[0].kind == event.Renew { // it now stands for the take of its run
		kept[0].kind = event.Wake
	}
	s.changes, s.trimmed = kept, true
}

func (t *table) forgetStopped(keep int) {
	for t.stopped.len() > keep {
		s := t.stopped.pop()
		if s.retired = false; s.runs || s.hasUnsaved() {
			continue
		}
		for len(s.changes) > 0 {
			t.remove(s, 0)
		}
		if key := maphash.Comparable(hashSeed, s.name()); t.sandboxes[key] == s {
			delete(t.sandboxes, key)
			t.nameBytes -= len(s.names)
		}
	}
}

// makeRoom reports whether the table can take another sandbox. A full table first gives up all that it can do without.
func (t *table) makeRoom() bool {
	if t.full() {
		t.forgetStopped(0)
	}
	if t.full() && t.changes-t.count() >= min(worthShedding, t.count()) {
		for _, s := range t.sandboxes {
			t.trim(s, 1)
		}
		t.eachCold(func(s *sandbox) bool {
			t.trim(s, 1)
			return true
		})
	}
	return !t.full()
}
