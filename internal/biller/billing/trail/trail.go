// Package trail remembers where each of a journal's recent events is placed, in about four bytes an event.
//
// A step keeps the places of only a few of its renews, and a late event can make a bill depend on the others.
// The cell has them all, but must scan its log to find them, which takes seconds. A Log answers in
// milliseconds. It is never saved, and it forgets the oldest events when it is full.
package trail

import (
	"encoding/binary"
	"sort"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// A Trail is a list of chunks. Numbers are varints.
//
//	chunk  floor | count | count × event
//	event  2 × link + has marks | [marks (1)] | place − that of the chunk's event before
//
// An event's link is how many seqs back its sandbox's event before is, or 0 if that is unknown. The floor is the
// seq from which on no event has been left out. A link that leads below the floor may have skipped an event.
const chunkBytes = 1 << 10

// Journal names a producer.
type Journal struct {
	Host  uint32 // as in rules.Step
	Epoch event.Epoch
}

// Log has a Trail for each journal. It is safe for concurrent use.
type Log struct {
	ring   ring
	trails sync.Map // by Journal
}

// NewLog returns a Log that keeps so many bytes in memory, and so many more in a scratch file.
func NewLog(inMemory, inFile int64, scratch func() (memory.Scratch, error)) *Log {
	return &Log{ring: ring{inMemory: int(inMemory / blockBytes), inFile: inFile / blockBytes, scratch: scratch}}
}

// Close closes the scratch file.
func (l *Log) Close() { l.ring.close() }

// Trail is one journal's events.
type Trail struct {
	ring *ring

	mu     sync.Mutex
	chunks []chunk // in order
	// The events from first up to next are in open, and in no chunk yet.
	floor, first, next event.Seq
	open               []byte
	place              event.Time // of the last event in open, or 0
}

type chunk struct {
	first event.Seq
	at    int64 // in the ring
}

// Trail returns a journal's, which it makes if need be.
func (l *Log) Trail(j Journal) *Trail {
	t, _ := l.trails.LoadOrStore(j, &Trail{ring: &l.ring})
	return t.(*Trail)
}

// Forget drops a journal's Trail.
func (l *Log) Forget(j Journal) { l.trails.Delete(j) }

// Event is what a Trail keeps of an event, beside its place.
type Event struct {
	Link  uint32
	Marks rules.Marks // as rules.RereadMarks gives them
}

// Next returns the seq after those that have been added.
func (t *Trail) Next() event.Seq {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.next
}

// Warm prepares for an Add by the same goroutine. The Trail may be nil.
func (t *Trail) Warm() {
	if t != nil {
		warm.Slice(t.open[max(len(t.open)-1, 0):])
	}
}

// Add takes consecutive events. Some may have been left out since the last call.
func (t *Trail) Add(seq event.Seq, places []event.Time, events []Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if seq != t.next {
		if t.endChunk(); seq < t.next {
			t.chunks = nil
		}
		t.floor, t.first, t.next = seq, seq, seq
	}
	for i := 0; i < len(events); {
		open, place := t.open, t.place
		for ; i < len(events) && len(open) < chunkBytes-mostOverhead; i++ {
			if e := events[i]; e.Marks == 0 {
				open = binary.AppendUvarint(open, 2*uint64(e.Link))
			} else {
				open = append(binary.AppendUvarint(open, 2*uint64(e.Link)+1), byte(e.Marks))
			}
			open, place = binary.AppendVarint(open, int64(places[i]-place)), places[i]
		}
		if t.open, t.place, t.next = open, place, seq+event.Seq(i); len(open) >= chunkBytes-mostOverhead {
			t.endChunk()
		}
	}
}

// mostOverhead allows for a chunk's head, its last event, and what the ring adds.
const mostOverhead = 48

func (t *Trail) appendOpen(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(t.floor))
	dst = binary.AppendUvarint(dst, uint64(t.next-t.first))
	return append(dst, t.open...)
}

func (t *Trail) endChunk() {
	if len(t.open) == 0 {
		return
	}
	var room [chunkBytes]byte
	at, oldest := t.ring.add(t.appendOpen(room[:0]))
	for len(t.chunks) > 0 && t.chunks[0].at < oldest {
		t.chunks = t.chunks[1:]
	}
	t.chunks = append(t.chunks, chunk{t.first, at})
	t.first, t.open, t.place = t.next, t.open[:0], 0
}

// chunkOf returns the chunk that would have an event, or nil.
func (t *Trail) chunkOf(seq event.Seq) (first event.Seq, data []byte) {
	t.mu.Lock()
	if seq >= t.first {
		defer t.mu.Unlock()
		return t.first, t.appendOpen(nil)
	}
	chunks := t.chunks
	t.mu.Unlock()
	after := sort.Search(len(chunks), func(i int) bool { return chunks[i].first > seq })
	if after == 0 {
		return 0, nil
	}
	return chunks[after-1].first, t.ring.read(chunks[after-1].at)
}
