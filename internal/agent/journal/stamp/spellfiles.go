package stamp

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The spells must be written when a clock steps, whatever the state of the disk. So when their file cannot be
// replaced, its content goes to one half of the spare file, which is overwritten in place and needs no room. The
// halves are used in turn, and each is a page larger than the last content that had room. The highest number counts.
// Otherwise the first half has a copy, since no event could be corrected if the only record of its clock were damaged.

// SpareFile takes the record of clocks when SpellsFile cannot be replaced.
const SpareFile = "spare"

// spellFiles is where the spells are kept.
type spellFiles struct {
	fs          disk.FS
	path, spare string
	spareUsed   bool  // it may have content that the other file lacks
	copied      bool  // it had a copy when it was read
	damaged     bool  // the first file had content when it was read, and no copy was intact
	nextHalf    int64 // the other has the newest content
}

func newSpellFiles(files disk.FS, dir string) spellFiles {
	return spellFiles{fs: files, path: filepath.Join(dir, SpellsFile), spare: filepath.Join(dir, SpareFile)}
}

// read returns the newest content that is intact, or nil.
func (f *spellFiles) read() (newest []byte, err error) {
	var files [2][]byte
	for i, path := range []string{f.path, f.spare} {
		if files[i], err = disk.ReadFile(f.fs, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	var highest uint64
	f.spareUsed, f.copied = false, false
	for i, data := range [][]byte{files[0], files[1], files[1][len(files[1])/2:]} {
		var content struct{ Number uint64 }
		if err := frames.DecodeUpTo(spellsVersion, data, &content); errors.Is(err, frames.ErrVersion) {
			return nil, fmt.Errorf("%s: %w", f.path, err)
		} else if err != nil {
			continue
		}
		switch {
		case newest == nil || content.Number > highest:
			newest, highest, f.nextHalf, f.spareUsed = data, content.Number, int64(i%2), i > 0
		case content.Number == highest:
			f.copied, f.nextHalf = true, int64(i%2)
		}
	}
	f.damaged = newest == nil && len(files[0]) > 0
	return newest, nil
}

// write makes the content durable, in one file or the other.
func (f *spellFiles) write(content any) error {
	text, err := json.Marshal(content)
	if err != nil {
		return err
	}
	data := frames.WrapAs(spellsVersion, text)
	if err = disk.Replace(f.fs, f.path, data); err == nil {
		f.reserve(data)
		return nil
	}
	if f.writeSpare(data) == nil {
		return nil
	}
	return err
}

// reserve leaves the spare file with only a copy of what the other has, and makes it large enough.
// If it cannot, the next write tries again.
func (f *spellFiles) reserve(data []byte) {
	file, err := f.fs.Open(f.spare)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = f.fs.Create(f.spare)
	}
	if err != nil {
		return
	}
	defer file.Close() // it is only a copy
	want := int64(2 * (len(data) + -len(data)&(badsector.PageBytes-1) + badsector.PageBytes))
	size, err := file.Size()
	if err != nil || len(data) == 0 && size >= want {
		return
	}
	halves := make([]byte, max(size, want))
	copy(halves, data)
	if _, err = file.WriteAt(halves, 0); err == nil && len(data) > 0 {
		f.spareUsed, f.nextHalf = false, 1
		_ = errors.Join(file.Sync(), f.fs.SyncDir(filepath.Dir(f.spare)))
	}
}

// writeSpare leaves the content for the next process even if the sync fails, as long as the machine stays up.
func (f *spellFiles) writeSpare(data []byte) error {
	file, err := f.fs.Open(f.spare)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err != nil || int64(len(data)) > size/2 {
		return errors.Join(errors.New("it does not fit"), err, file.Close())
	}
	f.spareUsed = true
	if err := errors.Join(disk.WriteSynced(file, data, f.nextHalf*(size/2)), f.fs.SyncDir(filepath.Dir(f.spare))); err != nil {
		return err
	}
	f.nextHalf ^= 1
	return nil
}
