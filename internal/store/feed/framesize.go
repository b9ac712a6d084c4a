package feed

import "github.com/larchpoint/plimsoll/internal/format/block"

const (
	// A frame closes at any of these, or when it has taken a heartbeat to make. A decoded batch
	// takes about 2 KiB however small it is, and a reader holds several frames of each cell.
	frameBytes, frameEvents, frameBatches = 1 << 20, 1 << 18, 1 << 10
	// It also closes at this block.Weight, as wide events can decode to thousands of times their size.
	frameWeight = 16 << 20
	// Weighing decompresses part of each block, which for so many batches costs more than another frame does.
	// So such an entry ends its frame unweighed, if the reader is within so many entries of the log's end.
	// A reader that is further behind gets full frames, which it can decode on several cores.
	manyBatches, nearEntries = 64, 32
)

// frameSize says when a frame must close.
type frameSize struct {
	bytes, batches, weight int
	events                 uint32
	unweighed              bool // weight lacks the last entry, so no other may follow
}

func (f *frameSize) full() bool {
	return f.unweighed || f.bytes >= frameBytes || f.events >= frameEvents || f.batches >= frameBatches || f.weight >= frameWeight
}

// add counts a span that takes so many bytes in the frame. following is how many entries come after the span in the log.
func (f *frameSize) add(w *walk, s span, bytes int, following uint64) {
	f.bytes += bytes
	f.events += s.to - s.from
	f.batches += len(s.Landings)
	endsFrame := following == 0 || w.wanted.Host == "" && following < nearEntries && len(s.Landings) >= manyBatches
	if endsFrame || f.full() {
		f.unweighed = true
		return
	}
	for run := range s.Runs(s.from, s.to) {
		if (w.wanted.Host == "" || w.wanted.Host == string(run.Host)) && w.mayHave(run.Landing) {
			f.weight += block.Weight(run.Block)
		}
	}
}
