package peermsg

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store/datadir"
	"github.com/larchpoint/plimsoll/internal/store/raftlog"
	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/store/upkeep"
)

func samples() (frames [][]byte) {
	entries := []seglog.Entry{{Index: 7, Term: 2, Data: []byte("seven")}, {Index: 8, Term: 3, Type: 2}}
	for _, m := range []*Message{
		{Kind: record.Raft, Raft: &pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(3)), Entries: raftlog.ToRaft(entries)}},
		{Kind: record.Hello, Hello: &Hello{Term: 3, Roster: datadir.Membership{Members: []datadir.Member{{ID: 1, Addr: "a:1"}}}}},
		{Kind: record.Checkpoint, Checkpoint: &datadir.Checkpoint{At: datadir.Position{Term: 2, Index: 7}, Data: []byte("state")}},
		{Kind: record.WantEntries, Span: upkeep.Span{From: 7, To: 8}},
		{Kind: record.Entries, Entries: entries},
	} {
		m.From, m.Cell, m.Life, m.ID, m.Run, m.Echo = "a:1", 1, 2, 3, 4, 5
		frames = append(frames, slices.Concat(m.Encode()...))
	}
	return frames
}

// resealed gives a record the right checksum, so that changes reach the parser behind it.
func resealed(data []byte) []byte {
	body := slices.Clone(data[:max(0, len(data)-crc.Size)])
	return crc.Seal(body)
}

func TestRecordsRefuseDamageAndOtherVersions(t *testing.T) {
	for _, frame := range samples() {
		if m, err := Decode(frame); err != nil || !bytes.Equal(slices.Concat(m.Encode()...), frame) {
			t.Fatalf("%q did not survive decoding: %v", frame, err)
		}
		for i := range frame {
			frame[i] ^= 4
			if _, err := Decode(frame); !errors.Is(err, record.ErrDamaged) {
				t.Fatalf("a flip in byte %d gave %v", i, err)
			}
			frame[i] ^= 4
		}
		frame[0]++
		if _, err := Decode(resealed(frame)); !errors.Is(err, record.ErrVersion) {
			t.Fatalf("another version gave %v", err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, frame := range append(samples(), record.EncodeJSON(record.State, datadir.State{ID: 1}, nil)) {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = resealed(data)
		_, _ = record.DecodeJSON(data, record.State, &datadir.State{})
		m, err := Decode(data)
		if err != nil {
			return
		}
		once := slices.Concat(m.Encode()...)
		if m, err = Decode(once); err != nil || !bytes.Equal(slices.Concat(m.Encode()...), once) {
			t.Fatalf("%q is not stable: %v", once, err)
		}
	})
}
