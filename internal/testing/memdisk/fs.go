// Package memdisk is an in-memory disk.FS that loses power, fills up and rots on demand.
// The same seed and the same calls give the same result.
package memdisk

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// DefaultCapacity is the size of a new disk.
const DefaultCapacity = 1 << 40

// FS is one machine's disk, with its page cache. Calls may overlap.
type FS struct {
	mu       sync.Mutex
	rng      *rand.Rand
	dirs     map[string]bool
	names    map[string]*inode // as programs see them
	durable  map[string]*inode // as of each directory's last sync
	changes  []nameChange      // what lies between the two, in order
	locks    map[*inode]bool
	process  int // counts crashes and kills; a handle dies with its process
	used     int64
	capacity int64
	hook     Hook
	dying    bool
	opsLeft  int
}

var _ disk.FS = (*FS)(nil)

// nameChange is a creation (no from), a removal (no to) or a rename.
type nameChange struct {
	from, to string
	node     *inode
}

func (c nameChange) apply(names map[string]*inode) {
	if names[c.from] == c.node {
		delete(names, c.from)
	}
	if c.to != "" {
		names[c.to] = c.node
	}
}

// New returns an empty disk.
func New(seed uint64) *FS {
	return &FS{
		rng: rand.New(rand.NewPCG(seed, 0)), capacity: DefaultCapacity,
		dirs:  map[string]bool{".": true, "/": true},
		names: map[string]*inode{}, durable: map[string]*inode{}, locks: map[*inode]bool{},
	}
}

func pathError(op Op, path string, err error) error {
	return &fs.PathError{Op: string(op), Path: path, Err: err}
}

// do runs one operation under the lock, unless a fault stops it.
func (m *FS) do(op Op, path string, run func(path string) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	path = filepath.Clean(path)
	err := m.fault(op, path)
	if err == nil {
		err = run(path)
	}
	if err != nil {
		return pathError(op, path, err)
	}
	return nil
}

func (m *FS) change(c nameChange) {
	gone := m.names[c.to]
	if c.to == "" {
		gone = c.node
	}
	if gone != nil {
		m.used -= gone.space()
		gone.unlinked = true
	}
	c.apply(m.names)
	m.changes = append(m.changes, c)
}

// ensure returns the file at path, creating it if need be.
func (m *FS) ensure(path string) (*inode, error) {
	switch {
	case !m.dirs[filepath.Dir(path)]:
		return nil, syscall.ENOENT
	case m.dirs[path]:
		return nil, syscall.EISDIR
	case m.names[path] == nil:
		m.change(nameChange{to: path, node: &inode{identity: m.rng.Uint64()}})
	}
	return m.names[path], nil
}

// Create implements disk.FS. Like O_TRUNC, it keeps an existing file's identity.
func (m *FS) Create(path string) (f disk.File, err error) {
	err = m.do(OpCreate, path, func(path string) error {
		node, err := m.ensure(path)
		if err != nil {
			return err
		}
		f = &file{fs: m, node: node, path: path, process: m.process}
		return m.resize(node, 0)
	})
	return f, err
}

// existing runs an operation on a file that must exist.
func (m *FS) existing(op Op, path string, run func(path string, node *inode) error) error {
	return m.do(op, path, func(path string) error {
		if m.names[path] == nil {
			return syscall.ENOENT
		}
		return run(path, m.names[path])
	})
}

// Open implements disk.FS.
func (m *FS) Open(path string) (f disk.File, err error) {
	err = m.existing(OpOpen, path, func(path string, node *inode) error {
		f = &file{fs: m, node: node, path: path, process: m.process}
		return nil
	})
	return f, err
}

// Remove implements disk.FS, for files.
func (m *FS) Remove(path string) error {
	return m.existing(OpRemove, path, func(path string, node *inode) error {
		m.change(nameChange{from: path, node: node})
		return nil
	})
}

// Rename implements disk.FS, for files. It is durable once the new name's directory is synced.
func (m *FS) Rename(from, to string) error {
	return m.existing(OpRename, from, func(from string, node *inode) error {
		if to = filepath.Clean(to); !m.dirs[filepath.Dir(to)] {
			return syscall.ENOENT
		} else if to != from {
			m.change(nameChange{from, to, node})
		}
		return nil
	})
}

// Discard implements disk.FS.
func (m *FS) Discard(path string, bytes int64) error {
	return m.existing(OpTruncate, path, func(_ string, node *inode) error {
		hole := max(min(int(bytes), len(node.data)), node.hole)
		clear(node.data[:hole])
		m.used -= int64(hole - node.hole)
		node.hole, node.dirty = hole, append(node.dirty, span{0, hole})
		return nil
	})
}

// List implements disk.FS.
func (m *FS) List(dir string) (names []string, err error) {
	err = m.do(OpOpen, dir, func(dir string) error {
		if !m.dirs[dir] {
			return syscall.ENOENT
		}
		for _, path := range slices.AppendSeq(slices.Collect(maps.Keys(m.names)), maps.Keys(m.dirs)) {
			if path != dir && filepath.Dir(path) == dir {
				names = append(names, filepath.Base(path))
			}
		}
		return nil
	})
	slices.Sort(names)
	return names, err
}

// MkdirAll implements disk.FS.
func (m *FS) MkdirAll(dir string) error {
	return m.do(OpCreate, dir, func(dir string) error {
		for ; !m.dirs[dir]; dir = filepath.Dir(dir) {
			m.dirs[dir] = true
		}
		return nil
	})
}

// SyncDir implements disk.FS.
func (m *FS) SyncDir(dir string) error {
	return m.do(OpSyncDir, dir, func(dir string) error {
		if !m.dirs[dir] {
			return syscall.ENOENT
		}
		m.changes = slices.DeleteFunc(m.changes, func(c nameChange) bool {
			path := c.to
			if path == "" {
				path = c.from
			}
			if filepath.Dir(path) != dir {
				return false
			}
			c.apply(m.durable)
			return true
		})
		return nil
	})
}

// Lock implements disk.FS. Crash and Kill release every lock.
func (m *FS) Lock(path string) (lock io.Closer, err error) {
	err = m.do(OpCreate, path, func(path string) error {
		node, err := m.ensure(path)
		if err != nil {
			return err
		} else if m.locks[node] {
			return disk.ErrLocked
		}
		m.locks[node] = true
		lock = &file{fs: m, node: node, path: path, process: m.process, locked: true}
		return nil
	})
	return lock, err
}

// Identity implements disk.FS.
func (m *FS) Identity(path string) (identity string, err error) {
	err = m.existing(OpOpen, path, func(_ string, node *inode) error {
		identity = strconv.FormatUint(node.identity, 16)
		return nil
	})
	return identity, err
}

// Free implements disk.FS. Only the content of files takes space.
func (m *FS) Free(string) (int64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.capacity-m.used, 0), nil
}

// Uncache implements disk.FS, and does nothing.
func (*FS) Uncache(string) {}
