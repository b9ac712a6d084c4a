package state

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Only forget.go drops steps. Those of a sandbox that has ended, and the older ones of a sandbox that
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

// ErrMalformed marks a sandbox that cannot be decoded.
var ErrMalformed = fmt.Errorf("%w: a sandbox is malformed", ErrBadState)

// Record is the decoded form.
type Record struct {
	Key          ident.Key
	Tenant, Name string
	Steps        []rules.Step
}

// Unarchivable has the flags of the steps that must not be archived.
const Unarchivable = rules.StandIn | rules.Archived

// AppendRecord encodes a record, given steps from EncodeSteps.
func AppendRecord(dst []byte, k *ident.Key, tenant, name string, steps []byte) []byte {
	dst = varint.AppendSized(varint.AppendSized(dst, tenant), name)
	if name == "" {
		dst = append(dst, k[:]...)
	}
	return varint.AppendSized(dst, steps)
}

// EncodeSteps appends those of the steps that have none of the flags in skip.
func (st *Store) EncodeSteps(dst []byte, steps []rules.Step, skip rules.Flags) []byte {
	var before *rules.Step
	for i := range steps {
		switch s := &steps[i]; {
		case s.Flags&skip != 0:
			continue
		case before != nil && before.Host == s.Host:
			dst = s.Append(append(dst, 0), before, &st.Sets)
		default:
			host := st.Hosts.Value(s.Host)
			dst = s.Append(varint.AppendSized(binary.AppendUvarint(dst, uint64(host.Cell)+1), host.Name), &rules.Step{}, &st.Sets)
		}
		before = &steps[i]
	}
	return dst
}

// DecodeSteps appends the steps of a list, and reports whether it is well formed.
func (st *Store) DecodeSteps(dst []rules.Step, list []byte) ([]rules.Step, bool) {
	r := varint.NewReader(list)
	for s := (rules.Step{}); r.Len() > 0; dst = append(dst, s) {
		if cell := r.UpTo(st.Cells); cell > 0 {
			s = rules.Step{Host: st.HostNumber(rules.Host{Cell: cell - 1, Name: ident.Borrow(r.Sized())})}
		} else {
			r.Check(s.Kind != 0)
		}
		s.Read(&r, &st.Sets)
	}
	return dst, r.Done()
}

// ReadRecord decodes what AppendRecord wrote.
func (st *Store) ReadRecord(body []byte) (Record, error) {
	r := varint.NewReader(body)
	var found Record
	st.decodeRecord(&r, &found)
	if !r.Done() {
		return Record{}, ErrMalformed
	}
	found.Tenant, found.Name = strings.Clone(found.Tenant), strings.Clone(found.Name)
	return found, nil
}

// decodeRecord reuses the memory of found.Steps, and leaves the names in the reader's bytes.
func (st *Store) decodeRecord(r *varint.Reader, found *Record) {
	found.Tenant, found.Name = ident.Borrow(r.Sized()), ident.Borrow(r.Sized())
	if found.Name == "" {
		copy(found.Key[:], r.Take(ident.KeyBytes))
	} else {
		found.Key = ident.KeyOf(found.Tenant, found.Name)
	}
	var ok bool
	found.Steps, ok = st.DecodeSteps(found.Steps[:0], r.Sized())
	r.Check(ok)
}

// RetiredBytes is the memory of the records that wait for the next run of the archive.
func (st *Store) RetiredBytes() (n int64) {
	for i := range st.Shards {
		n += int64(st.Shards[i].Retired.Room)
	}
	return n + int64(st.Unnamed.Retired.Room)
}

// Archive writes the shards' records as a run.
func (st *Store) Archive() error { return st.archive(func(work func() error) error { return work() }) }

// archive is Archive. It has a function run the slow part, which changes no shard.
func (st *Store) archive(write func(work func() error) error) error {
	size := st.RetiredBytes()
	if size == 0 {
		return nil
	}
	var lists [][]byte
	for part := range totalsPart {
		retired := &st.shardAt(part).Retired
		lists = append(lists, retired.Chunks()...)
		defer retired.Release()
	}
	var run history.Run
	err := write(func() (err error) {
		run, err = history.Write(st.Pages, st.NewFile(), lists, func(tasks int, do func(int) error) error {
			return st.Pool.Do(tasks, 5*int(size), func(_, task int) error { return do(task) })
		})
		return err
	})
	st.Runs = append(slices.Clip(st.Runs), run)
	return err
}

// NewFile returns the number for a new file of pages.
func (st *Store) NewFile() int64 {
	st.nextFile++
	return st.nextFile - 1
}

// Merge is the joining of some of the archive's runs.
type Merge struct {
	pages  history.Store
	file   int64
	runs   []history.Run
	merged history.Run
	sieve  *sieve // nil unless the merge forgets
}

// PlanMerge returns a merge that is worth doing, or nil. There is one at a time, until FinishMerge.
// It will reach the Book's Pages through the given store.
func (st *Store) PlanMerge(pages history.Store) *Merge {
	if st.Merging != 0 {
		return nil
	}
	runs, sieve := history.Mergeable(st.Runs), st.planForgetting(pages)
	if sieve != nil {
		runs, st.Sifting = st.Runs, sieve.checkpoint
	}
	if runs == nil {
		return nil
	}
	st.Merging = st.NewFile()
	return &Merge{pages: pages, file: st.Merging, runs: runs, sieve: sieve}
}

// Run does the merge. It may overlap with the Book's methods.
func (m *Merge) Run() (err error) {
	if m.sieve != nil {
		m.merged, err = m.sieve.merge(m.file, m.runs)
		return err
	}
	m.merged, err = history.Merge(m.pages, m.file, m.runs)
	return err
}

// FinishMerge puts the result of a merge that has run in the place of its runs.
func (st *Store) FinishMerge(m *Merge) {
	defer st.Guard.Hold()()
	kept := slices.DeleteFunc(slices.Clone(st.Runs), func(r history.Run) bool { return slices.Contains(m.runs, r) })
	st.Runs = append(kept, m.merged)
	st.Merging, st.Sifting = 0, 0
	if m.sieve != nil {
		st.Forgetting.Done = m.sieve.horizon
		st.Forgetting.Forgot = st.Forgetting.Forgot || m.sieve.forgot
		st.Forgetting.Collected = st.Forgetting.Collected || m.sieve.collected
	}
}
