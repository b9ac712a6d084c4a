package journal

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The spells must be written when a clock steps, whatever the state of the disk. So when their file cannot be
// replaced, its content goes to one half of the spare file, which is overwritten in place and needs no room. The
// halves are used in turn, and each is a page larger than the last content that had room. The highest number counts.

const spareFile = "spare"

// spellFiles is where the spells are kept.
type spellFiles struct {
	fs          disk.FS
	path, spare string
	spareUsed   bool
	nextHalf    int64 // the other has the newest content
}

func newSpellFiles(opt Options) spellFiles {
	return spellFiles{fs: opt.FS, path: filepath.Join(opt.Dir, spellsFile), spare: filepath.Join(opt.Dir, spareFile)}
}

// read returns the newest content that is intact, or nil.
func (f *spellFiles) read() (newest []byte, err error) {
	var files [2][]byte
	for i, path := range []string{f.path, f.spare} {
		if files[i], _, err = salvageFile(f.fs, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	var highest uint64
	for i, data := range [][]byte{files[0], files[1], files[1][len(files[1])/2:]} {
		var content struct{ Number uint64 }
		if err := decodeUpTo(spellsVersion, data, &content); errors.Is(err, errVersion) {
			return nil, fmt.Errorf("%s: %w", f.path, err)
		} else if err != nil {
			continue
		}
		if f.spareUsed = f.spareUsed || i > 0; newest == nil || content.Number > highest {
			newest, highest, f.nextHalf = data, content.Number, int64(i%2)
		}
	}
	return newest, nil
}

// write makes the content durable, in one file or the other.
func (f *spellFiles) write(content any) error {
	text, err := json.Marshal(content)
	if err != nil {
		return err
	}
	data := frameAs(spellsVersion, text)
	if err = disk.Replace(f.fs, f.path, data); err == nil {
		f.reserve(len(data))
		return nil
	}
	if f.writeSpare(data) == nil {
		return nil
	}
	return err
}

// reserve clears the spare file, which must not have the newest content, and makes it large enough.
// If it cannot, the next write tries again.
func (f *spellFiles) reserve(contentBytes int) {
	file, err := f.fs.Open(f.spare)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = f.fs.Create(f.spare)
	}
	if err != nil {
		return
	}
	want := int64(2 * (contentBytes + -contentBytes&(pageBytes-1) + pageBytes))
	if size, err := file.Size(); err == nil && (size < want || f.spareUsed) {
		_, err = file.WriteAt(make([]byte, max(size, want)), 0)
		f.spareUsed = f.spareUsed && err != nil
	}
	_ = file.Close() // nothing in it counts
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
	if err := errors.Join(writeSynced(file, data, f.nextHalf*(size/2)), f.fs.SyncDir(filepath.Dir(f.spare))); err != nil {
		return err
	}
	f.nextHalf ^= 1
	return nil
}

// remove deletes both files, durably.
func (f *spellFiles) remove() error {
	f.spareUsed = false
	err := errors.Join(removeIfThere(f.fs, f.spare), removeIfThere(f.fs, f.path), f.fs.SyncDir(filepath.Dir(f.path)))
	f.reserve(0)
	return err
}
