// Package transcript keeps the cells' batches in the billing database, as package fold abridges them.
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
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A file's pages are numbered from 0. Numbers are varints, and a text is a length and bytes. Releases 0.5 and 0.6 wrote no
// reached, and whole blocks, as a tail has.
//
//	page     [reached] | any number of: batch
//	reached  2^19 | a time, before which the earlier pages have every event
//	batch    2 × slot + at level 2 or above + 2^16 × at level 3 + 2^17 × has a cutoff + 2^18 × is abridged +
//	         2^20 × at level 4 | [cutoff] | host text | epoch | first seq | events | text of the block, or of the abridged batch

const atLevel3, hasCutoff, isAbridged, isReached, atLevel4 = 1 << 16, 1 << 17, 1 << 18, 1 << 19, 1 << 20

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
	Latest event.Time `json:"latest"` // of the times of their events, and of any that may link to those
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
		if s.Files = filesSince(s.Files, saved); s.Through > saved || len(s.Files) > 0 {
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

// Page is one that has been decoded.
type Page struct {
	Reached event.Time // the earlier pages have every event before this
	Batches []billing.Batch
}

// Read visits the pages of a Stretch from so many cells.
func (s Stretch) Read(store history.Store, pool spread.Pool, cells int, visit func(Page) error) error {
	for _, f := range s.Files {
		err := f.Read(store, pool, func(content []byte) error {
			page, err := ReadPage(content, cells)
			if err != nil {
				return err
			}
			return visit(page)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Read visits the content of the File's pages, in order. It fetches the next ones meanwhile.
func (f File) Read(store history.Store, pool spread.Pool, visit func(content []byte) error) error {
	const together = 16
	scanner := history.Scanner{Store: store, File: f.Number, Ahead: together}
	var fetched [][]byte
	for left := f.Pages; left > 0 || len(fetched) > 0; left -= int64(len(fetched)) {
		next := make([][]byte, min(left, together))
		err := pool.All(2, func(_, task int) (err error) {
			for i := 0; task == 0 && i < len(fetched) && err == nil; i++ {
				err = visit(fetched[i])
			}
			for i := 0; task == 1 && i < len(next) && err == nil; i++ {
				next[i], _, err = scanner.Next()
			}
			return err
		})
		if fetched = next; err != nil {
			return err
		}
	}
	return nil
}

func appendReached(dst []byte, t event.Time) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, isReached), uint64(t))
}

func slotOf(b *billing.Batch) uint64 {
	slot := 2 * uint64(b.Cell)
	if b.Level >= 2 {
		slot++
	}
	if b.Level >= 3 {
		slot |= atLevel3
	}
	if b.Level >= 4 {
		slot |= atLevel4
	}
	return slot
}

func appendPlace(dst []byte, b *billing.Batch, events int) []byte {
	dst = varint.AppendSized(dst, b.Host)
	for _, n := range []uint64{uint64(b.Epoch), uint64(b.FirstSeq), uint64(events)} {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func appendAbridged(dst []byte, b *billing.Batch) []byte {
	return varint.AppendSized(appendPlace(binary.AppendUvarint(dst, slotOf(b)|isAbridged), b, b.Events()), b.Abridged)
}

// AppendBatch adds a whole batch, which is encoded.
func AppendBatch(dst []byte, b *billing.Batch) []byte {
	slot := slotOf(b)
	if b.Cutoff == event.Unset {
		dst = binary.AppendUvarint(dst, slot)
	} else {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, slot|hasCutoff), uint64(b.Cutoff))
	}
	dst = appendPlace(dst, b, b.Encoded.Events)
	if b.IDBytes == 0 {
		return varint.AppendSized(dst, b.Encoded.Block)
	}
	head := b.Encoded.Block[:len(b.Encoded.Block)-b.IDBytes]
	dst = binary.AppendUvarint(dst, uint64(len(head)+len(block.NoIDs)))
	return append(append(dst, head...), block.NoIDs...)
}

// ReadPage decodes one with batches from so many cells.
func ReadPage(content []byte, cells int) (page Page, err error) {
	r := varint.NewReader(content)
	if first := r; first.Uint() == isReached {
		page.Reached, r = event.Time(first.UpTo(int(event.MaxTime))), first
	}
	for r.Len() > 0 {
		slot := r.UpTo(2*atLevel4 - 1)
		b := billing.Batch{Cell: slot % atLevel3 / 2, Level: 1 + slot%2 + slot%hasCutoff/atLevel3 + slot/atLevel4}
		if slot&hasCutoff != 0 {
			b.Cutoff = event.Time(r.UpTo(int(event.MaxTime)))
		}
		b.Host, b.Epoch, b.FirstSeq = string(r.Sized()), event.Epoch(r.Uint()), event.Seq(r.Uint())
		if b.Encoded.Events = r.UpTo(math.MaxInt32); slot&isAbridged != 0 {
			b.Abridged = r.Sized()
		} else {
			b.Encoded.Block = r.Sized()
		}
		r.Check(slot&isReached == 0 && b.Cell < cells && b.Encoded.Events > 0)
		page.Batches = append(page.Batches, b)
	}
	if r.Bad() {
		return Page{}, fmt.Errorf("%w: a transcript is malformed", billing.ErrBadState)
	}
	return page, nil
}
