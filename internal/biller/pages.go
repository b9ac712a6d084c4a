package biller

import (
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
)

// pageStore is a history.Store whose pages go through the writer.
type pageStore struct {
	*writer
	ctx   context.Context
	limit int // Put waits while the writer has this many bytes to write
}

// forBook returns the store of the closing stage.
func (w *writer) forBook() history.Store { return pageStore{w, w.ctx, w.stagedBytes()} }

// forMerges returns a store that leaves most of the writer's queue to the closing stage.
func (w *writer) forMerges() history.Store { return pageStore{w, w.merges, bytesPerWrite} }

func (s pageStore) Put(pages []history.Page) error {
	for _, page := range pages {
		err := s.update(s.ctx, func() bool { return s.bytes <= s.limit }, func() {
			s.staged = append(s.staged, billdb.Write{Pages: []history.Page{page}})
			s.bytes += len(page.Data)
		})
		if err != nil {
			return err
		}
	}
	return s.ctx.Err()
}

func (s pageStore) Scan(file, from int64, limit int) ([]history.Page, error) {
	return s.read([]int64{file}, func(pages history.Store) ([]history.Page, error) { return pages.Scan(file, from, limit) })
}

func (s pageStore) Find(files, numbers []int64) ([]history.Page, error) {
	return s.read(files, func(pages history.Store) ([]history.Page, error) { return pages.Find(files, numbers) })
}

// read makes a request once the database has all of some files.
func (s pageStore) read(files []int64, request func(history.Store) ([]history.Page, error)) ([]history.Page, error) {
	wanted := func(w billdb.Write) bool { return len(w.Pages) > 0 && slices.Contains(files, w.Pages[0].File) }
	if err := s.update(s.ctx, func() bool { return !slices.ContainsFunc(s.staged, wanted) }, nil); err != nil {
		return nil, err
	}
	return query(s.ctx, s.biller, func(ctx context.Context) ([]history.Page, error) { return request(s.db.Pages(ctx)) })
}
