package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/larchpoint/plimsoll/internal/format/crc"
)

// Parquet has checksums only for the data of pages. So a file's metadata has a value under sumKey:
// sumMark and eight hex digits, which are the CRC-32C of the whole file with blankSum in their place.
const (
	sumKey   = "plimsoll.checksum"
	sumMark  = "crc32c:"
	blankSum = "00000000"
	// tailBytes is far more than what follows the value in a footer.
	tailBytes = 4 << 10
)

// summer passes a file on but for its tail, and adds up what it has passed.
type summer struct {
	out  io.Writer
	sum  uint32
	tail []byte
}

func (s *summer) Write(p []byte) (int, error) {
	s.tail = append(s.tail, p...)
	passed := s.tail[:max(len(s.tail)-tailBytes, 0)]
	s.sum = crc.Update(s.sum, passed)
	if _, err := s.out.Write(passed); err != nil {
		return 0, err
	}
	s.tail = s.tail[:copy(s.tail, s.tail[len(passed):])]
	return len(p), nil
}

// settle puts the file's checksum in its tail, and reports whether it was there already.
func (s *summer) settle() (matched bool, err error) {
	_, rest, found := bytes.Cut(s.tail[max(bytes.LastIndex(s.tail, []byte(sumMark)), 0):], []byte(sumMark))
	if !found || len(rest) < len(blankSum) {
		return false, errors.New("it has no checksum")
	}
	had := string(rest[:len(blankSum)])
	copy(rest, blankSum)
	sum := fmt.Sprintf("%08x", crc.Update(s.sum, s.tail))
	copy(rest, sum)
	return had == sum, nil
}

func (s *summer) close() error {
	_, err := s.settle()
	if err == nil {
		_, err = s.out.Write(s.tail)
	}
	return err
}

// CheckParquet fails unless every byte of a file is as a Writer made it, or it is of release 0.2 and so has no checksum.
func CheckParquet(r io.ReaderAt, size int64) error {
	s := &summer{out: io.Discard}
	if _, err := io.CopyBuffer(s, io.NewSectionReader(r, 0, size), make([]byte, min(size+1, tallyReadBytes))); err != nil {
		return err
	}
	// Damage can hide the key, or hide the metadata from a parser, but a footer that has lost both does not parse.
	if !bytes.Contains(s.tail, []byte(sumKey)) && checkNoMetadata(r, size) == nil {
		return nil
	}
	matched, err := s.settle()
	if err == nil && !matched {
		err = errors.New("it does not match its checksum")
	}
	return err
}

func checkNoMetadata(r io.ReaderAt, size int64) (err error) {
	defer recoverAs(&err)
	file, err := parquet.OpenFile(r, size, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err == nil && len(file.Metadata().KeyValueMetadata) > 0 {
		err = errors.New("it has metadata")
	}
	return err
}
