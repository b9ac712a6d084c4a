package billing

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// A saved Book is a file of pages, each with some whole parts. Numbers are varints, a text is a
// length and bytes, and archive.go gives the form of a record.
//
//	part        number | text: a shard, numbered from 0; then the unnamed shard; then the totals
//	shard       Bloom filter text | count | count × (whole + 2 × claimed | horizon | due | older steps text | record)
//	totals      3 × count | count | count × (tenant text | usage) | count | count × (account | usage) |
//	            count | count × (account | count | count × (name text | sum)) | count | count × unresolved |
//	            [count | count × (account | reason text | sandbox text | amount)]
//	account     window | tenant text
//	usage       events | 3 × sum, each as three words
//	unresolved  window | 5 × text
const (
	unnamedPart = shards + iota
	totalsPart
	parts
)

// State says where a saved Book is, and holds the little that its pages do not.
type State struct {
	// AsOf is the end of the last slice. To resume, fold every event with that time or a later one.
	AsOf event.Time    `json:"as_of,omitzero"`
	File int64         `json:"file"`
	Runs []history.Run `json:"runs"`
	// Merging is a file that was being written, or 0.
	Merging int64 `json:"merging,omitzero"`

	// Since is the start of the first window that can be adjusted.
	Since event.Time `json:"since,omitzero"`
	// Truncated says that retention had dropped events before the Book's first.
	Truncated bool `json:"truncated,omitzero"`
	// UpgradedCells is how many cells a released biller left sandboxes for. See upgrade.go.
	UpgradedCells int `json:"upgraded_cells,omitzero"`
	// Rebuilt says that the cells' logs have been read again for those, and Unjoined that a window has yet
	// to record that some were not in them. See rebuild.go.
	Rebuilt  bool `json:"rebuilt,omitzero"`
	Unjoined bool `json:"unjoined,omitzero"`
	// Disjoint says that release 0.2 has closed windows without saving what it made of those sandboxes.
	Disjoint bool `json:"disjoint,omitzero"`
	// Edition is that of the rules, and FormerUntil the time up to which those before it hold, if they do. See revise.go.
	Edition     int        `json:"edition,omitzero"`
	FormerUntil event.Time `json:"former_until,omitzero"`

	// Ahead has the tenants that are billed beyond AsOf, and Carried their counts by window. See early.go.
	Ahead   Progress        `json:"ahead,omitzero"`
	Carried map[int64]Carry `json:"carried,omitzero"`
}

// Files lists those that the state needs. It will never need another with a lower number than File.
func (s *State) Files() []int64 {
	files := []int64{s.File}
	for _, run := range s.Runs {
		files = append(files, run.File)
	}
	return files
}

// Save writes the Book to its Pages, and returns what Load needs and how many bytes it wrote. The
// State is good once all that was Put before it is durable.
func (b *Book) Save() (state State, written int64, err error) {
	const bytesPerPage = 8 << 10 * typicalSavedBytes
	if err := b.archive(); err != nil {
		return state, 0, err
	}
	b.File, b.Merging = b.newFile(), b.merging
	var bounds []int // the last part of each page
	bytes := 0
	for part := range totalsPart {
		if bytes += b.shardAt(part).savedBytes(); bytes >= bytesPerPage {
			bounds = append(bounds, part)
			bytes = 0
		}
	}
	bounds = append(bounds, totalsPart)
	// A few pages at a time, so that they need little memory.
	for at := 0; at < len(bounds); at += b.Workers {
		pages := make([]history.Page, min(b.Workers, len(bounds)-at))
		err := b.spreadOver(b.Workers, len(pages), func(_, i int) (err error) {
			first := 0
			if at+i > 0 {
				first = bounds[at+i-1] + 1
			}
			pages[i], err = b.page(first, bounds[at+i])
			return err
		})
		if err != nil {
			return state, 0, err
		}
		for _, page := range pages {
			written += int64(len(page.Data))
		}
		if err := b.Pages.Put(pages); err != nil {
			return state, 0, err
		}
	}
	b.measure()
	return b.State, written, nil
}

