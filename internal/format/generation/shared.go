package generation

import (
	"hash/maphash"
	"sync/atomic"
)

// A fleet's hosts define much the same layouts and forms. Their tables share those, which then stay in a core's cache.
var (
	sharedLayouts shared[layout]
	sharedForms   shared[form]
)

// seeds are secret, and last as long as the process.
var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// shared has what was made of some recent definitions. It is safe for concurrent use.
type shared[T any] [1024]atomic.Pointer[defined[T]]

type defined[T any] struct {
	value      T
	definition string
}

// of returns the value of a definition, which must not be changed.
func (s *shared[T]) of(definition []byte, value func() T) *T {
	slot := &s[maphash.Bytes(seeds[0], definition)%uint64(len(s))]
	known := slot.Load()
	if known == nil || known.definition != string(definition) {
		known = &defined[T]{value(), string(definition)}
		slot.Store(known)
	}
	return &known.value
}
