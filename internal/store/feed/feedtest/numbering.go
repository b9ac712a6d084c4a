package feedtest

import (
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

type hostGeneration struct {
	generation.Encoder
	began uint64
}

// lookback ends the generations that are too old for the next entry, and returns the least lookback that it can have.
func (l *Log) lookback() (entries uint64) {
	for _, g := range l.generations {
		if age := uint64(len(l.records)+1) - g.began; age >= uint64(l.Numbering) {
			g.Begin()
		} else if g.Begun() {
			entries = max(entries, age)
		}
	}
	return entries
}

// OldestAfter is the first entry that can be read once so many have been dropped: no entry from it on needs their definitions.
func (l *Log) OldestAfter(dropped uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := dropped + 1
	for index, from := range l.definedFrom {
		if from <= dropped {
			oldest = max(oldest, index+1)
		}
	}
	return oldest
}

// number turns most of an entry's blocks into numbered ones. It draws nothing, so a log has the same events either way.
func (l *Log) number(e *wire.Entry, index uint64) {
	e.Lookback = l.lookback()
	for _, b := range e.Batches {
		if b.Count == 0 || b.Sum%8 == 0 {
			continue
		}
		if l.generations[b.Host] == nil {
			l.generations[b.Host] = new(hostGeneration)
		}
		g := l.generations[b.Host]
		if b.Sum%uint64(l.Numbering) == 1 { // which can give one entry two generations of a host
			g.Begin()
		}
		if !g.Begun() {
			g.began = index
		}
		var c event.Columns
		ordinary := b.Block
		err := block.Decode(ordinary, &c)
		if err == nil {
			b.Block, err = g.Append(nil, event.Seq(b.FirstSeq), &c)
			l.ordinary[string(b.Block)] = ordinary
		}
		if err != nil {
			panic(err)
		}
	}
}

// AddNumbered is Add for an entry whose blocks are all to be numbered. Those of the hosts in anew begin a generation.
func (l *Log) AddNumbered(e *wire.Entry, anew map[string]bool) {
	for _, b := range e.Batches {
		if b.Sum = 2; anew[b.Host] {
			b.Sum = 1
		}
	}
	l.number(e, l.Head()+1)
	l.Add(e)
}