// typicalSavedBytes is about what a sandbox with a short name takes in a page.
const typicalSavedBytes = 160

// savedBytes is about what a shard does.
func (sh *shard) savedBytes() int {
	return typicalSavedBytes*(len(sh.sandboxes)+sh.stowed.count) + int(sh.longNames+sh.stowed.longNames)
}

func (b *Book) shardAt(part int) *shard {
	if part == unnamedPart {
		return &b.unnamed
	}
	return &b.shards[part]
}

// page encodes some consecutive parts.
func (b *Book) page(first, last int) (history.Page, error) {
	var content, room []byte
	for part := first; part <= last; part++ {
		if part == totalsPart {
			room = b.appendTotals(room[:0])
		} else if sh := b.shardAt(part); sh.stowed.count > 0 {
			twin := sh.clone()
			if err := b.fetch(twin); err != nil {
				return history.Page{}, err
			}
			room = b.appendShard(room[:0], twin)
		} else if len(sh.sandboxes) > 0 || sh.abandoned != nil {
			room = b.appendShard(room[:0], sh)
		} else {
			continue
		}
		content = varint.AppendSized(binary.AppendUvarint(content, uint64(part)), room)
	}
	if last == totalsPart {
		return history.NewPage(b.File, int64(first), history.End, content), nil
	}
	return history.NewPage(b.File, int64(first), int64(last), content), nil
}

