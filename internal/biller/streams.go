package biller

import (
	"context"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/core"
	"github.com/larchpoint/plimsoll/internal/biller/transcript"
)

// The writer's pages go to the database on several streams, beside the commits. The transcript goes first, since the next close waits
// for it, unless a close waits for the state. Neither takes all the streams, and where there is only one they take turns.
// While windows are committed, the next window's transcript has no stream. A state that nothing waits for has one, or none during a large close.
const (
	transcriptStreams = 2 // that the state's pages never take
	// transcriptTurns is how many batches of the transcript may go before a state that has no stream.
	transcriptTurns = 4
	// leastBatch is the bytes of the state's pages that are worth a further stream.
	leastBatch = 1 << 20
)

// queuedPage is a page that the database does not have yet.
type queuedPage struct {
	history.Page
	spooled extent // if its length is not 0, the page's data is there
	own     bool   // whether that is in writer.own, and not in writer.spool
	awaited bool   // by a commit
	stored  bool   // set at last, under the writer's lock
}

func (p *queuedPage) size() int { return len(p.Data) + p.spooled.length }

// pageQueue is guarded by the writer's lock.
type pageQueue struct {
	waiting      []*queuedPage // for a stream
	waitingBytes int
	taken        []*queuedPage // by streams
	streams      int           // that have some of those
	inMemory     int           // the bytes of all its pages, but for those in a scratch file
	passing      int           // the bytes of those that are history.Page.Passing
	files        map[int64]int // how many pages it has of each
}

func (q *pageQueue) add(page *queuedPage) {
	if q.files == nil {
		q.files = map[int64]int{}
	}
	q.waiting = append(q.waiting, page)
	q.waitingBytes += page.size()
	q.inMemory += len(page.Data)
	q.files[page.File]++
	if page.Passing {
		q.passing += page.size()
	}
}

func (q *pageQueue) isEmpty() bool { return len(q.files) == 0 }

// hasAny reports whether the database lacks a page of one of some files.
func (q *pageQueue) hasAny(files []int64) bool {
	return slices.ContainsFunc(files, func(file int64) bool { return q.files[file] > 0 })
}

// hasten moves the pages of some files to the front, where a checkpoint may be many seconds ahead of them. It reports whether there are any.
func (q *pageQueue) hasten(files []int64) bool {
	if !q.hasAny(files) {
		return false
	}
	var first, rest []*queuedPage
	for _, page := range q.waiting {
		if slices.Contains(files, page.File) {
			first = append(first, page)
		} else {
			rest = append(rest, page)
		}
	}
	q.waiting = append(first, rest...)
	return true
}

// take gives a stream the first pages, up to the one that reaches so many bytes.
func (q *pageQueue) take(most int) (batch []*queuedPage) {
	for bytes := 0; len(q.waiting) > 0 && bytes < most; q.waiting = q.waiting[1:] {
		page := q.waiting[0]
		batch, q.waiting[0] = append(batch, page), nil
		bytes += page.size()
		q.waitingBytes -= page.size()
	}
	q.taken = append(q.taken, batch...)
	q.streams++
	return batch
}

// noteStored takes back what take has given.
func (q *pageQueue) noteStored(batch []*queuedPage) {
	for _, page := range batch {
		q.forget(page)
	}
	q.taken = slices.DeleteFunc(q.taken, func(page *queuedPage) bool { return page.stored })
	q.streams--
}

func (q *pageQueue) forget(page *queuedPage) {
	if page.Passing {
		q.passing -= page.size()
	}
	q.inMemory -= len(page.Data)
	if q.files[page.File]--; q.files[page.File] == 0 {
		delete(q.files, page.File)
	}
	page.stored, page.Data = true, nil
}

// dueQueue returns the queue that a free one of so many streams should serve, or nil.
func (w *writer) dueQueue(streams int) *pageQueue {
	state, transcript := &w.state, &w.transcript
	wanted := w.awaitsSave() || w.awaited || w.hurries > 0
	stateIsDue := len(state.waiting) > 0 && state.streams == 0 && (wanted || !w.yielding) ||
		state.waitingBytes >= leastBatch && state.streams < streams-transcriptStreams && (wanted || !w.yielding && !w.closing)
	transcriptIsDue := len(transcript.waiting) > 0 && (!w.closing || transcript.waiting[0].awaited) && transcript.streams < max(streams-1, 1)
	switch {
	case stateIsDue && (!transcriptIsDue || w.awaitsSave() && !w.closing || state.streams == 0 && w.stateSkips >= transcriptTurns):
		return state
	case transcriptIsDue:
		return transcript
	}
	return nil
}

// takeBatch gives a stream the next pages of a queue, up to about so many bytes.
func (w *writer) takeBatch(queue *pageQueue, most int) []*queuedPage {
	if w.stateSkips++; queue == &w.state || len(w.state.waiting) == 0 {
		w.stateSkips = 0
	}
	return queue.take(most)
}

