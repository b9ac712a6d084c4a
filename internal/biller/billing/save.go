package billing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/lines"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
	"github.com/larchpoint/plimsoll/internal/biller/billing/wide"
	"github.com/larchpoint/plimsoll/internal/biller/spread"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Edition is that of the rules. Edition 1 is release 0.3's. Editions 2 and 4 add rules that bear only on events which
// an earlier release cannot have read. In edition 3, meters begin no stay on any host; what edition 2 charged for
// such a stay is not refunded.
const Edition = 4

// State says where a saved Book is, and holds the little that its pages do not.
type State struct {
	// AsOf is the end of the last slice. To resume, fold every event with that time or a later one.
	AsOf event.Time    `json:"as_of,omitzero"`
	File int64         `json:"file"`
	Runs []history.Run `json:"runs"`
	// Merging is a file that was being written, or 0.
	Merging int64 `json:"merging,omitzero"`
	// Sifting is an earlier saved Book that the merge was reading, or 0.
	Sifting int64 `json:"sifting,omitzero"`
	// Forgetting says which ended lives the Runs may lack.
	Forgetting state.Forgetting `json:"forgetting,omitzero"`
	// DepartedBy is when all the names had left memory that the File does not list as having left. It is Unset if no list was kept.
	DepartedBy event.Time `json:"departed_by,omitzero"`
	// Ledger is the file of the open window's further sizes, meters and lines, or 0 if it has none.
	Ledger int64 `json:"ledger,omitzero"`
	// Entries is the file of the open window's unresolved entries and listings that had left memory, or 0.
	Entries int64 `json:"entries,omitzero"`
	// SetsGiven has the rules.SetBits that any event so far has given with a set that is not empty.
	SetsGiven uint8 `json:"sets_given,omitzero"`

	// Since is the start of the first window that can be adjusted.
	Since event.Time `json:"since,omitzero"`
	// Truncated says that retention had dropped events before the Book's first.
	Truncated bool `json:"truncated,omitzero"`
	// SetsDropped says that a cell was at level 2 by then, so those events may have given sizes or dimensions.
	SetsDropped bool `json:"sets_dropped,omitzero"`
	// Edition is that of the rules. A state of release 0.1 or 0.2 has none until it is upgraded.
	Edition int `json:"edition,omitzero"`
	Inheritance

	// Ahead has the tenants that are billed beyond AsOf, and Carried their counts by window. See early.go.
	Ahead   fold.Progress   `json:"ahead,omitzero"`
	Carried map[int64]Carry `json:"carried,omitzero"`
}

// Files lists those that the state needs. It will never need another with a lower number than File.
func (s *State) Files() []int64 {
	files := []int64{s.File}
	for _, file := range [...]int64{s.Ledger, s.Entries, s.Sifting} {
		if file != 0 {
			files = append(files, file)
		}
	}
	for _, run := range s.Runs {
		files = append(files, run.File)
	}
	return files
}

// Snapshot is a Book as it was at one moment. Making one is quick, and it is written while the Book goes on.
type Snapshot struct {
	// State is what Load needs. It is good once Write has returned, and all that was Put before is durable.
	State State

	names     *ident.Names
	sandboxes *state.Snapshot
	totals    *totals         // with no ledger
	ledger    *lines.Snapshot // nil if it is empty
	giveBack  func()          // the numbers of the sets
}

// Snapshot returns one that must be written. An earlier one may still be under way.
func (b *Book) Snapshot() (s *Snapshot, err error) {
	release := b.Guard.Hold()
	err = b.payThrough(b.totals, b.unfinished(), b.AsOf, b.AsOf)
	release()
	if err = errors.Join(err, b.totals.ledger.Err(), b.totals.failure); err != nil {
		return nil, err
	}
	s = &Snapshot{names: b.Names, totals: b.copyOfTotals()}
	var ledger, entries int64
	if len(s.totals.spilled.tapes) > 0 {
		entries = b.store.NewFile()
	}
	if !b.totals.ledger.IsEmpty() {
		ledger = b.store.NewFile()
		if s.ledger, err = b.totals.ledger.Snapshot(); err != nil {
			return nil, err
		}
	}
	defer b.Guard.Hold()()
	b.store.RaiseHorizon(b.AsOf, b.History)
	b.Sifting, b.Forgetting, b.DepartedBy = b.store.Sifting, b.store.Forgetting, b.store.DepartedBy()
	if s.sandboxes, err = b.store.Snapshot(); err != nil {
		return nil, err
	}
	b.File, b.Ledger, b.Entries, b.Runs, b.Merging = s.sandboxes.File, ledger, entries, b.store.Runs, b.store.Merging
	s.State, s.giveBack = b.State, b.Sets.Borrow()
	return s, nil
}

// Write adds the Snapshot to the Book's pages, once, and returns how many bytes that took. It may overlap with
// any of the Book's methods but Discard.
func (s *Snapshot) Write(pool spread.Pool, pages history.Store) (written int64, err error) {
	defer s.giveBack()
	defer s.sandboxes.Close()
	totals := s.totals.append(nil, s.names)
	if s.State.Entries != 0 {
		if written, err = writePile(pages, s.State.Entries, s.totals.spilled); err != nil {
			return 0, err
		}
	}
	if s.totals = nil; s.ledger != nil {
		more, err := s.ledger.Write(pool, pages, s.State.Ledger, s.names)
		if written += more; err != nil {
			return 0, err
		}
	}
	more, err := s.sandboxes.Write(pool, pages, totals)
	return written + more, errors.Join(err, s.names.Sets.Err())
}