func (b *Book) appendShard(dst []byte, sh *shard) []byte {
	var steps []rules.Step
	var list []byte
	dst = slices.Grow(dst, sh.savedBytes())
	if sh.abandoned == nil {
		dst = append(dst, 0)
	} else {
		dst = varint.AppendSized(dst, sh.abandoned[:])
	}
	dst = binary.AppendUvarint(dst, uint64(len(sh.sandboxes)))
	for i := range sh.sandboxes {
		sb := &sh.sandboxes[i]
		dst = append(dst, bit(sb.whole)|bit(sb.claimed)<<1)
		dst = binary.AppendUvarint(dst, uint64(sb.horizon))
		dst = binary.AppendUvarint(dst, uint64(sb.due))
		dst = varint.AppendSized(dst, sb.older())
		steps = sb.appendSteps(steps[:0])
		list = b.encodeSteps(list[:0], steps, 0)
		dst = appendRecord(dst, &sb.key, b.tenants.value(sb.tenant), sb.name(), list)
	}
	return dst
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// Load fills a new Book with a saved one.
func (b *Book) Load(state State) error {
	if state.Edition > edition {
		return fmt.Errorf("%w: it was billed by edition %d of the rules, and this release has edition %d", ErrBadState, state.Edition, edition)
	}
	b.State = state
	if state.Edition == movesEdition { // it has no tracked event, so no bill changes
		b.Edition = edition
	}
	b.reached.Store(int64(b.AsOf))
	defer b.measure()
	return b.eachPart(state.File, func(part int, r *varint.Reader) error {
		if part == totalsPart {
			b.readTotals(r)
			return nil
		}
		sh := b.shardAt(part)
		if sh.abandoned = b.fillShard(sh, r); sh.unnamed {
			return nil
		}
		return b.fit(sh, 0)
	})
}

// fillShard adds the sandboxes of an encoded shard to one in memory, and returns its filter.
func (b *Book) fillShard(sh *shard, r *varint.Reader) (abandoned *[abandonedBytes]byte) {
	return b.readShard(r, sh.resize, func(sb sandbox, tenant string) {
		sb.tenant = b.tenantNumber(tenant)
		sh.sandboxes = append(sh.sandboxes, sb)
	})
}

// eachPart has a function read each part of a saved Book, several at once.
func (b *Book) eachPart(file int64, read func(part int, r *varint.Reader) error) error {
	scanner := history.Scanner{Store: b.Pages, File: file, Ahead: 16}
	for more := true; more; {
		var contents [][]byte
		for more && len(contents) < scanner.Ahead {
			content, ok, err := scanner.Next()
			if err != nil {
				return err
			}
			contents, more = append(contents, content), ok
		}
		err := b.spreadOver(b.Workers, len(contents), func(_, i int) error {
			for page := varint.NewReader(contents[i]); page.Len() > 0; {
				part := page.UpTo(parts - 1)
				r := varint.NewReader(page.Sized())
				if err := read(part, &r); err != nil {
					return err
				}
				if page.Bad() || !r.Done() {
					return errMalformed
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readShard gives a shard's count and then its sandboxes to two functions, and returns its filter.
// The sandboxes are tangled, so the next slice bills each by the rules.
func (b *Book) readShard(r *varint.Reader, expect func(count int), add func(sb sandbox, tenant string)) (abandoned *[abandonedBytes]byte) {
	if filter := r.Sized(); len(filter) > 0 && r.Check(len(filter) == abandonedBytes) {
		abandoned = (*[abandonedBytes]byte)(slices.Clone(filter))
	}
	count := r.UpTo(r.Len())
	expect(count)
	for range count {
		flags := r.UpTo(3)
		sb := sandbox{whole: flags&1 != 0, claimed: flags&2 != 0, settled: event.MaxTime}
		sb.horizon = event.Time(r.Uint())
		sb.due = event.Time(r.Uint())
		older := r.Sized()
		found := b.decodeRecord(r)
		if !r.Check(len(found.steps) > 0) || r.Bad() {
			break
		}
		sb.key = found.key
		sb.setText(found.name, older)
		sb.setSteps(found.steps)
		add(sb, found.tenant)
	}
	return abandoned
}

func (b *Book) appendTotals(dst []byte) []byte {
	t := b.totals
	appendAccount := func(a account) {
		dst = varint.AppendSized(binary.AppendVarint(dst, int64(a.window)), b.tenants.value(a.tenant))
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
			dst = line.append(varint.AppendSized(dst, b.tenants.value(line.tenant)))
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(t.late)))
	for a, u := range t.late {
		appendAccount(a)
		dst = u.append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(t.meters)))
	for a := range t.meters {
		meters := t.metersOf(a)
		appendAccount(a)
		dst = binary.AppendUvarint(dst, uint64(len(meters)))
		for _, m := range meters {
			dst = m.Sum.append(varint.AppendSized(dst, m.Name))
		}
	}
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
	readAccount := func() account { return account{event.Time(r.Int()), b.tenantNumber(borrow(r.Sized()))} }
	t.Counts = Counts{Lapsed: r.Int(), Ignored: r.Int(), Unsized: r.Int()}
	for range r.UpTo(r.Len()) {
		tenant := b.tenantNumber(borrow(r.Sized()))
		t.add(tenant, new(readUsage(r)))
	}
	for range r.UpTo(r.Len()) {
		a := readAccount()
		t.late[a] = new(readUsage(r))
	}
	for range r.UpTo(r.Len()) {
		a := readAccount()
		for range r.UpTo(r.Len()) {
			name := r.Sized()
			t.addMeter(a, borrow(name), readSum(r))
		}
	}
	for range r.UpTo(r.Len()) {
		text := func() string { return string(r.Sized()) }
		t.unresolved[Unresolved{For: event.Time(r.Int()), Reason: Reason(text()), Tenant: text(), Sandbox: text(), Cell: text(), Detail: text()}] = true
	}
	if r.Len() == 0 {
		return
	}
	for range r.UpTo(r.Len()) {
		l := listing{readAccount(), Reason(r.Sized()), string(r.Sized())}
		t.listed[l] = r.Int()
	}
}

func (u *Usage) append(dst []byte) []byte {
	dst = u.Running.append(binary.AppendUvarint(dst, u.Events))
	for _, sum := range u.Sized {
		dst = sum.append(dst)
	}
	return dst
}

func readUsage(r *varint.Reader) (u Usage) {
	u.Events = r.Uint()
	u.Running = readSum(r)
	for d := range u.Sized {
		u.Sized[d] = readSum(r)
	}
	return u
}
