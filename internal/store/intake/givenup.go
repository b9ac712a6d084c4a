package intake

import (
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/format/wire"
)

// GiveUp implements consensus.App. The note is a wire.Entry with the notices that enrolled the producers.
func (c *Core) GiveUp(earlier []byte, unapplied iter.Seq2[uint64, []byte]) []byte {
	var all []*wire.Notice
	for p := range c.applied.Snapshot().Producers(event.Producer{}, true) {
		if p.State != wire.State_STATE_RETIRED || p.Seq > 0 {
			all = append(all, p.Enrolled)
		}
	}
	for term, data := range unapplied {
		if e := new(entry.Entry); e.Parse(data) == nil && e.Term == term {
			all = append(all, e.Notices...)
		}
	}
	note, seen := new(wire.Entry), map[event.Producer]bool{}
	for _, n := range append(all, enrolmentsIn(earlier)...) {
		if id := producerOf(n); n.Kind == wire.NoticeKind_NOTICE_ENROLLED && !seen[id] {
			note.Notices, seen[id] = append(note.Notices, n), true
		}
	}
	data, err := proto.Marshal(note)
	must(err)
	return data
}

func enrolmentsIn(note []byte) []*wire.Notice {
	var e wire.Entry
	must(proto.Unmarshal(note, &e))
	return e.Notices
}

func producerOf(n *wire.Notice) event.Producer {
	return event.Producer{Host: n.Host, Epoch: event.Epoch(n.Epoch)}
}

// enrolGivenUp enrols again the producers that only the entries after a survivor's damage had. Each then
// holds the watermark until its journal lands again, or is declared lost.
func (c *Core) enrolGivenUp(d *draft, note []byte) {
	for _, n := range enrolmentsIn(note) {
		if d.head.Producer(producerOf(n)) != nil {
			continue
		}
		n.Floor = max(n.Floor, int64(d.head.Watermark()))
		p, err := d.enrol(n)
		must(err)
		if len(n.JournalId) == 0 && !isDebt(p) { // it was enrolled only to be declared lost
			c.lose(d, p, "cell recover", "it was declared lost in entries that a recovery gave up")
		}
	}
}
