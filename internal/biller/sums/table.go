package sums

import "strings"

// Table is a map for keys that mostly come round in the same order, as a sheet's tenants and a row's lines do in window
// after window. Such a key costs one comparison, and no hash. The zero value is ready.
type Table[K ~string, V any] struct {
	index   map[K]int
	entries []*entry[K, V]
	next    int // where the next key is expected
}

type entry[K ~string, V any] struct {
	key   K
	value V
}

// At returns the Table's own copy of a key, and its value, which is zero at first.
func (t *Table[K, V]) At(key K) (K, *V) {
	at := t.next
	if at >= len(t.entries) || t.entries[at].key != key {
		var found bool
		if at, found = t.index[key]; !found {
			at = t.add(K(strings.Clone(string(key))))
		}
	}
	if t.next = at + 1; t.next == len(t.entries) {
		t.next = 0
	}
	return t.entries[at].key, &t.entries[at].value
}

func (t *Table[K, V]) add(key K) (at int) {
	if t.index == nil {
		t.index = map[K]int{}
	}
	t.index[key] = len(t.entries)
	t.entries = append(t.entries, &entry[K, V]{key: key})
	return len(t.entries) - 1
}

// Len returns the number of keys.
func (t *Table[K, V]) Len() int { return len(t.entries) }

// All yields the keys and their values, in the order in which they first came.
func (t *Table[K, V]) All(yield func(K, *V) bool) {
	for _, e := range t.entries {
		if !yield(e.key, &e.value) {
			return
		}
	}
}
