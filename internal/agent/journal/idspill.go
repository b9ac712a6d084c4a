package journal

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A busy host has more ids in the window than fit in memory. The older ones go to files, which are
// merged to keep them few. Filters spare most lookups a read, and grow coarser to keep their limit.
const (
	idsInMemory   = 200_000  // before they are written out
	idFilterBytes = 16 << 20 // of all filters
	idQueries     = 512      // that are screened together
	idMergeFiles  = 4
	idMergeStep   = 1 << 17 // entries in one job, so that other chores are not kept waiting
)

// idFiles is the ids that have been written out.
type idFiles struct {
	files   []*idFile // oldest first
	named   int
	merge   *idMerge
	working bool
	problem error // of the last job
	page    []byte
}

// idMerge is neighbouring files on their way into one.
type idMerge struct {
	from  []idReader // newest first
	to    idWriter
	bytes int64 // that it will take beside its sources
	done  bool
}

// idQuery is what an event says for its id, if it has one.
type idQuery struct {
	key             uint64
	asked, original event.Time // the caller's own time, if any; the time before any move
	content         uint32
	has             bool
	onDisk          bool // a file may have it
}

// screenIDs puts a group of ids through the filters. Doing so in tight loops lets their cache
// misses overlap.
func (j *Journal) screenIDs(queries []idQuery) {
	j.ids.warm(queries)
	for _, f := range j.spilled.files {
		for i := range queries {
			if f.filter.mayHave(queries[i].key) {
				queries[i].onDisk = true
			}
		}
	}
}

// findID returns what an id got, if it is remembered.
func (j *Journal) findID(key uint64, onDisk bool) (r firstResult, ok bool, err error) {
	r, ok = j.ids.find(key)
	for i := len(j.spilled.files) - 1; onDisk && i >= 0 && !ok && err == nil; i-- {
		if f := j.spilled.files[i]; f.filter.mayHave(key) {
			r, ok, err = f.find(key, j.spilled.page)
		}
	}
	return r, ok, err
}

// idRefusal is why no further id can be remembered, or nil.
func (j *Journal) idRefusal() error {
	count, problem := j.ids.count, j.spilled.problem
	switch {
	case count < 2*idsInMemory || problem == nil:
	case disk.IsFull(problem):
		return errFull(problem)
	default:
		return cell.Errorf(cell.Unavailable, "the journal cannot write out the ids that it remembers: %v", problem)
	}
	for _, f := range j.spilled.files {
		count += f.count
	}
	if count >= MaxIDs {
		return cell.Errorf(cell.Unavailable, "the journal already remembers %d ids from the last %v", MaxIDs, IDWindow)
	}
	return nil
}

// IDPressure says whether NextIDJob has ids to write out, and whether appends should wait for that.
func (j *Journal) IDPressure() (due, overdue bool) {
	ok := j.spilled.problem == nil
	return ok && j.ids.count >= idsInMemory, ok && j.ids.count >= idsInMemory*5/4
}

// NextIDJob returns the job that writes out ids or merges their files, or nil if none is due.
func (j *Journal) NextIDJob() *Job {
	s := &j.spilled
	if s.working || j.failed != nil {
		return nil
	}
	job := j.nextSpill()
	if job == nil {
		job = j.nextMerge()
	}
	if job == nil {
		s.problem = nil
		return nil
	}
	s.working = true
	return &Job{run: job.run, finish: func(err error) error {
		s.working, s.problem = false, job.finish(err)
		if disk.IsFull(s.problem) && !j.committing && j.trimmedAt != event.Unset { // not while Open walks the segments
			j.dropLanded(segmentBytes)
		}
		return s.problem
	}}
}

func (j *Journal) newIDWriter(count int) idWriter {
	s := &j.spilled
	if s.named++; s.page == nil {
		s.page = make([]byte, idPageBytes)
	}
	f := &idFile{path: filepath.Join(j.dir, fmt.Sprintf("ids-%d.tmp", s.named)), fences: make([]uint64, 0, count/idsPerPage+1), filter: newIDFilter(count)}
	room := idFilterBytes/8 - len(f.filter)
	if s.merge != nil {
		room -= len(s.merge.to.filter)
	}
	for len(s.files) > 0 {
		// A read costs the same in any file, so the largest filter is the one to give up.
		words, largest := 0, s.files[0]
		for _, f := range s.files {
			if words += len(f.filter); len(f.filter) > len(largest.filter) {
				largest = f
			}
		}
		if words <= room || len(largest.filter) == 1 {
			break
		}
		largest.filter = largest.filter.halved()
	}
	return idWriter{idFile: f, buf: make([]byte, 0, idIOBytes)}
}

