package journal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// A landed segment that has to make way may hold ids that a restart still needs. They are first
// appended to a kept file as one frame, whose content is
//
//	time of saving (8) | entries, as in an id file, in order of seq
const (
	keptName  = "kept-%010d.ids"
	keptBytes = 1 << 20 // at which the next file is begun
)

type keptFile struct {
	number int
	size   int64
	open   bool // this process may append to it
	newest event.Time
	epoch  event.Epoch // of its last id
	seq    event.Seq
}

func (j *Journal) keptPath(k *keptFile) string {
	return filepath.Join(j.dir, fmt.Sprintf(keptName, k.number))
}

func parseKeptName(name string) (*keptFile, bool) {
	k := new(keptFile)
	_, err := fmt.Sscanf(name, keptName, &k.number)
	return k, err == nil && name == fmt.Sprintf(keptName, k.number)
}

// note takes a frame's content.
func (k *keptFile) note(content []byte) {
	last := parseID(content[len(content)-idBytes:])
	k.newest, k.epoch, k.seq = max(k.newest, event.Time(le.Uint64(content))), last.Epoch, last.Seq
}

// forgettable reports whether an event's id is known to be past both limits.
func (j *Journal) forgettable(epoch event.Epoch, seq event.Seq, savedAt event.Time) bool {
	if epoch != j.state.Epoch {
		seq = j.state.Carried
	}
	return savedAt < j.trimmedAt.Add(-IDWindow) && seq+IDEvents <= j.Saved().Seq
}

// neededIDs is the content of the frame that must be kept before a segment goes, or nil.
func (j *Journal) neededIDs(s *segment) (content []byte, err error) {
	if !j.hasIDs() {
		return nil, nil
	}
	newest, err := j.newest(s)
	if err != nil || j.forgettable(s.epoch, s.end.Seq, newest) {
		return nil, err
	}
	err = j.eachID(s, func(key uint64, r firstResult, _ event.Time) error {
		if content == nil {
			content = le.AppendUint64(nil, uint64(newest))
		}
		content = appendID(content, key, &r)
		return nil
	})
	s.index = nil
	return content, err
}

// keepIDs syncs a frame's content to a kept file.
func (j *Journal) keepIDs(content []byte) error {
	k := &keptFile{number: 1}
	if n := len(j.kept); n > 0 {
		if k = j.kept[n-1]; !k.open || k.size >= keptBytes {
			k = &keptFile{number: k.number + 1}
		}
	}
	openFile := j.fs.Open
	if k.size == 0 {
		openFile = j.fs.Create
	}
	f, err := openFile(j.keptPath(k))
	if err == nil {
		data := frame(content)
		if err = writeSynced(f, data, k.size); err == nil && k.size == 0 {
			if err = j.fs.SyncDir(j.dir); err == nil {
				j.kept = append(j.kept, k)
			}
		}
		if err == nil {
			k.note(content)
			k.size += int64(len(data))
		}
	}
	k.open = err == nil || disk.IsFull(err)
	return err
}

// writeSynced writes, syncs and closes.
func writeSynced(f disk.File, data []byte, offset int64) error {
	_, err := f.WriteAt(data, offset)
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// dropKeepingIDs deletes the oldest segment, once the ids that are still needed have been synced.
func (j *Journal) dropKeepingIDs(i int) error {
	ids, err := j.neededIDs(j.segments[i])
	if err == nil && ids != nil {
		if err = j.keepIDs(ids); disk.IsFull(err) && int64(len(ids)) < j.segments[i].bytes && j.releaseSpare() {
			err = j.keepIDs(ids)
		}
	}
	if err != nil {
		return err
	}
	return j.drop(i)
}

// expireKept deletes the files whose ids are past both limits.
func (j *Journal) expireKept(now event.Time) error {
	for _, k := range j.kept {
		k.newest = min(k.newest, now)
	}
	for len(j.kept) > 0 && j.forgettable(j.kept[0].epoch, j.kept[0].seq, j.kept[0].newest) {
		if err := j.fs.Remove(j.keptPath(j.kept[0])); err != nil && !isLoss(err) {
			return err
		}
		j.kept = slices.Delete(j.kept, 0, 1)
	}
	return nil
}

// loadKept remembers the ids of a kept file.
func (j *Journal) loadKept(k *keptFile) error {
	data, _, err := salvageFile(j.fs, j.keptPath(k))
	if err != nil {
		return err
	}
	frames, err := keptFrames(data)
	for _, content := range frames {
		k.note(content)
		for entry := range slices.Chunk(content[8:], idBytes) {
			err = cmp.Or(err, j.loadID(le.Uint64(entry), parseID(entry), idAge{newest: k.newest}))
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", j.keptPath(k), err)
	}
	return nil
}

// keptFrames returns the content of each intact frame.
func keptFrames(data []byte) (frames [][]byte, err error) {
	for len(data) > 0 {
		content, err := unframe(data)
		switch {
		case errors.Is(err, errVersion):
			return nil, err
		case err == nil && len(content) > 8 && (len(content)-8)%idBytes == 0:
			frames, data = append(frames, content), data[metaHead+len(content):]
		default:
			skip := bytes.Index(data[1:], []byte(metaMagic))
			if skip < 0 {
				return frames, nil
			}
			data = data[1+skip:]
		}
	}
	return frames, nil
}
