// Package guard lets other goroutines copy from a structure that one goroutine, its owner, changes.
package guard

import (
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

// Guard is held by the owner and its workers while the structure is inconsistent. The zero value is ready.
type Guard struct {
	// OnOpen, if set, is called wherever a Read could happen. A seeded test reads there.
	OnOpen func()

	mu    sync.RWMutex // the owner's workers share it, and a reader has it alone
	depth int          // of the owner's calls of Hold
}

// Read calls a function while nothing changes the structure.
func (g *Guard) Read(read func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	read()
}

// Hold keeps readers out until release is called. Only the owner may call it, and calls may nest.
func (g *Guard) Hold() (release func()) {
	if g.depth++; g.depth == 1 {
		g.mu.RLock()
	}
	return func() {
		if g.depth--; g.depth == 0 {
			g.open()
		}
	}
}

func (g *Guard) open() {
	g.mu.RUnlock()
	if g.OnOpen != nil {
		g.OnOpen()
	}
}

// Beside lets readers in while the owner does work that changes nothing which they read. The structure must be consistent.
func (g *Guard) Beside(work func() error) error {
	if depth := g.depth; depth > 0 {
		g.depth = 0
		g.open()
		defer func() {
			g.mu.RLock()
			g.depth = depth
		}()
	}
	return work()
}

// Change keeps readers out during a change that a worker makes within Beside.
func (g *Guard) Change(change func()) {
	g.mu.RLock()
	defer g.open()
	change()
}

// Pause lets readers in for a moment, within a Change or one of some Tasks. The structure must be consistent.
func (g *Guard) Pause() {
	g.open()
	g.mu.RLock()
}

// Tasks is spread.Pool.Do for tasks that each leave the structure consistent. Readers get in between the tasks.
func (g *Guard) Tasks(pool spread.Pool, tasks, nanos int, do func(worker, task int) error) error {
	return g.Beside(func() error {
		return pool.Do(tasks, nanos, func(worker, task int) (err error) {
			g.Change(func() { err = do(worker, task) })
			return err
		})
	})
}
