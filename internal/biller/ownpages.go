package biller

import (
	"cmp"
	"slices"
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
)

// ownPages holds the files that a standby's book has written. The book reads them here until the biller has
// taken over and the database has them whole. It is safe for concurrent use.
type ownPages struct {
	spool
	reading sync.RWMutex
	files   map[int64]*ownFile
}

type ownFile struct {
	pages     []ownPage // in order
	committed int
}

type ownPage struct {
	last int64
	at   extent
}

func (f *ownFile) pageOf(number int64) int {
	at, _ := slices.BinarySearchFunc(f.pages, number, func(p ownPage, number int64) int { return cmp.Compare(p.last, number) })
	return at
}

func (o *ownPages) put(create func() (billing.Scratch, error), page history.Page) (extent, error) {
	at, err := o.add(create, page.Data)
	if err != nil {
		return at, err
	}
	o.reading.Lock()
	defer o.reading.Unlock()
	if o.files == nil {
		o.files = map[int64]*ownFile{}
	}
	f := cmp.Or(o.files[page.File], new(ownFile))
	f.pages = slices.Insert(f.pages, f.pageOf(page.Last), ownPage{page.Last, at})
	o.files[page.File] = f
	return at, nil
}

// noteCommitted forgets the files of which the database now has every page.
func (o *ownPages) noteCommitted(pages []history.Page) {
	o.reading.Lock()
	defer o.reading.Unlock()
	for _, page := range pages {
		if f := o.files[page.File]; f != nil {
			if f.committed++; f.committed == len(f.pages) {
				delete(o.files, page.File)
				o.release(len(f.pages))
			}
		}
	}
}

// keepOnly forgets all files but some.
func (o *ownPages) keepOnly(kept map[int64]int) {
	o.reading.Lock()
	defer o.reading.Unlock()
	for file, f := range o.files {
		if kept[file] == 0 {
			delete(o.files, file)
			o.release(len(f.pages))
		}
	}
}

// pages returns, for each of some rising numbers, so many of a file's pages from the one that has the number.
// No page comes twice. It reports false if the file is not here.
func (o *ownPages) pages(file int64, numbers []int64, each int) (pages []history.Page, found bool, err error) {
	o.reading.RLock()
	defer o.reading.RUnlock()
	f := o.files[file]
	if f == nil {
		return nil, false, nil
	}
	next := 0
	for _, number := range numbers {
		first := f.pageOf(number)
		for next = max(next, first); next < min(first+each, len(f.pages)); next++ {
			data, err := o.read(f.pages[next].at)
			if err != nil {
				return nil, true, err
			}
			pages = append(pages, history.Page{File: file, Last: f.pages[next].last, Data: data})
		}
	}
	return pages, true, nil
}
