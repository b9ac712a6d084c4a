package retryid

import (
	"cmp"
	"math"
	"slices"
)

const (
	// InMemory is the number of ids at which they are written out to a file.
	InMemory   = 200_000
	mergeFiles = 4
	mergeStep  = 1 << 17 // entries in one job, so that other chores are not kept waiting
	// A file is forgotten whole, so a merge may take only these shares of the horizon and the budget.
	mergeSpanShare, mergeBudgetShare = 4, 8
	logBudgetShare                   = 4
)

// Job is disk work. Run may overlap the store's methods; Finish, which takes Run's result, may not.
type Job struct {
	Run    func() error
	Finish func(error) error
}

// SetCrowded says whether the process needs its memory for other things. The store then keeps half as many ids in memory.
func (s *Store) SetCrowded(crowded bool) { s.crowded = crowded }

// spillAt is the number of ids at which they are written out now.
func (s *Store) spillAt() int {
	if s.crowded {
		return InMemory / 2
	}
	return InMemory
}

// Pressure says whether NextJob has ids to write out, and whether appends should wait for that.
func (s *Store) Pressure() (due, overdue bool) {
	ok := s.problem == nil
	return ok && s.table.count >= s.spillAt(), ok && s.table.count >= s.spillAt()*5/4
}

// NextJob returns the job that writes out ids or merges their files, or nil if none is due. A merge
// begins only if it fits in room.
func (s *Store) NextJob(room int64) *Job {
	if s.working {
		return nil
	}
	job := s.nextSpill()
	if job == nil {
		job = s.nextMerge(room)
	}
	if job == nil {
		s.problem = nil
		return nil
	}
	s.working = true
	return &Job{Run: job.Run, Finish: func(err error) error {
		s.working = false
		s.problem = job.Finish(err)
		return s.problem
	}}
}

// nextSpill writes out the chunks that can no longer change.
func (s *Store) nextSpill() *Job {
	chunks, n, count := s.table.chunks, 0, 0
	// Small commits take far more of the logs than their ids will take of a file.
	wasteful := s.logBytes() > max(s.opt.Budget/logBudgetShare, 2*logBytes+int64(s.table.count)*entryBytes)
	if s.table.count < s.spillAt() && !wasteful {
		return nil
	}
	for ; n < len(chunks)-1 && !s.saved.Before(chunks[n].last()) && count < 2*InMemory; n++ {
		count += len(chunks[n].entries)
	}
	if count < s.spillAt()/2 && (count == 0 || !wasteful) {
		return nil
	}
	return s.spill(n, chunks[n-1].last())
}

// spill returns the job that moves the first n chunks to a file, whose span ends at through.
func (s *Store) spill(n int, through Position) *Job {
	h := fileHeader{Span: span{s.spilled, through}, Earlier: s.earlier, First: s.earlier, Age: Age{Saved: s.earlier}}
	chunks, count := make([]chunk, n), 0
	for i, c := range s.table.chunks[:n] {
		chunks[i] = *c
		count += len(c.entries)
		h.First = chunks[0].first
		h.Age.include(c.Age)
	}
	w := s.newWriter(h, count)
	return &Job{
		Run: func() error { return w.fill(chunks, count) },
		Finish: func(err error) error {
			if err == nil {
				err = w.readIndex(s.fitFilter(int(w.FilterWords)))
			}
			if err != nil {
				w.discard()
				return err
			}
			s.addFile(w.file)
			s.table.dropFirst(n)
			s.dropLogs()
			return nil
		},
	}
}

func (w *writer) fill(chunks []chunk, count int) error {
	if err := w.create(); err != nil {
		return err
	}
	refs, ends := bucketRefs(chunks, count)
	var data []byte
	var group []placed
	start := int32(0)
	for ends := range slices.Chunk(ends, groupBuckets) {
		end := ends[len(ends)-1]
		group = group[:0]
		for _, r := range refs[start:end] { // in a tight loop, so that the cache misses overlap
			c := &chunks[r/chunkEntries]
			group = append(group, placed{c.entries[r%chunkEntries], c})
		}
		sortBuckets(group, start, ends)
		for i := range group {
			e := group[i].chunk.unpack(&group[i].packed)
			data = appendEntry(data[:0], &e)
			if err := w.add(data); err != nil {
				return err
			}
		}
		start = end
	}
	return w.finish()
}

// Keys are hashes, so buckets by their top bits do most of the sorting.
const bucketBits, groupBuckets = 16, 256

// ref is chunk * chunkEntries + entry.
type ref uint32

// placed is a copy of an entry, and its chunk.
type placed struct {
	packed
	chunk *chunk
}

