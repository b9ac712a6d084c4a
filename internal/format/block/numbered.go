package block

import (
	"encoding/hex"
	"math"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
	"github.com/larchpoint/plimsoll/internal/sys/prefetch"
)

// Memo is what Skimmers have found of the subjects of one producer's generation. With it, an event of a known subject
// takes one read of memory, and no text or hashing. The zero value is ready.
type Memo struct {
	serial   uint64 // of the tables
	subjects []knownSubject
}

// knownSubject is half a cache line.
type knownSubject struct {
	name  Name
	sizes [len(sizeNames)]uint32 // one more than each built-in size, or 0 if the subject lacks it
	sets  uint64                 // a hash of generation.SubjectOutline.Sets, with the bits below
}

const (
	isKnown   = 1 << iota
	isUnnamed // the name has no sandbox
	isAssumed
	isWide   // some size does not fit
	setsBits = 1<<iota - 1
)

// fit makes m one of the table's generation.
func (m *Memo) fit(table *generation.Table) {
	n := table.Subjects()
	if m.serial != table.Serial() {
		if cap(m.subjects) > 2*len(m.subjects) {
			m.subjects = nil
		}
		m.serial, m.subjects = table.Serial(), m.subjects[:0]
	}
	if had := len(m.subjects); n > had {
		if n > cap(m.subjects) {
			m.subjects = append(make([]knownSubject, 0, n+n/8), m.subjects...)
		}
		m.subjects = m.subjects[:n]
		clear(m.subjects[had:])
	}
}

// numbered is what a Skimmer holds of a numbered block.
type numbered struct {
	table   *generation.Table // nil if the batch is of another kind
	rows    generation.Rows
	outline generation.SubjectOutline
}

// SkimNumbered is Skim for a numbered block, but leaves the Gists to FindGists. It only begins to fetch what that needs,
// so other work should come between the two. A sandbox has the same Gist.Name in both kinds of block, but not the same Gist.Form.
func (s *Skimmer) SkimNumbered(data []byte, table *generation.Table, memo *Memo) (*event.Columns, error) {
	s.Gists, s.IDBytes, s.decoded, s.strings, s.table = s.Gists[:0], 0, nil, s.strings[:0], table
	head, err := generation.HeadOf(data)
	if err == nil {
		err = table.Read(&head, &s.rows)
	}
	if err != nil {
		return nil, err
	}
	memo.fit(table)
	for i := range s.rows.Shapes {
		prefetch.Value(&memo.subjects[s.rows.Shapes[i].Subject])
	}
	s.IDBytes = head.IDBytes
	return &s.rows.Columns, nil
}

// FindGists follows SkimNumbered, with a memo that nothing has used since. After any other kind of batch it does nothing.
func (s *Skimmer) FindGists(memo *Memo) {
	if s.table == nil {
		return
	}
	shapes, known := s.rows.Shapes, memo.subjects
	gists := resize(&s.Gists, len(shapes))
	for i := range shapes {
		shape, g := &shapes[i], &gists[i]
		f, k := s.table.OutlineForm(shape.Form), &known[shape.Subject]
		flags, given := uint64(isKnown), 0
		if f.Unnamed {
			flags |= isUnnamed
		}
		if f.Tracked {
			given |= hasBoot
		}
		if f.HasSets {
			given |= hasMoreSizes | hasDimensions
		}
		if k.sets&(isKnown|isUnnamed|isWide) != flags {
			s.learnSubject(shape.Subject, k, flags)
		}
		g.Name, g.Boot, g.Change, g.Down, g.Meters = k.name, f.Boot, "", f.Down, f.Meters
		sizes := 0
		for j, size := range k.sizes {
			g.amounts[j] = int64(size) - 1
			sizes |= int(min(size, 1)) << j
		}
		if k.sets&isWide != 0 {
			g.amounts = s.outline.Sizes
		}
		g.given, g.Form = given|sizes&f.Sizes, f.Hash
		if g.Form.addNumber(uint64(g.given)); f.HasSets || k.sets&isAssumed != 0 {
			g.Form.addNumber(k.sets)
		}
		if at := len(s.strings); shape.Change != nil {
			s.strings = hex.AppendEncode(s.strings, shape.Change[:])
			g.Change = unsafe.String(&s.strings[at], event.ChangeBytes)
		}
	}
}

// learnSubject leaves the subject's outline in s.
func (s *Skimmer) learnSubject(number uint16, k *knownSubject, flags uint64) {
	o := &s.outline
	if s.table.OutlineSubject(number, o); flags&isUnnamed != 0 {
		o.Sandbox = nil
	}
	name, tenant, sandbox := emptyHash, s.hashPacked(o.Tenant), s.hashPacked(o.Sandbox)
	name.addHash(&tenant)
	name.addHash(&sandbox)
	k.name, k.sets = name.name(), hashOf(o.Sets)[0]&^setsBits|flags
	if o.Assumed {
		k.sets |= isAssumed
	}
	for i, size := range o.Sizes {
		if size >= math.MaxUint32 {
			size, k.sets = 0, k.sets|isWide
		}
		k.sizes[i] = uint32(size + 1)
	}
}

// WarmPlaces prepares for Warm with the same shapes.
func (s *Skimmer) WarmPlaces(shapes []uint16) {
	for i := 0; i < len(shapes) && s.table != nil; i++ {
		s.table.WarmPlace(s.rows.Shapes[shapes[i]].Subject)
	}
}

// Warm prepares for calls of Names or Shape with some shapes.
func (s *Skimmer) Warm(shapes []uint16) {
	for i := 0; i < len(shapes) && s.table != nil; i++ {
		s.table.WarmSubject(s.rows.Shapes[shapes[i]].Subject)
	}
}
