package dedupe

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/badsector"
	"github.com/larchpoint/plimsoll/internal/agent/journal/frames"
	"github.com/larchpoint/plimsoll/internal/agent/journal/retryid"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The first release kept the ids of deleted segments in kept files. They are read until their ids
// are safe in the store. A file is a series of frames, whose content is
//
//	time of saving (8) | entries: key (8) | time (8) | original time (8) | seq (8) | epoch (4) | content (4)
const (
	keptName       = "kept-%010d.ids"
	keptEntryBytes = 40
)

// KeptFiles is those that a directory still has.
type KeptFiles struct {
	fs    disk.FS
	Paths []string
}

// IsKeptName reports whether a file has the name of a kept file.
func IsKeptName(name string) bool {
	var number int
	_, err := fmt.Sscanf(name, keptName, &number)
	return err == nil && name == fmt.Sprintf(keptName, number)
}

// each calls visit with the ids of the kept files, in order.
func (k *KeptFiles) each(visit func(e *retryid.Entry, savedAt event.Time) error) error {
	for _, path := range k.Paths {
		data, err := disk.ReadFile(k.fs, path)
		if err != nil {
			return err
		}
		frames, err := keptFrames(data)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for _, content := range frames {
			for entry := range slices.Chunk(content[8:], keptEntryBytes) {
				if err := visit(parseKeptEntry(entry), event.Time(le.Uint64(content))); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func parseKeptEntry(data []byte) *retryid.Entry {
	time, original := event.Time(le.Uint64(data[8:])), event.Time(le.Uint64(data[16:]))
	return &retryid.Entry{
		Key: le.Uint64(data), Time: time, Moved: time != original, Content: le.Uint32(data[36:]),
		Position: place{Epoch: event.Epoch(le.Uint32(data[32:])), Seq: event.Seq(le.Uint64(data[24:]))},
	}
}

// keptFrames returns the content of each intact frame.
func keptFrames(data []byte) (contents [][]byte, err error) {
	for len(data) > 0 {
		content, err := frames.Unwrap(data)
		switch {
		case errors.Is(err, frames.ErrVersion):
			return nil, err
		case err == nil && len(content) > 8 && (len(content)-8)%keptEntryBytes == 0:
			contents, data = append(contents, content), data[frames.HeadBytes+len(content):]
		default:
			skip := bytes.Index(data[1:], []byte(frames.Magic))
			if skip < 0 {
				return contents, nil
			}
			data = data[1+skip:]
		}
	}
	return contents, nil
}

// Add takes a file whose name has passed IsKeptName.
func (k *KeptFiles) Add(files disk.FS, path string) { k.fs, k.Paths = files, append(k.Paths, path) }

// Remove deletes the files.
func (k *KeptFiles) Remove() error {
	for ; len(k.Paths) > 0; k.Paths = k.Paths[1:] {
		if err := k.fs.Remove(k.Paths[0]); err != nil && !badsector.IsLoss(err) {
			return err
		}
	}
	return nil
}