// Save makes a Snapshot and writes it.
func (b *Book) Save() (saved State, written int64, err error) {
	s, err := b.Snapshot()
	if err != nil {
		return State{}, 0, err
	}
	written, err = s.Write(b.pool, b.Pages)
	return s.State, written, err
}

// copyOfTotals returns what totals.append needs.
func (b *Book) copyOfTotals() *totals {
	const nanosPerTenant = 20
	t := b.totals
	twin := &totals{Counts: t.Counts, unresolved: maps.Clone(t.unresolved), listed: maps.Clone(t.listed), spilled: t.spilled}
	_ = b.pool.Do(stripes, nanosPerTenant*stripes*len(t.stripes[0].lines), func(_, i int) error {
		twin.stripes[i].lines = slices.Clone(t.stripes[i].lines)
		return nil
	})
	return twin
}

// Load fills a new Book with a saved one.
func (b *Book) Load(saved State) error {
	if saved.Edition > Edition {
		return fmt.Errorf("%w: it was billed by edition %d of the rules, and this release has edition %d", state.ErrBadState, saved.Edition, Edition)
	}
	b.State = saved
	b.Edition = Edition
	b.reached.Store(int64(b.AsOf))
	b.totals.window = (b.AsOf - 1).Window(b.Window)
	b.store.Runs, b.store.Forgetting = saved.Runs, saved.Forgetting
	if b.store.ForgetDepartures(); saved.DepartedBy != event.Unset {
		b.store.RememberDepartures(b.MaxBytes/departuresShare, saved.DepartedBy)
	}
	if saved.Ledger != 0 {
		if err := b.totals.ledger.Load(b.Pages, saved.Ledger, b.Names); err != nil {
			return err
		}
	}
	if saved.Entries != 0 {
		if err := history.SomePages(b.Pages, saved.Entries, 0, history.End, b.loadEntries); err != nil {
			return err
		}
	}
	return b.store.Load(saved.File, b.readTotals)
}

// Replace makes the Book one that another biller has saved at the end of the window that this one has just closed. Neither
// may have a tenant ahead. The Folder goes on as it is.
func (b *Book) Replace(saved State) error {
	defer b.Guard.Hold()()
	b.rates.Clear()
	b.store.Empty()
	return b.Load(saved)
}

func (t *totals) append(dst []byte, names *ident.Names) []byte {
	appendAccount := func(a account) {
		dst = varint.AppendSized(binary.AppendVarint(dst, int64(a.window)), names.Tenants.Value(a.tenant))
	}
	for _, count := range []int64{t.Lapsed, t.Ignored, t.Unsized} {
		dst = binary.AppendVarint(dst, count)
	}
	lines := 0
	for i := range t.stripes {
		lines += len(t.stripes[i].lines)
	}
	dst = binary.AppendUvarint(dst, uint64(lines))
	for i := range t.stripes {
		for _, line := range t.stripes[i].lines {
			dst = line.append(varint.AppendSized(dst, names.Tenants.Value(line.tenant)))
		}
	}
	dst = append(dst, 0, 0) // the counts of the adjustments and the meters that earlier releases kept here, and not in the ledger
	dst = binary.AppendUvarint(dst, uint64(len(t.unresolved)))
	for u := range t.unresolved {
		dst = binary.AppendVarint(dst, int64(u.For))
		for _, text := range []string{string(u.Reason), u.Tenant, u.Sandbox, u.Cell, u.Detail} {
			dst = varint.AppendSized(dst, text)
		}
	}
	if len(t.listed) > 0 {
		dst = binary.AppendUvarint(dst, uint64(len(t.listed)))
	}
	for l, amount := range t.listed {
		appendAccount(l.account)
		dst = binary.AppendVarint(varint.AppendSized(varint.AppendSized(dst, string(l.reason)), l.sandbox), amount)
	}
	return dst
}

func (b *Book) readTotals(r *varint.Reader) {
	t := b.totals
	readAccount := func() account { return account{event.Time(r.Int()), b.TenantNumber(ident.Borrow(r.Sized()))} }
	clerk := lines.Clerk{Ledger: t.ledger}
	t.Counts = Counts{Lapsed: r.Int(), Ignored: r.Int(), Unsized: r.Int()}
	for range r.UpTo(r.Len()) {
		tenant := b.TenantNumber(ident.Borrow(r.Sized()))
		t.add(tenant, new(readUsage(r)))
	}
	for range r.UpTo(r.Len()) {
		a := readAccount()
		t.adjust(&clerk, a, new(readUsage(r)))
	}
	for range r.UpTo(r.Len()) {
		a := readAccount()
		for range r.UpTo(r.Len()) {
			name := r.Sized()
			sum := wide.Read(r)
			addMeter(&clerk, (b.AsOf - 1).Window(b.Window), a, "", ident.Borrow(name), sum)
		}
	}
	clerk.Flush()
	for range r.UpTo(r.Len()) {
		text := func() string { return string(r.Sized()) }
		t.unresolved[Unresolved{For: event.Time(r.Int()), Reason: Reason(text()), Tenant: text(), Sandbox: text(), Cell: text(), Detail: text()}] = true
	}
	if r.Len() == 0 {
		return
	}
	for range r.UpTo(r.Len()) {
		l := listing{readAccount(), Reason(r.Sized()), string(r.Sized())}
		t.listed[l] += r.Int()
	}
}

func (u *Usage) append(dst []byte) []byte {
	dst = u.Running.Append(binary.AppendUvarint(dst, u.Events))
	for i := range u.Sized {
		dst = u.Sized[i].Append(dst)
	}
	return dst
}

func readUsage(r *varint.Reader) (u Usage) {
	u.Events = r.Uint()
	u.Running = wide.Read(r)
	for d := range u.Sized {
		u.Sized[d] = wide.Read(r)
	}
	return u
}
