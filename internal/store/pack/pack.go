package pack

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/column"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	// maxEvents limits the events that are joined, and so the landings of an open packed segment.
	maxEvents = 1 << 22
	// A segment whose joined blocks would take more than this to decode stays as it is. The first
	// read of any of its entries would take seconds.
	maxWeight = 4 * maxKeptWeight
)

// errUnfit means that the entries cannot be packed, and so stay as they are.
var errUnfit = errors.New("the entries do not fit the packed form")

// chain is one producer's part of a segment that is being packed.
type chain struct {
	event.Producer
	number uint64
	next   event.Seq // zero if the next landing must be a restart
	bound  event.Time
	blocks [][]byte
}

// packing takes a segment's entries in order.
type packing struct {
	skeleton
	source []seglog.Entry
	events uint64
	chains []*chain
	byHost map[string][]*chain
	parsed entry.Entry
	file   seglog.Digest // of what finish returned
}

// add keeps e's data until finish.
func (p *packing) add(e seglog.Entry) {
	p.source = append(p.source, e)
	before, after, landings := e.Data, []byte(nil), []entry.Landing(nil)
	if p.separable(e) && p.events+uint64(p.parsed.Events) <= maxEvents {
		before, after = entry.AroundLandings(e.Data)
		landings, p.events = p.parsed.Landings, p.events+uint64(p.parsed.Events)
	}
	for _, n := range []int{int(e.Type), len(before), len(after), len(landings)} {
		p.entries.Put(uint64(n))
	}
	p.literals = append(append(p.literals, before...), after...)
	for i := range landings {
		p.addLanding(&landings[i])
	}
}

// separable parses e, and reports whether it is worth taking apart.
func (p *packing) separable(e seglog.Entry) bool {
	return p.parsed.Parse(e.Data) == nil && p.parsed.Term == e.Term && !slices.ContainsFunc(p.parsed.Landings, entry.Landing.IsLarge)
}

// Backlog reports whether an entry has a block so large that packing leaves it as it is.
func Backlog(data []byte) bool { return largeBytes(data) > 0 }

// parsedEntries spares largeBytes, which sees every entry that a replica appends, from making a list of landings each time.
var parsedEntries = sync.Pool{New: func() any { return new(entry.Entry) }}

// largeBytes returns the size of an entry's large blocks.
func largeBytes(data []byte) (total int) {
	e := parsedEntries.Get().(*entry.Entry)
	defer parsedEntries.Put(e)
	if e.Parse(data) != nil {
		return 0
	}
	for _, l := range e.Landings {
		if l.IsLarge() {
			total += len(l.Block)
		}
	}
	return total
}

func (p *packing) addLanding(l *entry.Landing) {
	c, count := p.chainOf(l), uint64(l.Count)<<1
	if l.Count > 0 {
		if l.FirstSeq != c.next || c.next == 0 {
			count |= 1
			p.restarts.Put(uint64(l.FirstSeq))
			p.restarts.Put(uint64(l.Sum))
		}
		c.next, c.blocks = l.FirstSeq+event.Seq(l.Count), append(c.blocks, l.Block)
	}
	p.producers.Put(c.number)
	p.counts.Put(count)
	p.bounds.Put(uint64(l.Bound - c.bound))
	c.bound = l.Bound
}

func (p *packing) chainOf(l *entry.Landing) *chain {
	for _, c := range p.byHost[string(l.Host)] {
		if c.Epoch == l.Epoch {
			return c
		}
	}
	if p.byHost == nil {
		p.byHost = map[string][]*chain{}
	}
	c := &chain{Producer: event.Producer{Host: string(l.Host), Epoch: l.Epoch}, number: uint64(len(p.chains))}
	p.chains, p.byHost[c.Host] = append(p.chains, c), append(p.byHost[c.Host], c)
	return c
}

// finish returns the packed segment, having checked that every entry comes back.
func (p *packing) finish() ([]byte, error) {
	out := column.Append([]byte{version}, p.streams())
	out = binary.AppendUvarint(out, uint64(len(p.chains)))
	j := joiner{disordered: map[*byte]bool{}}
	for _, c := range p.chains {
		blocks, err := j.join(c.blocks)
		if err != nil {
			return nil, err
		}
		out = binary.AppendUvarint(varint.AppendSized(out, c.Host), uint64(c.Epoch))
		out = binary.AppendUvarint(out, uint64(len(blocks)))
		for _, b := range blocks {
			out = varint.AppendSized(out, b)
		}
	}
	checked, sum := len(out), crc.Of(out)
	check, err := openSummed(out, nil)
	if err != nil {
		return nil, errUnfit
	}
	for i, e := range p.source {
		kept, err := check.keeps(i, e, &p.parsed, j.disordered)
		if err != nil {
			return nil, err
		}
		if !kept { // such as a block that describes a sandbox it does not use
			out = varint.AppendSized(binary.AppendUvarint(out, uint64(i)), e.Data)
		}
	}
	p.file = p.file.WithPart(out, 0)
	if crc.Of(out[:checked]) != sum {
		return nil, errors.New("the packed segment changed in memory during its check")
	}
	return out, nil
}

// joiner is the memory for joining blocks.
type joiner struct {
	small  event.Columns
	back   block.Glimpse
	large  event.Builder
	weight int // of all that it has joined
	// disordered has the first byte of each given block that lacks its shapes in order of first use, and so would come back in another form.
	disordered map[*byte]bool
}

// join returns as few blocks as hold the same events. None of the given blocks is split.
func (j *joiner) join(blocks [][]byte) (joined [][]byte, err error) {
	sound := true
	flush := func() {
		if j.large.Len() > 0 {
			large := block.Append(nil, &j.large.Columns)
			weight, err := block.ViewSmall(large, &j.back, block.MaxBytes)
			joined, j.weight = append(joined, large), j.weight+weight
			sound = sound && err == nil && sameColumns(&j.back.Columns, &j.large.Columns)
		}
		j.large.Reset()
	}
	for _, b := range blocks {
		if j.weight > maxWeight || block.View(b, &j.small) != nil {
			return nil, errUnfit
		}
		if !block.InOrderOfUse(j.small.Refs, len(j.small.Shapes)) {
			j.disordered[&b[0]] = true
		}
		if j.large.Len()+j.small.Len() > event.MaxColumnEvents || j.large.Bytes() >= block.FullBytes {
			flush()
		}
		if j.large.AddColumns(&j.small); j.large.Bytes() > block.MaxBytes {
			return nil, errUnfit
		}
	}
	flush()
	if !sound {
		return nil, errUnfit
	}
	return joined, nil
}
