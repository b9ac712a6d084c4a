// Package parcels reads, joins and stores the parcels in which a replica copies a peer's log. Package consensus decides when to copy.
//
// One request brings a batch of parcels, and the next batch is asked for when the first part of this one arrives.
// So the link stays full while a round trip is shorter than a batch.
package parcels

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	parcelBytes = 16 << 20 // of entries; a packed segment goes whole
	// A batch ends with the parcel that takes it to batchBytes, or to BatchParcels.
	batchBytes = 32 << 20
	// BatchParcels is the most parcels in a batch.
	BatchParcels = 64
)

// Parcel is committed entries. In a request it has only After, Batch, and in Last the most that is wanted.
type Parcel struct {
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
	Data          []byte `json:"-"`
}

// Spot is a point in a copy of the log: after an entry, and so many parts of the volume that follows it.
type Spot struct {
	datadir.Position
	Parts int
}

// Before reports whether s comes earlier in the log than o.
func (s Spot) Before(o Spot) bool {
	return s.Index < o.Index || s.Index == o.Index && s.Parts < o.Parts
}

// Later returns the later of two spots.
func Later(a, b Spot) Spot {
	if a.Before(b) {
		return b
	}
	return a
}

// Start is the spot that p follows.
func (p *Parcel) Start() Spot { return Spot{p.After, p.AfterParts} }

// End is the spot that a copy has reached once p is stored.
func (p *Parcel) End() Spot { return Spot{p.Last, p.LastParts} }

// Whole reports whether all of p has arrived. p may be nil.
func (p *Parcel) Whole() bool { return p != nil && len(p.Data) == p.Bytes }

// ReadBatch returns the parcels that answer a request, up to the entry through at most. After an error it returns those before it.
func ReadBatch(f *datadir.Dir, want *Parcel, through uint64) (batch []*Parcel, err error) {
	for after, bytes := want.Start(), 0; ; {
		p := &Parcel{After: after.Position, AfterParts: after.Parts}
		if err := readParcel(f, p, through); err != nil {
			return batch, err
		}
		batch, after, bytes = append(batch, p), p.End(), bytes+p.Bytes
		if !want.Batch || after.Index >= through || bytes >= batchBytes || len(batch) >= BatchParcels {
			return batch, nil
		}
	}
}

// Arrivals is the parcels, whole or not, that have yet to be stored.
type Arrivals []*Parcel

// After returns the parcel that follows a spot, or nil.
func (a Arrivals) After(at Spot) *Parcel {
	if i := slices.IndexFunc(a, func(p *Parcel) bool { return p.Start() == at }); i >= 0 {
		return a[i]
	}
	return nil
}

// Add takes a part, if it begins a parcel or follows the parts so far.
func (a *Arrivals) Add(part *Parcel) {
	switch p := a.After(part.Start()); {
	case p == nil && part.Offset == 0 && len(part.Data) <= part.Bytes && part.Bytes <= 4*seglog.MaxEntryBytes && len(*a) < 3*BatchParcels:
		p = new(*part)
		p.Data = append(make([]byte, 0, part.Bytes), part.Data...)
		*a = append(*a, p)
	case p != nil && p.End() == part.End() && p.Bytes == part.Bytes && len(p.Data) == part.Offset:
		p.Data = append(p.Data, part.Data...)
	}
}

// DropBefore forgets the parcels that begin before a spot.
func (a *Arrivals) DropBefore(at Spot) {
	*a = slices.DeleteFunc(*a, func(p *Parcel) bool { return p.Start().Before(at) })
}

// readParcel fills p with what follows p.After, up to the entry through at most.
func readParcel(f *datadir.Dir, p *Parcel, through uint64) error {
	packed, end, err := f.Log.Export(p.After.Index+1, p.AfterParts)
	if err != nil {
		return err
	}
	whole := packed != nil && packed.Last <= through
	if p.AfterParts > 0 && (!whole || packed.Slice == nil) { // a repair has patched the volume, and the peer will start over
		return seglog.ErrUnavailable
	}
	if whole {
		p.Packed, p.Data = packed, packed.Data
		p.Last, p.Bytes = datadir.Position{Term: packed.Terms[len(packed.Terms)-1].Term, Index: packed.Last}, len(p.Data)
		if p.LastParts = packed.Slice.Next(); p.LastParts > 0 {
			p.Last = p.After
		}
		return nil
	}
	entries, err := f.Log.Read(p.After.Index+1, min(end, through+1), parcelBytes)
	for _, e := range entries {
		p.Data = append(raftlog.AppendHead(p.Data, e, len(e.Data)), e.Data...)
		p.Last, p.Bytes = datadir.Position{Term: e.Term, Index: e.Index}, len(p.Data)
	}
	return err
}

// Entries returns those of a parcel that is not packed.
func (p *Parcel) Entries() ([]seglog.Entry, error) {
	if p.Packed != nil {
		return nil, nil
	}
	return raftlog.Decode(p.Data)
}

// Store appends a whole parcel to the log, durably. entries is the result of p.Entries.
func Store(f *datadir.Dir, p *Parcel, entries []seglog.Entry) error {
	if p.Packed != nil {
		packed := *p.Packed
		packed.Data = p.Data
		return f.Log.Adopt(&packed)
	}
	if err := f.Log.Append(entries); err != nil {
		return err
	}
	return f.Log.Sync()
}
