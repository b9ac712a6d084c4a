package disk

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
)

// Pinned is an open file that can get its name back. Writes to a file that has been deleted or
// replaced go on succeeding, and are gone once it is closed.
type Pinned struct {
	fs   FS
	path string

	mu       sync.RWMutex // write-locked to replace file
	file     File
	identity string // of the file that path named durably; empty if that is not known
}

// Pin takes over a file that has just been opened at path.
func Pin(files FS, path string, file File) *Pinned {
	identity, _ := files.Identity(path) // without one, Restore takes the name for lost
	return &Pinned{fs: files, path: path, file: file, identity: identity}
}

// Restore reports whether the file has lost its name, and if so saves its content under that name
// again, durably. After an error it can be repeated.
func (p *Pinned) Restore() (lost bool, err error) {
	p.mu.RLock()
	lost, err = p.lost()
	p.mu.RUnlock()
	if !lost {
		return false, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return true, p.saveAgain()
}

func (p *Pinned) lost() (bool, error) {
	identity, err := p.fs.Identity(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	return err == nil && identity != p.identity, err
}

func (p *Pinned) saveAgain() error {
	size, err := p.file.Size()
	if err != nil {
		return err
	}
	temp := p.path + ".tmp"
	fresh, err := p.fs.Create(temp)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(fresh, 0), io.NewSectionReader(p.file, 0, size))
	if err == nil {
		err = fresh.Sync()
	}
	if err == nil {
		err = p.fs.Rename(temp, p.path)
	}
	if err != nil {
		return errors.Join(err, fresh.Close(), p.fs.Remove(temp))
	}
	_ = p.file.Close() // all that it held has been copied
	p.file, p.identity = fresh, ""
	if err := p.fs.SyncDir(filepath.Dir(p.path)); err != nil {
		return err
	}
	p.identity, err = p.fs.Identity(p.path)
	return err
}

// ReadAt implements File.
func (p *Pinned) ReadAt(b []byte, offset int64) (int, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.file.ReadAt(b, offset)
}

// WriteAt implements File.
func (p *Pinned) WriteAt(b []byte, offset int64) (int, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.file.WriteAt(b, offset)
}

// Sync implements File.
func (p *Pinned) Sync() error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.file.Sync()
}

// Truncate implements File.
func (p *Pinned) Truncate(size int64) error {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.file.Truncate(size)
}

// Size implements File.
func (p *Pinned) Size() (int64, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.file.Size()
}

// Close implements File. A nil Pinned has nothing to close.
func (p *Pinned) Close() error {
	if p == nil {
		return nil
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.file.Close()
}
