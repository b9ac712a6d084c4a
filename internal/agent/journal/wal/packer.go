package wal

import (
	"github.com/larchpoint/plimsoll/event"
)

// Packer builds the content of a whole segment from consecutive events, in few large records.
type Packer struct {
	*Buffer // has the events of the record that is being built
	salt    uint32
	segment *Segment // indexes out
	out     []byte   // the records that have been built
	origin  Origin   // of the record that is being built
	missed  bool     // a record that had just been scanned could not be read
}

// NewPacker returns a packer for the events of an epoch that follow start. The caller must Release it.
func (d directory) NewPacker(epoch event.Epoch, start Position) *Packer {
	return &Packer{Buffer: GetBuffer(), salt: d.salt, segment: &Segment{epoch: epoch, start: start, end: start}}
}

// note carries an origin over to the record being built. Taking the latest time of saving keeps
// ids and landed events for longer, never shorter.
func (p *Packer) note(o Origin) {
	const ofAnyEvent = FlagPromptTimes | FlagRemoteTimes
	flags := o.Flags&(FlagLocalIDs|flagWasNamed|FlagEarlierBoot) | (o.Flags|p.origin.Flags)&ofAnyEvent | o.Dating() | p.origin.Dating()
	p.origin = Origin{SavedAt: max(p.origin.SavedAt, o.SavedAt), BlindFrom: o.BlindFrom, Run: o.Run, Flags: flags}
}

// AddEvent adds the next event. It begins a new record if the last record is full or has another origin.
func (p *Packer) AddEvent(o Origin, e *event.Event) {
	if p.Full() || !o.joins(p.origin) {
		p.Flush()
	}
	p.note(o)
	p.Add(e)
}

// addRecord adds the events of a record, which the caller has decoded into p.Decoded.
func (p *Packer) addRecord(r *Record) {
	if !r.joins(p.origin) || !p.merge() {
		p.Flush()
		p.merge()
	}
	p.note(r.Origin)
}

// Flush ends the record that is being built.
func (p *Packer) Flush() {
	if p.Len() == 0 {
		return
	}
	var r Record
	p.origin.Flags |= flagBegin | flagEnd
	p.out, r = appendRecord(p.out, p.salt, p.segment.end, &p.Columns, p.origin)
	p.segment.add(r)
	p.Reset()
	p.origin = Origin{}
}

// Skip leaves a hole in place of a record that cannot be read.
func (p *Packer) Skip(r *Record) {
	p.missed = p.missed || !r.IsHole()
	p.Flush()
	p.segment.index = append(p.segment.index, hole(p.segment.end, r.End()))
	p.segment.end, p.segment.earliest = r.End(), event.Unset
}
