package checked

import (
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/clue"
)

// Key is a hash that an event shares with its retry.
type Key struct {
	Hash uint64
	// Seq is the event that has the key.
	Seq event.Seq
	// Most keys are both sought among earlier events and kept for later events. These mark the exceptions.
	OnlySought, OnlyKept bool
}

// Keys returns the keys of a checked batch. Each event has a key for its sandbox, type and first time, because another journal's ids
// may be local to that journal. An event whose id is known has a key for the id too. A third key is for the tenant, sandbox
// and type: an event with an unknown id may be a retry of any such event with a known id, whatever the time.
func (b *Batch) Keys() (keys []Key) {
	s, first := scratches.Get().(*scratch), event.Seq(b.FirstSeq)
	defer scratches.Put(s)
	clues, err := clue.Parse(b.Clues, first, int(b.Count))
	if err := errors.Join(err, block.View(b.Block, &s.view.Columns)); err != nil {
		panic("checked: the batch has not been checked: " + err.Error())
	}
	for i, e := range s.view.All() {
		k := Key{Seq: first + event.Seq(i)}
		k.Hash = xxh3.HashStringSeed(e.Sandbox, uint64(e.FirstTime())<<3|uint64(e.Type))
		keys = append(keys, k)
		hash, known := clues.KeyOf(k.Seq, e)
		if k.Hash = hash; known {
			keys = append(keys, k)
		}
		k.Hash, k.OnlyKept, k.OnlySought = xxh3.HashStringSeed(e.Sandbox, xxh3.HashStringSeed(e.Tenant, uint64(e.Type))), known, !known
		keys = append(keys, k)
	}
	return keys
}
