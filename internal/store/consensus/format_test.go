package consensus

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

func samples() (frames [][]byte) {
	entries := []seglog.Entry{{Index: 7, Term: 2, Data: []byte("seven")}, {Index: 8, Term: 3, Type: 2}}
	for _, m := range []*Message{
		{kind: kindRaft, raft: &pb.Message{Type: pb.MsgApp.Enum(), Term: new(uint64(3)), Entries: toRaft(entries)}},
		{kind: kindHello, hello: &hello{Term: 3, Roster: membership{Members: []member{{1, "a:1"}}}}},
		{kind: kindCheckpoint, checkpoint: &checkpoint{At: position{2, 7}, data: []byte("state")}},
		{kind: kindWantEntries, span: span{7, 8}},
		{kind: kindEntries, entries: entries},
	} {
		m.from, m.cell, m.life, m.id, m.run, m.echo = "a:1", 1, 2, 3, 4, 5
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
			if _, err := Decode(frame); !errors.Is(err, errDamaged) {
				t.Fatalf("a flip in byte %d gave %v", i, err)
			}
			frame[i] ^= 4
		}
		frame[0]++
		if _, err := Decode(resealed(frame)); !errors.Is(err, errVersion) {
			t.Fatalf("another version gave %v", err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, frame := range append(samples(), encodeJSON(kindState, state{ID: 1}, nil)) {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = resealed(data)
		_, _ = decodeJSON(data, kindState, &state{})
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
