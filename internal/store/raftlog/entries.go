// Package raftlog handles runs of consecutive log entries in memory. It converts them between Raft's form, the log's form
// and the form in which they are sent, and keeps the newest ones for readers.
package raftlog

import (
	"encoding/binary"
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larchpoint/plimsoll/internal/store/record"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
)

// AppendHead appends what comes before the data of an entry that is sent: index (8) | term (8) | type (1) | size of the data (4).
func AppendHead(dst []byte, e seglog.Entry, size int) []byte {
	dst = binary.BigEndian.AppendUint64(dst, e.Index)
	dst = append(binary.BigEndian.AppendUint64(dst, e.Term), e.Type)
	return binary.BigEndian.AppendUint32(dst, uint32(size))
}

// Decode reads consecutive entries, each a head and its data. The entries keep referring to body.
func Decode(body []byte) (entries []seglog.Entry, err error) {
	for len(body) > 0 {
		if len(body) < HeadBytes {
			return nil, record.ErrDamaged
		}
		end := HeadBytes + uint64(binary.BigEndian.Uint32(body[17:]))
		e := seglog.Entry{Index: binary.BigEndian.Uint64(body), Term: binary.BigEndian.Uint64(body[8:]), Type: body[16]}
		if end > uint64(len(body)) || e.Index == math.MaxUint64 || len(entries) > 0 && e.Index != entries[len(entries)-1].Index+1 {
			return nil, record.ErrDamaged
		}
		e.Data, body = body[HeadBytes:end:end], body[end:]
		entries = append(entries, e)
	}
	return entries, nil
}

// FromRaft returns entries in the log's form. They share their data with the originals.
func FromRaft(entries []*pb.Entry) []seglog.Entry {
	out := make([]seglog.Entry, len(entries))
	for i, e := range entries {
		out[i] = seglog.Entry{Index: e.GetIndex(), Term: e.GetTerm(), Type: uint8(e.GetType()), Data: e.Data}
	}
	return out
}

// ToRaft returns entries in Raft's form. They share their data with the originals.
func ToRaft(entries []seglog.Entry) []*pb.Entry {
	out := make([]*pb.Entry, len(entries))
	for i, e := range entries {
		out[i] = &pb.Entry{Index: new(e.Index), Term: new(e.Term), Type: pb.EntryType(e.Type).Enum(), Data: e.Data}
	}
	return out
}

// Extend adds entries to a run, replacing those from their first index on.
func Extend(run, entries []*pb.Entry) []*pb.Entry {
	keep := len(run)
	for keep > 0 && run[keep-1].GetIndex() >= entries[0].GetIndex() {
		keep--
	}
	return append(run[:keep], entries...)
}

// DataBytes is the total size of the entries' data.
func DataBytes(entries []*pb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.Data)
	}
	return n
}

// HeadBytes is the size of what AppendHead appends.
const HeadBytes = 21

// Covers reports whether a run has the entry with an index.
func Covers(run []*pb.Entry, index uint64) bool {
	return len(run) > 0 && run[0].GetIndex() <= index && index <= run[len(run)-1].GetIndex()
}
