package link

import (
	"crypto/x509"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/event"
)

// dates is what a process checks its peers' certificates by. A wall clock can step, and a time that was
// kept can miss a pause of the machine. Neither may cut a process off from the peers that would tell it
// which is right, so a certificate is in date if either says so.
type dates struct {
	began time.Time    // only for its monotonic reading
	kept  atomic.Int64 // the kept time at that moment, or 0
}

// NoteTime gives the time that the process has kept, beside its wall clock.
func (n *Net) NoteTime(kept event.Time) {
	n.dates.kept.Store(int64(kept.Add(-time.Since(n.dates.began))))
	if n.keys != nil {
		renewalOf(n.keys.dir).dates.Store(n.dates)
	}
}

// other returns the kept time, if it is far from the wall clock.
func (d *dates) other() (kept time.Time, differs bool) {
	const near = time.Minute
	then := d.kept.Load()
	kept = time.UnixMicro(then).Add(time.Since(d.began))
	return kept, then != 0 && time.Until(kept).Abs() > near
}

// verify is verifyChain at either time. Its error is the wall clock's.
func (d *dates) verify(chain []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	paths, err := verifyChain(chain, roots, time.Now(), usage)
	if kept, differs := d.other(); err != nil && differs {
		if paths, err := verifyChain(chain, roots, kept, usage); err == nil {
			return paths, nil
		}
	}
	return paths, err
}
