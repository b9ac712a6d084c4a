package billing

import (
	"encoding/binary"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// arrival is a step on its way from the Folder to the Book. Its record never outlasts the process.
//
//	record  length of all of it (4) | key (16) | tenant | host | seq − after | due | step | [name text | gaps]
type arrival struct {
	rules.Step
	key    key
	tenant uint32
	// after is the seq of the renew or take that came just before the step for this sandbox in its
	// journal. It is 0 if that is unknown.
	after event.Seq
	// due, for a step with a stop, is the start of the latest slice that its journal had reached, if
	// that is a later one. An event there may be overruled by the stop, which must not be put away first.
	due  event.Time
	name []byte // of the sandbox; empty if the Book is sure to have it
	gaps []byte // between all its places, as varints; empty if the Folder knew the lease
}

const lengthBytes = 4

func recordLength(records []byte) int { return int(binary.LittleEndian.Uint32(records)) }

func recordKey(records []byte) *key { return (*key)(records[lengthBytes:]) }

// append adds the track's step as an arrival.
func (t *track) append(dst []byte, p *producer) []byte {
	at := len(dst)
	dst = append(append(dst, 0, 0, 0, 0), t.key[:]...)
	dst = binary.AppendUvarint(dst, uint64(t.tenant))
	dst = binary.AppendUvarint(dst, uint64(p.host))
	dst = binary.AppendUvarint(dst, uint64(t.Seq-t.after))
	due := event.Unset
	if !t.running() && p.latest > t.slice {
		due = p.latest
	}
	dst = binary.AppendUvarint(dst, uint64(due))
	dst = append(t.Append(dst, &rules.Step{Until: t.slice}), t.extra...)
	binary.LittleEndian.PutUint32(dst[at:], uint32(len(dst)-at))
	return dst
}

// read decodes the first of some records of a slice. It keeps pointers into them.
func (a *arrival) read(records []byte, slice event.Time) {
	r := varint.NewReader(records[lengthBytes+keyBytes : recordLength(records)])
	a.key = *recordKey(records)
	a.tenant = uint32(r.Uint())
	a.Step = rules.Step{Host: uint32(r.Uint()), Until: slice}
	back := event.Seq(r.Uint())
	a.due = event.Time(r.Uint())
	a.Read(&r)
	a.after = a.Seq - back
	a.name, a.gaps = nil, nil
	if r.Len() > 0 {
		a.name = r.Sized()
		a.gaps = r.Take(r.Len())
	}
	if !r.Done() {
		panic("billing: a step's record is malformed")
	}
}

// places returns the place of each event but the stop, if the arrival has its gaps.
func (a *arrival) places() []event.Time {
	places := []event.Time{a.Place}
	for r := varint.NewReader(a.gaps); r.Len() > 0; {
		places = append(places, places[len(places)-1]+event.Time(r.Uint()))
	}
	return places
}
