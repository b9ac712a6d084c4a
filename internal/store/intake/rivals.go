package intake

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/checked"
	"github.com/larchpoint/plimsoll/internal/store/draft"
	"github.com/larchpoint/plimsoll/internal/store/ledger"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
)

// A journal reads the ids of its host's other epochs before it ships, but two journals can ship at once. So
// a batch lands only if none of its events may be a retry of one that a rival epoch has landed since that
// reading. The leader decides nothing else: a journal that it refuses reads again, and finds its own repeats.
// It needs no memory to be safe, since it refuses whatever it cannot compare.

const (
	// maxWatchedKeys limits the memory for all hosts, to about 40 MiB.
	maxWatchedKeys = 1 << 20
	// firstReminder is how long after its welcome a journal is first told of what a rival has landed.
	firstReminder = time.Second
)

// extent is how far each of a host's epochs has landed.
type extent map[event.Epoch]event.Seq

func extentOf(landed []*wire.EpochLanded) extent {
	r := extent{}
	for _, e := range landed {
		r[event.Epoch(e.Epoch)] = event.Seq(e.Seq)
	}
	return r
}

// watch has the keys of all that a host's epochs have landed since some point.
type watch struct {
	from extent
	keys map[event.Epoch]map[uint64]event.Seq // the last event with each
	size int
}

// rivalry is what the leader knows of the hosts that have had two journals at work in its term.
type rivalry struct {
	watches   map[string]*watch
	size      int            // of them all
	reminders map[string]int // by host, as one can cost its journal an epoch
}

func newRivalry() rivalry {
	return rivalry{watches: map[string]*watch{}, reminders: map[string]int{}}
}

// Only a welcome tells a journal to wait for another.
var errForgottenIsBack = errors.New("a journal of the host that the recovered cell had forgotten is back, and may have billed events")

var errUnwatched = errors.New("another journal of the host has landed events whose ids this one has not read")

// admitAmongRivals refuses a batch that may have a repeat, and otherwise notes that it lands.
func (c *Core) admitAmongRivals(d *draft.Draft, s *Session, b *checked.Batch) error {
	if b.Count == 0 {
		return nil
	}
	r, p := &c.term.rivalry, s.head
	if d.Cell.Recovered() && len(d.Head.Epochs(p.Host)) > s.epochs && slices.ContainsFunc(d.Head.Members(p.Host), func(other *ledger.Producer) bool {
		return other.Epoch != p.Epoch && other.Bound < d.Cell.Published.Window(d.Cell.Window)
	}) {
		return errForgottenIsBack
	}
	w := r.watches[p.Host]
	unread, err := r.unread(d, s, b)
	if err != nil {
		return err
	}
	if w != nil {
		keys := b.Keys()
		if err := r.compare(p.Host, keys, unread); err != nil {
			c.term.registrar.NoteRepeat(p.Host)
			return err
		}
		r.note(p.Producer, keys)
	}
	for _, other := range d.Head.Members(p.Host) {
		if other.Epoch != p.Epoch {
			for _, rival := range c.term.presenceOf(other).sessions {
				rival.rivalled = true
			}
		}
	}
	return nil
}

// unread returns how far a batch's journal has read the epochs that have gone further. If the watch does
// not have all the rest, it begins one for the next try.
func (r *rivalry) unread(d *draft.Draft, s *Session, b *checked.Batch) (extent, error) {
	read := s.welcomedAt
	if len(b.Recalled) > 0 {
		read = b.Recalled
	} else if !s.rivalled {
		return nil, nil
	}
	host := s.head.Host
	w, known, landed, unread := r.watches[host], extentOf(read), extent{}, extent{}
	covered := true
	for _, p := range d.Head.Epochs(host) {
		if landed[p.Epoch] = p.Seq; p.Epoch != s.head.Epoch && p.Seq > known[p.Epoch] {
			unread[p.Epoch], covered = known[p.Epoch], covered && w != nil && w.from[p.Epoch] <= known[p.Epoch]
		}
	}
	if covered {
		return unread, nil
	}
	if w == nil {
		r.watches[host] = &watch{from: landed, keys: map[event.Epoch]map[uint64]event.Seq{}}
	}
	return nil, errUnwatched
}

func (r *rivalry) compare(host string, keys []checked.Key, unread extent) error {
	for _, k := range keys {
		if k.OnlyKept {
			continue
		}
		for epoch, read := range unread {
			if r.watches[host].keys[epoch][k.Hash] > read {
				return fmt.Errorf("event %d may be a retry of one that another journal of the host has landed", k.Seq)
			}
		}
	}
	return nil
}

// note adds a landing to its host's watch. To make room, it ends the largest.
func (r *rivalry) note(p event.Producer, keys []checked.Key) {
	w := r.watches[p.Host]
	if w.keys[p.Epoch] == nil {
		w.keys[p.Epoch] = map[uint64]event.Seq{}
	}
	for _, k := range keys {
		if !k.OnlySought {
			w.keys[p.Epoch][k.Hash] = k.Seq
		}
	}
	w.size, r.size = w.size+len(keys), r.size+len(keys)
	for r.size > maxWatchedKeys {
		largest := slices.MaxFunc(slices.Sorted(maps.Keys(r.watches)), func(a, b string) int { return r.watches[a].size - r.watches[b].size })
		r.size -= r.watches[largest].size
		delete(r.watches, largest)
	}
}

// noteUnreadAtWelcome is for a journal that has given up reading its host's ids. What landed between its last reading and
// its welcome counts as landed after the welcome, so that a reminder or a departure has the journal read those ids too.
func (s *Session) noteUnreadAtWelcome(own event.Epoch) {
	if len(s.recalled) == 0 {
		return
	}
	var read event.Seq
	for epoch, seq := range extentOf(s.recalled) {
		if epoch != own {
			read += seq
		}
	}
	if s.recalled = nil; read < s.elsewhere {
		s.elsewhere, s.rivalled = read, true
	}
}

// remindOfRivals has a journal connect again, and so read what its rivals have landed. It can then answer that a retry
// is a duplicate. The waits double, so that two busy journals mostly ship.
func (c *Core) remindOfRivals(s *Session, now clock.Now) {
	r, host := &c.term.rivalry, s.applied.Host
	if s.rivalled && now.Boot-s.welcomeTime >= firstReminder<<r.reminders[host] && s.elsewhere != c.landedElsewhere(s.applied) {
		r.reminders[host]++
		c.refuse(s, wire.RefusalKind_REFUSAL_RESYNC, errUnwatched)
	}
}

// warnRivals notes that a recovery has landed a kept batch of p, so that the host's journals do not land a retry of its events.
func (c *Core) warnRivals(p *ledger.Producer, b *checked.Batch) {
	if r := &c.term.rivalry; r.watches[p.Host] != nil {
		r.note(p.Producer, b.Keys())
	}
	for _, other := range c.term.head.Members(p.Host) {
		for _, s := range c.term.presenceOf(other).sessions {
			s.rivalled = true
		}
	}
}
