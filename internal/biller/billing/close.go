package billing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

const nanosPerSandbox = 50

// closer is one core's scratch space, and its share of a window's usage.
type closer struct {
	book    *Book
	sheet   sheet
	inexact []Host
	doubts  []doubt

	// The shard that it is closing, for the window [start, end) but not past now.
	shard           *shardState
	start, end, now event.Time
	records         []byte // the shard's steps
	carried         []step // and its stragglers
	links           []link
	groups          []group
	index           keyIndex // one more than a key's place in groups
	waiting         []visitor
	room            []byte

	// The sandbox that it is billing.
	steps        []step
	mine         []*step // the same, by host and epoch, and then in journal order
	hosts, trial []history
	line         timeline
	view         []placed
}

// group is the chain of links to one sandbox's steps.
type group struct {
	first, last int32
	met         bool // in the shard
}

type link struct {
	at   int   // in records, or if it is negative, its complement in carried
	next int32 // or 0
}

// visitor is a sandbox that waits for its past from the archive.
type visitor struct {
	key   Key
	group int
	hosts []history // since it came into memory
}

// Close bills a window. Windows close in order, none left out. The rows are only whole if every
// shard that was loaded is as of the window's start or earlier.
func (b *Book) Close(window *Window) ([]Row, error) {
	defer window.handed.Add(-window.bytes)
	end := window.Start + b.length
	if billed := event.Time(b.billed.Load()); billed != event.Unset && window.Start != billed {
		panic(fmt.Sprintf("billing: closing %v after %v", window.Start, billed))
	}
	if err := window.sort(b); err != nil {
		return nil, err
	}
	err := parallel(b.closersFor(window), Shards, 3*window.size()+int(b.Bytes()/sandboxBytes)*nanosPerSandbox, func(c *closer, i int) error {
		sh := &b.shards[i]
		sh.mu.Lock()
		defer sh.mu.Unlock()
		return c.closeShard(&sh.shardState, i, window, end)
	})
	if err == nil {
		err = b.inexact(window.Start)
	}
	if b.total.reset(); err == nil {
		err = window.addMeters(b, &b.total)
	}
	if err != nil {
		return nil, err
	}
	for _, c := range b.closers {
		b.total.take(&c.sheet)
	}
	b.measure()
	b.billed.Store(int64(end))
	return b.total.rows(&b.tenants, window.Start, end), nil
}

// closersFor returns as many closers as can each hold a shard's steps in a part of the memory.
func (b *Book) closersFor(window *Window) []*closer {
	const growth, share = 2, 4 // from a record to all that a closer holds for it; of MaxBytes
	each := int64(window.size())/Shards*growth + 1
	return b.closers[:min(max(b.MaxBytes/share/each, 2), int64(len(b.closers)))]
}

func (b *Book) measure() {
	total := int64(0)
	for i := range b.shards {
		total += b.shards[i].bytes()
	}
	b.bytes.Store(total)
}

// closeShard charges a shard for a window, but not past now, unless it has been already.
func (c *closer) closeShard(sh *shardState, number int, window *Window, now event.Time) error {
	c.shard, c.start, c.end = sh, window.Start, window.Start+c.book.length
	if c.now = min(now, c.end); sh.asOf >= c.end {
		return nil
	}
	if err := c.gather(number, window); err != nil {
		return err
	}
	c.waiting = c.waiting[:0]
	for i := 0; i < len(sh.heads); {
		if c.visit(i) {
			i++
		} else {
			sh.remove(i)
		}
	}
	known := sh.archived || len(sh.retired) > 0
	for i := range c.groups {
		if c.groups[i].met {
			continue
		}
		if c.collect(i); known && !c.standsAlone() {
			c.waiting = append(c.waiting, visitor{key: c.mine[0].key, group: i})
		} else {
			c.admit(known, c.hosts[:0])
		}
	}
	if err := c.recall(); err != nil {
		return err
	}
	sh.asOf = c.end
	c.retireDormant()
	return nil
}

