package seglog

import (
	"errors"
	"slices"
)

// Errors of a Substitute. After either, the log has its own entries still.
var (
	// ErrMismatch means that the log does not have, unpacked, the entries that a peer's file was made from.
	// That need not be a fault, since entries that were copied out of a packed file can be encoded differently.
	ErrMismatch = errors.New("the log does not have the entries of the peer's packed file")
	// ErrBadCopy means that what came from a peer is not the file that the peer's packer checked.
	ErrBadCopy = errors.New("a packed file from a peer is damaged or incomplete")
)

// Receipt is a packer's statement that it has made a packed segment or a volume, and checked that the file gives back
// the entries First to Last. The packer computes File before that check and Entries after it. So bytes that change
// in the packer's memory at any time fail either its check or a digest.
type Receipt struct {
	First, Last   uint64
	Entries, File Digest
}

// Substitute is a peer's packed segment or volume that is being copied, to replace entries that this log has.
type Substitute struct {
	Receipt
	log      *Log
	received Digest
	packed   []byte    // of a packed segment
	volume   *adoption // of a volume
}

// Substitute begins to take the file that a receipt describes. The caller must Close the result.
func (l *Log) Substitute(r Receipt) *Substitute { return &Substitute{Receipt: r, log: l} }

// Parts returns the count of parts to give to the peer's Export next.
func (s *Substitute) Parts() int {
	if s.volume == nil {
		return 0
	}
	return s.volume.parts
}

// Add takes the peer's next Export, and reports whether the whole file of the receipt has come.
func (s *Substitute) Add(p *Packed) (whole bool, err error) {
	if p.Slice == nil {
		s.packed, s.received = p.Data, s.received.WithPart(p.Data, 0)
	} else if err := s.addSlice(p); err != nil || !p.Slice.Final {
		return false, err
	}
	if s.received != s.File {
		return false, ErrBadCopy
	}
	return true, nil
}

func (s *Substitute) addSlice(p *Packed) error {
	if p.Slice.From != s.Parts() || len(p.Slice.Parts) == 0 {
		return ErrBadCopy
	}
	if s.volume == nil {
		binding, err := s.log.Bind(s.First)
		if err != nil {
			return err
		}
		s.volume = &adoption{Binding: binding}
	}
	for _, part := range p.Slice.Parts {
		s.received = s.received.withPart(part)
	}
	return s.volume.add(p)
}

// Finish durably puts the whole file in the place of its entries, if the log has exactly the entries that the file was made from.
// The caller has checked that the entries are committed. The peer's segments need not have ended where this log's do.
func (s *Substitute) Finish() error {
	l := s.log
	for _, index := range []uint64{s.Last + 1, s.First} {
		if err := l.split(index); err != nil {
			return err
		}
	}
	// The segments are listed before the digest is taken, so that the file replaces nothing if they change in between.
	old := slices.DeleteFunc(l.Segments(), func(o Segment) bool { return o.First < s.First || o.First > s.Last })
	own, err := l.digest(s.First, s.Last)
	if err != nil {
		return err
	}
	if own != s.Entries || len(old) == 0 || old[0].First != s.First || old[len(old)-1].Last != s.Last {
		return ErrMismatch
	}
	if s.volume != nil {
		return s.volume.Finish(nil, old)
	}
	return l.pack(old, s.packed)
}

// Close removes what has been copied, unless Finish has put it in the log.
func (s *Substitute) Close() {
	if s.volume != nil {
		s.volume.Close()
	}
}