// bucketRefs lists the entries by bucket, the newest first, and says where each bucket ends.
func bucketRefs(chunks []chunk, count int) (refs []ref, ends []int32) {
	const shift = 64 - bucketBits
	refs, next := make([]ref, count), make([]int32, 1<<bucketBits+1)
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
			refs[next[e.key>>shift]] = ref(n*chunkEntries + k)
			next[e.key>>shift]++
		}
	}
	return refs, next[:1<<bucketBits]
}

// sortBuckets orders each bucket of a group by key. The group begins at start among all entries.
func sortBuckets(group []placed, start int32, ends []int32) {
	begin := start
	for _, end := range ends {
		slices.SortStableFunc(group[begin-start:end-start], func(a, b placed) int { return cmp.Compare(a.key, b.key) })
		begin = end
	}
}

// merge is neighbouring files on their way into one.
type merge struct {
	from    []reader // newest first
	to      *writer
	done    bool
	damaged *file // the source that could not be read
}

func (m *merge) reads(f *file) bool {
	return m != nil && slices.ContainsFunc(m.from, func(r reader) bool { return r.file == f })
}

// nextMerge takes a merge one step further.
func (s *Store) nextMerge(room int64) *Job {
	if s.merge == nil {
		s.merge = s.chooseMerge(room)
	}
	m := s.merge
	if m == nil {
		return nil
	}
	return &Job{Run: m.step, Finish: func(err error) error {
		if err == nil && m.done {
			err = s.install(m)
		}
		if err != nil {
			m.to.discard()
		}
		if err != nil || m.done {
			s.merge = nil
		}
		if m.damaged != nil {
			m.damaged.unmergeable = true
			return s.condemn(m.damaged, err)
		}
		return err
	}}
}

// install puts a merged file in the place of its sources.
func (s *Store) install(m *merge) error {
	files := &s.files
	if slices.ContainsFunc(s.recalled, m.reads) {
		files = &s.recalled
	}
	all := *files
	*files = slices.DeleteFunc(slices.Clone(all), m.reads)
	for _, r := range m.from { // so that both are never in memory; after a failure, the sources are only slower
		r.file.filter = filter{math.MaxUint64}
	}
	if err := m.to.readIndex(s.fitFilter(int(m.to.FilterWords))); err != nil {
		*files = all
		return err
	}
	*files = slices.Insert(*files, slices.IndexFunc(all, m.reads), m.to.file)
	for _, r := range m.from {
		_, _ = r.file.Close(), s.opt.FS.Remove(r.file.path) // the next start removes whatever is left
	}
	return nil
}

// chooseMerge looks for neighbours of one level.
func (s *Store) chooseMerge(room int64) *merge {
	room = min(room, s.opt.Budget/mergeBudgetShare, s.roomyBudget()-s.Bytes())
	for files := s.files; len(files) >= mergeFiles; files = files[1:] {
		oldest := files[0]
		h := fileHeader{Span: span{oldest.Span.After, oldest.Span.After}, First: oldest.First, Earlier: oldest.Earlier, Level: oldest.Level + 1}
		m, count := new(merge), 0
		for _, f := range files[:mergeFiles] {
			if f.unmergeable || f.Level != oldest.Level || f.Span.After != h.Span.Through {
				break
			}
			h.Span.Through = f.Span.Through
			h.Age.include(f.Age)
			count += int(f.Count)
			m.from = slices.Insert(m.from, 0, reader{file: f})
		}
		if s.mayMerge(m, h, count, room) {
			m.to = s.newWriter(h, count)
			return m
		}
	}
	return s.chooseRecalledMerge(room)
}

func (s *Store) mayMerge(m *merge, h fileHeader, count int, room int64) bool {
	return len(m.from) == mergeFiles && h.Age.Saved.Sub(h.First) <= s.opt.MaxLate/mergeSpanShare && fileBytes(count) <= room
}

func (m *merge) step() error {
	if err := m.to.create(); err != nil {
		return err
	}
	for range mergeStep {
		var least *reader
		for i := range m.from {
			r := &m.from[i]
			if err := r.fill(); err != nil {
				m.damaged = r.file
				return err
			}
			if len(r.entries) > 0 && (least == nil || le.Uint64(r.entries) < le.Uint64(least.entries)) {
				least = r
			}
		}
		if least == nil {
			m.done = true
			return m.to.finish()
		}
		if err := m.to.add(least.entries[:entryBytes]); err != nil {
			return err
		}
		least.entries = least.entries[entryBytes:]
	}
	return m.to.Sync() // one sync at the end would keep the journal's own syncs waiting
}