// gather reads a shard's steps, and links those of each sandbox.
func (c *closer) gather(number int, window *Window) error {
	c.index.reset(len(c.groups))
	c.records, c.links, c.groups = c.records[:0], c.links[:0], c.groups[:0]
	for i := range window.segments {
		part, err := window.segments[i].part(number, &c.room)
		if err != nil {
			return err
		}
		c.records = append(c.records, part...)
	}
	c.carried, c.shard.stragglers = c.shard.stragglers, nil
	for i := range c.carried {
		c.link(&c.carried[i].key, ^i)
	}
	for at := 0; at < len(c.records); at += 1 + int(c.records[at]) {
		c.link((*Key)(c.records[at+1:]), at)
	}
	return nil
}

func (c *closer) link(key *Key, at int) {
	next := int32(len(c.links))
	if i := c.index.number(key) - 1; i == len(c.groups) {
		c.groups = append(c.groups, group{first: next, last: next})
	} else {
		c.links[c.groups[i].last].next, c.groups[i].last = next, next
	}
	c.links = append(c.links, link{at: at})
}

// collect makes a group's steps mine.
func (c *closer) collect(group int) {
	c.steps, c.mine = c.steps[:0], c.mine[:0]
	for l := &c.links[c.groups[group].first]; ; l = &c.links[l.next] {
		c.steps = slices.Grow(c.steps, 1)[:len(c.steps)+1]
		if s := &c.steps[len(c.steps)-1]; l.at < 0 {
			*s = c.carried[^l.at]
		} else if s.read(c.records[l.at:], c.start, c.book.length) == 0 {
			panic("billing: a step's record is malformed")
		}
		if l.next == 0 {
			break
		}
	}
	for i := range c.steps {
		c.mine = append(c.mine, &c.steps[i])
	}
	if len(c.mine) == 1 {
		return
	}
	slices.SortFunc(c.mine, func(a, b *step) int {
		if a.host != b.host || a.epoch != b.epoch {
			return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.epoch, b.epoch))
		}
		return cmp.Compare(a.seq, b.seq)
	})
}

// visit bills the shard's sandbox at index i, and reports whether it stays.
func (c *closer) visit(i int) bool {
	sh := c.shard
	head, sb := &sh.heads[i], &sh.sandboxes[i]
	group := int(c.index.find(&head.key).number) - 1
	switch {
	case group >= 0:
		c.groups[group].met = true
		if c.collect(group); !sb.crowded && len(c.mine) == 1 && c.renews(head, sb, c.mine[0]) {
			return true
		}
	case head.lapse <= c.start:
		return true
	case !sb.crowded:
		if micros := min(head.lapse, c.now) - c.start; micros > 0 {
			c.sheet.line(sb.tenant).charge(&sb.summary, micros)
		}
		return true
	default:
		c.mine = c.mine[:0]
	}
	hosts := sh.histories(c.hosts[:0], head.key, sb)
	if sb.partial && !c.allFrom(sb.host, sb.last.epoch) {
		c.waiting = append(c.waiting, visitor{head.key, group, slices.Clone(hosts)})
		return false
	}
	if hosts = c.bill(head.key, sb.tenant, hosts); c.retire(head.key, sb.partial, hosts) {
		return false
	}
	sh.put(i, hosts)
	return true
}

// renews bills the common case, if this is it: one host's only step renews in time, on the same terms.
func (c *closer) renews(head *head, sb *sandbox, s *step) bool {
	h, given := &sb.summary, &s.terms
	if s.kind != event.Renew || s.stop != 0 || s.window != c.start || s.due != c.start || s.host != h.host || s.epoch != h.last.epoch ||
		!h.covering || s.place < h.last.place || s.place > head.lapse || event.Time(s.gapMS)*1000 > h.lease || given.hasLease() && given.lease != h.lease {
		return false
	}
	for d := range h.sizes {
		if given.hasSize(d) && (h.sizes[d].set.place == event.Unset || h.sizes[d].amount != given.size[d]) {
			return false
		}
	}
	if h.last.place, head.lapse = s.until, s.until+h.lease; given.hasLease() {
		h.leased = h.last
	}
	for d := range h.sizes {
		if given.hasSize(d) {
			h.sizes[d].given = h.last
		}
	}
	u := c.sheet.line(sb.tenant)
	u.events += uint64(s.events)
	u.charge(h, max(min(head.lapse, c.now)-c.start, 0))
	return true
}

