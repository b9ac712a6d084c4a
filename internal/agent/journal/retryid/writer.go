package retryid

import (
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// writer fills a file under a temporary name. Of entries with one key it keeps the first. Its
// methods do not touch the store, so they can run without the journal's lock.
type writer struct {
	*file
	fs       disk.FS
	reserved int64 // the most that the file can take
	last     uint64

	pageBuf    []byte
	pagesAt    int64
	fenceBuf   []byte
	filterBuf  []byte // a window of the filter
	filterDone int    // the words before that window
}

// newWriter begins a file of at most that many ids.
func (s *Store) newWriter(h fileHeader, count int) *writer {
	h.Kind = kind{fileMagic, version}
	h.FilterWords = uint32(filterWords(count))
	return &writer{
		file: &file{fileHeader: h, path: s.path(h.Span.name(fileSuffix))}, fs: s.opt.FS, reserved: fileBytes(count),
		pagesAt: h.pageOffset(0), pageBuf: make([]byte, 0, ioBytes), filterBuf: make([]byte, min(ioBytes, 8*h.FilterWords)),
		fenceBuf: make([]byte, 0, 8*(count/entriesPerPage+1)),
	}
}

func (w *writer) temp() string { return w.path + tempSuffix }

// create does nothing the second time.
func (w *writer) create() error {
	if w.File != nil {
		return nil
	}
	f, err := w.fs.Create(w.temp())
	if err == nil {
		w.File = f
	}
	return err
}

func (w *writer) add(entry []byte) error {
	key := le.Uint64(entry)
	if w.Count > 0 && key == w.last {
		return nil
	}
	word := filterWord(key, int(w.FilterWords))
	for word >= w.filterDone+len(w.filterBuf)/8 {
		if err := w.flushFilter(); err != nil {
			return err
		}
	}
	bits := w.filterBuf[8*(word-w.filterDone):]
	le.PutUint64(bits, le.Uint64(bits)|filterMask(key))
	if w.Count%entriesPerPage == 0 {
		w.fenceBuf = le.AppendUint64(w.fenceBuf, key)
	}
	w.pageBuf = append(w.pageBuf, entry...)
	w.last = key
	w.Count++
	if w.Count%entriesPerPage != 0 {
		return nil
	}
	w.endPage()
	if len(w.pageBuf) < ioBytes {
		return nil
	}
	return w.flushPages()
}

func (w *writer) endPage() {
	used := len(w.pageBuf) % pageBytes
	w.pageBuf = append(w.pageBuf, make([]byte, pageCountAt-used)...)
	w.pageBuf = le.AppendUint32(w.pageBuf, uint32(used/entryBytes))
	w.pageBuf = le.AppendUint32(w.pageBuf, crc.Of(w.pageBuf[len(w.pageBuf)-pageCountAt-4:]))
}

func (w *writer) flushPages() error {
	_, err := w.WriteAt(w.pageBuf, w.pagesAt)
	w.pagesAt += int64(len(w.pageBuf))
	w.pageBuf = w.pageBuf[:0]
	return err
}

// flushFilter writes the window, and moves it on.
func (w *writer) flushFilter() error {
	window := w.filterBuf[:min(len(w.filterBuf), 8*(int(w.FilterWords)-w.filterDone))]
	_, err := w.WriteAt(window, pageBytes+8*int64(w.filterDone))
	w.FilterSum = crc.Update(w.FilterSum, window)
	w.filterDone += len(window) / 8
	clear(window)
	return err
}

// finish writes what is left, and gives the file its name, durably.
func (w *writer) finish() error {
	for w.filterDone < int(w.FilterWords) {
		if err := w.flushFilter(); err != nil {
			return err
		}
	}
	if len(w.pageBuf)%pageBytes != 0 {
		w.endPage()
	}
	w.pageBuf = append(w.pageBuf, w.fenceBuf...)
	if err := w.flushPages(); err != nil {
		return err
	}
	w.FenceSum = crc.Of(w.fenceBuf)
	if _, err := w.WriteAt(appendHeader(nil, &w.fileHeader), 0); err != nil {
		return err
	}
	if err := w.Sync(); err != nil {
		return err
	}
	if err := w.fs.Rename(w.temp(), w.path); err != nil {
		return err
	}
	return w.fs.SyncDir(filepath.Dir(w.path))
}

// discard gives up the file, whichever name it has.
func (w *writer) discard() {
	if w.File != nil {
		_, _, _ = w.Close(), w.fs.Remove(w.temp()), w.fs.Remove(w.path) // the next start sorts out whatever is left
	}
}
