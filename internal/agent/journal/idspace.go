package journal

import "path/filepath"

const (
	// An id may be both in an id file, whose pages have some slack, and in a kept file.
	idCost = 2*idBytes + 1
	// The ids of the last IDEvents events never expire while appends are refused. A smaller budget
	// than this could be spent on them for good, so ids may take it up to here.
	minIDBudget = 32 << 20

	spareFile = "spare.tmp"
)

// idSpace is what the remembered ids can come to take on the disk.
func (j *Journal) idSpace() int64 {
	count := j.ids.count
	for _, f := range j.spilled.files {
		count += f.count
	}
	if m := j.spilled.merge; m != nil {
		return int64(count)*idCost + j.spare + m.bytes
	}
	return int64(count)*idCost + j.spare
}

// growSpare holds back the space that a segment's ids will need, since they must be synced before
// the segment is deleted, and by then the disk may be full. If it fails, it is tried again later.
func (j *Journal) growSpare(commitBytes int64) {
	if !j.hasIDs() {
		return
	}
	oldest, active := j.segments[j.oldest()], j.active()
	size := 2*pageBytes + max(
		min(int64(oldest.events())*idBytes, oldest.bytes),
		min(int64(j.assigned-active.start.Seq)*idBytes, active.bytes+commitBytes))
	if size <= j.spare {
		return
	}
	openFile := j.fs.Open
	if j.spare == 0 {
		openFile = j.fs.Create
	}
	f, err := openFile(filepath.Join(j.dir, spareFile))
	if err != nil {
		return
	}
	zeros := make([]byte, 8*pageBytes)
	for j.spare < size && err == nil {
		var n int
		n, err = f.WriteAt(zeros, j.spare)
		j.spare += int64(n)
	}
	_ = f.Close() // its content does not matter
}

// releaseSpare reports whether it has freed any space.
func (j *Journal) releaseSpare() bool {
	if j.spare == 0 {
		return false
	}
	j.spare = 0
	return j.fs.Remove(filepath.Join(j.dir, spareFile)) == nil
}