// allFrom reports whether one producer gave all of the sandbox's steps.
func (c *closer) allFrom(host uint32, epoch event.Epoch) bool {
	first, last := c.mine[0], c.mine[len(c.mine)-1]
	return first.host == host && first.epoch == epoch && last.host == host && last.epoch == epoch
}

// standsAlone reports whether a sandbox that is not in memory can be billed without its past, all
// of which ended before the window.
func (c *closer) standsAlone() bool {
	s := c.mine[0]
	return takesOver(s.kind) && s.terms.complete() && s.place >= c.start && c.allFrom(s.host, s.epoch)
}

// admit bills a sandbox that is not in the shard, and adds it unless it has ended.
func (c *closer) admit(partial bool, hosts []history) {
	s := c.mine[0]
	if hosts = c.bill(s.key, s.tenant, hosts); len(hosts) > 0 && !c.retire(s.key, partial, hosts) {
		c.shard.add(s.key, s.tenant, partial, hosts)
	}
}

// bill charges a sandbox for the window, and returns its histories with the settled steps added.
func (c *closer) bill(key Key, tenant uint32, hosts []history) []history {
	u, stragglers := usage{}, false
	for i, s := range c.mine {
		if i > 0 && c.mine[i-1].host == s.host && c.mine[i-1].epoch == s.epoch {
			s.due = max(s.due, c.mine[i-1].due)
		}
		if s.due >= c.end {
			c.shard.stragglers, stragglers = append(c.shard.stragglers, *s), true
			if s.events > 1 { // once it is saved, reading the window again could not take it apart
				c.inexact = append(c.inexact, c.book.hosts.value(s.host))
			}
		}
		if s.window == c.start {
			u.events += uint64(s.events) + uint64(min(s.stop, 1))
		}
	}
	if stragglers {
		// A straggler's time is in this window, but it may follow an event of a later one in the
		// journal. That later window will see it there, so it must stay out of the history.
		c.trial = append(c.trial[:0], hosts...)
		c.hosts = c.play(key, hosts, c.end)
		c.trial = c.play(key, c.trial, event.MaxTime)
	} else {
		c.hosts = c.play(key, hosts, c.end)
	}
	if c.line.charge(&u, c.now); u.events > 0 || u.running != (wide{}) {
		c.sheet.line(tenant).add(&u)
	}
	return c.hosts
}

// stops stand for the hibernate or reap in a step.
var stops = [...]step{event.Hibernate: {kind: event.Hibernate, events: 1}, event.Reap: {kind: event.Reap, events: 1}}

// play builds a sandbox's timeline from its steps that are due before a time, and adds them to hosts.
func (c *closer) play(key Key, hosts []history, before event.Time) []history {
	for _, s := range c.mine {
		if s.due < before && findHost(hosts, s.host) < 0 {
			hosts = append(hosts, blank(s.host))
		}
	}
	c.line.reset(c.start, c.end)
	for i := range hosts {
		h, view, epochs := &hosts[i], c.view[:0], 0
		var floor event.Time
		for _, s := range c.mine {
			if s.host != h.host || s.due >= before {
				continue
			}
			if len(view) == 0 || view[len(view)-1].epoch != s.epoch {
				floor, epochs = h.lastPlace(s.epoch), epochs+1
			}
			view = append(view, placed{rank{max(s.place, floor), s.epoch}, max(s.until, floor), s})
			if floor = max(s.until, floor); s.stop != 0 {
				floor = max(s.until+event.Time(s.stopAfter), floor)
				view = append(view, placed{rank{floor, s.epoch}, floor, &stops[s.stop]})
			}
		}
		if epochs > 1 {
			slices.SortStableFunc(view, func(a, b placed) int { return a.compare(b.rank) })
		}
		if c.view = view; !c.line.play(h, view) {
			c.inexact = append(c.inexact, c.book.hosts.value(h.host))
		}
	}
	if len(hosts) > 1 {
		c.sharpen(key, hosts)
		c.line.interleave(&c.book.hosts)
	}
	return hosts
}
