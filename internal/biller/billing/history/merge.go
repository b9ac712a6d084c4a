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

// inOrder visits the records of some runs whose locators are from first to last, in order and in little memory.
func inOrder(store Store, runs []Run, first, last int64, visit func(locator int64, record []byte) error) error {
	cursors := make([]cursor, len(runs))
	for i, run := range runs {
		cursors[i].Scanner = Scanner{Store: store, File: run.File, From: first, Ahead: pagesAhead / 4}
		if last != End {
			cursors[i].Ahead = 2
		}
		if err := cursors[i].advance(); err != nil {
			return err
		}
	}
	for {
		var least *cursor
		for i := range cursors {
			if c := &cursors[i]; c.record != nil && (least == nil || c.locator < least.locator) {
				least = c
			}
		}
		if least == nil || least.locator > last {
			return nil
		}
		if least.locator >= first {
			if err := visit(least.locator, least.record); err != nil {
				return err
			}
		}
		if err := least.advance(); err != nil {
			return err
		}
	}
}

// EachLocator visits the bodies of each locator's records together, from one locator to another.
func EachLocator(store Store, runs []Run, first, last int64, visit func(bodies [][]byte) error) error {
	return eachGroup(store, runs, first, last, func(_ int64, bodies [][]byte) error { return visit(bodies) })
}

func eachGroup(store Store, runs []Run, first, last int64, visit func(locator int64, bodies [][]byte) error) error {
	var bodies [][]byte
	at := first
	err := inOrder(store, runs, first, last, func(locator int64, record []byte) (err error) {
		if locator != at && len(bodies) > 0 {
			err, bodies = visit(at, bodies), bodies[:0]
		}
		_, body, _ := cutRecord(record)
		at, bodies = locator, append(bodies, body)
		return err
	})
	if err != nil || len(bodies) == 0 {
		return err
	}
	return visit(at, bodies)
}

// Merge writes the records of some runs as one.
func Merge(store Store, file int64, runs []Run) (Run, error) {
	return writeInOrder(store, file, func(add Visit) error { return inOrder(store, runs, 0, End, add) })
}

// Sift is Merge, but a function replaces the bodies of each locator's records with those that are to be kept.
func Sift(store Store, file int64, runs []Run, keep func(bodies [][]byte) ([][]byte, error)) (Run, error) {
	var record []byte
	return writeInOrder(store, file, func(add Visit) error {
		return eachGroup(store, runs, 0, End, func(locator int64, bodies [][]byte) error {
			kept, err := keep(bodies)
			for i := 0; i < len(kept) && err == nil; i++ {
				record = AppendRecord(record[:0], locator, kept[i])
				err = add(locator, record)
			}
			return err
		})
	})
}

// writeInOrder makes a run of the whole records that a function adds, in order of locator.
func writeInOrder(store Store, file int64, fill func(add Visit) error) (Run, error) {
	merged, out := Run{File: file}, pager{file: file}
	err := fill(func(locator int64, record []byte) (err error) {
		if out.add(locator, record); len(out.pages) >= pagesAhead {
			err, out.pages = merged.put(store, out.pages), nil
		}
		return err
	})
	if err != nil {
		return Run{}, err
	}
	out.cut(End)
	err = merged.put(store, out.pages)
	return merged, err
}
