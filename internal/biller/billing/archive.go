package billing

import (
	"encoding/binary"
	"fmt"
	"slices"
	"unsafe"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// No step is ever forgotten. Those of a sandbox that has ended, and the older ones of a sandbox that
// has many, become a record in the archive. A name's history is the steps of all its records, and
// those in memory. The archive is read only for a sandbox whose bill may depend on its past, so most
// records are written once and never looked at. Numbers are varints, and a text is a length and bytes.
//
//	record  tenant text | name text | key (16), if the name is empty | count | count × (host | step)
//	host    0 if it is that of the step before, or else one more than its cell | name text
//
// rules.Step.Append gives the form of a step. Its base is the place of the step before, or 0.

// ErrBadState marks saved state that is damaged, missing, or of an unknown version.
var ErrBadState = history.ErrBadState

var errMalformed = fmt.Errorf("%w: a sandbox is malformed", ErrBadState)

// record is the decoded form.
type record struct {
	key          key
	tenant, name string
	steps        []rules.Step
}

// appendRecord encodes those of the steps that have none of the flags in skip.
func (b *Book) appendRecord(dst []byte, r *record, skip rules.Flags) []byte {
	dst = varint.AppendSized(varint.AppendSized(dst, r.tenant), r.name)
	if r.name == "" {
		dst = append(dst, r.key[:]...)
	}
	dst = binary.AppendUvarint(dst, uint64(countSteps(r.steps, skip)))
	var before *rules.Step
	for i := range r.steps {
		s := &r.steps[i]
		if s.Flags&skip != 0 {
			continue
		}
		if before != nil && before.Host == s.Host {
			dst = append(dst, 0)
		} else {
			host := b.hosts.value(s.Host)
			dst = varint.AppendSized(binary.AppendUvarint(dst, uint64(host.Cell)+1), host.Name)
		}
		if before == nil {
			dst = s.Append(dst, 0)
		} else {
			dst = s.Append(dst, before.Place)
		}
		before = s
	}
	return dst
}

func countSteps(steps []rules.Step, skip rules.Flags) (n int) {
	for i := range steps {
		if steps[i].Flags&skip == 0 {
			n++
		}
	}
	return n
}

// borrow returns bytes as a string that is valid only as long as they are.
func borrow(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

func (b *Book) readRecord(body []byte) (record, error) {
	r := varint.NewReader(body)
	found := b.decodeRecord(&r)
	if !r.Done() {
		return record{}, errMalformed
	}
	return found, nil
}

func (b *Book) decodeRecord(r *varint.Reader) (found record) {
	found.tenant, found.name = string(r.Sized()), string(r.Sized())
	if found.name == "" {
		copy(found.key[:], r.Take(keyBytes))
	} else {
		found.key = keyOf(found.tenant, found.name)
	}
	found.steps = make([]rules.Step, r.UpTo(r.Len()))
	var before rules.Step
	for i := range found.steps {
		s := &found.steps[i]
		s.Host = before.Host
		if cell := r.UpTo(b.Cells); cell > 0 {
			s.Host = b.hostNumber(rules.Host{Cell: cell - 1, Name: borrow(r.Sized())})
		} else {
			r.Check(i > 0)
		}
		s.Read(r, before.Place)
		before = *s
	}
	return found
}

// retire adds those of a sandbox's steps that the archive lacks to its shard's records.
func (w *worker) retire(sb *sandbox, steps []rules.Step, name string) {
	const known = rules.StandIn | rules.Archived
	if sb.open {
		w.shard.abandon(&sb.key)
	}
	if countSteps(steps, known) == 0 {
		return
	}
	r := record{sb.key, w.book.tenants.value(sb.tenant), name, steps}
	locator := sb.key.locator(r.tenant)
	if w.shard.unnamed {
		locator = sb.key.locator("")
	}
	w.room = w.book.appendRecord(w.room[:0], &r, known)
	w.shard.retired = history.AppendRecord(w.shard.retired, locator, w.room)
}

// hasPast reports whether the archive, or a released biller, may know a name.
func (b *Book) hasPast() bool { return len(b.Runs) > 0 || b.UpgradedCells > 0 }

func (b *Book) retiredBytes() (n int64) {
	for i := range b.shards {
		n += int64(len(b.shards[i].retired))
	}
	return n + int64(len(b.unnamed.retired))
}

// archive writes the shards' records as a run.
func (b *Book) archive() error {
	size := b.retiredBytes()
	if size == 0 {
		return nil
	}
	lists := [][]byte{b.unnamed.retired}
	b.unnamed.retired = nil
	for i := range b.shards {
		lists = append(lists, b.shards[i].retired)
		b.shards[i].retired = nil
	}
	run, err := history.Write(b.Pages, b.newFile(), lists, func(tasks int, do func(int) error) error {
		return b.spread(tasks, 5*int(size), func(_, task int) error { return do(task) })
	})
	b.Runs = append(slices.Clip(b.Runs), run)
	return err
}

func (b *Book) newFile() int64 {
	b.nextFile++
	return b.nextFile - 1
}

// Merge is the joining of some of the archive's runs.
type Merge struct {
	pages  history.Store
	file   int64
	runs   []history.Run
	merged history.Run
}

// PlanMerge returns a merge that is worth doing, or nil. There is one at a time, until FinishMerge.
// It will reach the Book's Pages through the given store.
func (b *Book) PlanMerge(pages history.Store) *Merge {
	runs := history.Mergeable(b.Runs)
	if runs == nil || b.merging != 0 {
		return nil
	}
	b.merging = b.newFile()
	return &Merge{pages: pages, file: b.merging, runs: runs}
}

// Run does the merge. It may overlap with the Book's methods.
func (m *Merge) Run() (err error) {
	m.merged, err = history.Merge(m.pages, m.file, m.runs)
	return err
}

// FinishMerge puts the result of a merge that has run in the place of its runs.
func (b *Book) FinishMerge(m *Merge) {
	kept := slices.DeleteFunc(slices.Clone(b.Runs), func(r history.Run) bool { return slices.Contains(m.runs, r) })
	b.Runs = append(kept, m.merged)
	b.merging = 0
}
