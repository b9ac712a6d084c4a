package numbered

import "github.com/zeebo/xxh3"

// A table stays in memory for a minute after the first chunks were checked against it, and other replicas copy the volume.
// So a bit that flipped meanwhile would change events on every replica. To notice that, the Writer adds up
// a hash of each thing that it puts in the table, and the table that comes back from the pages must have the same sum.

func sumOf[T ~uint32 | ~uint64](numbers ...T) (sum uint64) {
	const odd = 0x9E3779B97F4A7C15
	for _, n := range numbers {
		sum = (sum + uint64(n) + 1) * odd
	}
	return sum
}

func (t *terms) sum() uint64 { return sumOf(t[:]...) }

func (s *shape) sum() uint64 { return sumOf(s.tenant, s.sandbox, s.labels) + s.terms.sum() }

// sum leaves out the producer's subjects.
func (p *producer) sum() uint64 { return sumOf(uint64(p.host), uint64(p.epoch), uint64(p.seq)) }

func (t *Table) sum() (sum uint64) {
	for i := 1; i < t.strings.len(); i++ {
		sum += xxh3.Hash(t.strings.at(uint32(i)))
	}
	for i := 1; i < t.phrases.len(); i++ {
		sum += sumOf(t.phrases.at(uint32(i))...)
	}
	for _, p := range t.producers {
		sum += p.sum()
		for i := range p.subjects {
			sum += p.subjects[i].sum()
		}
	}
	return sum
}
