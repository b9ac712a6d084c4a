package biller

import (
	"context"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
)

// pageStore is a history.Store whose pages go through the writer.
type pageStore struct {
	*writer
	ctx context.Context
	// Put fills the writer's queue up to so many bytes, then the spool up to so many, and then waits.
	inMemory, inSpool int
	urgent            bool // whether a close may be waiting for its reads
}

// forBook returns the store of the closing stage. A backlog makes history faster than a database
// takes it, and no bill needs that written, so the spool lets windows close meanwhile.
func (w *writer) forBook() history.Store {
	return pageStore{w, w.ctx, w.stagedBytes(), spoolPerMemory * int(w.Memory), true}
}

// forSaves returns a store that keeps a save from running far ahead of the database.
func (w *writer) forSaves() history.Store { return savingStore{w.forBook(), w} }

type savingStore struct {
	history.Store
	w *writer
}

func (s savingStore) Put(pages []history.Page) error {
	if err := s.w.update(s.w.ctx, func() bool { return s.w.state.passing < s.w.savingBytes() }, nil); err != nil {
		return err
	}
	return s.Store.Put(pages)
}

// savingBytes is how much of a save may wait for the database. It is enough to keep all the streams busy.
func (w *writer) savingBytes() int { return max(w.stagedBytes()/2, 16*leastBatch) }

// forMerges returns a store that leaves most of the writer's queue to the closing stage.
func (w *writer) forMerges() history.Store {
	return pageStore{w, w.merges, 2 * leastBatch, 0, false}
}

// putOwn is Put for a standby.
func (s pageStore) putOwn(pages []history.Page) error {
	for _, page := range pages {
		at, err := s.own.put(s.newScratch, page)
		if err != nil {
			return err
		}
		page.Data = nil
		_ = s.update(s.ctx, nil, func() { s.state.add(&queuedPage{Page: page, spooled: at, own: true}) })
	}
	return s.ctx.Err()
}

// ownBacklog is the bytes of a standby's history that it would have to write.
func (w *writer) ownBacklog() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return int64(w.state.waitingBytes)
}

// dropOwn lets go of that history. A preview that still needs it finds a page missing, and is made again.
func (w *writer) dropOwn() {
	w.own.keepOnly(nil)
	_ = w.update(w.ctx, nil, func() { w.state = pageQueue{} })
}

func (s pageStore) Put(pages []history.Page) error {
	s.mu.Lock()
	leads := s.leads
	s.mu.Unlock()
	if !leads {
		return s.putOwn(pages)
	}
	for _, page := range pages {
		var fits bool
		err := s.update(s.ctx, func() bool {
			fits = s.state.inMemory <= s.inMemory
			return fits || s.spool.size() < s.inSpool
		}, nil)
		var spooled extent
		if err == nil && !fits {
			spooled, err = s.spool.add(s.newScratch, page.Data)
			page.Data = nil
		}
		if err != nil {
			return err
		}
		_ = s.update(s.ctx, nil, func() { s.state.add(&queuedPage{Page: page, spooled: spooled}) })
	}
	return s.ctx.Err()
}

func (s pageStore) Scan(file, from int64, limit int) ([]history.Page, error) {
	if pages, found, err := s.own.pages(file, []int64{from}, limit); found {
		return pages, err
	}
	return s.read([]int64{file}, func(pages history.Store) ([]history.Page, error) { return pages.Scan(file, from, limit) })
}

func (s pageStore) Find(files, numbers []int64) ([]history.Page, error) {
	var own []history.Page
	var others []int64
	for _, file := range files {
		pages, found, err := s.own.pages(file, numbers, 1)
		if err != nil {
			return nil, err
		}
		if own = append(own, pages...); !found {
			others = append(others, file)
		}
	}
	if len(others) == 0 {
		return own, nil
	}
	stored, err := s.read(others, func(pages history.Store) ([]history.Page, error) { return pages.Find(others, numbers) })
	return append(own, stored...), err
}

// read makes a request once the database has all of some files.
func (s pageStore) read(files []int64, request func(history.Store) ([]history.Page, error)) ([]history.Page, error) {
	s.mu.Lock()
	hurries := s.urgent && s.state.hasten(files)
	s.mu.Unlock()
	var err error
	await := func() { err = s.update(s.ctx, func() bool { return !s.state.hasAny(files) }, nil) }
	if hurries {
		s.hurrySaves(await)
	} else {
		await()
	}
	if err != nil {
		return nil, err
	}
	return query(s.ctx, s.biller, func(ctx context.Context) ([]history.Page, error) { return request(s.db.Pages(ctx)) })
}
