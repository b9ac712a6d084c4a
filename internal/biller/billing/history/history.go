// Package history keeps records for good, in a database that is quick only at large writes.
//
// Records are written in runs. A run is a file in order of locator, so that looking one up reads a
// page of each run. Runs of about one size are merged, which keeps them few. Records with one
// locator come back in no particular order.
package history

import "slices"

// Store holds pages. Calls may overlap, give a file's pages in any order, and see what every earlier Put was given.
type Store interface {
	Put(pages []Page) error
	// Scan returns at most so many of a file's pages, from the first whose Last is from or more.
	Scan(file, from int64, limit int) ([]Page, error)
	// Find returns, for each file and number, the first page whose Last is that or more, each once.
	Find(files, numbers []int64) ([]Page, error)
}

// Run describes a file of records.
type Run struct {
	File  int64 `json:"file"`
	Pages int   `json:"pages"`
	Bytes int64 `json:"bytes"`
}

func (r *Run) put(store Store, pages []Page) error {
	for _, page := range pages {
		r.Pages++
		r.Bytes += int64(len(page.Data))
	}
	return store.Put(pages)
}

// pagesAhead is how many pages a scan of a run asks for at once.
const pagesAhead = 128

// Range visits the records of some runs whose locators are from first to last.
func Range(store Store, runs []Run, first, last int64, visit Visit) error {
	for _, run := range runs {
		for s := (Scanner{Store: store, File: run.File, From: first, Ahead: 2}); !s.done && s.From <= last; s.Ahead = min(2*s.Ahead, pagesAhead) {
			content, _, err := s.Next()
			if err != nil {
				return err
			}
			err = EachRecord(content, func(locator int64, body []byte) error {
				if locator < first || locator > last {
					return nil
				}
				return visit(locator, body)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// Lookup visits the records of some runs that have one of the locators, which rise.
func Lookup(store Store, runs []Run, locators []int64, visit Visit) error {
	const pagesPerFind = 2048
	wanted := func(locators []int64) Visit {
		return func(locator int64, body []byte) error {
			if _, ok := slices.BinarySearch(locators, locator); !ok {
				return nil
			}
			return visit(locator, body)
		}
	}
	var files []int64
	var scanned []Run // those of which nearly every page is wanted
	for _, run := range runs {
		if len(locators) > max(2*run.Pages, pagesAhead) {
			scanned = append(scanned, run)
		} else {
			files = append(files, run.File)
		}
	}
	if err := Range(store, scanned, 0, End, wanted(locators)); err != nil || len(files) == 0 {
		return err
	}
	for some := range slices.Chunk(locators, max(pagesPerFind/len(files), 1)) {
		if err := find(store, files, some, wanted(some)); err != nil {
			return err
		}
	}
	return nil
}

// find visits all records of the pages that some locators lead to.
func find(store Store, files, locators []int64, visit Visit) error {
	pages, err := store.Find(files, locators)
	if err != nil {
		return err
	}
	found := map[int64]int{}
	for _, page := range pages {
		first, content, err := page.Open()
		if err != nil {
			return err
		}
		at, _ := slices.BinarySearch(locators, first)
		for ; at < len(locators) && locators[at] <= page.Last; at++ {
			found[page.File]++
		}
		if err := EachRecord(content, visit); err != nil {
			return err
		}
	}
	for _, file := range files {
		if found[file] != len(locators) {
			return missing(file, locators[0])
		}
	}
	return nil
}
