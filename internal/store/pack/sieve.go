package pack

import (
	"slices"
	"time"

	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// maxSearches is how many searches an open segment remembers its candidates for.
const maxSearches = 16

// Sieve spares the work of rebuilding the landings that are not wanted. It gives entries as entry.Entry.Sift does.
func Sieve(wanted entry.Wanted, window time.Duration) seglog.Sieve {
	return func(u seglog.Unpacked, i int) (kind uint8, data []byte, err error) {
		s, isSegment := u.(*segment)
		switch {
		case wanted.All() && isSegment:
			return s.rebuild(i, nil, !wanted.NoIDs)
		case wanted.All() || !u.(sievable).TakenApart(i):
			return u.Entry(i)
		}
		var e entry.Entry
		if kind, data, err = u.(sievable).Outline(i); err == nil {
			err = e.Parse(data)
		}
		if err == nil && (wanted.AllTimes() || wanted.OverlapsAny(e.Added, window)) {
			if kind, data, err = u.(sievable).Sifted(i, wanted); err == nil {
				err = e.Parse(data)
			}
		}
		if err == nil {
			data, err = e.Sift(data, wanted, window, func(*entry.Landing) bool { return true })
		}
		return kind, data, err
	}
}

// sievable is a packed segment or a chunk of a volume. Package volume describes the methods.
type sievable interface {
	TakenApart(i int) bool
	Outline(i int) (kind uint8, data []byte, err error)
	Sifted(i int, wanted entry.Wanted) (kind uint8, data []byte, err error)
}

func (s *segment) TakenApart(i int) bool {
	return i >= 0 && i < len(s.entries) && s.entries[i].from < s.entries[i].to
}

func (s *segment) Outline(i int) (kind uint8, data []byte, err error) {
	return s.rebuild(i, func(int) bool { return false }, false)
}

func (s *segment) Sifted(i int, wanted entry.Wanted) (kind uint8, data []byte, err error) {
	candidates := s.candidates(wanted)
	return s.rebuild(i, func(producer int) bool { return candidates[producer] }, !wanted.NoIDs)
}

// candidates says, by number, which producers may have a wanted host, tenant and sandbox. The others are never decoded.
func (s *segment) candidates(wanted entry.Wanted) []bool {
	key := entry.Wanted{Host: wanted.Host, Tenant: wanted.Tenant, Sandbox: wanted.Sandbox}
	s.mu.Lock()
	defer s.mu.Unlock()
	if found, ok := s.searches[key]; ok {
		return found
	}
	mentions := func(b []byte) bool { return key.AllShapes() || block.MayMention(b, key.Tenant, key.Sandbox) }
	found := make([]bool, len(s.producers))
	for i, p := range s.producers {
		found[i] = (key.Host == "" || key.Host == string(p.host)) && slices.ContainsFunc(p.blocks, mentions)
	}
	if s.searches == nil || len(s.searches) == maxSearches {
		s.searches = map[entry.Wanted][]bool{}
	}
	s.searches[key] = found
	return found
}
