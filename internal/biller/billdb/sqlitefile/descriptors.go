package sqlitefile

import (
	"os"
	"sync"
)

// descriptors has this process's own descriptors of database files. Closing any descriptor of a file ends
// all the locks that SQLite holds on that file in the process. So the Files of a database share one, and the last closes it.
var descriptors = sharedDescriptors{users: map[*os.File]int{}}

type sharedDescriptors struct {
	mu    sync.Mutex
	users map[*os.File]int
}

// open returns a descriptor for reading, which the caller must release.
func (d *sharedDescriptors) open(path string) (*os.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	wanted, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	for file := range d.users {
		if opened, err := file.Stat(); err == nil && os.SameFile(opened, wanted) {
			d.users[file]++
			return file, nil
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	d.users[file] = 1
	return file, nil
}

func (d *sharedDescriptors) release(file *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.users[file]--
	if d.users[file] > 0 {
		return nil
	}
	delete(d.users, file)
	return file.Close()
}
