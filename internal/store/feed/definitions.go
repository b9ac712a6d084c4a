package feed

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/generation"
)

const (
	// maxDefinitionBytes limits the glossaries of all hosts, together. One is kept however large it is, which in the largest cell is about 300 MB.
	maxDefinitionBytes = 400 << 20
	// Those of single hosts have this part of that, on top.
	hostsShare    = 4
	maxGlossaries = 256
	// While memory is short, a glossary that is in use keeps its place for tenure times as long as it took to make.
	tenure = 4
	// A glossary is in use until it has had no reader for inUseFor, and is dropped after keptFor.
	inUseFor, keptFor = time.Second, time.Minute
	// placePoll is how long a reader waits before it looks for a place again.
	placePoll = 20 * time.Millisecond
	// A glossary also serves readers that are behind its newest entry, by an eighth of the lookback or by leastTrail entries.
	trailShare, leastTrail = 8, 64
)

// Definitions holds the open generations at the places in a log where readers need numbered blocks expanded. Readers
// at about the same place share them. The zero value is ready, and it is safe for concurrent use.
type Definitions struct {
	// MostBytes, if set, stands in for the usual limit on memory.
	MostBytes int64

	mu         sync.Mutex
	glossaries []*glossary // the most recently used is last
}

// glossary has the generations that are open in one stretch of a life's log: those of one host, or of all if host is empty.
type glossary struct {
	life uint64
	host string

	// Definitions.mu guards these, which describe the glossary as its last reader left it.
	shown          reach
	bytes          int64
	madeAt, usedAt time.Time
	readyAt        time.Time // when it first served an entry; zero until then

	mu sync.Mutex
	reach
	// pruned is what oldest and from will be after the next pruning.
	pruned      reach
	generations map[string][]openGeneration // by host, in order
	heldBytes   int64
}

// reach says which entries a glossary serves: those from oldest on that need nothing from before from. It has followed the entries before next.
type reach struct{ from, oldest, next uint64 }

func (r reach) serves(s span) bool {
	from := s.DefinedFrom(s.Index)
	return r.from <= from && from <= r.next && r.oldest <= s.Index
}

type openGeneration struct {
	began uint64 // the entry
	epoch event.Epoch
	first event.Seq
	table *generation.Table // the latest, which reads the generation's earlier blocks too
}

// define is walk.define for a span that has numbered landings.
func (d *Definitions) define(w *walk, s span) (done bool, err error) {
	g := d.take(w, s)
	if g == nil {
		time.Sleep(placePoll)
		return false, nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.serves(s) { // unless another reader has moved it on meanwhile
		done, err = g.define(w, s)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	g.shown, g.bytes, g.usedAt = g.reach, g.heldBytes, time.Now()
	if g.readyAt.IsZero() && done {
		g.readyAt = g.usedAt
	} else if g.readyAt.IsZero() && err != nil {
		d.drop(g)
	}
	d.shed(g)
	return done, err
}

// shed follows the use of a glossary, which may have grown. It drops the least recently used others of its kind until
// the rest fit. It spares one that a reader is still making, or that reader might never get an entry.
func (d *Definitions) shed(used *glossary) {
	room, now := cmp.Or(d.MostBytes, maxDefinitionBytes), time.Now()
	if used.host != "" {
		room /= hostsShare
	}
	sameKind := func(g *glossary) bool { return (g.host == "") == (used.host == "") }
	for _, g := range d.glossaries {
		if sameKind(g) {
			room -= g.bytes
		}
	}
	d.glossaries = slices.DeleteFunc(d.glossaries, func(g *glossary) bool {
		if room >= 0 || g == used || !sameKind(g) || g.readyAt.IsZero() && now.Sub(g.usedAt) < inUseFor {
			return false
		}
		room += g.bytes
		return true
	})
}

// take returns the glossary that has the least to read for a span, or else a new one, or nil if the reader must wait for a place.
func (d *Definitions) take(w *walk, s span) (best *glossary) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, g := range d.glossaries {
		if g.life == w.id.Life && g.host == w.wanted.Host && g.shown.serves(s) && (best == nil || g.shown.next > best.shown.next) {
			best = g
		}
	}
	now := time.Now()
	if best == nil {
		if w.wanted.Host == "" && !d.makeRoom(now, w.biller) {
			return nil
		}
		from := s.DefinedFrom(s.Index)
		start := reach{from, from, from}
		best = &glossary{life: w.id.Life, host: w.wanted.Host, madeAt: now, shown: start, reach: start, pruned: start, generations: map[string][]openGeneration{}}
	}
	best.usedAt = now
	d.drop(best)
	if len(d.glossaries) == maxGlossaries {
		d.drop(d.glossaries[0])
	}
	d.glossaries = append(d.glossaries, best)
	return best
}

// makeRoom drops glossaries of all hosts until another as large as the largest would fit, and reports whether it has. They are
// made one at a time, since a glossary's size is known only once it is ready. A biller waits for no tenure.
func (d *Definitions) makeRoom(now time.Time, forBiller bool) bool {
	var total, largest int64
	var droppable []*glossary
	for _, g := range d.glossaries {
		if g.host != "" {
			continue
		}
		total, largest = total+g.bytes, max(largest, g.bytes)
		inUse := now.Sub(g.usedAt) < inUseFor
		if inUse && g.readyAt.IsZero() {
			return false
		}
		if !inUse || forBiller || now.Sub(g.readyAt) > max(tenure*g.readyAt.Sub(g.madeAt), inUseFor) {
			droppable = append(droppable, g)
		}
	}
	for total > 0 && total+largest > cmp.Or(d.MostBytes, maxDefinitionBytes) {
		if len(droppable) == 0 {
			return false
		}
		d.drop(droppable[0])
		total, droppable = total-droppable[0].bytes, droppable[1:]
	}
	return true
}

func (d *Definitions) drop(g *glossary) {
	d.glossaries = slices.DeleteFunc(d.glossaries, func(other *glossary) bool { return other == g })
}

// DropIdle frees what no reader has needed lately.
func (d *Definitions) DropIdle() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.glossaries = slices.DeleteFunc(d.glossaries, func(g *glossary) bool { return time.Since(g.usedAt) > keptFor })
}

