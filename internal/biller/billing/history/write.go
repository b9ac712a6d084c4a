package history

import (
	"cmp"
	"slices"
)

// A run is written in parts of about samplesPerPart × bytesPerSample, which are cut by a sample of
// the locators. Equal ranges would not do: one tenant's records are neighbours, and may be most of a run.
const bytesPerSample, samplesPerPart = 16 << 10, 32

// Parallel calls do for each task, perhaps several at once, and returns the first error.
type Parallel func(tasks int, do func(task int) error) error

// entry is a record of a list.
type entry struct {
	locator int64
	record  []byte
}

func compareEntries(a, b entry) int { return cmp.Compare(a.locator, b.locator) }

// Write makes a run of some lists of records. It keeps no reference to them.
func Write(store Store, file int64, lists [][]byte, parallel Parallel) (Run, error) {
	offsets := make([]int, len(lists)+1)
	for i, list := range lists {
		offsets[i+1] = offsets[i] + len(list)
	}
	sorted, samples := make([][]entry, len(lists)), make([][]int64, len(lists))
	err := parallel(len(lists), func(i int) (err error) {
		sorted[i], samples[i], err = sortList(lists[i], offsets[i])
		return err
	})
	if err != nil {
		return Run{}, err
	}
	lasts := cutParts(slices.Concat(samples...))
	pages := make([][]Page, len(lasts))
	_ = parallel(len(lasts), func(i int) error {
		first := int64(0)
		if i > 0 {
			first = lasts[i-1] + 1
		}
		pages[i] = writePart(file, first, lasts[i], sorted)
		return nil
	})
	run := Run{File: file}
	err = run.put(store, slices.Concat(pages...))
	return run, err
}

// sortList returns a list's records in order, and a locator for every bytesPerSample. The offset is
// the length of the lists before it.
func sortList(list []byte, offset int) (entries []entry, samples []int64, err error) {
	for len(list) > 0 {
		locator, _, n := cutRecord(list)
		if n == 0 {
			return nil, nil, errMalformed
		}
		entries = append(entries, entry{locator, list[:n]})
		for offset = offset%bytesPerSample + n; offset >= bytesPerSample; offset -= bytesPerSample {
			samples = append(samples, locator)
		}
		list = list[n:]
	}
	slices.SortFunc(entries, compareEntries)
	return entries, samples, nil
}

// cutParts returns the last locator of each part.
func cutParts(samples []int64) (lasts []int64) {
	slices.Sort(samples)
	for i := samplesPerPart; i < len(samples); i += samplesPerPart {
		lasts = append(lasts, samples[i])
	}
	return slices.Compact(append(lasts, End))
}

// writePart returns the pages for the locators from first to last, given each list's records in order.
func writePart(file, first, last int64, sorted [][]entry) []Page {
	var part []entry
	for _, entries := range sorted {
		at, _ := slices.BinarySearchFunc(entries, entry{locator: first}, compareEntries)
		for ; at < len(entries) && entries[at].locator <= last; at++ {
			part = append(part, entries[at])
		}
	}
	slices.SortFunc(part, compareEntries)
	p := pager{file: file, first: first}
	for _, e := range part {
		p.add(e.locator, e.record)
	}
	p.cut(last)
	return p.pages
}
