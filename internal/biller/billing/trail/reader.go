package trail

import (
	"slices"
	"sort"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Reader finds a sandbox's events. It keeps the chunks that it has decoded for the journal that it was last asked
// about, so ask about one journal's sandboxes together. It does not see events that are added meanwhile.
type Reader struct {
	Log     *Log
	journal Journal
	decoded []decoded // in order
}

// mostDecoded chunks take about 4 MiB.
const mostDecoded = 1024

type decoded struct {
	first, floor event.Seq
	places       []event.Time
	events       []Event
}

// Last returns, in order, the last so many events of a sandbox up to one of them, and their marks.
// It returns fewer if the earlier ones are not known. It leaves out usage events, and no others.
func (r *Reader) Last(j Journal, seq event.Seq, count int) (seen []rules.Sighting, marks []rules.Marks) {
	if j != r.journal || len(r.decoded) > mostDecoded {
		r.journal, r.decoded = j, nil
	}
	for len(seen) < count {
		c := r.chunkOf(seq)
		if c == nil {
			break
		}
		e := c.events[seq-c.first]
		seen, marks = append(seen, rules.Sighting{Seq: seq, Place: c.places[seq-c.first]}), append(marks, e.Marks)
		if e.Link == 0 || event.Seq(e.Link) > seq-c.floor {
			break
		}
		seq -= event.Seq(e.Link)
	}
	slices.Reverse(seen)
	slices.Reverse(marks)
	return seen, marks
}

// chunkOf returns the chunk that has an event, or nil.
func (r *Reader) chunkOf(seq event.Seq) *decoded {
	at := sort.Search(len(r.decoded), func(i int) bool { return r.decoded[i].first > seq })
	if at > 0 && r.decoded[at-1].has(seq) {
		return &r.decoded[at-1]
	}
	t, found := r.Log.trails.Load(r.journal)
	if !found {
		return nil
	}
	c := decode(t.(*Trail).chunkOf(seq))
	if !c.has(seq) {
		return nil
	}
	r.decoded = slices.Insert(r.decoded, at, c)
	return &r.decoded[at]
}

func (c *decoded) has(seq event.Seq) bool { return seq-c.first < event.Seq(len(c.events)) }

func decode(first event.Seq, data []byte) decoded {
	r := varint.NewReader(data)
	c := decoded{first: first, floor: event.Seq(r.Uint())}
	count := r.UpTo(r.Len())
	c.places, c.events = make([]event.Time, count), make([]Event, count)
	var place event.Time
	for i := range count {
		link := r.Uint()
		if link&1 != 0 {
			c.events[i].Marks = rules.Marks(r.Uint())
		}
		place += event.Time(r.Int())
		c.places[i], c.events[i].Link = place, uint32(link/2)
	}
	return c
}
