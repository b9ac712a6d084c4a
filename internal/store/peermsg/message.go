// Package peermsg defines and encodes the messages that the replicas of a cell send to each other.
package peermsg

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

// Message goes from one replica to another. It may be lost, repeated or reordered, though
// reordering the Bulk ones costs time. It is a record with this head:
//
//	cell (8) | life (8) | sender's id (8) | run (8) | echo (8) | address length (2) | address | detail
//
// The detail is a Raft message without its entries, or JSON. The body is a checkpoint's or entries:
//
//	index (8) | term (8) | type (1) | length (4) | data
//
// An append that leaves blocks out starts its detail with length (4) | the omissions, in JSON.
type Message struct {
	To string // the recipient's address, which is not encoded

	Kind           record.Kind
	From           string // the address that the sender gives as its own
	Cell, Life, ID uint64
	// Run is drawn at each start of the sender. Echo is the recipient's run as the sender knows
	// it, which proves that the message was made after the recipient started.
	Run, Echo uint64

	Raft       *pb.Message
	Hello      *Hello
	Checkpoint *datadir.Checkpoint
	Span       upkeep.Span
	Entries    []seglog.Entry
	News       fanout.News
	// Padding is the size of a probe, which is an Entries message with no entries. Blanks follow its JSON, so every release ignores it.
	Padding int
	// Omit is what Encode will leave out of the entries, and Omitted what Decode found left out.
	Omit, Omitted []Omission
}

const messageHead = 42

// Bulk reports whether m belongs on the ordered path for large messages, which must not delay the others.
func (m *Message) Bulk() bool {
	return m.Kind == record.Entries || m.Kind == record.Checkpoint || m.Kind == record.Anchor || m.Raft.GetType() == pb.MsgApp
}

// Heartbeat reports whether m is a heartbeat or its answer. These need keep no order.
func (m *Message) Heartbeat() bool {
	return m.Raft.GetType() == pb.MsgHeartbeat || m.Raft.GetType() == pb.MsgHeartbeatResp
}

// Probe reports whether m only measures its link, and should be dropped rather than queued.
func (m *Message) Probe() bool { return m.Padding > 0 }

// Abridged reports whether m leaves out blocks when it is encoded.
func (m *Message) Abridged() bool { return len(m.Omit) > 0 }

// Encode returns the parts of m's wire form. It may run off the loop.
func (m *Message) Encode() [][]byte {
	head := make([]byte, 0, 128)
	for _, field := range []uint64{m.Cell, m.Life, m.ID, m.Run, m.Echo} {
		head = binary.BigEndian.AppendUint64(head, field)
	}
	head = append(binary.BigEndian.AppendUint16(head, uint16(len(m.From))), m.From...)
	k, entries := m.Kind, m.Entries
	var body [][]byte
	switch m.Kind {
	case record.Raft:
		r := m.Raft
		entries = raftlog.FromRaft(r.Entries)
		if len(m.Omit) > 0 {
			k, head = record.Abridged, m.appendOmissions(head)
		}
		head = append(head, mustProto(&pb.Message{
			Type: r.Type, To: r.To, From: r.From, Term: r.Term, LogTerm: r.LogTerm, Index: r.Index,
			Commit: r.Commit, Reject: r.Reject, RejectHint: r.RejectHint, Context: r.Context,
		})...)
	case record.Hello:
		head = append(head, record.JSON(m.Hello)...)
	case record.Checkpoint, record.Anchor:
		head, body = append(head, record.JSON(m.Checkpoint)...), [][]byte{m.Checkpoint.Data}
	case record.Copies:
		head = append(head, record.JSON(m.News)...)
	default:
		head = append(head, record.JSON(m.Span)...)
		head = append(head, strings.Repeat(" ", m.Padding)...)
	}
	for _, e := range entries {
		parts, size := m.sentOf(e)
		body = append(body, raftlog.AppendHead(make([]byte, 0, raftlog.HeadBytes), e, size))
		body = append(body, parts...)
	}
	return record.Encode(k, head, body...)
}

func (m *Message) appendOmissions(head []byte) []byte {
	omit, first := slices.Clone(m.Omit), m.Raft.Entries[0].GetIndex()
	for i, o := range omit {
		omit[i].Sum = crc.Of(m.Raft.Entries[o.Index-first].Data)
	}
	text := record.JSON(omit)
	return append(binary.BigEndian.AppendUint32(head, uint32(len(text))), text...)
}

// sentOf returns the parts of an entry's data that are not left out, and their size.
func (m *Message) sentOf(e seglog.Entry) (parts [][]byte, size int) {
	var pieces []fanout.Piece
	if at := slices.IndexFunc(m.Omit, func(o Omission) bool { return o.Index == e.Index }); at >= 0 {
		pieces = m.Omit[at].Pieces
	}
	parts = fanout.Around(e.Data, pieces)
	for _, part := range parts {
		size += len(part)
	}
	return parts, size
}

// Decode reads a message, which keeps referring to data.
func Decode(data []byte) (*Message, error) {
	k, head, body, err := record.Parse(data)
	if err != nil {
		return nil, err
	}
	if len(head) < messageHead {
		return nil, record.ErrDamaged
	}
	m := &Message{Kind: k}
	for i, field := range []*uint64{&m.Cell, &m.Life, &m.ID, &m.Run, &m.Echo} {
		*field = binary.BigEndian.Uint64(head[8*i:])
	}
	end := messageHead + int(binary.BigEndian.Uint16(head[messageHead-2:]))
	if end > len(head) {
		return nil, record.ErrDamaged
	}
	m.From = string(head[messageHead:end])
	if err := m.decodeDetail(head[end:], body); err != nil {
		return nil, fmt.Errorf("a message from %.80q: %w", m.From, err)
	}
	return m, nil
}

func (m *Message) decodeDetail(detail, body []byte) (err error) {
	if m.Kind == record.Checkpoint || m.Kind == record.Anchor {
		m.Checkpoint = &datadir.Checkpoint{Data: body}
		return json.Unmarshal(detail, m.Checkpoint)
	}
	if m.Entries, err = raftlog.Decode(body); err != nil {
		return err
	}
	switch m.Kind {
	case record.Abridged:
		if len(detail) < 4 || uint64(binary.BigEndian.Uint32(detail)) > uint64(len(detail)-4) {
			return record.ErrDamaged
		}
		end := 4 + binary.BigEndian.Uint32(detail)
		if err := json.Unmarshal(detail[4:end], &m.Omitted); err != nil {
			return err
		}
		m.Kind = record.Raft
		return m.decodeDetail(detail[end:], body)
	case record.Copies:
		return json.Unmarshal(detail, &m.News)
	case record.Raft:
		m.Raft = &pb.Message{}
		err = proto.Unmarshal(detail, m.Raft)
		m.Raft.Entries, m.Entries = raftlog.ToRaft(m.Entries), nil
		return err
	case record.Hello:
		m.Hello = &Hello{}
		return json.Unmarshal(detail, m.Hello)
	case record.WantCheckpoint, record.WantAnchor, record.WantEntries, record.Entries:
		return json.Unmarshal(detail, &m.Span)
	}
	return fmt.Errorf("unknown kind %d", m.Kind)
}

func mustProto(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		panic("consensus: " + err.Error())
	}
	return data
}

// Omission is what an append leaves out of one entry.
type Omission struct {
	Index  uint64
	Pieces []fanout.Piece
	Sum    uint32 // CRC-32C of the whole entry
}
