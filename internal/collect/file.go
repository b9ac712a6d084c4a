package collect

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/gzip"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// The file is a Book as JSON, in gzip for its checksum. Each save replaces it whole.
const (
	bookFile   = "book.json.gz"
	bookFormat = 1
)

// readBook returns an empty Book if there is no file.
func readBook(files disk.FS, path, tracker string) (*Book, error) {
	data, err := disk.ReadFile(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return &Book{Format: bookFormat, Tracker: tracker, Sandboxes: map[string]*Sandbox{}}, nil
	} else if err != nil {
		return nil, err
	}
	b, err := decodeBook(data)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is damaged: delete it, and do not restore a backup: %w", path, err)
	case b.Format != bookFormat:
		return nil, fmt.Errorf("%s has format %d, which is of a later release", path, b.Format)
	case b.Tracker != tracker:
		return nil, fmt.Errorf("%s belongs to the collector %q: give %q a --state of its own", path, b.Tracker, tracker)
	}
	return b, nil
}

func decodeBook(data []byte) (*Book, error) {
	text, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	b := new(Book)
	if err := json.UnmarshalRead(text, b, durationsAsNanoseconds); err != nil {
		return nil, err
	}
	b.Sandboxes = whole(b.Sandboxes)
	for key, s := range b.Sandboxes {
		if s == nil || s.Confirmed < 0 || s.Confirmed > len(s.History) {
			return nil, fmt.Errorf("the entry %q is impossible", key)
		}
	}
	return b, nil
}

// encoder keeps its buffers from one save to the next.
type encoder struct {
	out    bytes.Buffer
	packer *gzip.Writer
}

// encode's result lasts until the next call.
func (e *encoder) encode(b *Book) ([]byte, error) {
	if e.packer == nil {
		e.packer, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	}
	e.out.Reset()
	e.packer.Reset(&e.out)
	if err := json.MarshalWrite(e.packer, b, durationsAsNanoseconds); err != nil {
		return nil, err
	}
	err := e.packer.Close()
	return e.out.Bytes(), err
}
