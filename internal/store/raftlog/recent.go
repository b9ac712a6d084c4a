package raftlog

import (
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// The most of the log's end that a replica keeps in memory.
const (
	MaxTailBytes   = 48 << 20
	MaxTailEntries = 4096
)

// Recent is the newest entries that a replica has applied. Readers that follow the log take them from
// here, and a leader's may not be on its disk yet. It is safe for concurrent use.
type Recent struct {
	mu      sync.Mutex
	entries []seglog.Entry // consecutive
	bytes   int
}

// Add takes the next entry. Far more is kept than a leader applies ahead of its disk, so the entries that Add drops are in the log.
func (r *Recent) Add(e seglog.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries, r.bytes = append(r.entries, e), r.bytes+len(e.Data)
	for len(r.entries) > MaxTailEntries || r.bytes > MaxTailBytes {
		r.bytes -= len(r.entries[0].Data)
		r.entries[0], r.entries = seglog.Entry{}, r.entries[1:]
	}
}

// Clear forgets every entry.
func (r *Recent) Clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries, r.bytes = nil, 0
}

// Read is like seglog.Log.Read, and returns nothing if it does not have lo.
func (r *Recent) Read(lo, hi uint64, maxBytes int) []seglog.Entry {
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
