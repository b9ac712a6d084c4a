package memory

import "unsafe"

// Slab hands out parts of larger allocations, for values that become garbage together. The collector marks one
// large object several times as fast as many small ones. The zero value is ready.
type Slab[T any] struct {
	free  []T
	given int
}

// Take returns so many zero values, with no room to append.
func (s *Slab[T]) Take(n int) []T {
	most := max(128, (8<<10)/int(unsafe.Sizeof(s.free[0])))
	if len(s.free) < n {
		s.free = make([]T, max(n, min(s.given, most)))
	}
	taken := s.free[:n:n]
	s.free, s.given = s.free[n:], s.given+n
	return taken
}
