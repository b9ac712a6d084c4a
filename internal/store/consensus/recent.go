package consensus

import (
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// recent is the newest entries that the App was given. Readers that follow the log take them from
// here, and a leader's may not be on its disk yet. It shares their data with storage.tail.
type recent struct {
	mu      sync.Mutex
	entries []seglog.Entry // consecutive
	bytes   int
}

// add keeps far more than maxAheadBytes and maxAheadEntries, so what it lets go of is in the log.
func (r *recent) add(e seglog.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries, r.bytes = append(r.entries, e), r.bytes+len(e.Data)
	for len(r.entries) > maxTailEntries || r.bytes > maxTailBytes {
		r.bytes -= len(r.entries[0].Data)
		r.entries[0], r.entries = seglog.Entry{}, r.entries[1:]
	}
}

func (r *recent) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries, r.bytes = nil, 0
}

// read is like seglog.Log.Read, and returns nothing if it does not have lo.
func (r *recent) read(lo, hi uint64, maxBytes int) []seglog.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.entries) == 0 || lo >= hi || lo < r.entries[0].Index || lo > r.entries[len(r.entries)-1].Index {
		return nil
	}
	run := r.entries[lo-r.entries[0].Index:]
	n, size := 1, len(run[0].Data)
	for ; n < len(run) && run[n].Index < hi; n++ {
		if size += len(run[n].Data); size > maxBytes {
			break
		}
	}
	return slices.Clone(run[:n])
}

// Read returns entries as seglog.Log.Sift does, from memory if it can. The caller must know that
// those before hi have been applied, and must not change their data. It is safe off the loop.
func (c *Core) Read(lo, hi uint64, maxBytes int, sieve seglog.Sieve) ([]seglog.Entry, error) {
	if entries := c.newest.read(lo, hi, maxBytes); entries != nil && lo >= c.dir.Log.FirstIndex() {
		return entries, nil
	}
	return c.dir.Log.Sift(lo, hi, maxBytes, sieve)
}
