package billing

import (
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Running sandboxes are billed in every slice, so they are kept in memory if they fit. The shards
// that do not are stowed in scratch files between slices, in the form of a checkpoint.

// stowage is the sandboxes of a shard that are in its scratch file. It may have others in memory.
type stowage struct {
	file         Scratch // nil until it is first needed
	bytes, count int
	longNames    int64
}

func stowError(err error) error {
	return fmt.Errorf("scratch file for the sandboxes that do not fit in memory: %w", err)
}

// Stowed counts the sandboxes that wait in scratch files, and those that do not.
func (b *Book) Stowed() (stowed, held int) {
	for i := range b.shards {
		stowed += b.shards[i].stowed.count
		held += len(b.shards[i].sandboxes)
	}
	return stowed, held
}

// LongNames is what the names of all those take beyond a usual name's bytes.
func (b *Book) LongNames() (bytes int64) {
	for i := range b.shards {
		bytes += b.shards[i].longNames + b.shards[i].stowed.longNames
	}
	return bytes
}

// share returns so many eighths of MaxBytes. Sandboxes and their tracks may take more than all of it
// between them, if that saves stowing any. Once some are stowed, the collector needs the room more.
func (b *Book) share(roomy, crowded int64) int64 {
	if b.crowded.Load() {
		return b.MaxBytes / 8 * crowded
	}
	return b.MaxBytes / 8 * roomy
}

// fit counts what a shard's sandboxes have grown by since they took so many bytes, and stows them if
// the Book then holds too many. None of them may be stowed already.
func (b *Book) fit(sh *shard, had int64) error {
	sh.longNames = longNames(sh.sandboxes)
	if b.held.Add(sh.heldBytes()-had) <= b.share(7, 4) || len(sh.sandboxes) == 0 {
		return nil
	}
	if sh.stowed.file == nil {
		file, err := b.Scratch()
		if err != nil {
			return stowError(err)
		}
		sh.stowed.file = file
	}
	data := crc.Seal(b.appendShard(nil, sh))
	if _, err := sh.stowed.file.WriteAt(data, 0); err != nil {
		return stowError(err)
	}
	b.held.Add(-sh.heldBytes())
	b.crowded.Store(true)
	sh.stowed.bytes, sh.stowed.count, sh.stowed.longNames = len(data), len(sh.sandboxes), sh.longNames
	sh.sandboxes, sh.longNames = nil, 0
	return nil
}

// fetch brings all of a shard's sandboxes into memory. It leaves the file as it is, so it can be used on a clone.
func (b *Book) fetch(sh *shard) error {
	if sh.stowed.count == 0 {
		return nil
	}
	data := make([]byte, sh.stowed.bytes)
	if n, err := sh.stowed.file.ReadAt(data, 0); n < len(data) {
		return stowError(err)
	}
	body, ok := crc.Open(data)
	if !ok {
		return stowError(errors.New("its checksum is wrong"))
	}
	r := varint.NewReader(body)
	if b.fillShard(sh, &r); !r.Done() {
		return stowError(errMalformed)
	}
	sh.longNames += sh.stowed.longNames
	sh.stowed = stowage{file: sh.stowed.file}
	return nil
}

// closeStowage closes the shards' scratch files.
func (b *Book) closeStowage() {
	for i := range b.shards {
		if file := b.shards[i].stowed.file; file != nil {
			_ = file.Close() // nothing in it matters any more
		}
	}
}
