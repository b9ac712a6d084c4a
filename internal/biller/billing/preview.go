package billing

import (
	"slices"

	"github.com/larchpoint/plimsoll/event"
)

// Preview bills open windows from the events folded so far, and closes nothing. It works a few
// shards at a time, so that a close never waits long.
type Preview struct {
	book    *Book
	now     event.Time
	windows []*Window
	sheets  []sheet // in step with windows
	next    int     // shard
}

// Preview copies the windows from start, which is the first that is not sealed, up to now. They
// are charged for the time before now, but count all their events.
func (f *Folder) Preview(start, now event.Time) *Preview {
	length := f.book.length
	p := &Preview{book: f.book, now: now}
	for from := start; from < now; from += length {
		p.windows, p.sheets = append(p.windows, &Window{Start: from}), append(p.sheets, sheet{})
	}
	// Each task copies one worker's drafts, and a share of the steps that have yet to be filed.
	tasks, copies := len(f.workers), make([][][]segment, len(f.workers))
	_ = parallel(f.workers, tasks, int(f.bytes()), func(_ *folder, task int) error {
		unfiled := make([]draft, len(p.windows))
		for i := task; i < len(f.all); i += tasks {
			for j := range f.all[i].steps {
				if s := &f.all[i].steps[j]; s.events > 0 && start <= s.window && s.window < now {
					unfiled[(s.window-start)/length].add(s, length)
				}
			}
		}
		for i, window := range p.windows {
			var segments []segment
			if d := f.workers[task].drafts[window.Start]; d != nil {
				segments = append(slices.Clone(d.segments), newSegment(d, &unfiled[i]))
			} else if unfiled[i].room > 0 {
				segments = append(segments, newSegment(&unfiled[i]))
			}
			unfiled[i].release()
			copies[task] = append(copies[task], segments)
		}
		return nil
	})
	for _, byWindow := range copies {
		for i, segments := range byWindow {
			p.windows[i].segments = append(p.windows[i].segments, segments...)
		}
	}
	return p
}

// Step does some of the work, and the last step returns the rows. It counts as a method of the Book,
// which must have closed the windows before the Preview's, and may close more between steps.
func (p *Preview) Step() (rows []Row, done bool, err error) {
	const shardsPerStep = 8
	b := p.book
	for len(p.windows) > 0 && p.windows[0].Start < event.Time(b.billed.Load()) {
		p.windows, p.sheets = p.windows[1:], p.sheets[1:]
	}
	if len(p.windows) == 0 {
		return nil, true, nil
	}
	first, twins := p.next, make([]*shardState, shardsPerStep)
	p.next += shardsPerStep
	for i, window := range p.windows {
		err := parallel(b.closersFor(window), shardsPerStep, (3*window.size()+int(b.Bytes()))/Shards*shardsPerStep, func(c *closer, j int) error {
			if twins[j] == nil {
				twins[j] = b.shards[first+j].clone()
			}
			return c.closeShard(twins[j], first+j, window, p.now)
		})
		if err != nil {
			return nil, false, err
		}
		for _, c := range b.closers {
			p.sheets[i].take(&c.sheet)
			c.inexact, c.doubts, c.shard = nil, nil, nil
		}
	}
	if p.next < Shards {
		return nil, false, nil
	}
	for i, window := range p.windows {
		if err := window.addMeters(b, &p.sheets[i]); err != nil {
			return nil, false, err
		}
		rows = append(rows, p.sheets[i].rows(&b.tenants, window.Start, window.Start+b.length)...)
	}
	return rows, true, nil
}
