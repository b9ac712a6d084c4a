// Package memory has the budget that the halves of the biller share, and the buffers that count against it.
package memory

import (
	"io"
	"sync/atomic"
)

// Scratch is an empty file that need not outlast its Folder.
type Scratch interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Budget is the memory that the open slices and the sandboxes share. It is safe for concurrent use.
type Budget struct {
	MaxBytes int64
	// Scratch makes a file for what does not fit.
	Scratch func() (Scratch, error)
	// Pinned, if set, returns the bytes that come first: those of the sets of sizes and dimensions, the rates and the open lines.
	Pinned func() int64
	// Sandboxes is the bytes of the sandboxes and their retired records, as of the last slice.
	Sandboxes atomic.Int64
	// Crowded says that some sandboxes are stowed in scratch files.
	Crowded atomic.Bool
}

// Unpinned is what Pinned leaves of MaxBytes. It is at least a quarter, so that billing goes on.
func (b *Budget) Unpinned() int64 {
	if b.Pinned == nil {
		return b.MaxBytes
	}
	return max(b.MaxBytes-b.Pinned(), b.MaxBytes/4)
}

// Sandboxes and their tracks may together take 11/8 of Unpinned, if that saves stowing any. Once some are stowed, the
// collector needs the room more.

// ForSandboxes returns the bytes of sandboxes beyond which some are stowed.
func (b *Budget) ForSandboxes() int64 {
	if b.Crowded.Load() {
		return b.Unpinned() / 2
	}
	return b.Unpinned() / 8 * 7
}

// ForTracks returns the bytes of tracks beyond which some are dropped. They get what the sandboxes leave.
func (b *Budget) ForTracks() int64 {
	if b.Crowded.Load() {
		return b.Unpinned() / 4
	}
	sandboxes := b.Sandboxes.Load()
	return max(b.Unpinned()/2, min(b.Unpinned()/8*11-sandboxes, sandboxes/2*3))
}