// stream stores pages on one stream, until ctx ends or the database refuses them.
func (w *writer) stream(ctx context.Context, store *billdb.Streams, number int) error {
	streams, most := store.Limits()
	most = min(most, max(w.stagedBytes()/streams, leastBatch))
	for {
		var queue *pageQueue
		var batch []*queuedPage
		var progress *transcript.Progress
		err := w.update(ctx, func() bool {
			queue = w.dueQueue(streams)
			return queue != nil
		}, func() {
			batch = w.takeBatch(queue, min(most, max(queue.waitingBytes/streams, leastBatch)))
			progress = w.storedProgress()
		})
		if err != nil {
			return err
		}
		pages, err := w.gather(batch)
		if err != nil {
			return err
		}
		written := w.labour.writing.begin()
		err = w.ask(ctx, func(ctx context.Context) error { return store.Put(ctx, number, pages, progress) })
		if written(); err != nil {
			return err
		}
		w.own.noteCommitted(pages)
		_ = w.update(ctx, nil, func() {
			if queue.noteStored(batch); queue == &w.state || batch[0].awaited {
				w.labour.writing.advance()
			}
		})
	}
}

// gather returns some pages with their data.
func (w *writer) gather(batch []*queuedPage) (pages []history.Page, err error) {
	for _, queued := range batch {
		page := queued.Page
		if queued.own {
			page.Data, err = w.own.read(queued.spooled)
		} else if queued.spooled.length > 0 {
			page.Data, err = w.spool.take(queued.spooled)
		}
		if err != nil {
			return nil, err
		}
		pages = append(pages, page)
	}
	return pages, nil
}

// addTranscript queues some pages. The progress, which may be nil, holds once they are stored.
func (w *writer) addTranscript(pages []history.Page, progress *transcript.Progress) {
	if len(pages) == 0 && progress == nil { // as each time in a standby, which has no streams to take it
		return
	}
	w.mu.Lock()
	room := w.stagedBytes() - w.transcript.inMemory
	w.mu.Unlock()
	queued := make([]*queuedPage, len(pages))
	for i, page := range pages {
		queued[i] = &queuedPage{Page: page}
		if room -= len(page.Data); room < 0 {
			if at, err := w.spool.add(w.newScratch, page.Data); err == nil { // or else takesTranscript ends the pouring
				queued[i].spooled, queued[i].Data = at, nil
			}
		}
	}
	_ = w.update(w.ctx, nil, func() {
		for _, page := range queued {
			w.transcript.add(page)
		}
		w.poured = append(w.poured, pouredProgress{progress, queued})
	})
}

// trimTranscript drops the waiting pages of the files that neither a waiting window needs, nor the recorder.
func (w *writer) trimTranscript() {
	needed := w.transcriptFiles()
	_ = w.update(w.ctx, nil, func() {
		q := &w.transcript
		q.waiting = slices.DeleteFunc(q.waiting, func(page *queuedPage) bool {
			if slices.Contains(needed, page.File) {
				return false
			}
			if q.waitingBytes -= page.size(); page.spooled.length > 0 {
				w.spool.release(1)
			}
			q.forget(page) // a successor checks that the database has all the pages of a Progress
			return true
		})
	})
}

// transcriptFiles lists those that a checkpoint may yet come to need.
func (w *writer) transcriptFiles() []int64 {
	files := w.recorder.Files()
	w.mu.Lock() // only now, since the recorder lets go of a window's files once the window is here
	defer w.mu.Unlock()
	for _, ending := range w.endings {
		files = append(files, ending.Files()...)
	}
	return files
}

// transcriptBacklog is the bytes of the transcript that wait for a stream.
func (w *writer) transcriptBacklog() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.transcript.waitingBytes
}

// takesTranscript reports whether at most so much of the transcript waits to be written, and there is room for more.
func (w *writer) takesTranscript(most int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.transcript.waitingBytes <= most && w.transcript.inMemory <= w.stagedBytes() && w.spool.size() < spoolPerMemory*int(w.Memory)
}

// hurrySaves keeps the state's streams from yielding to a close, while a function waits for them.
func (w *writer) hurrySaves(wait func()) {
	_ = w.update(w.ctx, nil, func() { w.hurries++ })
	wait()
	_ = w.update(w.ctx, nil, func() { w.hurries-- })
}

// awaitPages returns a function that waits until the database has all the pages of a checkpoint, which may be nil.
func (w *writer) awaitPages(c *core.Checkpoint) func(context.Context) error {
	if c == nil {
		return nil
	}
	files, transcribed := c.State.Files(), w.awaitTranscript(c)
	return func(ctx context.Context) error {
		if err := w.update(ctx, func() bool { return !w.state.hasAny(files) }, nil); err != nil || transcribed == nil {
			return err
		}
		return transcribed(ctx)
	}
}

// awaitTranscript returns a function that waits until the database has the transcript of a checkpoint, which may be nil.
func (w *writer) awaitTranscript(c *core.Checkpoint) func(context.Context) error {
	if c == nil || c.Transcript == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	pages := slices.DeleteFunc(slices.Concat(w.transcript.taken, w.transcript.waiting), func(page *queuedPage) bool {
		return !transcript.Has(c.Transcript.Pages(), page.File, page.Last)
	})
	if n := len(pages); n > 0 { // and any before them, since they go in order
		for _, page := range slices.Concat(pages, w.transcript.waiting[:slices.Index(w.transcript.waiting, pages[n-1])+1]) {
			page.awaited = true
		}
	}
	return func(ctx context.Context) error {
		return w.update(ctx, func() bool { return areStored(pages) }, nil)
	}
}

func areStored(pages []*queuedPage) bool {
	return !slices.ContainsFunc(pages, func(page *queuedPage) bool { return !page.stored })
}
