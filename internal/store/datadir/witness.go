package datadir

import (
	"errors"

	"github.com/larchpoint/plimsoll/internal/store/record"
)

// Witness is the least that the disk must hold. It is kept outside the directory and is never synced, so it counts
// only until the machine next boots.
type Witness struct {
	Boot             string
	ID, Serial, Term uint64
	Last             Position
	Line             uint64 `json:",omitempty"`
	// Committed is the last entry that was known to be, in one Life of the cell.
	Committed Position `json:",omitzero"`
	Life      uint64   `json:",omitempty"`
}

// ReadWitness returns the zero Witness if there is none, or if it is damaged.
func (f *Dir) ReadWitness() (Witness, error) {
	if f.witnessFile == nil {
		return Witness{}, nil
	}
	return readUnsynced[Witness](f, f.witnessPath, record.Witness)
}

// Attest updates the witness. A witness that fell behind would vouch for an old disk, so a witness that
// cannot be written is removed.
func (f *Dir) Attest(w Witness) error {
	if f.witnessFile == nil {
		return nil
	}
	if _, err := f.witnessFile.WriteAt(record.EncodeJSON(record.Witness, w, nil), 0); err != nil {
		return f.DropWitness()
	}
	return nil
}

// DropWitness removes the witness, so that the next start must ask the other replicas.
func (f *Dir) DropWitness() error {
	if f.witnessFile == nil {
		return nil
	}
	file := f.witnessFile
	f.witnessFile = nil
	return errors.Join(file.Close(), f.fs.Remove(f.witnessPath))
}
