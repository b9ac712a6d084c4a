package fold

import (
	"encoding/binary"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Arrival is a step on its way from the Folder to the Book. A record has one or more that came one
// After another for a sandbox in its journal, and never outlasts the process.
//
//	record  length of all of it (4) | key (16) | tenant (4) | form (1) | either a renewal, or: host | due | body
//	body    name text | gaps | after | step | any number of: gaps | step
//	gaps    any number of: gap + 1; and then 0
type Arrival struct {
	rules.Step
	// After is the seq of the renew or take that came just before the step for this sandbox in its
	// journal. It is 0 if that is unknown.
	After event.Seq
	// Due, for a record with a stop, is the start of the latest slice that its journal had reached, if
	// that is a later one. An event there may be overruled by the stop, which must not be put away first.
	Due  event.Time
	Name []byte // of the sandbox; empty if the Book is sure to have it, or another arrival has
	Gaps []byte // between all its places; empty if the Folder knew the lease
}

// base is what a track's step is encoded against.
type base struct {
	last      event.Time // the place of the last step's last event, or else the start of the slice
	seq       event.Seq  // the last step's LastSeq, or else arrival.after
	follows   bool       // whether the record has a step before
	sameTerms bool       // as that step's
}

const (
	lengthBytes = 4
	tenantAt    = lengthBytes + ident.KeyBytes
	formAt      = tenantAt + 4

	stepsForm, renewalForm = 0, 1 // see renewal.go for the latter
)

// RecordLength returns the bytes of the first of some records.
func RecordLength(records []byte) int { return int(binary.LittleEndian.Uint32(records)) }

// RecordKey returns the sandbox of the first of some records.
func RecordKey(records []byte) *ident.Key { return (*ident.Key)(records[lengthBytes:]) }

// RecordTenant returns the tenant of the first of some records.
func RecordTenant(records []byte) uint32 { return binary.LittleEndian.Uint32(records[tenantAt:]) }

// seqBefore gives arrival.after for a step that begins at a place, and follows another in its journal.
func seqBefore(before *rules.Step, place event.Time) event.Seq {
	if endsRunning(before) && place >= before.Until {
		return before.LastSeq
	}
	return 0
}

// beginRecord begins a record in room, which is empty.
func beginRecord(room []byte, key *ident.Key, tenant uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(append(room, 0, 0, 0, 0), key[:]...), tenant)
}

// endRecord gives a record its length.
func endRecord(record []byte) []byte {
	binary.LittleEndian.PutUint32(record, uint32(len(record)))
	return record
}

// record encodes the track's steps in room, which is empty.
func (t *track) record(room []byte, p *producer, body []byte) []byte {
	dst := beginRecord(room, &t.key, t.tenant)
	if t.Host = p.host; t.isRenewal() {
		return endRecord(appendRenewal(dst, &t.Step, t.base.seq, t.slice))
	}
	dst = binary.AppendUvarint(append(dst, stepsForm), uint64(p.host))
	dst = binary.AppendUvarint(dst, uint64(t.due))
	return endRecord(t.appendStep(t.openBody(append(dst, body...))))
}

// openBody adds an empty name to what ends with the track's body, if that has none.
func (t *track) openBody(dst []byte) []byte {
	if t.body.length == 0 {
		return append(dst, 0)
	}
	return dst
}

// appendStep ends the gaps of the track's last step, and adds that.
func (t *track) appendStep(dst []byte) []byte {
	dst = append(dst, 0)
	if !t.base.follows {
		dst = binary.AppendUvarint(dst, uint64(t.base.seq))
	}
	return t.AppendAfter(dst, t.base.last, t.base.seq, t.base.sameTerms, nil)
}

// ReadArrivals decodes the first of some records of a slice, or only its first step. It keeps
// pointers into them.
func ReadArrivals(dst []Arrival, records []byte, slice event.Time, onlyFirst bool) []Arrival {
	if records[formAt] == renewalForm {
		dst = append(dst, Arrival{})
		a := &dst[len(dst)-1]
		source := varint.NewReader(a.ReadRenewal(records, slice))
		a.ReadSource(&source)
		return dst
	}
	record := records[formAt+1 : RecordLength(records)]
	r := varint.NewReader(record)
	step := rules.Step{Host: uint32(r.Uint()), Until: slice}
	due, name := event.Time(r.Uint()), r.Sized()
	for first := true; first || r.Len() > 0 && !onlyFirst; first = false {
		dst = slices.Grow(dst, 1)[:len(dst)+1]
		a := &dst[len(dst)-1]
		gaps := record[len(record)-r.Len():]
		for r.Uint() != 0 {
		}
		a.Due, a.Name, a.Gaps = due, name, gaps[:max(len(gaps)-r.Len()-1, 0)]
		if first {
			step.LastSeq = event.Seq(r.Uint())
			a.Step, a.After, name = step, step.LastSeq, nil
			a.Read(&r, nil)
			continue
		}
		before := &dst[len(dst)-2].Step
		a.Step = *before
		a.Read(&r, nil)
		a.After = seqBefore(before, a.Place)
	}
	if r.Bad() {
		panic("billing: a step's record is malformed")
	}
	return dst
}

// Places returns the place of each event but the stop, if the arrival has its gaps.
func (a *Arrival) Places() []event.Time {
	places := []event.Time{a.Place}
	for r := varint.NewReader(a.Gaps); r.Len() > 0; {
		places = append(places, places[len(places)-1]+event.Time(r.Uint()-1))
	}
	return places
}
