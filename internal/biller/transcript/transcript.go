// Package transcript keeps copies of the cells' batches in the billing database.
//
// Saving a large book takes seconds, which a close cannot spare. Yet later windows depend on the events of a closed
// one, and a cell that is destroyed cannot give those again. So a window is committed with a transcript of the
// events since the book was last saved, and a restart bills those first.
package transcript

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A file's pages are numbered from 0, and each holds whole batches. Numbers are varints, and a text is a length and bytes.
//
//	batch  2 × slot + at level 2 or above + 2^16 × at level 3 + 2^17 × has a cutoff | any cutoff |
//	       host text | epoch | first seq | events | block text

const atLevel3, hasCutoff = 1 << 16, 1 << 17

// Stretch is what one biller read. It has every event before Through, from where the Stretch before it or the
// saved book ends. It may have others too. Through is a window's end, unless another biller has taken over there.
type Stretch struct {
	Recorder int64      `json:"recorder"` // tells the billers apart
	Through  event.Time `json:"through"`
	Files    []File     `json:"files,omitzero"` // in order
}

// Progress is a Stretch that no checkpoint names yet. It has every event from From on, and before its Through.
type Progress struct {
	From  event.Time `json:"from"`
	Lives []uint64   `json:"lives"` // that the cells were read in, or 0 for one that was not read
	Stretch
}

// Extends reports whether the Progress goes on from a checkpoint that ends at a time, in some lives of the cells.
func (p *Progress) Extends(through event.Time, lives []uint64) bool {
	return p.From <= through && through < p.Through && mayBeSame(p.Lives, lives)
}

// mayBeSame reports whether no cell is known to be in different lives.
func mayBeSame(a, b []uint64) bool {
	for slot := range min(len(a), len(b)) {
		if a[slot] != b[slot] && a[slot] != 0 && b[slot] != 0 {
			return false
		}
	}
	return true
}

// File is the first so many pages of a file.
type File struct {
	Number int64      `json:"file"`
	Pages  int64      `json:"pages"`
	Latest event.Time `json:"latest"` // of their events' times
}

// Numbers lists the files of some stretches.
func Numbers(stretches ...Stretch) (numbers []int64) {
	for _, s := range stretches {
		for _, f := range s.Files {
			numbers = append(numbers, f.Number)
		}
	}
	return numbers
}

// Has reports whether some stretches have a page.
func Has(stretches []Stretch, file, page int64) bool {
	return slices.ContainsFunc(stretches, func(s Stretch) bool {
		return slices.ContainsFunc(s.Files, func(f File) bool { return f.Number == file && page < f.Pages })
	})
}

// Append returns some stretches with one more, which may continue the last.
func Append(stretches []Stretch, next Stretch) []Stretch {
	if n := len(stretches) - 1; n >= 0 && stretches[n].Recorder == next.Recorder {
		earlier := slices.DeleteFunc(slices.Clone(stretches[n].Files), func(f File) bool {
			return len(next.Files) > 0 && f.Number >= next.Files[0].Number
		})
		stretches, next.Files = stretches[:n], append(earlier, next.Files...)
	}
	return append(slices.Clone(stretches), next)
}

// Since returns what a book that was saved at a time needs of some stretches.
func Since(stretches []Stretch, saved event.Time) (needed []Stretch) {
	for _, s := range stretches {
		if s.Through > saved {
			s.Files = filesSince(s.Files, saved)
			needed = append(needed, s)
		}
	}
	return needed
}

// filesSince drops only the first files, so that no producer's events have a gap.
func filesSince(files []File, t event.Time) []File {
	for len(files) > 0 && files[0].Latest < t {
		files = files[1:]
	}
	return files
}

// Read visits the batches of a Stretch from so many cells, a page at a time.
func (s Stretch) Read(pages history.Store, cells int, visit func([]billing.Batch) error) error {
	const pagesAhead = 8
	for _, f := range s.Files {
		scanner := history.Scanner{Store: pages, File: f.Number, Ahead: pagesAhead}
		for range f.Pages {
			content, _, err := scanner.Next()
			if err != nil {
				return err
			}
			batches, err := ReadBatches(content, cells)
			if err == nil {
				err = visit(batches)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// AppendBatch adds a batch that is encoded.
func AppendBatch(dst []byte, b *billing.Batch) []byte {
	slot := 2 * uint64(b.Cell)
	if b.Level >= 2 {
		slot++
	}
	if b.Level >= 3 {
		slot |= atLevel3
	}
	if b.Cutoff == event.Unset {
		dst = binary.AppendUvarint(dst, slot)
	} else {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, slot|hasCutoff), uint64(b.Cutoff))
	}
	dst = varint.AppendSized(dst, b.Host)
	for _, n := range []uint64{uint64(b.Epoch), uint64(b.FirstSeq), uint64(b.Encoded.Events)} {
		dst = binary.AppendUvarint(dst, n)
	}
	if b.IDBytes == 0 {
		return varint.AppendSized(dst, b.Encoded.Block)
	}
	head := b.Encoded.Block[:len(b.Encoded.Block)-b.IDBytes]
	dst = binary.AppendUvarint(dst, uint64(len(head)+len(block.NoIDs)))
	return append(append(dst, head...), block.NoIDs...)
}

// ReadBatches decodes a page with batches from so many cells.
func ReadBatches(content []byte, cells int) (batches []billing.Batch, err error) {
	for r := varint.NewReader(content); r.Len() > 0; {
		slot := r.UpTo(2*hasCutoff - 1)
		b := billing.Batch{Cell: slot % atLevel3 / 2, Level: 1 + slot%2 + slot%hasCutoff/atLevel3}
		if slot >= hasCutoff {
			b.Cutoff = event.Time(r.UpTo(int(event.MaxTime)))
		}
		b.Host, b.Epoch, b.FirstSeq = string(r.Sized()), event.Epoch(r.Uint()), event.Seq(r.Uint())
		b.Encoded.Events, b.Encoded.Block = r.UpTo(math.MaxInt32), r.Sized()
		if r.Bad() || b.Cell >= cells || b.Encoded.Events == 0 {
			return nil, fmt.Errorf("%w: a transcript is malformed", billing.ErrBadState)
		}
		batches = append(batches, b)
	}
	return batches, nil
}
