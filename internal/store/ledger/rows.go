package ledger

import (
	"bytes"
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/store/departed"
)

// This file converts a producer to and from its stored forms.

func (p *Producer) stored() *wire.LedgerProducer { return p.storedIn(new(grantMessages)) }

// storedIn is stored, with a result that lasts until room is used again.
func (p *Producer) storedIn(room *grantMessages) *wire.LedgerProducer {
	return &wire.LedgerProducer{
		Enrolled: p.Enrolled, Standing: p.Standing(0), Naming: p.wire(), Grants: p.Grants.wireIn(room), RunEnds: p.runEnds,
		Inherited: int64(p.inherited),
	}
}

func producerOf(p *wire.LedgerProducer) (*Producer, error) {
	names, err := namingOf(cmp.Or(p.Naming, p.Enrolled.GetNaming()), p.Enrolled.GetJournalId())
	if err != nil {
		return nil, err
	}
	return &Producer{
		Producer: event.Producer{Host: p.Enrolled.GetHost(), Epoch: event.Epoch(p.Enrolled.GetEpoch())},
		Enrolled: p.Enrolled, State: p.Standing.GetState(), IfIdle: p.Standing.GetIfIdle(), Adopted: p.Standing.GetAdopted(), naming: names, Grants: grantsOf(p.Grants),
		Seq: event.Seq(p.Standing.GetSeq()), Sum: event.Sum(p.Standing.GetSum()), Bound: event.Time(p.Standing.GetBound()), runEnds: p.RunEnds,
		inherited: event.Time(p.Inherited),
	}, nil
}

// row encodes a producer that has left.
func (p *Producer) row() departed.Row {
	stored := p.stored()
	stored.Enrolled = proto.CloneOf(p.Enrolled)
	return intoRow(stored)
}

// intoRow makes a row's detail out of stored, from which it first removes all that the row would repeat.
func intoRow(stored *wire.LedgerProducer) departed.Row {
	r := departed.Row{Host: []byte(stored.Enrolled.Host), Epoch: event.Epoch(stored.Enrolled.Epoch), State: stored.Standing.State}
	stored.Enrolled.Host, stored.Enrolled.Epoch, stored.Standing.State = "", 0, 0
	if bytes.Equal(appendMessage(nil, stored.Naming), appendMessage(nil, stored.Enrolled.Naming)) {
		stored.Naming = nil
	}
	r.Detail = appendMessage(nil, stored)
	return r
}

func decodeRow(r departed.Row) (*Producer, error) {
	stored := &wire.LedgerProducer{Enrolled: new(wire.Notice), Standing: new(wire.Standing)}
	if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(r.Detail, stored); err != nil {
		return nil, err
	}
	stored.Enrolled.Host, stored.Enrolled.Epoch, stored.Standing.State = string(r.Host), uint32(r.Epoch), r.State
	return producerOf(stored)
}

// fromRow returns a new copy of a producer that has left. Every row was encoded by a ledger, and a checkpoint
// has a checksum, so only a bug can make a row undecodable.
func fromRow(r departed.Row) *Producer {
	p, err := decodeRow(r)
	if err != nil {
		panic(fmt.Sprintf("ledger: decoding %s/%d: %v", r.Host, r.Epoch, err))
	}
	return p
}

func appendMessage(data []byte, m proto.Message) []byte {
	data, err := proto.MarshalOptions{}.MarshalAppend(data, m)
	if err != nil {
		panic("ledger: encoding a checkpoint: " + err.Error())
	}
	return data
}

// decodedHost is the departed producers of the last host that had any and was looked up. Admitting
// one journal reads its host's epochs about ten times, and a host may have hundreds.
type decodedHost struct {
	host      string
	tableSize int // of Ledger.departed when the producers were decoded; every departure raises the size
	producers []*Producer
}

// departedOf returns a host's producers that have left, in order. The caller must not change the slice.
func (l *Ledger) departedOf(host string) (producers []*Producer) {
	if l.decoded.host == host && l.decoded.tableSize == l.departed.Size() {
		return l.decoded.producers
	}
	for r := range l.departed.Of(host) {
		producers = append(producers, fromRow(r))
	}
	if len(producers) > 0 {
		l.decoded = decodedHost{host, l.departed.Size(), producers}
	}
	return producers
}
