package memdisk

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
)

// inode is the content of a file.
type inode struct {
	identity uint64
	unlinked bool
	data     []byte // as programs see it
	durable  []byte // as of the last sync
	shortest int    // the least length of data since then
	dirty    []span // written since then
	hole     int    // so many of the first bytes take no space
}

func (n *inode) space() int64 { return int64(len(n.data) - n.hole) }

type span struct{ from, to int }

func resized(b []byte, size int) []byte {
	if size <= len(b) {
		return b[:size]
	}
	return append(b, make([]byte, size-len(b))...)
}

// persist copies a part of data to the platter, as far as both reach.
func (n *inode) persist(s span) {
	if to := min(s.to, len(n.data), len(n.durable)); s.from < to {
		copy(n.durable[s.from:to], n.data[s.from:to])
	}
}

func (n *inode) sync() {
	n.durable = resized(n.durable[:min(n.shortest, len(n.durable))], len(n.data))
	for _, s := range n.dirty {
		n.persist(s)
	}
	n.dirty, n.shortest = n.dirty[:0], len(n.data)
}

func (m *FS) resize(n *inode, size int) error {
	hole := min(n.hole, size)
	if growth := int64(size-hole) - n.space(); !n.unlinked {
		if growth > 0 && m.used+growth > m.capacity {
			return syscall.ENOSPC
		}
		m.used += growth
	}
	n.data, n.shortest, n.hole = resized(n.data, size), min(n.shortest, size), hole
	return nil
}

// file is an open handle, or a lock.
type file struct {
	fs             *FS
	node           *inode
	path           string
	process        int
	locked, closed bool
}

func (f *file) do(op Op, run func(*inode) error) error {
	m := f.fs
	m.mu.Lock()
	defer m.mu.Unlock()
	if f.closed || f.process != m.process {
		return pathError(op, f.path, fs.ErrClosed)
	}
	err := m.fault(op, f.path)
	if err == nil {
		err = run(f.node)
	} else if op == OpSync && !errors.Is(err, ErrDead) {
		f.node.dirty = nil // as Linux does, it calls the pages clean and never writes them
	}
	if err != nil {
		return pathError(op, f.path, err)
	}
	return nil
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpRead, func(node *inode) error {
		if offset < 0 {
			return syscall.EINVAL
		}
		n = copy(p, node.data[min(offset, int64(len(node.data))):])
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// WriteAt writes as much as fits.
func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.do(OpWrite, func(node *inode) error {
		if offset < 0 {
			return syscall.EINVAL
		}
		room := int64(len(node.data)) + max(f.fs.capacity-f.fs.used, 0) - offset
		if n = int(max(min(int64(len(p)), room), 0)); n > 0 {
			written := span{int(offset), int(offset) + n}
			if err := f.fs.resize(node, max(written.to, len(node.data))); err != nil {
				return err
			}
			copy(node.data[offset:], p[:n])
			if last := len(node.dirty) - 1; last < 0 || node.dirty[last] != written {
				node.dirty = append(node.dirty, written)
			}
		}
		if n < len(p) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (f *file) Sync() error {
	return f.do(OpSync, func(node *inode) error { node.sync(); return nil })
}

func (f *file) Truncate(size int64) error {
	return f.do(OpTruncate, func(node *inode) error {
		if size < 0 {
			return syscall.EINVAL
		}
		return f.fs.resize(node, int(size))
	})
}

func (f *file) Size() (size int64, err error) {
	err = f.do(OpOpen, func(node *inode) error { size = int64(len(node.data)); return nil })
	return size, err
}

func (f *file) Close() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.closed {
		return pathError("close", f.path, fs.ErrClosed)
	}
	if f.closed = true; f.locked && f.process == f.fs.process {
		delete(f.fs.locks, f.node)
	}
	return nil
}
