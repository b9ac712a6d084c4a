package disk

import (
	"errors"
	"syscall"
	"time"
)

const descriptorPoll = 20 * time.Millisecond

// NoDescriptor reports whether a call failed because the process or the machine has too many files
// open. Such a call has changed nothing, and says nothing about the disk.
func NoDescriptor(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// Patient is an FS whose calls wait for a descriptor, so that a shortage looks like a slow disk.
type Patient struct {
	FS
	Stop    <-chan struct{} // closed to end the waiting
	Waiting func(error)     // told once of each call that has to wait
}

func await[T any](p Patient, call func() (T, error)) (T, error) {
	result, err := call()
	if NoDescriptor(err) {
		p.Waiting(err)
	}
	for NoDescriptor(err) {
		select {
		case <-p.Stop:
			return result, err
		case <-time.After(descriptorPoll):
			result, err = call()
		}
	}
	return result, err
}

// Create implements FS.
func (p Patient) Create(path string) (File, error) {
	return await(p, func() (File, error) { return p.FS.Create(path) })
}

// Open implements FS.
func (p Patient) Open(path string) (File, error) {
	return await(p, func() (File, error) { return p.FS.Open(path) })
}

// List implements FS.
func (p Patient) List(dir string) ([]string, error) {
	return await(p, func() ([]string, error) { return p.FS.List(dir) })
}

// SyncDir implements FS.
func (p Patient) SyncDir(dir string) error {
	_, err := await(p, func() (struct{}, error) { return struct{}{}, p.FS.SyncDir(dir) })
	return err
}
