package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Preview bills open windows from the events folded so far, and changes nothing. It works a few
// shards at a time, so that a slice never waits long.
type Preview struct {
	book   *Book
	slices []*Slice
	rounds []*round // in step with slices, from the first Step on
	next   int      // shard
	ahead  Progress // the Book's, at the first Step
}

// Draft is the bill of an open window so far.
type Draft struct {
	Start event.Time
	Lines []Line
}

// Preview copies the slices from start, which is the first that is not sealed, up to now.
func (f *Folder) Preview(start, now event.Time) *Preview {
	p := &Preview{book: f.book}
	starts := append(f.open(), start)
	for window := start.Window(f.book.Window) + f.book.length; window < now; window += f.book.length {
		starts = append(starts, window)
	}
	slices.Sort(starts)
	starts = slices.DeleteFunc(slices.Compact(starts), func(t event.Time) bool { return t < start || t >= now })
	for i, from := range starts {
		p.slices = append(p.slices, &Slice{Start: from, End: now})
		if i > 0 {
			p.slices[i-1].End = from
		}
	}
	// Each task copies one worker's drafts, and a share of the steps that have yet to be filed.
	tasks, copies := len(f.workers), make([][][]segment, len(f.workers))
	_ = f.book.spread(tasks, int(f.bytes()), func(_, task int) error {
		unfiled := make([]draft, len(starts))
		var record []byte
		for i := task; i < len(f.all); i += tasks {
			for j := range f.all[i].tracks {
				t := &f.all[i].tracks[j]
				if at, open := slices.BinarySearch(starts, t.slice); open {
					record = t.append(record[:0], f.all[i])
					unfiled[at].add(record)
				}
			}
		}
		for i, from := range starts {
			var segments []segment
			if d := f.workers[task].drafts[from]; d != nil {
				segments = append(slices.Clone(d.segments), newSegment(d, &unfiled[i]))
			} else if unfiled[i].room > 0 {
				segments = append(segments, newSegment(&unfiled[i]))
			}
			unfiled[i].release()
			copies[task] = append(copies[task], segments)
		}
		return nil
	})
	for _, bySlice := range copies {
		for i, segments := range bySlice {
			p.slices[i].segments = append(p.slices[i].segments, segments...)
		}
	}
	return p
}

// Step does some of the work, and the last step returns the bills. It counts as a method of the
// Book, which must have taken the slices before the Preview's. If it takes another, or closes one early, between steps,
// the Preview ends with ok false.
func (p *Preview) Step() (drafts []Draft, done, ok bool, err error) {
	const shardsPerStep = 16
	b := p.book
	if len(p.slices) == 0 || b.AsOf > p.slices[0].Start {
		return nil, true, false, nil
	}
	if p.rounds == nil {
		p.begin()
	}
	if !p.ahead.Equal(b.Ahead) {
		return nil, true, false, nil
	}
	twins := make([]*shard, shardsPerStep)
	_ = b.spread(len(twins), int(b.Bytes())/shards*shardsPerStep, func(_, i int) error {
		twins[i] = b.shards[p.next+i].clone()
		return nil
	})
	for _, r := range p.rounds {
		if err := b.billShards(r, p.next, twins); err != nil {
			return nil, true, false, err
		}
	}
	if p.next += shardsPerStep; p.next < shards {
		return nil, false, true, nil
	}
	drafts, err = p.finish()
	return drafts, true, err == nil, err
}

func (p *Preview) begin() {
	p.ahead = p.book.Ahead
	to := p.book.totals.clone()
	for i, slice := range p.slices {
		if i > 0 && slice.Start%p.book.length == 0 {
			to = newTotals()
		}
		r := p.book.newRound(slice, to, p.book.partyFor(slice))
		r.rehearsal, r.former = true, p.book.former(p.book.AsOf)
		if i > 0 {
			r.named = p.rounds[0].named
		}
		p.rounds = append(p.rounds, r)
	}
}

func (p *Preview) finish() (drafts []Draft, err error) {
	b, unnamed := p.book, p.book.unnamed.clone()
	for i, r := range p.rounds {
		if i > 0 {
			r.named = make([]bool, len(unnamed.sandboxes))
		}
		if err := b.billUnnamed(r, unnamed); err != nil {
			return nil, err
		}
		if err := r.addMeters(b); err != nil {
			return nil, err
		}
		if i == len(p.rounds)-1 || p.rounds[i+1].totals != r.totals {
			drafts = append(drafts, Draft{Start: r.window, Lines: r.totals.finish(&b.tenants, r.window).Lines})
		}
	}
	return drafts, nil
}
