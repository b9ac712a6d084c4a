// Package reuse keeps large working memory from one use to the next.
package reuse

import (
	"runtime"
	"slices"
	"sync"
)

// Pool is like sync.Pool, but all processors share its items. A sync.Pool keeps one for each processor,
// so work that moves between them in turn holds several, and builds each again after a few collections.
// An item is dropped once it has lain unused from one collection to the next. The zero value is ready.
type Pool[T any] struct {
	mu       sync.Mutex
	idle     []*T // the latest last
	stale    int  // so many of the first have not been used since the last collection
	watching bool
}

// Get returns the item that was put back last, or else a zero one.
func (p *Pool[T]) Get() *T {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return new(T)
	}
	item := p.idle[last]
	p.idle = slices.Delete(p.idle, last, last+1)
	p.stale = min(p.stale, last)
	return item
}

// Put gives an item back.
func (p *Pool[T]) Put(item *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, item)
	p.watch()
}

// watch has age run after the next collection, if there is anything to drop.
func (p *Pool[T]) watch() {
	if !p.watching && len(p.idle) > 0 {
		p.watching = true
		runtime.AddCleanup(new(*byte), (*Pool[T]).age, p)
	}
}

func (p *Pool[T]) age() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = slices.Delete(p.idle, 0, p.stale)
	p.stale = len(p.idle)
	p.watching = false
	p.watch()
}
