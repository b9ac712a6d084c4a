package lines

import (
	"cmp"
	"errors"
	"slices"
)

// One tenant may have most of a window's lines. So the middle of a long List is cut into sections, which all workers finish at once.

const (
	// A stripe is cut at so many places, if each section then has so many entries.
	cuts, leastPerSection = 32, 1024
)

// findCuts returns, for each account that has much of a stripe, the entries at which its sections begin and end.
func findCuts(all []sorted) (accounts [][]*entry, err error) {
	size := 0
	for _, s := range all {
		size += s.size()
	}
	largest := slices.MaxFunc(all, func(a, b sorted) int { return cmp.Compare(a.size(), b.size()) })
	count := min(cuts, size/leastPerSection, largest.places())
	for i := 1; i < count; i++ {
		e, err := firstAt(largest, i*largest.places()/count)
		if err != nil {
			return nil, err
		}
		if last := len(accounts) - 1; e.Dimensions == "" || e.Dimensions == wholeAdjustment {
			continue // these are no lines of the List
		} else if last >= 0 && accounts[last][0].Account == e.Account {
			accounts[last] = append(accounts[last], e)
		} else {
			accounts = append(accounts, []*entry{e})
		}
	}
	return slices.DeleteFunc(accounts, func(cuts []*entry) bool { return len(cuts) < 3 }), nil
}

// takeSections is takeBetween, from the first of some entries of one account up to the last.
func (f *finisher) takeSections(all []sorted, cuts []*entry) error {
	pool := f.closing.ledger.room.Pool
	account, sections := cuts[0].Account, make([]*finisher, min(len(cuts)-1, max(pool.Workers, 2))) // each must search every run
	cut := func(i int) *entry { return cuts[i*(len(cuts)-1)/len(sections)] }
	err := pool.All(len(sections), func(_, i int) error {
		section := f.closing.newFinisher(nil)
		sections[i], section.account = section, account
		if err := section.takeBetween(all, cut(i), cut(i+1)); err != nil {
			return err
		}
		return section.run.finish()
	})
	if err = errors.Join(err, f.turnTo(account), f.run.endChunk()); err != nil {
		return err
	}
	if f.list.count == 0 {
		f.list = List{run: f.run, first: f.run.nextPlace()}
	}
	// A section's lines come after so many of the List's, and its chunks after so many of the run's.
	lines, chunks := make([]int, len(sections)), make([]int, len(sections))
	for i, section := range sections {
		lines[i], chunks[i] = f.list.count, len(f.run.chunks)
		f.run.chunks = append(f.run.chunks, section.run.chunks...)
		f.list.count, f.list.hash = f.list.count+section.list.count, f.list.hash+section.list.hash
		f.addToSum(&section.sum)
	}
	parts := make([][]place, len(sections))
	err = pool.All(len(sections), func(_, i int) (err error) {
		parts[i], err = f.run.findParts(chunks[i], lines[i], sections[i].list.count)
		return err
	})
	if all := slices.Concat(parts...); len(all) > 0 {
		f.run.parts[f.list.first] = append(f.run.parts[f.list.first], all...)
	}
	return err
}

// findParts returns where a List's later parts begin, among so many lines that begin a chunk and come after so many others.
func (r *run) findParts(chunk, before, count int) (parts []place, err error) {
	var e entry
	c := cursor{run: r, place: place{chunk: int32(chunk)}, room: make([]byte, 2*chunkBytes)}
	for line := before; line < before+count && err == nil; line++ {
		if c.leaveEnd(); line > 0 && line%PerPart == 0 {
			parts = append(parts, c.place)
		}
		_, err = c.next(&e)
	}
	return parts, err
}
