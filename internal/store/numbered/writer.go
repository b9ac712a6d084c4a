package numbered

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/column"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// A block or an entry that would come back larger than this, with its shapes decompressed, is stored as it is.
const maxBlockBytes, maxEntryBytes = 256 << 10, 16 << 20

// A volume should end once its table has fullBytes, which is room for 3.5 million sandboxes. From closedBytes
// on, the table takes nothing more, and blocks are stored as they are.
const fullBytes, closedBytes = 176 << 20, 208 << 20

// Writer makes the chunks of one volume, and then its table.
type Writer struct {
	*Table
	// Events is how many events have been numbered.
	Events int
	// File is the digest of the chunks and pages that have been returned, as they were before their checks.
	File seglog.Digest

	tableSum uint64 // what Table.sum must give, added up as the table grows

	stringIndex, phraseIndex, producerIndex index
	subjectIndexes                          []index // by producer

	// The chunk that is being made, and what each of its entries must come back as.
	columns  columns
	bound    event.Time
	expected lists[byte]
	chunk    []byte

	parsed  entry.Entry
	blocks  [64]splitBlock // as many are split at once as stay in a processor's cache
	block   *splitBlock    // the one that is being numbered
	scratch []byte
}

// NewWriter returns a Writer with an empty table.
func NewWriter() *Writer {
	w := &Writer{Table: newTable()}
	w.stringIndex.number(xxh3.Hash(nil))
	w.phraseIndex.number(emptyPhrase)
	return w
}

// Chunk returns the chunk of some consecutive entries, having checked that each comes back from it.
// The result is valid until the next call.
func (w *Writer) Chunk(entries []seglog.Entry) ([]byte, error) {
	for _, numbering := range []bool{true, false} {
		w.encode(entries, numbering)
		file := w.File.WithPart(w.chunk, len(entries))
		if w.comesBack(entries) {
			w.File = file
			return w.chunk, nil
		}
	}
	return nil, errors.New("entries did not come back from their chunk")
}

// Full reports whether the volume should end for the sake of memory.
func (w *Writer) Full() bool { return w.Bytes() >= fullBytes }

// Pages returns the encoding of the table. No chunk may follow.
func (w *Writer) Pages() ([][]byte, error) {
	*w = Writer{Table: w.Table, Events: w.Events, File: w.File, tableSum: w.tableSum} // the check needs the indexes' memory
	return w.checkedPages()
}

func (w *Writer) encode(entries []seglog.Entry, numbering bool) {
	c := &w.columns
	for _, stream := range append(c.streams(), &c.raw) {
		*stream = (*stream)[:0]
	}
	w.bound, w.expected = 0, lists[byte]{w.expected.items[:0], append(w.expected.ends[:0], 0)}
	for _, e := range entries {
		before, after, landings := e.Data, []byte(nil), []entry.Landing(nil)
		if numbering && w.separable(e) {
			before, after = entry.AroundLandings(e.Data)
			landings = w.parsed.Landings
		}
		for _, n := range []int{int(e.Type), len(before), len(after), len(landings)} {
			c.entries.Put(uint64(n))
		}
		c.literals = append(append(c.literals, before...), after...)
		w.expected.items = append(w.expected.items, before...)
		w.addLandings(landings, maxEntryBytes/2-len(e.Data))
		w.expected.items = append(w.expected.items, after...)
		w.expected.close()
	}
	w.chunk = append(column.Append(append(w.chunk[:0], version), c.streams()), c.raw...)
}

// separable parses an entry, and reports whether it is live and its parsed landings say all that its bytes do.
func (w *Writer) separable(e seglog.Entry) bool {
	if e.Type != 0 || w.parsed.Parse(e.Data) != nil || w.parsed.Term != e.Term {
		return false
	}
	before, after := entry.AroundLandings(e.Data)
	rest := e.Data[len(before) : len(e.Data)-len(after)]
	for i := range w.parsed.Landings {
		var found bool
		w.scratch = w.parsed.Landings[i].AppendField(w.scratch[:0])
		if rest, found = bytes.CutPrefix(rest, w.scratch); !found {
			return false
		}
	}
	return len(rest) == 0
}

func (w *Writer) comesBack(entries []seglog.Entry) bool {
	opened, err := w.Open(w.chunk)
	if err != nil {
		return false
	}
	c := opened.(*Chunk)
	for i, e := range entries {
		same := false
		err := c.build(i, everyProducer, func(parts [][]byte) { same = joinInto(parts, w.expected.at(uint32(i))) })
		if err != nil || !same || c.entries[i].kind != e.Type {
			return false
		}
	}
	return true
}

// joinInto reports whether the parts, one after another, are the whole.
func joinInto(parts [][]byte, whole []byte) bool {
	for _, part := range parts {
		var found bool
		if whole, found = bytes.CutPrefix(whole, part); !found {
			return false
		}
	}
	return len(whole) == 0
}

