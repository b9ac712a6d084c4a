package store

import (
	"net/http"
	"strconv"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/format/backup"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// A stretch of the log ends at about this many bytes, or at this many entries.
const stretchBytes, stretchEntries = 8 << 20, 1 << 14

// So many replies are made or sent at once. Other requests wait for backupPatience.
const maxBackupReplies, backupPatience = 8, 2 * time.Second

// mountBackup adds what an archiver asks for, in the form that it stores. Any replica that has the committed log
// answers, even while a recovered cell serves no readers.
func (s *server) mountBackup(mux *http.ServeMux) {
	slots := make(chan struct{}, maxBackupReplies)
	route := func(pattern string, answer func(*http.Request) ([]byte, error)) {
		mux.HandleFunc(pattern, link.Require(sendPart(slots, func(r *http.Request) ([]byte, error) {
			if _, err := s.replica.Barrier(r.Context()); err != nil {
				return nil, err
			}
			return answer(r)
		}), link.Reader, link.Operator))
	}
	route("GET /v1/backup/checkpoint", s.backupCheckpoint)
	route("GET /v1/backup/log", s.backupLog)
}

// sendPart holds a slot while it makes a reply, and until that is taken or its time is up.
func sendPart(slots chan struct{}, answer func(*http.Request) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-time.After(backupPatience):
			httpapi.Fail(w, cell.Errorf(cell.Unavailable, "this replica is already sending %d parts of a backup", cap(slots)))
			return
		}
		reply, err := answer(r)
		if err != nil {
			httpapi.Fail(w, err)
			return
		}
		httpapi.LimitReply(w)
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(reply) // the caller notices
	}
}

func (s *server) backupCheckpoint(r *http.Request) ([]byte, error) {
	caller, owner := r.URL.Query().Get("reader"), r.URL.Query().Get("owner")
	retain, err := time.ParseDuration(r.URL.Query().Get("retain"))
	if err != nil || retain < 0 {
		return nil, cell.Errorf(cell.Invalid, `"retain" must be a duration, such as 48h`)
	}
	b := &backup.Checkpoint{Archivers: map[string]uint64{}}
	addState, err := onLoop(r.Context(), s, func(clock.Now) (func(*backup.Checkpoint), error) {
		l, index := s.core.Ledger()
		b.Clock, b.Watermark, b.Billed, b.BilledDigests = l.Clock(), l.Watermark(), l.Bills().Before, l.BilledDigests()
		b.Retained, b.Unsealed = min(l.Keep(retain), index), min(l.KeepWithoutReaders(0), index)
		b.Needed, b.Recent = b.Unsealed, min(l.KeepWithoutReaders(retain), index)
		if owner != "" {
			caller = l.PositionName(caller, owner)
		}
		for _, reader := range l.Readers() {
			if reader.Name != caller {
				b.Needed = min(b.Needed, reader.Index)
			}
			if reader.Owner == cell.ArchiveOwner {
				b.Archivers[reader.Name] = l.DefinedFrom(reader.Index)
			}
		}
		b.Retained, b.Needed, b.Recent = l.DefinedFrom(b.Retained), l.DefinedFrom(b.Needed), l.DefinedFrom(b.Recent)
		return s.replica.Backup()
	})
	if err != nil {
		return nil, err
	}
	addState(b)
	b.Oldest = min(s.replica.FirstIndex(), b.Index)
	b.Needed, b.Recent = max(b.Needed, b.Oldest), max(b.Recent, b.Oldest)
	return b.Encode()
}

func (s *server) backupLog(r *http.Request) ([]byte, error) {
	first, firstErr := strconv.ParseUint(r.URL.Query().Get("first"), 10, 63)
	last, lastErr := strconv.ParseUint(r.URL.Query().Get("last"), 10, 63)
	if firstErr != nil || lastErr != nil || first == 0 || first > last {
		return nil, cell.Errorf(cell.Invalid, `"first" and "last" must be indexes of the log, in order`)
	}
	stated, err := httpapi.StatedLevel(r.URL.Query())
	if err != nil {
		return nil, err
	}
	id := s.replica.Identity()
	termBefore, err := s.replica.Log().Term(first - 1)
	if err != nil {
		return nil, cell.Errorf(cell.Unavailable, "this replica lacks the log at entry %d: %v", first, err)
	}
	stretch := &backup.Stretch{Cell: id.Cell, Life: id.Life, First: first, TermBefore: termBefore}
	last = min(last, first+stretchEntries-1)
	for next, bytes := first, 0; next <= last && bytes < stretchBytes; {
		entries, err := s.replica.Read(next, last+1, stretchBytes-bytes)
		if err != nil || len(entries) == 0 {
			return nil, cell.Errorf(cell.Unavailable, "this replica cannot read log entry %d: %v", next, err)
		}
		for _, e := range entries {
			if err := checkEntryLevel(e.Data, stated); err != nil {
				return nil, err
			}
			stretch.Entries = append(stretch.Entries, backup.Entry{Term: e.Term, Data: e.Data})
			bytes += len(e.Data)
		}
		next += uint64(len(entries))
	}
	if s.replica.Identity().Life != id.Life {
		return nil, cell.Errorf(cell.Unavailable, "the cell has just been recovered")
	}
	return stretch.Encode(), nil
}