func (g *glossary) define(w *walk, s span) (done bool, err error) {
	if g.next < min(s.Index, w.unnumberedFrom) {
		next, err := w.lookBack(g.next, s.Index, g.follow)
		g.next = max(g.next, next)
		return false, err
	}
	if g.next <= s.Index {
		g.follow(s)
	}
	for i := range s.Landings {
		if l := &s.Landings[i]; l.IsNumberedOf(g.host) {
			l.Table = g.of(l).table
		}
	}
	return true, nil
}

// of returns the generation of a landing. If that began before the glossary did, the result has no table.
func (g *glossary) of(l *entry.Landing) *openGeneration {
	list := g.generations[string(l.Host)]
	for i := len(list) - 1; i >= 0; i-- {
		if list[i].epoch == l.Epoch && list[i].first <= l.FirstSeq {
			return &list[i]
		}
	}
	return new(openGeneration)
}

func (g *glossary) follow(s span) {
	for i := range s.Landings {
		l := &s.Landings[i]
		if !l.IsNumberedOf(g.host) || generation.Preface(l.Block) == nil {
			continue
		}
		open := g.of(l)
		table, err := open.table.After(l.Block)
		if generation.Begins(l.Block) || err != nil && open.table != nil { // after a fault there is no table, so decoding fails
			list := append(g.generations[string(l.Host)], openGeneration{began: s.Index, epoch: l.Epoch, first: l.FirstSeq})
			g.generations[string(l.Host)], open = list, &list[len(list)-1]
		}
		g.heldBytes -= open.bytes()
		open.table = table
		g.heldBytes += open.bytes()
	}
	if g.next = s.Index + 1; s.Index >= g.pruned.oldest+max(s.Lookback/trailShare, leastTrail) {
		g.prune()
		g.pruned = reach{from: max(g.from, s.DefinedFrom(s.Index)), oldest: s.Index}
	}
}

func (o *openGeneration) bytes() int64 {
	if o.table == nil {
		return 0
	}
	return int64(o.table.Bytes())
}

// prune forgets the generations that had ended by the last pruning.
func (g *glossary) prune() {
	g.from, g.oldest = g.pruned.from, g.pruned.oldest
	for host, list := range g.generations {
		var kept []openGeneration
		for i, o := range list {
			replaced := i+1 < len(list) && list[i+1].epoch == o.epoch && list[i+1].began < g.oldest
			if o.began >= g.from && !replaced {
				kept = append(kept, o)
			} else {
				g.heldBytes -= o.bytes()
			}
		}
		if g.generations[host] = kept; kept == nil {
			delete(g.generations, host)
		}
	}
}
