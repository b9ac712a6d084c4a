package fold

import (
	"hash/maphash"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/warm"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

type producerKey struct {
	cell int
	event.Producer
}

var producerSeed = maphash.MakeSeed() // it decides nothing but the slots

func (k producerKey) tag() uint32 {
	return uint32((maphash.String(producerSeed, k.Host) + uint64(k.Epoch) + uint64(k.cell)<<24) * 0x9e3779b97f4a7c15 >> 32)
}

// producers finds each by its key. A map would wait for memory three times in a row for each batch.
type producers struct {
	all   []*producer
	byKey ident.Index // one more than a key's place in all
}

// findProducer returns nil if the key is new.
func (s *producers) findProducer(key producerKey) *producer { return s.findTagged(key, key.tag()) }

func (s *producers) findTagged(key producerKey, tag uint32) *producer {
	if number := s.byKey.Find(tag, func(i int32) bool { return s.all[i].producerKey == key }).Number; number != 0 {
		return s.all[number-1]
	}
	return nil
}

// findOwners is findProducer for each of up to warm.Together batches.
func (s *producers) findOwners(batches []Batch, owners []*producer) {
	var tags [warm.Together]uint32
	for i := range batches {
		prefetch.Text(batches[i].Host)
	}
	for i := range batches {
		tags[i] = producerKey{batches[i].Cell, batches[i].Producer}.tag()
		s.byKey.Warm(tags[i])
	}
	for i := range batches {
		if number := s.byKey.Guess(tags[i]); number != 0 {
			owners[i] = s.all[number-1]
			owners[i].warmLane()
		}
	}
	for _, p := range owners[:len(batches)] {
		if p != nil {
			prefetch.Text(p.Host)
		}
	}
	for i := range batches {
		owners[i] = s.findTagged(producerKey{batches[i].Cell, batches[i].Producer}, tags[i])
	}
}

func (s *producers) addProducer(p *producer) {
	s.all = append(s.all, p)
	s.byKey.Add(p.tag())
}

// dropProducers removes those for which a function returns true.
func (s *producers) dropProducers(goes func(*producer) bool) {
	had := len(s.all)
	if s.all = slices.DeleteFunc(s.all, goes); len(s.all) < had {
		s.indexProducers()
	}
}

func (s *producers) indexProducers() {
	s.byKey.Reset(len(s.all))
	for _, p := range s.all {
		s.byKey.Add(p.tag())
	}
}