// addLandings lets the landings come back larger by up to room bytes in all.
func (w *Writer) addLandings(all []entry.Landing, room int) {
	for landings := range slices.Chunk(all, len(w.blocks)) {
		events := 0
		for i := range landings {
			events += int(landings[i].Count)
		}
		share(len(landings), events, func(_, from, to int) {
			for i := from; i < to; i++ {
				w.blocks[i].split(&landings[i])
			}
		})
		for i, l := range landings {
			room -= w.addLanding(l, &w.blocks[i], room)
		}
	}
}

// addLanding returns how many bytes larger the landing will come back, which is at most room.
func (w *Writer) addLanding(l entry.Landing, b *splitBlock, room int) (growth int) {
	c, number := &w.columns, w.numberProducer(&l)
	c.landings.Put(uint64(number))
	c.landings.Put(uint64(l.Count))
	c.bounds.Put(protowire.EncodeZigZag(int64(l.Bound - w.bound)))
	w.bound = l.Bound
	if l.Count > 0 {
		c.seqs.Put(uint64(l.FirstSeq - w.producers[number].seq))
		c.raw = binary.LittleEndian.AppendUint64(c.raw, uint64(l.Sum))
		if len(b.plain) > 0 && len(b.plain) <= min(maxBlockBytes, len(l.Block)+room) && w.Bytes() < closedBytes {
			w.addBlock(number, b)
			growth, l.Block = len(b.plain)-len(l.Block), b.plain
		} else {
			c.landings.Put(0)
			c.landings.Put(uint64(len(l.Block)))
			c.literals = append(c.literals, l.Block...)
		}
	}
	w.expected.items = l.AppendField(w.expected.items)
	return growth
}

func (w *Writer) addBlock(producer uint32, p *splitBlock) {
	c := &w.columns
	w.block = p
	for _, n := range []int{int(p.Version), len(p.Numbers), len(p.IDs)} {
		c.landings.Put(uint64(n))
	}
	c.numbers, c.raw = append(c.numbers, p.Numbers...), append(c.raw, p.IDs...)
	w.Events += len(p.Refs)
	used := 0
	for i, ref := range p.Refs {
		code := byte(p.Types[i] - event.Claim)
		if int(ref) < used {
			code |= repeated
			c.repeats.Put(uint64(ref))
		} else {
			code |= w.addShape(producer, &p.Shapes[ref], &p.shapes[ref])
			used++
		}
		c.codes = append(c.codes, code)
	}
}

// addShape writes a shape's numbers, and returns the flags of its event's code.
func (w *Writer) addShape(producer uint32, s *block.Outline, h *shapeHashes) (flags byte) {
	p, owner := w.block, &w.producers[producer]
	number, known := w.subjectIndexes[producer].number(h.subject)
	if !known {
		names := p.Part(s, block.PartNames)
		labels := w.numberPhrase(h.labels, p.Part(s, block.PartLabels))
		owner.subjects = append(owner.subjects, shape{tenant: w.numberToken(names[0]), sandbox: w.numberToken(names[1]), labels: labels})
		w.subjects++
		w.tableSum += owner.subjects[number].sum()
	}
	w.columns.subjects.Put(uint64(number))
	var own terms
	for i, part := range termParts {
		own[i] = w.numberPhrase(h.terms[i], p.Part(s, part))
	}
	// The usual terms are those of the subject's first shape without meters. Until there is one, no event
	// relies on them, so setting them changes no earlier chunk. They are unset while the first is the empty phrase.
	usual := &owner.subjects[number].terms
	if usual[0] == 0 && s.Meters == 0 {
		w.tableSum += own.sum() - usual.sum()
		*usual = own
	}
	for i, phrase := range own {
		if usual[0] == 0 || phrase != usual[i] {
			flags |= unusual << i
			w.columns.terms[i].Put(uint64(phrase))
		}
	}
	return flags
}

func (w *Writer) numberProducer(l *entry.Landing) uint32 {
	number, known := w.producerIndex.number(xxh3.HashSeed(l.Host, uint64(l.Epoch)))
	if !known {
		w.producers = append(w.producers, producer{host: w.numberString(xxh3.Hash(l.Host), l.Host), epoch: l.Epoch, seq: l.FirstSeq})
		w.subjectIndexes = append(w.subjectIndexes, index{})
		w.tableSum += w.producers[number].sum()
	}
	return number
}

func (w *Writer) numberPhrase(hash uint64, tokens []block.Token) uint32 {
	number, known := w.phraseIndex.number(hash)
	if known {
		return number
	}
	for _, token := range tokens {
		if token >= block.FirstString {
			token = block.FirstString + block.Token(w.numberToken(token))
		}
		w.phrases.items = append(w.phrases.items, token)
	}
	w.phrases.close()
	w.tableSum += sumOf(w.phrases.at(number)...)
	return number
}

// numberToken returns the table's number for a string of the block that is being numbered.
func (w *Writer) numberToken(token block.Token) uint32 {
	return w.numberString(w.block.hashes[token-block.FirstString], w.block.Strings[token-block.FirstString])
}

func (w *Writer) numberString(hash uint64, text []byte) uint32 {
	number, known := w.stringIndex.number(hash)
	if !known {
		w.strings.items = append(w.strings.items, text...)
		w.strings.close()
		w.tableSum += xxh3.Hash(text)
	}
	return number
}
