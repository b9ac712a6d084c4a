package history

import "math/bits"

// fanOut is how many runs of about one size are merged. A record is then written once more each
// time that the history grows eightfold.
const fanOut = 8

// Mergeable returns runs that should be merged, the smallest first, or nil.
func Mergeable(runs []Run) []Run {
	var tiers [22][]Run
	for _, run := range runs {
		tier := (bits.Len64(uint64(run.Bytes/pageBytes)) + 2) / 3
		tiers[tier] = append(tiers[tier], run)
	}
	for _, tier := range tiers {
		if len(tier) >= fanOut {
			return tier[:min(len(tier), 2*fanOut)]
		}
	}
	return nil
}

// cursor is a position in a run.
type cursor struct {
	Scanner
	rest    []byte
	locator int64
	record  []byte // nil at the end
}

func (c *cursor) advance() error {
	for len(c.rest) == 0 {
		content, ok, err := c.Next()
		if !ok {
			c.record = nil
			return err
		}
		c.rest = content
	}
	locator, _, n := cutRecord(c.rest)
	if n == 0 {
		return errMalformed
	}
	c.locator, c.record, c.rest = locator, c.rest[:n], c.rest[n:]
	return nil
}

// Merge writes the records of some runs as one, in little memory.
func Merge(store Store, file int64, runs []Run) (Run, error) {
	cursors := make([]cursor, len(runs))
	for i, run := range runs {
		cursors[i].Scanner = Scanner{Store: store, File: run.File, Ahead: pagesAhead / 4}
		if err := cursors[i].advance(); err != nil {
			return Run{}, err
		}
	}
	merged, out := Run{File: file}, pager{file: file}
	for {
		var least *cursor
		for i := range cursors {
			if c := &cursors[i]; c.record != nil && (least == nil || c.locator < least.locator) {
				least = c
			}
		}
		if least == nil {
			out.cut(End)
			err := merged.put(store, out.pages)
			return merged, err
		}
		out.add(least.locator, least.record)
		if err := least.advance(); err != nil {
			return Run{}, err
		}
		if len(out.pages) >= pagesAhead {
			if err := merged.put(store, out.pages); err != nil {
				return Run{}, err
			}
			out.pages = nil
		}
	}
}
