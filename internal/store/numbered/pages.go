package numbered

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/block"
	"github.com/larchpoint/plimsoll/internal/format/column"
	"github.com/larchpoint/plimsoll/internal/format/varint"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

const (
	// pageBytes is about how much of a table's memory goes into one page.
	pageBytes = 1 << 20
	// maxTableBytes limits a table that is read, far above where a writer stops.
	maxTableBytes = 1 << 30
)

// page is a part of a table in columns. After its streams come the bytes and the count of the whole table's strings.
type page struct {
	stringLengths, phraseLengths, tokens  column.Column
	producers, tenants, sandboxes, labels column.Column
	usual                                 [len(termParts)]column.Column
	text                                  []byte

	bytes   int
	sandbox uint32 // of the last subject
}

func (p *page) streams() []*[]byte {
	all := column.Streams(&p.stringLengths, &p.phraseLengths, &p.tokens, &p.producers, &p.tenants, &p.sandboxes, &p.labels, &p.usual[0], &p.usual[1], &p.usual[2])
	return append(all, &p.text)
}

// pages returns the encoding of the table. Each page refers only to what it or an earlier page defines.
func (t *Table) pages() (pages [][]byte) {
	var p page
	flush := func() {
		data := column.Append([]byte{version}, p.streams())
		data = binary.AppendUvarint(data, uint64(len(t.strings.items)))
		pages, p = append(pages, binary.AppendUvarint(data, uint64(len(t.strings.ends)))), page{}
	}
	added := func(bytes int) {
		if p.bytes += bytes; p.bytes >= pageBytes {
			flush()
		}
	}
	for i := 1; i < t.strings.len(); i++ {
		text := t.strings.at(uint32(i))
		p.stringLengths.Put(uint64(len(text)))
		p.text = append(p.text, text...)
		added(4 + len(text))
	}
	for i := 1; i < t.phrases.len(); i++ {
		tokens := t.phrases.at(uint32(i))
		p.phraseLengths.Put(uint64(len(tokens)))
		for _, token := range tokens {
			p.tokens.Put(uint64(token))
		}
		added(4 + 4*len(tokens))
	}
	for _, owner := range t.producers {
		for _, n := range []uint64{1, uint64(owner.host), uint64(owner.epoch), uint64(owner.seq), 0} {
			p.producers.Put(n)
		}
		for subjects := range slices.Chunk(owner.subjects, pageBytes/shapeBytes) {
			p.putSubjects(subjects)
			added(shapeBytes * len(subjects))
		}
	}
	flush()
	return pages
}

func (p *page) putSubjects(subjects []shape) {
	p.producers.Put(0)
	p.producers.Put(uint64(len(subjects)))
	for _, s := range subjects {
		p.tenants.Put(uint64(s.tenant))
		p.sandboxes.Put(protowire.EncodeZigZag(int64(s.sandbox) - int64(p.sandbox)))
		p.sandbox = s.sandbox
		p.labels.Put(uint64(s.labels))
		for i, phrase := range s.terms {
			p.usual[i].Put(uint64(phrase))
		}
	}
}

// OpenTable reads a table from its pages. It is the seglog.Options.OpenTable of a replica.
func OpenTable(pages iter.Seq2[[]byte, error]) (seglog.Table, error) {
	t := newTable()
	for data, err := range pages {
		if err == nil {
			err = t.readPage(data)
		}
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *Table) readPage(data []byte) error {
	in, err := open(data)
	if err != nil {
		return err
	}
	var p page
	column.Read(&in, p.streams())
	textBytes, strings := in.UpTo(maxTableBytes), in.UpTo(maxTableBytes/4)
	if len(p.text) >= pageBytes/4 && t.strings.len() == 1 { // growing by steps would allocate five times as much
		t.strings.items, t.strings.ends = slices.Grow(t.strings.items, textBytes), slices.Grow(t.strings.ends, strings)
	}
	text := varint.NewReader(p.text)
	for p.stringLengths.Len() > 0 && !text.Bad() {
		t.strings.items = append(t.strings.items, text.Take(int(p.stringLengths.Take(&text)))...)
		t.strings.close()
	}
	for p.phraseLengths.Len() > 0 && !in.Bad() {
		for range in.Limit(p.phraseLengths.Take(&in), p.tokens.Len()) {
			token := in.Limit(p.tokens.Take(&in), int(block.FirstString)+t.strings.len()-1)
			t.phrases.items = append(t.phrases.items, block.Token(token))
		}
		t.phrases.close()
	}
	for p.producers.Len() > 0 && !in.Bad() {
		t.readSubjects(&p, &in)
	}
	if !in.Done() || !text.Done() || t.Bytes() > maxTableBytes {
		return errMalformed
	}
	return nil
}

func (t *Table) takeString(c *column.Column, in *varint.Reader) uint32 {
	return uint32(in.Limit(c.Take(in), t.strings.len()-1))
}

func (t *Table) takePhrase(c *column.Column, in *varint.Reader) uint32 {
	return uint32(in.Limit(c.Take(in), t.phrases.len()-1))
}

func (t *Table) readSubjects(p *page, in *varint.Reader) {
	if p.producers.Take(in) == 1 {
		host := t.takeString(&p.producers, in)
		t.producers = append(t.producers, producer{host: host, epoch: event.Epoch(p.producers.Take(in)), seq: event.Seq(p.producers.Take(in))})
	}
	count := in.Limit(p.producers.Take(in), min(p.tenants.Len(), pageBytes/shapeBytes))
	if !in.Check(len(t.producers) > 0) {
		return
	}
	owner := &t.producers[len(t.producers)-1]
	owner.subjects = slices.Grow(owner.subjects, count)
	t.subjects += count
	for range count {
		sandbox := int64(p.sandbox) + protowire.DecodeZigZag(p.sandboxes.Take(in))
		p.sandbox = uint32(in.Limit(uint64(sandbox), t.strings.len()-1))
		s := shape{tenant: t.takeString(&p.tenants, in), sandbox: p.sandbox, labels: t.takePhrase(&p.labels, in)}
		for i := range s.terms {
			s.terms[i] = t.takePhrase(&p.usual[i], in)
		}
		owner.subjects = append(owner.subjects, s)
	}
}

// checkedPages returns the pages, having checked that they give the table back.
func (w *Writer) checkedPages() ([][]byte, error) {
	t := w.Table
	pages, back := t.pages(), newTable()
	for _, data := range pages {
		w.File = w.File.WithPart(data, 0)
		if err := back.readPage(data); err != nil {
			return nil, err
		}
	}
	sameProducer := func(a, b producer) bool {
		return a.host == b.host && a.epoch == b.epoch && a.seq == b.seq && slices.Equal(a.subjects, b.subjects)
	}
	if !sameLists(&t.strings, &back.strings) || !sameLists(&t.phrases, &back.phrases) || !slices.EqualFunc(t.producers, back.producers, sameProducer) {
		return nil, errors.New("the table of shapes did not come back from its pages")
	}
	if back.sum() != w.tableSum {
		return nil, errors.New("the table of shapes changed in memory after chunks were checked against it")
	}
	return pages, nil
}

func sameLists[T comparable](a, b *lists[T]) bool {
	return slices.Equal(a.items, b.items) && slices.Equal(a.ends, b.ends)
}
