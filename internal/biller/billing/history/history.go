// Package history keeps records for good, in a database that is quick only at large writes.
//
// Records are written in runs. A run is a file in order of locator, so that looking one up reads a
// page of each run. Runs of about one size are merged, which keeps them few. Records with one
// locator come back in no particular order.
package history

import (
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/spread"
)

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

// nanosPerPage is about what it takes to open one of a run.
const nanosPerPage = 50_000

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

// Lookup visits the records of some runs that have one of the locators, which rise. It makes one request at a time, and
// meanwhile opens the last one's pages on all workers. So visits overlap.
func Lookup(store Store, runs []Run, locators []int64, pool spread.Pool, visit Visit) error {
	const pagesPerFind = 1024
	var files []int64
	for _, run := range runs {
		if len(locators) <= max(2*run.Pages, pagesAhead) {
			files = append(files, run.File)
			continue
		}
		// Nearly every page is wanted.
		if err := eachPage(store, run.File, pagesAhead, pool, func(content []byte) error { return eachWanted(content, locators, visit) }); err != nil {
			return err
		}
	}
	if len(files) == 0 {
		return nil
	}
	var last found
	for len(locators)+len(last.locators) > 0 {
		next := found{locators: locators[:min(max(pagesPerFind/len(files), 1), len(locators))]}
		locators, last.served = locators[len(next.locators):], make([]int, len(last.pages))
		err := pool.Do(1+len(last.pages), nanosPerPage*len(last.pages), func(_, task int) (err error) {
			if task > 0 {
				return last.visit(task-1, visit)
			} else if len(next.locators) > 0 {
				next.pages, err = store.Find(files, next.locators)
			}
			return err
		})
		if err != nil {
			return err
		}
		if err := last.check(files); err != nil {
			return err
		}
		last = next
	}
	return nil
}

// eachWanted visits those of a page's records that have one of the locators.
func eachWanted(content []byte, locators []int64, visit Visit) error {
	return EachRecord(content, func(locator int64, body []byte) error {
		if len(locators) > 0 && locators[0] < locator {
			at, _ := slices.BinarySearch(locators, locator)
			locators = locators[at:]
		}
		if len(locators) == 0 || locators[0] != locator {
			return nil
		}
		return visit(locator, body)
	})
}

// found is the pages that some locators have led to.
type found struct {
	locators []int64
	pages    []Page
	served   []int // how many of the locators each of those is for
}

func (f *found) visit(number int, visit Visit) error {
	first, content, err := f.pages[number].Open()
	if err != nil {
		return err
	}
	at, _ := slices.BinarySearch(f.locators, first)
	for i := at; i < len(f.locators) && f.locators[i] <= f.pages[number].Last; i++ {
		f.served[number]++
	}
	return eachWanted(content, f.locators[at:], visit)
}

// check follows the visits. It fails if a file lacks the page for one of the locators.
func (f *found) check(files []int64) error {
	served := map[int64]int{}
	for i, page := range f.pages {
		served[page.File] += f.served[i]
	}
	for _, file := range files {
		if served[file] != len(f.locators) {
			return missing(file, f.locators[0])
		}
	}
	return nil
}
