package journal

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/format/reuse"
)

// scratch is working memory for judging the ids of events. It is pooled so that an idle journal holds none.
type scratch struct {
	queries  []retryid.Query
	attempts []attempt
	values   []event.Value
	data     []byte
}

var scratches reuse.Pool[scratch]

func getScratch() *scratch { return scratches.Get() }

func (s *scratch) release() { scratches.Put(s) }
