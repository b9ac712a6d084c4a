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
//	record  tenant text | name text | key (16), if the name is empty | steps text
//	steps   any number of: host | step
//	host    0 if it is that of the step before, or else one more than its cell | name text
//
// rules.Step.Append gives the form of a step. After a host of 0 its base is the step before, and
// otherwise the zero step. So two lists of steps can be joined as they are.

// ErrBadState marks saved state that is damaged, missing, or of an unknown version.
var ErrBadState = history.ErrBadState

var errMalformed = fmt.Errorf("%w: a sandbox is malformed", ErrBadState)

// record is the decoded form.
type record struct {
	key          key
	tenant, name string
	steps        []rules.Step
}

// archived has the flags of the steps that must not be archived.
const archived = rules.StandIn | rules.Archived

func appendRecord(dst []byte, k *key, tenant, name string, steps []byte) []byte {
	dst = varint.AppendSized(varint.AppendSized(dst, tenant), name)
	if name == "" {
		dst = append(dst, k[:]...)
	}
	return varint.AppendSized(dst, steps)
}

// encodeSteps appends those of the steps that have none of the flags in skip.
func (b *Book) encodeSteps(dst []byte, steps []rules.Step, skip rules.Flags) []byte {
	var before *rules.Step
	for i := range steps {
		switch s := &steps[i]; {
		case s.Flags&skip != 0:
			continue
		case before != nil && before.Host == s.Host:
			dst = s.Append(append(dst, 0), before)
		default:
			host := b.hosts.value(s.Host)
			dst = s.Append(varint.AppendSized(binary.AppendUvarint(dst, uint64(host.Cell)+1), host.Name), &rules.Step{})
		}
		before = &steps[i]
	}
	return dst
}

// decodeSteps appends the steps of a list, and reports whether it is well formed.
func (b *Book) decodeSteps(dst []rules.Step, list []byte) ([]rules.Step, bool) {
	r := varint.NewReader(list)
	for s := (rules.Step{}); r.Len() > 0; dst = append(dst, s) {
		if cell := r.UpTo(b.Cells); cell > 0 {
			s = rules.Step{Host: b.hostNumber(rules.Host{Cell: cell - 1, Name: borrow(r.Sized())})}
		} else {
			r.Check(s.Kind != 0)
		}
		s.Read(&r)
	}
	return dst, r.Done()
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
	var ok bool
	found.steps, ok = b.decodeSteps(nil, r.Sized())
	r.Check(ok)
	return found
}

// retire adds a sandbox's older steps and some more to its shard's records, as it leaves memory.
func (w *worker) retire(sb *sandbox, name string, steps []rules.Step) {
	if sb.open {
		w.shard.abandon(&sb.key)
	}
	w.list = w.book.encodeSteps(append(w.list[:0], sb.older()...), steps, archived)
	w.archiveList(sb, name)
}

// putAway adds to a sandbox's older steps, and archives them if they are many.
func (w *worker) putAway(sb *sandbox, steps []rules.Step) {
	sb.whole = sb.whole && !slices.ContainsFunc(steps, func(s rules.Step) bool { return s.Flags&rules.Archived != 0 })
	w.list = w.book.encodeSteps(append(w.list[:0], sb.older()...), steps, archived)
	if len(w.list) > mostOlderBytes {
		w.archiveList(sb, sb.name())
		w.list, sb.whole = w.list[:0], false
	}
	sb.setText(sb.name(), w.list)
}

// archiveList makes a record of w.list.
func (w *worker) archiveList(sb *sandbox, name string) {
	if len(w.list) == 0 {
		return
	}
	tenant := w.book.tenants.value(sb.tenant)
	locator := sb.key.locator(tenant)
	if w.shard.unnamed {
		locator = sb.key.locator("")
	}
	w.room = appendRecord(w.room[:0], &sb.key, tenant, name, w.list)
	w.framed = history.AppendRecord(w.framed[:0], locator, w.room)
	w.shard.retired.add(w.framed)
}

// hasPast reports whether the archive, or a released biller, may know a name.
func (b *Book) hasPast() bool { return len(b.Runs) > 0 || b.UpgradedCells > 0 }

func (b *Book) retiredBytes() (n int64) {
	for i := range b.shards {
		n += int64(b.shards[i].retired.room)
	}
	return n + int64(b.unnamed.retired.room)
}

// archive writes the shards' records as a run.
func (b *Book) archive() error {
	size := b.retiredBytes()
	if size == 0 {
		return nil
	}
	var lists [][]byte
	for part := range totalsPart {
		retired := &b.shardAt(part).retired
		lists = append(lists, retired.chunks()...)
		defer retired.release()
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
