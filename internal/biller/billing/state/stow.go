package state

import (
	"errors"
	"fmt"

	"github.com/larchpoint/plimsoll/internal/biller/billing/memory"
	"github.com/larchpoint/plimsoll/internal/biller/billing/tags"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Running sandboxes are billed in every slice, so they are kept in memory if they fit. The shards
// that do not are stowed in scratch files between slices, in the form of a checkpoint.

// stowage is the sandboxes of a shard that are in its scratch file. It may have others in memory.
type stowage struct {
	file         memory.Scratch // nil until it is first needed
	bytes, count int
	packed       int // the bytes that they took in memory
	tags         tags.Column
}

func stowError(err error) error {
	return fmt.Errorf("scratch file for the sandboxes that do not fit in memory: %w", err)
}

// Stowed counts the sandboxes that wait in scratch files, and those that do not.
func (st *Store) Stowed() (stowed, held int) {
	for i := range st.Shards {
		stowed += st.Shards[i].stowed.count
		held += len(st.Shards[i].entries)
	}
	return stowed, held
}

// StowedBytes is about the memory that the sandboxes in scratch files would take.
func (st *Store) StowedBytes() (bytes int64) {
	for i := range st.Shards {
		bytes += int64(st.Shards[i].stowed.packed)
	}
	return bytes
}

// Fit counts what a shard's sandboxes have grown by since they took so many bytes, and stows them if
// the Book then holds too many. None of them may be stowed already.
func (st *Store) Fit(sh *Shard, had int64) error {
	if st.held.Add(sh.HeldBytes()-had) <= st.Budget.ForSandboxes() || len(sh.entries) == 0 {
		return nil
	}
	if sh.stowed.file == nil {
		file, err := st.Budget.Scratch()
		if err != nil {
			return stowError(err)
		}
		sh.stowed.file = file
	}
	data := crc.Seal(st.appendShard(nil, sh))
	if _, err := sh.stowed.file.WriteAt(data, 0); err != nil {
		return stowError(err)
	}
	st.held.Add(-sh.HeldBytes())
	st.Budget.Crowded.Store(true)
	st.HasStowed.Store(true)
	sh.stowed.bytes, sh.stowed.count, sh.stowed.packed = len(data), len(sh.entries), sh.packed.Room
	sh.stowed.tags = sh.packed.Tags
	sh.packed.Release()
	sh.entries = nil
	return nil
}

// read fills a buffer with the scratch file, if that is in use.
func (s *stowage) read(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if n, err := s.file.ReadAt(data, 0); n < len(data) {
		return stowError(err)
	}
	return nil
}

// openStowed checks what read has given, and returns a reader of the shard.
func openStowed(data []byte) (varint.Reader, error) {
	body, ok := crc.Open(data)
	if !ok {
		return varint.Reader{}, stowError(errors.New("its checksum is wrong"))
	}
	return varint.NewReader(body), nil
}

// Fetch brings all of a shard's sandboxes into memory, and must come before they are changed. It leaves the file as it is,
// so it can be used on a clone.
func (st *Store) Fetch(sh *Shard) error {
	if sh.preserve(); sh.stowed.count == 0 {
		return nil
	}
	data := make([]byte, sh.stowed.bytes)
	if err := sh.stowed.read(data); err != nil {
		return err
	}
	r, err := openStowed(data)
	if err != nil {
		return err
	}
	if st.fillShard(sh, &r); !r.Done() {
		return stowError(ErrMalformed)
	}
	sh.stowed = stowage{file: sh.stowed.file}
	return nil
}

// Any reports whether some sandbox that has not been archived meets a condition.
func (st *Store) Any(meets func(*Sandbox) bool) (bool, error) {
	for i := range st.Shards {
		sh := st.Shards[i].Clone()
		if err := st.Fetch(sh); err != nil {
			return false, err
		}
		for sb := range sh.all {
			if meets(sb) {
				return true, nil
			}
		}
	}
	return false, nil
}

// Discard closes the shards' scratch files.
func (st *Store) Discard() {
	for i := range st.Shards {
		if file := st.Shards[i].stowed.file; file != nil {
			_ = file.Close() // nothing in it matters any more
		}
	}
}
