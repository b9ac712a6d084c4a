package volume

import (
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
	usual                                 [termParts]column.Column
	text                                  []byte

	sandbox uint32 // of the last subject
}

func (p *page) streams() []*[]byte {
	all := column.Streams(&p.stringLengths, &p.phraseLengths, &p.tokens, &p.producers, &p.tenants, &p.sandboxes, &p.labels, &p.usual[0], &p.usual[1], &p.usual[2])
	return append(all, &p.text)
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
