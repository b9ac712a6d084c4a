package reader

import "slices"

// span is the log entries from index from up to, and not including, until.
type span struct{ from, until uint64 }

// piece is a span that one frame should hold.
type piece struct {
	span
	askers int   // how many replicas owe an answer for it
	frame  *work // nil until it has come
}

// plan cuts a stretch of the log into pieces for several replicas, and puts their frames back in
// order. Nothing tells it the size of an entry, so a frame may hold only the start of its piece. The
// rest then becomes a piece of its own. It holds no goroutine, clock or socket.
type plan struct {
	pieces  []*piece // adjacent, from the stream's cursor to end
	end     uint64
	entries uint64 // how many make a frame, going by the last ones
	window  int    // only so many of the first pieces are asked for, which bounds memory
}

func newPlan(whole span, entries uint64, window int) *plan {
	return &plan{pieces: []*piece{{span: whole}}, end: whole.until, entries: entries, window: window}
}

func (p *plan) done() bool { return len(p.pieces) == 0 }

// extend moves the end, unless that would add less than a frame.
func (p *plan) extend(end uint64) {
	if end < p.end+p.entries {
		return
	}
	if last := len(p.pieces) - 1; last >= 0 && p.pieces[last].unasked() {
		p.pieces[last].until = end
	} else {
		p.pieces = append(p.pieces, &piece{span: span{p.end, end}})
	}
	p.end = end
}

func (pc *piece) unasked() bool { return pc.askers == 0 && pc.frame == nil }

// ask returns the first piece in the window that no replica has been asked for, or nil.
func (p *plan) ask() *piece {
	i := slices.IndexFunc(p.pieces[:min(p.window, len(p.pieces))], (*piece).unasked)
	if i < 0 {
		return nil
	}
	pc := p.pieces[i]
	p.cut(i, pc.from+p.entries)
	pc.askers++
	return pc
}

// cut ends piece i at index at, if that is inside it, and makes a new piece of the rest.
func (p *plan) cut(i int, at uint64) {
	pc := p.pieces[i]
	if at >= pc.until {
		return
	}
	p.pieces = slices.Insert(p.pieces, i+1, &piece{span: span{at, pc.until}})
	pc.until = at
	// Frames that were asked for by a size far too large would otherwise pile up.
	if beyond := 2 * p.window; beyond < len(p.pieces) {
		p.pieces = append(p.pieces[:beyond], &piece{span: span{p.pieces[beyond].from, p.end}})
	}
}

// awaited returns the piece that the stream is waiting for, or nil if it has come.
func (p *plan) awaited() *piece {
	if p.done() || p.pieces[0].frame != nil {
		return nil
	}
	return p.pieces[0]
}

// fill takes the answer for a piece: a frame that ends before index next, within the piece as it was
// asked for. It reports false if the frame is no longer needed.
func (p *plan) fill(pc *piece, frame *work, next uint64) bool {
	pc.askers--
	i := slices.Index(p.pieces, pc)
	if i < 0 || pc.frame != nil {
		return false
	}
	pc.frame = frame
	if held := next - pc.from; next < pc.until {
		p.entries = held
	} else if held >= p.entries {
		p.entries += p.entries/4 + 1
	}
	p.cut(i, next)
	return true
}

// take returns the next frame in order, or nil if it has not come.
func (p *plan) take() *work {
	if p.done() || p.pieces[0].frame == nil {
		return nil
	}
	frame := p.pieces[0].frame
	p.pieces = slices.Delete(p.pieces, 0, 1)
	return frame
}
