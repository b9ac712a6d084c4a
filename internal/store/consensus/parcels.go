package consensus

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// This file reads, joins and stores the parcels that history.go fetches. One request brings a batch of parcels, and the next
// batch is asked for when the first part of this one arrives. So the link stays full while a round trip is shorter than a batch.

const (
	parcelBytes = 4 * maxMessageBytes // of entries; a packed segment goes whole
	// A batch ends with the parcel that takes it to batchBytes, or to batchParcels.
	batchBytes, batchParcels = 32 << 20, 64
)

// parcel is committed entries. In a request it has only After, Batch, and in Last the most that is wanted.
type parcel struct {
	After, Last datadir.Position
	// Batch asks for the following parcels too, and Until is where that batch ends. Release 0.3 knows neither, and sends one parcel.
	Batch  bool             `json:",omitempty"`
	Until  datadir.Position `json:",omitzero"`
	Packed *seglog.Packed   `json:",omitempty"` // if nil, data is encoded entries
	// A volume comes in several parcels. These count its parts that come before the parcel, by its end, and by the end
	// of the batch. Until the volume's final parcel, Last is the same as After. Volumes need level 2.
	AfterParts, LastParts, UntilParts int `json:",omitempty"`
	// A message has the part of data that starts at Offset, of Bytes in all.
	Offset, Bytes int
	data          []byte
}

// spot is a point in a copy of the log: after an entry, and so many parts of the volume that follows it.
type spot struct {
	datadir.Position
	parts int
}

func (s spot) before(o spot) bool {
	return s.Index < o.Index || s.Index == o.Index && s.parts < o.parts
}

func laterSpot(a, b spot) spot {
	if a.before(b) {
		return b
	}
	return a
}

func (p *parcel) start() spot { return spot{p.After, p.AfterParts} }
func (p *parcel) end() spot   { return spot{p.Last, p.LastParts} }

func (p *parcel) whole() bool { return p != nil && len(p.data) == p.Bytes }

// readBatch returns the parcels that answer a request, up to the entry through at most. After an error it returns those before it.
func readBatch(f *datadir.Dir, want *parcel, through uint64) (batch []*parcel, err error) {
	for after, bytes := want.start(), 0; ; {
		p := &parcel{After: after.Position, AfterParts: after.parts}
		if err := readParcel(f, p, through); err != nil {
			return batch, err
		}
		batch, after, bytes = append(batch, p), p.end(), bytes+p.Bytes
		if !want.Batch || after.Index >= through || bytes >= batchBytes || len(batch) >= batchParcels {
			return batch, nil
		}
	}
}

// arrivals is the parcels, whole or not, that have yet to be stored.
type arrivals []*parcel

// after returns the parcel that follows a spot, or nil.
func (a arrivals) after(at spot) *parcel {
	if i := slices.IndexFunc(a, func(p *parcel) bool { return p.start() == at }); i >= 0 {
		return a[i]
	}
	return nil
}

// add takes a part, if it begins a parcel or follows the parts so far.
func (a *arrivals) add(part *parcel) {
	switch p := a.after(part.start()); {
	case p == nil && part.Offset == 0 && len(part.data) <= part.Bytes && part.Bytes <= 4*seglog.MaxEntryBytes && len(*a) < 3*batchParcels:
		p = new(*part)
		p.data = append(make([]byte, 0, part.Bytes), part.data...)
		*a = append(*a, p)
	case p != nil && p.end() == part.end() && p.Bytes == part.Bytes && len(p.data) == part.Offset:
		p.data = append(p.data, part.data...)
	}
}

// dropBefore forgets the parcels that begin before a spot.
func (a *arrivals) dropBefore(at spot) {
	*a = slices.DeleteFunc(*a, func(p *parcel) bool { return p.start().before(at) })
}

// readParcel fills p with what follows p.After, up to the entry through at most.
func readParcel(f *datadir.Dir, p *parcel, through uint64) error {
	packed, end, err := f.Log.Export(p.After.Index+1, p.AfterParts)
	if err != nil {
		return err
	}
	whole := packed != nil && packed.Last <= through
	if p.AfterParts > 0 && (!whole || packed.Slice == nil) { // a repair has patched the volume, and the peer will start over
		return seglog.ErrUnavailable
	}
	if whole {
		p.Packed, p.data = packed, packed.Data
		p.Last, p.Bytes = datadir.Position{Term: packed.Terms[len(packed.Terms)-1].Term, Index: packed.Last}, len(p.data)
		if p.LastParts = packed.Slice.Next(); p.LastParts > 0 {
			p.Last = p.After
		}
		return nil
	}
	entries, err := f.Log.Read(p.After.Index+1, min(end, through+1), parcelBytes)
	for _, e := range entries {
		p.data = append(appendEntryHead(p.data, e, len(e.Data)), e.Data...)
		p.Last, p.Bytes = datadir.Position{Term: e.Term, Index: e.Index}, len(p.data)
	}
	return err
}

// entries returns those of a parcel that is not packed.
func (p *parcel) entries() ([]seglog.Entry, error) {
	if p.Packed != nil {
		return nil, nil
	}
	return decodeEntries(p.data)
}

func appendParcel(f *datadir.Dir, p *parcel, entries []seglog.Entry) error {
	if p.Packed != nil {
		packed := *p.Packed
		packed.Data = p.data
		return f.Log.Adopt(&packed)
	}
	if err := f.Log.Append(entries); err != nil {
		return err
	}
	return f.Log.Sync()
}
