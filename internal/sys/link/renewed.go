package link

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// Renewed is what the renewer of a TLS directory shares with every Net of its process that uses that directory.
type Renewed struct {
	unsaved atomic.Pointer[map[string][]byte]
	dates   atomic.Pointer[dates]
	refused atomic.Bool
}

// renewedDirs has a *Renewed for each directory that this process renews.
var renewedDirs sync.Map

// Renew says that this process renews the certificate in dir.
func Renew(dir string) *Renewed {
	r := new(Renewed)
	renewedDirs.Store(filepath.Clean(dir), r)
	return r
}

// renewalOf returns one that nobody else sees, if this process does not renew dir.
func renewalOf(dir string) *Renewed {
	if r, ok := renewedDirs.Load(filepath.Clean(dir)); ok {
		return r.(*Renewed)
	}
	return new(Renewed)
}

// Installed notes a new certificate. unsaved has the files, by name, that could not be written. They stand in for
// those in the directory until the next call.
func (r *Renewed) Installed(unsaved map[string][]byte) {
	r.unsaved.Store(&unsaved)
	r.refused.Store(false)
}

// Refused reports whether a server has turned the present certificate away.
func (r *Renewed) Refused() bool { return r.refused.Load() }

// Times returns what the time may be: that of the wall clock, and any other that the process has kept.
func (r *Renewed) Times() []time.Time {
	times := []time.Time{time.Now()}
	if d := r.dates.Load(); d != nil {
		if kept, differs := d.other(); differs {
			times = append(times, kept)
		}
	}
	return times
}
