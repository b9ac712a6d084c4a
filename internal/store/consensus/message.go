package consensus

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store/celltime"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/fanout"
	"github.com/larchpoint/plimsoll/internal/store/lossy"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

// Message goes from one replica to another. It may be lost, repeated or reordered, though
// reordering the Bulk ones costs time. It is a record with this head:
//
//	cell (8) | life (8) | sender's id (8) | run (8) | echo (8) | address length (2) | address | detail
//
// The detail is a Raft message without its entries, or JSON. The body is a checkpoint's, a parcel's, or entries:
//
//	index (8) | term (8) | type (1) | length (4) | data
//
// An append that leaves blocks out starts its detail with length (4) | the omissions, in JSON.
type Message struct {
	To string // the recipient's address, which is not encoded

	kind           record.Kind
	from           string
	cell, life, id uint64
	// run is drawn at each start of the sender. echo is the recipient's run as the sender knows
	// it, which proves that the message was made after the recipient started.
	run, echo uint64

	raft       *pb.Message
	hello      *hello
	checkpoint *datadir.Checkpoint
	parcel     *parcel
	span       upkeep.Span
	entries    []seglog.Entry
	news       fanout.News
	// padding is the size of a probe, which is an Entries message with no entries. Blanks follow its JSON, so every release ignores it.
	padding int
	// omit is what Encode will leave out of the entries, and omitted what Decode found left out.
	omit, omitted []omission
}

// From is the address that the sender gives as its own.
func (m *Message) From() string { return m.from }

// hello is what replicas tell each other several times a second. It is also the restart gate's
// probe and its answer, and a blank replica's invitation.
type hello struct {
	To      string // the address at which the sender looks for the recipient
	Charter datadir.Charter
	Roster  datadir.Membership
	Reply   bool
	Level   int // the highest that the sender understands; release 0.3 states none
	Wall    event.Time
	Kept    *celltime.Kept // by the boot time in Sent
	Space   int64
	Reserve int64 // the App's
	// Sent is the sender's boot time. Echo is the last that it had from the recipient, plus the
	// time since, so the recipient can measure the round trip.
	Sent, Echo time.Duration

	Term      uint64
	SavedTerm uint64
	WantTerm  uint64           // asks the recipient to leave all earlier terms
	Last      datadir.Position // of the log, synced or not
	Base      datadir.Position // the entry before the log's first, which is committed
	Changed   datadir.Position // the last change of members that it has applied
	Settled   bool             // has caught up since it started
	Old       bool             // is known to have lost entries
	Stuck     bool             // cannot write
	Fit       bool             // could lead
	Saving    bool             // answers no request for a vote until a write has ended
	WantsLead bool             `json:",omitempty"` // has events that a recovery kept
	Replaying bool             `json:",omitempty"` // Roster is older than Changed, until the sender has applied its log again
	WriteTime time.Duration
	Committed datadir.Position `json:",omitzero"` // from one that is Old: an entry that every leader must have

	Unconfirmed bool              `json:",omitempty"` // its life is a recovery that may yet be abandoned
	Stands      bool              `json:",omitempty"` // its life is a confirmed recovery, and it has yielded to no other
	Recoverable *datadir.Position `json:",omitempty"` // the last entry that a recovery from it could keep, if that is not Last

	Links     map[string]lossy.Link `json:",omitempty"` // by the recipient's address
	LeftTerm  uint64                `json:",omitempty"` // the last term in which it gave up the lead because of its links
	Stalls    time.Duration         `json:",omitempty"` // how long its loop has lately been held up, more than once
	Hosts     int64                 `json:",omitempty"` // that hold a connection to it
	Reluctant bool                  `json:",omitempty"` // would soon give the lead up, because of its disk or its links

	// From a leader only.
	WantsProbes bool `json:",omitempty"` // the followers must measure the links between them
	Leader      bool
	Commit      uint64
	Packed      upkeep.Span      // its newest packed segment
	Match       datadir.Position // what it believes the recipient holds
}

const (
	messageHead = 42
	entryHead   = 21
)

// Bulk reports whether m belongs on the ordered path for large messages, which must not delay the others.
func (m *Message) Bulk() bool {
	return m.kind == record.Entries || m.kind == record.Checkpoint || m.kind == record.Anchor || m.kind == record.Parcel || m.raft.GetType() == pb.MsgApp
}

// Heartbeat reports whether m is a heartbeat or its answer. These need keep no order.
func (m *Message) Heartbeat() bool {
	return m.raft.GetType() == pb.MsgHeartbeat || m.raft.GetType() == pb.MsgHeartbeatResp
}

// Parcel reports whether m is part of a copy of the log's packed segments. Such a copy needs the whole link for hours.
func (m *Message) Parcel() bool { return m.kind == record.Parcel }

// Probe reports whether m only measures its link, and should be dropped rather than queued.
func (m *Message) Probe() bool { return m.padding > 0 }

// Abridged reports whether m leaves out blocks when it is encoded.
func (m *Message) Abridged() bool { return len(m.omit) > 0 }

