package tracker

import (
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/trackerid"
)

// terms is what a sandbox is charged by. A nil set is one that the tracker does not know, and that its events
// therefore leave as it is.
type terms struct {
	Size
	sizes      []event.Value
	dimensions []event.Label
	// listed says that the terms are from the journal's list, where a size of 0 may be one that the sandbox has inherited.
	listed bool
}

// fill adds the terms and a lease to a take or renew.
func (t *terms) fill(e *event.Event, lease time.Duration) {
	e.Values = append([]event.Value{
		{Name: event.LeaseMS, Amount: lease.Milliseconds()},
		{Name: event.MemoryMiB, Amount: t.MemoryMiB},
		{Name: event.VCPUMilli, Amount: t.VCPUMilli},
	}, e.Values...)
	if t.listed { // the biller keeps the last size that was given
		e.Values = slices.DeleteFunc(e.Values, func(v event.Value) bool { return v.Amount == 0 })
	}
	e.Sizes, e.Dimensions = t.sizes, t.dimensions
}

// keepingNothing returns the terms with an empty set in place of each nil one.
func (t terms) keepingNothing() terms {
	if t.sizes == nil {
		t.sizes = []event.Value{}
	}
	if t.dimensions == nil {
		t.dimensions = []event.Label{}
	}
	return t
}

func (t *terms) setsKey() string { return trackerid.SetsKey(t.sizes, t.dimensions) }

type termsKey struct {
	Size
	sets   string
	listed bool
}

// sharedTerms is the one copy of some terms. Its terms never change.
type sharedTerms struct {
	terms
	key   termsKey
	users int
}

// termsTable keeps one copy of the terms that known changes use, since most sandboxes have the same few.
type termsTable map[termsKey]*sharedTerms

// acquire returns the shared copy of t. Each call needs one call of release.
func (all termsTable) acquire(t terms) *sharedTerms {
	key := termsKey{t.Size, t.setsKey(), t.listed}
	shared := all[key]
	if shared == nil {
		t.sizes, t.dimensions = slices.Clone(t.sizes), slices.Clone(t.dimensions)
		// The strings may be parts of a whole request, and the key has a copy of each.
		inKey := func(text string) string { return key.sets[strings.Index(key.sets, text):][:len(text)] }
		for i, v := range t.sizes {
			t.sizes[i].Name = inKey(v.Name)
		}
		for i, l := range t.dimensions {
			t.dimensions[i] = event.Label{Name: inKey(l.Name), Text: inKey(l.Text)}
		}
		shared = &sharedTerms{terms: t, key: key}
		all[key] = shared
	}
	shared.users++
	return shared
}

func (all termsTable) release(shared *sharedTerms) {
	if shared.users--; shared.users == 0 {
		delete(all, shared.key)
	}
}

// exchange gives up a shared copy for that of other terms with the same Size.
func (all termsTable) exchange(was *sharedTerms, t terms) *sharedTerms {
	if sameSet(was.sizes, t.sizes) && sameSet(was.dimensions, t.dimensions) {
		return was
	}
	defer all.release(was)
	return all.acquire(t)
}

func sameSet[T comparable](a, b []T) bool { return (a == nil) == (b == nil) && slices.Equal(a, b) }