// nextSpill writes out the chunks that can no longer change.
func (j *Journal) nextSpill() *Job {
	n, count := 0, 0
	for ; n < len(j.ids.chunks)-1 && j.ids.chunks[n].ordinal <= j.savedOrdinal() && count < 2*idsInMemory; n++ {
		count += len(j.ids.chunks[n].entries)
	}
	if j.ids.count < idsInMemory || count < idsInMemory/2 {
		return nil
	}
	chunks, files, w := slices.Clone(j.ids.chunks[:n]), j.fs, j.newIDWriter(count)
	return &Job{
		run: func() (err error) {
			if w.File, err = files.Create(w.path); err != nil {
				return err
			}
			var entry []byte
			var gathered [idQueries]idEntry // in a tight loop, so that the cache misses overlap
			for refs := range slices.Chunk(sortIDs(chunks, count), len(gathered)) {
				for i, ref := range refs {
					gathered[i] = chunks[ref.at/idChunkEntries].entries[ref.at%idChunkEntries]
				}
				for i, ref := range refs {
					r := chunks[ref.at/idChunkEntries].result(&gathered[i])
					entry = appendID(entry[:0], ref.key, &r)
					if err := w.add(entry); err != nil {
						return err
					}
				}
			}
			return w.flush()
		},
		finish: func(err error) error {
			if err != nil {
				w.discard(files)
				return err
			}
			w.oldest = chunks[0].newest
			for _, c := range chunks {
				w.include(c.idAge)
			}
			j.spilled.files = append(j.spilled.files, w.idFile)
			j.ids.dropFirst(slices.Index(j.ids.chunks, chunks[n-1]) + 1) // some may have expired
			return nil
		},
	}
}

type idRef struct {
	key uint64
	at  int // chunk * idChunkEntries + entry
}

// sortIDs orders entries by key, the newest first. Keys are hashes, so buckets do most of it.
func sortIDs(chunks []*idChunk, count int) []idRef {
	const shift = 64 - 16
	refs, next := make([]idRef, count), make([]int32, 1<<(64-shift)+1)
	for _, c := range chunks {
		for k := range c.entries {
			next[c.entries[k].key>>shift+1]++
		}
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	for n, c := range slices.Backward(chunks) {
		for k, e := range slices.Backward(c.entries) {
			refs[next[e.key>>shift]] = idRef{e.key, n*idChunkEntries + k}
			next[e.key>>shift]++
		}
	}
	begin := int32(0)
	for _, end := range next {
		slices.SortStableFunc(refs[begin:end], func(a, b idRef) int { return cmp.Compare(a.key, b.key) })
		begin = end
	}
	return refs
}

// nextMerge takes a merge one step further.
func (j *Journal) nextMerge() *Job {
	s, files := &j.spilled, j.fs
	if s.merge == nil {
		s.merge = j.chooseMerge()
	}
	m := s.merge
	if m == nil {
		return nil
	}
	return &Job{
		run: func() (err error) {
			if m.to.File == nil {
				if m.to.File, err = files.Create(m.to.path); err != nil {
					return err
				}
			}
			return m.step()
		},
		finish: func(err error) error {
			switch {
			case err != nil:
				s.merge = nil
				m.to.discard(files)
			case m.done:
				s.merge = nil
				for _, r := range m.from {
					m.to.include(r.file.idAge)
					r.file.discard(files)
				}
				first := slices.Index(s.files, m.from[len(m.from)-1].file)
				s.files = slices.Replace(s.files, first, first+len(m.from), m.to.idFile)
			}
			return err
		},
	}
}

// chooseMerge looks for files of one size. A file is forgotten whole, so it must not span long.
func (j *Journal) chooseMerge() *idMerge {
	for files := j.spilled.files; len(files) >= idMergeFiles; files = files[1:] {
		group := files[:idMergeFiles]
		if slices.ContainsFunc(group, func(f *idFile) bool {
			return f.level != group[0].level || f.newest.Sub(group[0].oldest) > IDWindow/2
		}) {
			continue
		}
		m, count := new(idMerge), 0
		for _, f := range slices.Backward(group) {
			m.from, count = append(m.from, idReader{file: f}), count+f.count
		}
		if m.bytes = int64(count/idsPerPage+1) * idPageBytes; m.bytes > j.room() {
			continue
		}
		m.to = j.newIDWriter(count)
		m.to.level, m.to.oldest = group[0].level+1, group[0].oldest
		return m
	}
	return nil
}

func (m *idMerge) step() error {
	for range idMergeStep {
		var least *idReader
		for i := range m.from {
			r := &m.from[i]
			if err := r.fill(); err != nil {
				return fmt.Errorf("%s: %w", r.file.path, err)
			}
			if len(r.entries) > 0 && (least == nil || le.Uint64(r.entries) < le.Uint64(least.entries)) {
				least = r
			}
		}
		if m.done = least == nil; m.done {
			return m.to.flush()
		}
		if err := m.to.add(least.entries[:idBytes]); err != nil {
			return err
		}
		least.entries = least.entries[idBytes:]
	}
	return nil
}

// dropIDFiles deletes the first n files, none of which may be in a merge that is to go on.
func (j *Journal) dropIDFiles(n int) {
	for _, f := range j.spilled.files[:n] {
		f.discard(j.fs)
	}
	j.spilled.files = slices.Delete(j.spilled.files, 0, n)
}