// Encode returns the parts of m's wire form. It may run off the loop.
func (m *Message) Encode() [][]byte {
	head := make([]byte, 0, 128)
	for _, field := range []uint64{m.cell, m.life, m.id, m.run, m.echo} {
		head = binary.BigEndian.AppendUint64(head, field)
	}
	head = append(binary.BigEndian.AppendUint16(head, uint16(len(m.from))), m.from...)
	k, entries := m.kind, m.entries
	var body [][]byte
	switch m.kind {
	case record.Raft:
		r := m.raft
		entries = fromRaft(r.Entries)
		if len(m.omit) > 0 {
			k, head = record.Abridged, m.appendOmissions(head)
		}
		head = append(head, mustProto(&pb.Message{
			Type: r.Type, To: r.To, From: r.From, Term: r.Term, LogTerm: r.LogTerm, Index: r.Index,
			Commit: r.Commit, Reject: r.Reject, RejectHint: r.RejectHint, Context: r.Context,
		})...)
	case record.Hello:
		head = append(head, record.JSON(m.hello)...)
	case record.Checkpoint, record.Anchor:
		head, body = append(head, record.JSON(m.checkpoint)...), [][]byte{m.checkpoint.Data}
	case record.WantParcel, record.Parcel:
		head, body = append(head, record.JSON(m.parcel)...), [][]byte{m.parcel.data}
	case record.Copies:
		head = append(head, record.JSON(m.news)...)
	default:
		head = append(head, record.JSON(m.span)...)
		head = append(head, strings.Repeat(" ", m.padding)...)
	}
	for _, e := range entries {
		parts, size := m.sentOf(e)
		body = append(body, appendEntryHead(make([]byte, 0, entryHead), e, size))
		body = append(body, parts...)
	}
	return record.Encode(k, head, body...)
}

func appendEntryHead(dst []byte, e seglog.Entry, size int) []byte {
	dst = binary.BigEndian.AppendUint64(dst, e.Index)
	dst = append(binary.BigEndian.AppendUint64(dst, e.Term), e.Type)
	return binary.BigEndian.AppendUint32(dst, uint32(size))
}

func (m *Message) appendOmissions(head []byte) []byte {
	omit, first := slices.Clone(m.omit), m.raft.Entries[0].GetIndex()
	for i, o := range omit {
		omit[i].Sum = crc.Of(m.raft.Entries[o.Index-first].Data)
	}
	text := record.JSON(omit)
	return append(binary.BigEndian.AppendUint32(head, uint32(len(text))), text...)
}

// sentOf returns the parts of an entry's data that are not left out, and their size.
func (m *Message) sentOf(e seglog.Entry) (parts [][]byte, size int) {
	var pieces []fanout.Piece
	if at := slices.IndexFunc(m.omit, func(o omission) bool { return o.Index == e.Index }); at >= 0 {
		pieces = m.omit[at].Pieces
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
	m := &Message{kind: k}
	for i, field := range []*uint64{&m.cell, &m.life, &m.id, &m.run, &m.echo} {
		*field = binary.BigEndian.Uint64(head[8*i:])
	}
	end := messageHead + int(binary.BigEndian.Uint16(head[messageHead-2:]))
	if end > len(head) {
		return nil, record.ErrDamaged
	}
	m.from = string(head[messageHead:end])
	if err := m.decodeDetail(head[end:], body); err != nil {
		return nil, fmt.Errorf("a message from %.80q: %w", m.from, err)
	}
	return m, nil
}

func (m *Message) decodeDetail(detail, body []byte) (err error) {
	switch m.kind {
	case record.Checkpoint, record.Anchor:
		m.checkpoint = &datadir.Checkpoint{Data: body}
		return json.Unmarshal(detail, m.checkpoint)
	case record.WantParcel, record.Parcel:
		m.parcel = &parcel{data: body}
		return json.Unmarshal(detail, m.parcel)
	}
	if m.entries, err = decodeEntries(body); err != nil {
		return err
	}
	switch m.kind {
	case record.Abridged:
		if len(detail) < 4 || uint64(binary.BigEndian.Uint32(detail)) > uint64(len(detail)-4) {
			return record.ErrDamaged
		}
		end := 4 + binary.BigEndian.Uint32(detail)
		if err := json.Unmarshal(detail[4:end], &m.omitted); err != nil {
			return err
		}
		m.kind = record.Raft
		return m.decodeDetail(detail[end:], body)
	case record.Copies:
		return json.Unmarshal(detail, &m.news)
	case record.Raft:
		m.raft = &pb.Message{}
		err = proto.Unmarshal(detail, m.raft)
		m.raft.Entries, m.entries = toRaft(m.entries), nil
		return err
	case record.Hello:
		m.hello = &hello{}
		return json.Unmarshal(detail, m.hello)
	case record.WantCheckpoint, record.WantAnchor, record.WantEntries, record.Entries:
		return json.Unmarshal(detail, &m.span)
	}
	return fmt.Errorf("unknown kind %d", m.kind)
}

func decodeEntries(body []byte) (entries []seglog.Entry, err error) {
	for len(body) > 0 {
		if len(body) < entryHead {
			return nil, record.ErrDamaged
		}
		end := entryHead + uint64(binary.BigEndian.Uint32(body[17:]))
		e := seglog.Entry{Index: binary.BigEndian.Uint64(body), Term: binary.BigEndian.Uint64(body[8:]), Type: body[16]}
		if end > uint64(len(body)) || e.Index == math.MaxUint64 || len(entries) > 0 && e.Index != entries[len(entries)-1].Index+1 {
			return nil, record.ErrDamaged
		}
		e.Data, body = body[entryHead:end:end], body[end:]
		entries = append(entries, e)
	}
	return entries, nil
}

func mustProto(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		panic("consensus: " + err.Error())
	}
	return data
}

func fromRaft(entries []*pb.Entry) []seglog.Entry {
	out := make([]seglog.Entry, len(entries))
	for i, e := range entries {
		out[i] = seglog.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: uint8(e.GetType()), Data: e.Data}
	}
	return out
}

func toRaft(entries []seglog.Entry) []*pb.Entry {
	out := make([]*pb.Entry, len(entries))
	for i, e := range entries {
		out[i] = &pb.Entry{Index: new(e.Index), Term: new(e.Term), Type: pb.EntryType(e.Type).Enum(), Data: e.Data}
	}
	return out
}
