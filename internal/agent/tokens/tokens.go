// Package tokens remembers which daemon's tracker an agent runs, and which trackers it has fenced.
// Without that memory, a stale daemon could start again after the agent's restart and fence the live one.
//
// The list is kept in two files, "trackers" and "trackers.copy". Trackers that have a name have their own, such as
// "NAME@trackers". Both files always have their full size, so that a full disk can overwrite them in place:
//
//	"PLT" | version (1) | trackers ever started (8) | flags (1) | count (2) | Capacity hashes (8 each) | CRC-32C (4)
//
// Numbers are big-endian. The hashes are of the tokens, oldest first, and the last is the present tracker's.
package tokens

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// Capacity is how many tokens the list holds. A new one then pushes out the oldest.
const Capacity = 4000

const (
	magic          = "PLT"
	version        = 1
	headBytes      = 15
	hashBytes      = 8
	flagIncomplete = 1
)

var errDamaged = errors.New("its checksum or its layout is wrong")

// Standing is what the list says of a token.
type Standing int

// The standings.
const (
	Unknown Standing = iota // never started here, or forgotten
	Present                 // the last that was started
	Fenced                  // another has been started since
)

// content is what one file holds.
type content struct {
	started    uint64   // tells the newer of two files
	incomplete bool     // some fenced tokens were pushed out, or lost to damage
	hashes     []uint64 // oldest first
}

// List is the tokens of one tracker's name. Calls must not overlap.
type List struct {
	files     disk.FS
	dir       string
	fileNames [2]string
	content
}

// Open reads the list in a journal's directory, which the caller has locked, and repairs or creates its files.
// If both files are damaged it logs that and begins an incomplete list, since usage must still be recorded.
func Open(files disk.FS, dir, tracker string, log *slog.Logger) (*List, error) {
	first := "trackers"
	if tracker != "" {
		first = tracker + "@" + first
	}
	l := &List{files: files, dir: dir, fileNames: [...]string{first, first + ".copy"}}
	var stored [len(l.fileNames)][]byte
	intact, damaged := false, false
	for i, name := range l.fileNames {
		path := filepath.Join(dir, name)
		data, found, err := read(files, path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, errDamaged), errors.Is(err, syscall.EIO):
			log.Warn("a list of trackers is damaged, and is written again", "file", path, "error", err)
			damaged = true
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		default:
			if !intact || found.started > l.started {
				l.content = found
			}
			stored[i], intact = data, true
		}
	}
	if damaged && !intact {
		log.Error("no list of trackers can be read, so a daemon that was fenced and still runs could take over again", "dir", dir)
		l.incomplete = true
	}
	data := l.encode()
	for i, name := range l.fileNames {
		if bytes.Equal(stored[i], data) {
			continue
		}
		if err := l.write(name, data); err != nil {
			log.Warn("the list of trackers cannot be written, and no new tracker can start until it can", "error", err)
		}
	}
	return l, nil
}

// Of returns the standing of a token.
func (l *List) Of(token string) Standing {
	switch slices.Index(l.hashes, hash(token)) {
	case -1:
		return Unknown
	case len(l.hashes) - 1:
		return Present
	}
	return Fenced
}

// Incomplete reports whether a token that is Unknown may have been fenced.
func (l *List) Incomplete() bool { return l.incomplete }

// Start makes an Unknown token the present one, durably, and so fences all others. After an error the list is as it was.
func (l *List) Start(token string) error {
	dropped := max(len(l.hashes)+1-Capacity, 0)
	next := content{
		started:    l.started + 1,
		incomplete: l.incomplete || dropped > 0,
		hashes:     append(slices.Clone(l.hashes[dropped:]), hash(token)),
	}
	data := next.encode()
	for i, name := range l.fileNames {
		if err := l.write(name, data); err != nil {
			return errors.Join(err, l.undo(l.fileNames[:i+1]))
		}
	}
	l.content = next
	return nil
}

// undo takes back a Start that failed, or the next process would fence a tracker that this one let run on.
// The file whose write failed goes first, as it may be torn.
func (l *List) undo(names []string) error {
	var failures error
	for _, name := range slices.Backward(names) {
		failures = errors.Join(failures, l.write(name, l.encode()))
	}
	return failures
}

// write replaces one file. On a full disk it overwrites the file, and the other file covers a crash meanwhile.
func (l *List) write(name string, data []byte) error {
	path := filepath.Join(l.dir, name)
	full := disk.Replace(l.files, path, data)
	if !disk.IsFull(full) {
		return full
	}
	file, err := l.files.Open(path)
	if err != nil {
		return full
	}
	defer file.Close()
	if _, err := file.WriteAt(data, 0); err != nil {
		return err
	}
	return file.Sync()
}

func hash(token string) uint64 {
	sum := sha256.Sum256([]byte(token))
	return binary.BigEndian.Uint64(sum[:])
}

func (c content) encode() []byte {
	data := binary.BigEndian.AppendUint64(append([]byte(magic), version), c.started)
	var flags byte
	if c.incomplete {
		flags = flagIncomplete
	}
	data = binary.BigEndian.AppendUint16(append(data, flags), uint16(len(c.hashes)))
	for _, h := range c.hashes {
		data = binary.BigEndian.AppendUint64(data, h)
	}
	return crc.Seal(append(data, make([]byte, hashBytes*(Capacity-len(c.hashes)))...))
}

func read(files disk.FS, path string) ([]byte, content, error) {
	data, err := disk.ReadFile(files, path)
	if err != nil {
		return nil, content{}, err
	}
	found, err := decode(data)
	return data, found, err
}

func decode(data []byte) (content, error) {
	body, intact := crc.Open(data)
	if !intact || len(body) < headBytes || string(body[:len(magic)]) != magic {
		return content{}, errDamaged
	}
	if body[3] != version {
		return content{}, fmt.Errorf("it has format version %d, which this release does not read", body[3])
	}
	count := int(binary.BigEndian.Uint16(body[13:]))
	if len(body) != headBytes+hashBytes*Capacity || count > Capacity {
		return content{}, errDamaged
	}
	c := content{started: binary.BigEndian.Uint64(body[4:]), incomplete: body[12]&flagIncomplete != 0}
	for h := range slices.Chunk(body[headBytes:][:hashBytes*count], hashBytes) {
		c.hashes = append(c.hashes, binary.BigEndian.Uint64(h))
	}
	return c, nil
}
