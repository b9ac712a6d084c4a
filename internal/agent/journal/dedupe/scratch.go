package dedupe

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/format/reuse"
)

// Scratch is working memory for judging the ids of events. It is pooled so that an idle journal holds none.
type Scratch struct {
	Queries  []retryid.Query
	Attempts []attempt
	values   []event.Value
	data     []byte
}

var scratches reuse.Pool[Scratch]

// GetScratch takes working memory from the pool.
func GetScratch() *Scratch { return scratches.Get() }

// Release returns the memory to the pool.
func (s *Scratch) Release() { scratches.Put(s) }
