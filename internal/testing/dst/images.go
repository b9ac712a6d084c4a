package dst

import (
	"bytes"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

const witnessDir = "/witness"

// hostMounts keeps a host's witness off the journal's disk.
type hostMounts struct {
	*memdisk.FS
	witnesses *memdisk.FS
}

func (m hostMounts) of(path string) *memdisk.FS {
	if strings.HasPrefix(path, witnessDir) {
		return m.witnesses
	}
	return m.FS
}

func (m hostMounts) MkdirAll(dir string) error             { return m.of(dir).MkdirAll(dir) }
func (m hostMounts) Create(path string) (disk.File, error) { return m.of(path).Create(path) }
func (m hostMounts) Open(path string) (disk.File, error)   { return m.of(path).Open(path) }
func (m hostMounts) Identity(path string) (string, error)  { return m.of(path).Identity(path) }

// restoreInPlace puts a backup of the journal's directory back, on a machine that keeps its witness.
func (h *host) restoreInPlace() {
	backup, saved := h.disk.Clone(), slices.Clone(h.saved)
	h.id.backedUp = true
	backup.Crash()
	backup.SetCapacity(memdisk.DefaultCapacity)
	if h.oneIn(2) { // so that only the witness can tell
		h.isolateFor(2 * h.while())
	}
	h.after(h.while(), func() {
		if h.stormy && !h.off {
			h.tell("%s is restored in place", h.name)
			h.id.copied = true
			h.destroy()
			restored := h.addHost(h.id, backup)
			restored.saved, restored.witnesses = saved, h.witnesses
			h.id.replaced[restored] = h
			h.reached["journal restored in place"]++
		}
	})
}

// leaveWitness accounts for an image that goes to another machine before its journal has heard from
// the witness that it was restored in place.
func (h *host) leaveWitness(image *memdisk.FS) {
	j := inspect(image)
	if j == nil || j.State().Enrolment.Shared != nil {
		return
	}
	for old := h.id.replaced[h]; old != nil; old = h.id.replaced[old] {
		if own := inspect(old.disk); own != nil && sharesEpoch(j, own) && !h.outran(j, own) {
			old.excuse()
		}
	}
}

func (h *host) excuse() {
	for _, f := range h.saved {
		f.twinned = true
	}
}

// wasRetiredByACopy reports whether a disk that is being destroyed has gone on under an epoch that
// another copy retired or closed, without having reached the store since.
func (h *host) wasRetiredByACopy() bool {
	own := inspect(h.disk)
	if own == nil {
		return false
	}
	p := h.check.current.find(own.Producer())
	return p != nil && (p.left || p.closed) && p.loss == nil && p.runs.Tip() != own.State().Enrolment.Runs.Tip()
}

// hasTwin reports whether a block-level image can own the epoch of a disk that is being destroyed, or
// already has, without the store having told the two apart.
func (h *host) hasTwin() bool {
	own := inspect(h.disk)
	if own == nil {
		return false
	}
	if p := h.check.current.find(own.Producer()); p != nil && p.loss == nil && !own.State().Enrolment.Runs.Has(p.runs.Tip()) {
		return true // one has taken the epoch, and this disk has not reached the store since
	}
	images := slices.Clone(h.id.images)
	for _, other := range h.present() {
		if other != h && other.id == h.id {
			images = append(images, other.disk)
		}
	}
	return slices.ContainsFunc(images, func(image *memdisk.FS) bool {
		j := inspect(image)
		return sharesEpoch(j, own) && !h.outran(j, own)
	})
}

// inspect returns nil for a disk with no journal.
func inspect(files *memdisk.FS) *journal.Journal {
	j, _ := journal.Inspect(files.Clone(), journalDir)
	return j
}

func sharesEpoch(image, own *journal.Journal) bool {
	if image == nil {
		return false
	}
	state, id := image.State(), own.State().Enrolment.JournalID
	return bytes.Equal(state.Enrolment.JournalID, id) || state.Next != nil && bytes.Equal(state.Next.JournalID, id)
}

// outran reports whether the host has reached the store since about when an image was taken: the
// store has a run, an event or a bound that the image cannot have sent.
func (h *host) outran(image, own *journal.Journal) bool {
	p := h.check.current.find(own.Producer())
	if p == nil || p.left { // a disk that had heard of its leaving would have sealed, or have another epoch
		return false
	}
	enrolment := image.State().Enrolment
	if image.Producer() != own.Producer() && image.State().Next != nil {
		enrolment = *image.State().Next
	}
	if !enrolment.Runs.Has(p.runs.Tip()) || enrolment.Shared != nil {
		return true
	}
	if own.State().Enrolment.Runs.Tip() != p.runs.Tip() && enrolment.Runs.Tip() == p.runs.Tip() {
		return false // what the store has is the image's own
	}
	if image.Producer() != own.Producer() { // it has yet to begin the epoch
		return p.seq > own.State().Carried || p.bound > max(image.Ceiling(), own.State().EnrolFloor)
	}
	return p.seq > image.Saved().Seq || image.Verified().Life != 0 && p.bound > max(image.Ceiling(), image.State().EnrolFloor)
}
