package memdisk

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
)

// Op is a kind of operation.
type Op string

// The operations. OpOpen also stands for List, Identity and Size, and OpCreate for MkdirAll and Lock.
const (
	OpOpen     Op = "open"
	OpRead     Op = "read"
	OpCreate   Op = "create"
	OpWrite    Op = "write"
	OpTruncate Op = "truncate"
	OpSync     Op = "sync"
	OpSyncDir  Op = "syncdir"
	OpRemove   Op = "remove"
	OpRename   Op = "rename"
)

// sectorBytes is the unit in which a power cut keeps or loses data.
const sectorBytes = 512

// ErrDead is the result of every call from the moment set by DieAfter until Crash or Kill.
var ErrDead = errors.New("the process is dead")

// Hook is called before each operation, and an error from it takes the operation's place. A sync
// that fails this way loses the file's unsynced writes for good, though they can still be read
// until the next Crash. A hook must not call the FS.
type Hook func(op Op, path string) error

// SetHook replaces the hook. Nil removes it.
func (m *FS) SetHook(hook Hook) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// FailSyncs makes every sync of a file fail until the hook is replaced.
func (m *FS) FailSyncs() {
	m.SetHook(func(op Op, _ string) error {
		if op == OpSync {
			return syscall.EIO
		}
		return nil
	})
}

// DieAfter lets n more operations change the disk. Counting n up from 0 tries every crash point.
func (m *FS) DieAfter(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dying, m.opsLeft = true, n
}

// Dead reports whether DieAfter has stopped an operation.
func (m *FS) Dead() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.opsLeft < 0
}

func (m *FS) fault(op Op, path string) error {
	if m.dying && op != OpOpen && op != OpRead {
		m.opsLeft--
	}
	if m.opsLeft < 0 {
		return ErrDead
	} else if m.hook != nil {
		return m.hook(op, path)
	}
	return nil
}

// SetCapacity sets the size of the disk. Below Used, no file can grow.
func (m *FS) SetCapacity(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.capacity = bytes
}

// Used is the total size of the files.
func (m *FS) Used() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used
}

// Paths lists every file, in order.
func (m *FS) Paths() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.names))
}

// Kill ends the process: its handles and locks die, and what it wrote stays, still unsynced.
func (m *FS) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kill()
}

func (m *FS) kill() {
	m.process++
	m.dying, m.opsLeft = false, 0
	clear(m.locks)
}

// Crash cuts the power. Each unsynced name, length and sector survives by chance, so later writes
// can outlive earlier ones and leave holes of zeros.
func (m *FS) Crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crash([]float64{0, 0.5, 0.5, 0.9, 1}[m.rng.IntN(5)])
}

// CrashKeeping is Crash with a given chance of survival. With 0, only what was synced is left.
func (m *FS) CrashKeeping(chance float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.crash(chance)
}

func (m *FS) crash(chance float64) {
	m.kill()
	survives := func() bool { return m.rng.Float64() < chance }
	for _, c := range m.changes {
		if survives() {
			c.apply(m.durable)
		}
	}
	m.changes, m.names, m.used = nil, map[string]*inode{}, 0
	for _, path := range slices.Sorted(maps.Keys(m.durable)) {
		n := m.durable[path]
		if survives() {
			n.durable = n.durable[:min(n.shortest, len(n.durable))]
		}
		if growth := len(n.data) - len(n.durable); growth > 0 && survives() {
			n.durable = resized(n.durable, len(n.data))
		} else if growth > 0 && chance > 0 {
			n.durable = resized(n.durable, len(n.durable)+m.rng.IntN(growth))
		}
		for _, s := range n.dirty {
			for sector := s.from - s.from%sectorBytes; sector < s.to; sector += sectorBytes {
				if survives() {
					n.persist(span{max(sector, s.from), min(sector+sectorBytes, s.to)})
				}
			}
		}
		// A rename that outlived an earlier one can leave two names, which now part ways.
		size := len(n.durable)
		hole := min(n.hole, size)
		if kept := slices.IndexFunc(n.durable[:hole], func(b byte) bool { return b != 0 }); kept >= 0 {
			hole = kept
		}
		n = &inode{identity: n.identity, data: slices.Clone(n.durable), durable: slices.Clone(n.durable), shortest: size, hole: hole}
		m.names[path], m.durable[path] = n, n
		m.used += n.space()
	}
}

// Clone returns a block-level image: its files keep their identity, and what is unsynced here is
// unsynced there. It has no handles, locks or hook.
func (m *FS) Clone() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.clone(m.rng.Uint64())
}

// Snapshot is Clone for a checker: it draws no random number, so looking changes nothing that follows.
func (m *FS) Snapshot() *FS {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.clone(0)
}

func (m *FS) clone(seed uint64) *FS {
	twins := map[*inode]*inode{}
	twin := func(n *inode) *inode {
		if twins[n] == nil {
			t := *n
			t.data, t.durable, t.dirty = slices.Clone(n.data), slices.Clone(n.durable), slices.Clone(n.dirty)
			twins[n] = &t
		}
		return twins[n]
	}
	c := New(seed)
	c.dirs, c.used, c.capacity = maps.Clone(m.dirs), m.used, m.capacity
	for path, n := range m.names {
		c.names[path] = twin(n)
	}
	for path, n := range m.durable {
		c.durable[path] = twin(n)
	}
	for _, change := range m.changes {
		c.changes = append(c.changes, nameChange{change.from, change.to, twin(change.node)})
	}
	return c
}

// Copy returns a synced copy made file by file, as by cp -r, so its files have new identities.
func (m *FS) Copy() *FS {
	c := m.Clone()
	c.changes, c.durable = nil, maps.Clone(c.names)
	for _, path := range c.Paths() {
		n := c.names[path]
		*n = inode{identity: c.rng.Uint64(), data: n.data, durable: slices.Clone(n.data), shortest: len(n.data), hole: n.hole}
	}
	return c
}

// FlipBit damages a random byte of a file and returns its offset, or -1 if it is empty or missing.
func (m *FS) FlipBit(path string) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.names[filepath.Clean(path)]
	if n == nil || len(n.data) == 0 {
		return -1
	}
	offset := m.rng.IntN(len(n.data))
	n.flip(offset, 1<<m.rng.IntN(8))
	return int64(offset)
}

// FlipBitAt damages one byte of a file, which must have it.
func (m *FS) FlipBitAt(path string, offset int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.names[filepath.Clean(path)].flip(int(offset), 1<<m.rng.IntN(8))
}

func (n *inode) flip(offset int, bit byte) {
	n.data[offset] ^= bit
	if offset < len(n.durable) {
		n.durable[offset] ^= bit
	}
}
