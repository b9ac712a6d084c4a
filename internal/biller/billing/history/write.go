package history

import (
	"cmp"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/warm"
)

// A run is written in parts of about samplesPerPart × bytesPerSample, which are cut by a sample of
// the locators. Equal ranges would not do: one tenant's records are neighbours, and may be most of a run.
const bytesPerSample, samplesPerPart = 16 << 10, 32

// Parallel calls do for each task, perhaps several at once, and returns the first error.
type Parallel func(tasks int, do func(task int) error) error

// entry is where a record is in the lists.
type entry struct {
	locator  int64
	list, at uint32
}

// Write makes a run of some lists of records. It keeps no reference to them.
func Write(store Store, file int64, lists [][]byte, parallel Parallel) (Run, error) {
	const mostGroups = 64
	offsets := make([]int, len(lists)+1)
	for i, list := range lists {
		offsets[i+1] = offsets[i] + len(list)
	}
	groups := min(len(lists), mostGroups)
	sorted, samples := make([][]entry, groups), make([][]int64, groups)
	err := parallel(groups, func(i int) (err error) {
		first, end := len(lists)*i/groups, len(lists)*(i+1)/groups
		sorted[i], samples[i], err = sortLists(lists[:end], first, offsets[first])
		return err
	})
	if err != nil {
		return Run{}, err
	}
	lasts := cutParts(slices.Concat(samples...))
	parts := make([]Run, len(lasts))
	err = parallel(len(lasts), func(i int) error {
		first := int64(0)
		if i > 0 {
			first = lasts[i-1] + 1
		}
		return parts[i].put(store, writePart(file, first, lasts[i], lists, sorted))
	})
	run := Run{File: file}
	for _, part := range parts {
		run.Pages += part.Pages
		run.Bytes += part.Bytes
	}
	return run, err
}

// sorter is scratch space.
type sorter struct {
	entries, spare []entry
	content        []byte
}

var sorters = sync.Pool{New: func() any { return new(sorter) }}

// sort is a radix sort of the entries by locator, which takes a third of the time of slices.SortFunc.
func (s *sorter) sort() {
	s.spare = slices.Grow(s.spare[:0], len(s.entries))[:len(s.entries)]
	for shift := 0; shift < 64; shift += 8 {
		var next [256]uint32
		for _, e := range s.entries {
			next[byte(e.locator>>shift)]++
		}
		var sum uint32
		for digit, count := range next {
			next[digit], sum = sum, sum+count
		}
		for _, e := range s.entries {
			digit := byte(e.locator >> shift)
			s.spare[next[digit]] = e
			next[digit]++
		}
		s.entries, s.spare = s.spare, s.entries
	}
}

// sortLists returns the records of the lists from first on in order, and a locator for every
// bytesPerSample. The offset is the length of the lists before them.
func sortLists(lists [][]byte, first, offset int) (entries []entry, samples []int64, err error) {
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	s.entries = s.entries[:0]
	for i := first; i < len(lists); i++ {
		warm.Slice(lists[i])
		for at := 0; at < len(lists[i]); {
			locator, _, n := cutRecord(lists[i][at:])
			if n == 0 {
				return nil, nil, errMalformed
			}
			s.entries = append(s.entries, entry{locator, uint32(i), uint32(at)})
			for offset = offset%bytesPerSample + n; offset >= bytesPerSample; offset -= bytesPerSample {
				samples = append(samples, locator)
			}
			at += n
		}
	}
	s.sort()
	return slices.Clone(s.entries), samples, nil
}

// cutParts returns the last locator of each part.
func cutParts(samples []int64) (lasts []int64) {
	slices.Sort(samples)
	for i := samplesPerPart; i < len(samples); i += samplesPerPart {
		lasts = append(lasts, samples[i])
	}
	return slices.Compact(append(lasts, End))
}

// writePart returns the pages for the locators from first to last, given the records in some orderly groups.
func writePart(file, first, last int64, lists [][]byte, sorted [][]entry) []Page {
	s := sorters.Get().(*sorter)
	defer sorters.Put(s)
	s.entries = s.entries[:0]
	for _, entries := range sorted {
		at, _ := slices.BinarySearchFunc(entries, first, func(e entry, first int64) int { return cmp.Compare(e.locator, first) })
		for ; at < len(entries) && entries[at].locator <= last; at++ {
			s.entries = append(s.entries, entries[at])
		}
	}
	s.sort()
	p := pager{file: file, first: first, content: s.content[:0]}
	for some := range slices.Chunk(s.entries, warm.Together) {
		for _, e := range some {
			warm.Start(lists[e.list][e.at:])
		}
		for _, e := range some {
			records := lists[e.list][e.at:]
			_, _, n := cutRecord(records)
			p.add(e.locator, records[:n])
		}
	}
	p.cut(last)
	s.content = p.content
	return p.pages
}
