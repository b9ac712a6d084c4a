// Package frames gives the content of the journal's small files a version, a length and a checksum.
//
// A frame is, with little-endian numbers:
//
//	"PLM" | version (1) | length (4) | CRC-32C of the rest (4) | content
//
// The checksum is tested before the version. So damage never passes for another release's data, and another
// release's data never passes for damage.
package frames

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// HeadBytes is the size of a frame without its content.
	HeadBytes = 12
	// FirstVersion is the version of every frame that does not ask for a later version.
	FirstVersion = 1
	// Magic begins every frame.
	Magic = "PLM"
)

var le = binary.LittleEndian

// ErrUnreadable says that data does not begin with an intact frame.
var ErrUnreadable = errors.New("its checksum is wrong")

// ErrVersion marks intact data from another release, which must never pass for damage.
var ErrVersion = errors.New("this release does not read that")

// OtherVersion returns an ErrVersion that names the version.
func OtherVersion(version byte) error {
	return fmt.Errorf("it has format version %d, and %w", version, ErrVersion)
}

func checksum(head, content []byte) uint32 { return crc.Update(crc.Of(head), content) }

// Wrap returns a frame of FirstVersion.
func Wrap(content []byte) []byte { return WrapAs(FirstVersion, content) }

// WrapAs returns a frame of the given version.
func WrapAs(version byte, content []byte) []byte { return append(Head(version, content), content...) }

// Head returns the bytes that come before the content in a frame.
func Head(version byte, content []byte) []byte {
	data := append([]byte(Magic), version)
	data = le.AppendUint32(data, uint32(len(content)))
	return le.AppendUint32(data, checksum(data, content))
}

// Unwrap returns the content of the frame at the start of data, which must be of FirstVersion.
func Unwrap(data []byte) ([]byte, error) { return UnwrapUpTo(FirstVersion, data) }

// UnwrapUpTo is Unwrap for a frame of any version up to newest.
func UnwrapUpTo(newest byte, data []byte) ([]byte, error) {
	if len(data) < HeadBytes || string(data[:3]) != Magic || int64(le.Uint32(data[4:])) > int64(len(data)-HeadBytes) {
		return nil, ErrUnreadable
	}
	content := data[HeadBytes:][:le.Uint32(data[4:])]
	switch {
	case le.Uint32(data[8:]) != checksum(data[:8], content):
		return nil, ErrUnreadable
	case data[3] < FirstVersion || data[3] > newest:
		return nil, OtherVersion(data[3])
	}
	return content, nil
}

// VersionOf returns the version of an intact frame.
func VersionOf(frame []byte) byte { return frame[3] }

// AnyIn reports whether an intact frame of FirstVersion begins anywhere in data.
func AnyIn(data []byte) bool {
	for {
		at := bytes.Index(data, []byte(Magic))
		if at < 0 {
			return false
		}
		if _, err := Unwrap(data[at:]); err == nil {
			return true
		}
		data = data[at+1:]
	}
}

// Torn takes a file of consecutive frames, of which the intact ones end at offset used. It reports whether the next
// frame has the shape of a write that a crash cut short: no frame follows, and one of its sectors was never written.
func Torn(file []byte, used int) bool {
	rest := file[used:]
	size := min(HeadBytes, len(rest))
	if AnyIn(rest) || disk.BlankSectors(rest[:size], int64(used)) > 0 {
		return !AnyIn(rest)
	}
	if size < HeadBytes {
		return false
	}
	// If only the frame's length is damaged, the checksum fits the bytes that are there.
	written := slices.Clone(rest[:max(len(bytes.TrimRight(rest, "\x00")), HeadBytes)])
	le.PutUint32(written[4:], uint32(len(written)-HeadBytes))
	if _, err := Unwrap(written); err == nil {
		return false
	}
	size += int(min(le.Uint32(rest[4:]), uint32(len(rest)-size)))
	return disk.BlankSectors(rest[:size], int64(used)) > 0
}
