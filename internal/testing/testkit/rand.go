package testkit

import (
	"math/rand/v2"
	"sync"
)

// Rand returns seeded random numbers that goroutines may share. Tests use it in place of the global source, whose seed differs in each run.
func Rand(seed uint64) *rand.Rand { return rand.New(&lockedSource{source: rand.NewPCG(seed, 0)}) }

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}
