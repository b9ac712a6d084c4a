// Package check decides whether a run kept its promises. It compares what appends returned, what a
// reader saw, what the store's manifests say and what was billed. Its memory grows with hosts and
// windows, never with events. Its hashes are its own, so that it shares no blind spot with the
// checksums of the system under test.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
)

// Violation is a broken promise, or a part of the run that could not be carried out.
type Violation struct {
	Promise string `json:"promise"` // P1 to P11, Cutoff, Moved or Run
	Detail  string `json:"detail"`
}

// What can be violated besides P1 to P11.
const (
	Moved = "moved" // a healthy host's event lost its time
	Run   = "run"   // a process died, a fault could not be done, or the cell never caught up
)

// maxViolations is how many are kept for each promise.
const maxViolations = 20

// Violations collects violations. The zero value is ready, and safe for concurrent use.
type Violations struct {
	mu     sync.Mutex
	list   []Violation
	counts map[string]int
}

// Addf records a violation.
func (v *Violations) Addf(promise, format string, args ...any) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.counts == nil {
		v.counts = map[string]int{}
	}
	if v.counts[promise]++; v.counts[promise] <= maxViolations {
		v.list = append(v.list, Violation{promise, fmt.Sprintf(format, args...)})
	}
}

// List returns the violations so far. It is never nil.
func (v *Violations) List() []Violation {
	v.mu.Lock()
	defer v.mu.Unlock()
	return append([]Violation{}, v.list...)
}

// Receipt identifies one saved event.
type Receipt struct {
	Content uint64     // a hash of everything but the time
	Time    event.Time // the time it had before any move
}

// Trail sums up one host's events.
type Trail struct {
	Events uint64 `json:"events"`
	Set    uint64 `json:"set,string"`   // depends on the events
	Order  uint64 `json:"order,string"` // depends on their seqs too
}

// Add counts an event.
func (t *Trail) Add(seq event.Seq, r Receipt) {
	hash := scramble(r.Content ^ uint64(r.Time))
	t.Events++
	t.Set += hash
	t.Order += hash * uint64(2*seq+1)
}

func (t *Trail) merge(u Trail) { *t = Trail{t.Events + u.Events, t.Set + u.Set, t.Order + u.Order} }

// CompareTrails checks what a reader saw of a host against what the host saved.
func CompareTrails(v *Violations, host string, saved, landed Trail) {
	switch {
	case saved.Events != landed.Events:
		v.Addf("P1", "%s saved %d events, and %d landed", host, saved.Events, landed.Events)
	case saved.Set != landed.Set:
		v.Addf("P1", "the %d events that landed for %s are not the ones it saved", landed.Events, host)
	case saved.Order != landed.Order:
		v.Addf("P2", "the events of %s landed in another order than it saved them", host)
	}
}

// scramble is MurmurHash3's finalizer.
func scramble(x uint64) uint64 {
	x = (x ^ x>>33) * 0xFF51AFD7ED558CCD
	x = (x ^ x>>33) * 0xC4CEB9FE1A85EC53
	return x ^ x>>33
}

// TenantHash is what each of a tenant's events adds to Window.Tenants.
func TenantHash(tenant string) uint64 { return xxh3.HashString(tenant) }

// An event's content is a sum of terms, so the order of its values and labels does not matter.

func valueTerm(name string, amount int64) uint64 {
	return scramble(xxh3.HashString(name) + uint64(amount))
}

func shapeTerm(tenant, sandbox string, values []event.Value, labels []event.Label) uint64 {
	term := scramble(TenantHash(tenant)) + xxh3.HashString(sandbox)
	for _, v := range values {
		term += valueTerm(v.Name, v.Amount)
	}
	for _, l := range labels {
		term += scramble(xxh3.HashString(l.Name) ^ scramble(xxh3.HashString(l.Text)))
	}
	return term
}

// level2Term is zero for an event of level 1. It leaves out the boot, which the journal fills in.
func level2Term(sizes []event.Value, dimensions []event.Label, tracked bool, change string, note event.NoteKind) (term uint64) {
	if sizes != nil {
		term += scramble(shapeTerm("sizes", "", sizes, nil))
	}
	if dimensions != nil {
		term += scramble(shapeTerm("dimensions", "", nil, dimensions))
	}
	if tracked {
		term += scramble(xxh3.HashString(change) + uint64(note))
	}
	return term
}

func idTerm(packed []byte) uint64 {
	if len(packed) == 0 {
		return 0
	}
	return xxh3.Hash(packed)
}

// An odd multiplier keeps the type out of the bits that nearby times differ in.
func typeTerm(t event.Type) uint64 { return uint64(t) * 0xA0761D6478BD642F }

// Content hashes everything in e but its time.
func Content(e *event.Event) uint64 {
	var packed [64]byte
	content := shapeTerm(e.Tenant, e.Sandbox, e.Values, e.Labels) + typeTerm(e.Type) + idTerm(event.PackID(packed[:0], e.ID))
	return content + level2Term(e.Sizes, e.Dimensions, e.Tracked, e.Change, e.Note)
}

// unpacker turns columns into receipts, and reuses its memory.
type unpacker struct {
	shapes   []uint64
	receipts []Receipt
}

func (u *unpacker) unpack(c *event.Columns) []Receipt {
	u.shapes = u.shapes[:0]
	for i := range c.Shapes {
		s := &c.Shapes[i]
		given, _ := event.CutFirstTime(s.Labels)
		u.shapes = append(u.shapes, shapeTerm(s.Tenant, s.Sandbox, s.Sizes, given)+level2Term(s.MoreSizes, s.Dimensions, s.Tracked, s.Change, s.Note))
	}
	u.receipts = slices.Grow(u.receipts[:0], c.Len())[:c.Len()]
	for i, ref := range c.Refs {
		u.receipts[i] = Receipt{u.shapes[ref] + typeTerm(c.Types[i]), c.Times[i]}
	}
	for i := range c.IDs.Ends {
		u.receipts[i].Content += idTerm(c.IDs.At(i))
	}
	for i, amounts := 0, c.Amounts; len(amounts) > 0; i++ {
		for _, name := range c.Shapes[c.Refs[i]].Meters {
			u.receipts[i].Content += valueTerm(name, amounts[0])
			amounts = amounts[1:]
		}
	}
	for _, m := range c.Moves {
		_, labelled := event.CutFirstTime(c.Shapes[c.Refs[m.Index]].Labels)
		u.receipts[m.Index].Time = cmp.Or(labelled, m.Reported)
	}
	return u.receipts
}
