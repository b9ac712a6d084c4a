package block

import (
	"encoding/hex"
	"math"
	"runtime"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/generation"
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
	table    *generation.Table // nil if the batch is of another kind
	rows     generation.Rows
	outline  generation.SubjectOutline
	forms    []knownForm // by number, as far as the block has had them
	subjects []uint16
}

type knownForm struct {
	generation.FormOutline
	hash  Hash
	given int
	flags uint64 // that its subjects must have, of isKnown and isUnnamed; zero until the block has had the form
}

// SkimNumbered is Skim for a numbered block. A sandbox has the same Gist.Name in both kinds of block, but not the same Gist.Form.
func (s *Skimmer) SkimNumbered(data []byte, table *generation.Table, memo *Memo) (*event.Columns, error) {
	s.Gists, s.IDBytes, s.decoded, s.strings, s.table, s.forms = s.Gists[:0], 0, nil, s.strings[:0], table, s.forms[:0]
	head, err := generation.HeadOf(data)
	if err == nil {
		err = table.Read(&head, &s.rows)
	}
	if err != nil {
		return nil, err
	}
	memo.fit(table)
	shapes, known, warmed := s.rows.Shapes, memo.subjects, uint64(0)
	for i := range shapes {
		warmed += known[shapes[i].Subject].sets
	}
	runtime.KeepAlive(warmed)
	gists := resize(&s.Gists, len(shapes))
	for i := range shapes {
		shape, g := &shapes[i], &gists[i]
		if int(shape.Form) >= len(s.forms) || s.forms[shape.Form].flags == 0 {
			s.learnForm(shape.Form)
		}
		f, k := &s.forms[shape.Form], &known[shape.Subject]
		if k.sets&(isKnown|isUnnamed|isWide) != f.flags {
			s.learnSubject(shape.Subject, k, f.flags)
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
		g.given, g.Form = f.given|sizes&f.Sizes, f.hash
		if g.Form.addNumber(uint64(g.given)); f.HasSets || k.sets&isAssumed != 0 {
			g.Form.addNumber(k.sets)
		}
		if at := len(s.strings); shape.Change != nil {
			s.strings = hex.AppendEncode(s.strings, shape.Change[:])
			g.Change = unsafe.String(&s.strings[at], event.ChangeBytes)
		}
	}
	s.IDBytes = head.IDBytes
	return &s.rows.Columns, nil
}

func (s *Skimmer) learnForm(number uint8) {
	for len(s.forms) <= int(number) {
		s.forms = append(s.forms, knownForm{})
	}
	f := &s.forms[number]
	f.FormOutline, s.packed = s.table.OutlineForm(number, s.packed[:0])
	f.hash, f.flags = hashOf(s.packed), isKnown
	if f.Unnamed {
		f.flags |= isUnnamed
	}
	if f.Tracked {
		f.given |= hasBoot
	}
	if f.HasSets {
		f.given |= hasMoreSizes | hasDimensions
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

// Warm prepares for calls of Names or Shape with some shapes.
func (s *Skimmer) Warm(shapes []uint16) {
	if s.table != nil {
		for i := range resize(&s.subjects, len(shapes)) {
			s.subjects[i] = s.rows.Shapes[shapes[i]].Subject
		}
		s.table.Warm(s.subjects)
	}
}
