package agent

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/agent/hosted"
	"github.com/larchpoint/plimsoll/internal/agent/journal/running"
	"github.com/larchpoint/plimsoll/internal/agent/tokens"
	"github.com/larchpoint/plimsoll/internal/agent/tracker"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

const (
	// trackerLevel is the level that a cell needs for the events of a tracker.
	trackerLevel = 2
	// maxHistoryBytes limits the body of a PUT. It has room for all the sandboxes that a tracker can hold.
	maxHistoryBytes = 64 << 20
	// A tracker's request of over heldBodyBytes waits in a file while it is checked.
	heldBodyBytes = 1 << 20
)

func openTrackers(cfg Config, journal *host.Journal) (*hosted.Service, error) {
	list, err := tokens.Open(disk.OS{}, cfg.Dir, cfg.Log)
	if err != nil {
		return nil, err
	}
	admit := func() error { return admitTracker(journal.Status(), cfg.Rejoin) }
	return hosted.New(hosted.Options{Journal: journal, Admit: admit, Tokens: list, MaxBytes: tracker.AgentBytes, Log: cfg.Log}), nil
}

// admitTracker returns why a journal can take no events of a tracker, before a request has fenced or queued anything.
func admitTracker(status host.Status, rejoins bool) error {
	switch {
	case status.Epoch == 0 || status.Sealed && rejoins:
		return cell.Errorf(cell.NotEnrolled, "%s", status.Refusal)
	case status.Sealed:
		return cell.Errorf(cell.Sealed, "%s", status.Refusal)
	case status.Level < trackerLevel:
		return cell.Errorf(cell.Level, "a tracker needs a cell of level %d, and host %s knows its cell at level %d: "+
			"upgrade the replicas and readers, and then run `plimsoll cell upgrade`", trackerLevel, status.Host, status.Level)
	}
	return nil
}

// listTracked serves GET /v1/sandboxes/tracked.
func (s *server) listTracked(w http.ResponseWriter, r *http.Request) error {
	given := cmp.Or(r.URL.Query().Get("part"), "0")
	part, err := strconv.Atoi(given)
	if err != nil || part < 0 || part >= running.Parts {
		return cell.Errorf(cell.Invalid, `"part" must be left out, or be the "next" of an earlier reply, not %.40q`, given)
	}
	httpapi.Reply(w, s.journal.Tracked(part))
	return nil
}

// trackerHandler gives serve a request whose token may be used, with its whole body.
func (s *server) trackerHandler(serve func(context.Context, hosted.Request) (hosted.Reply, error)) http.HandlerFunc {
	return s.writer(func(w http.ResponseWriter, r *http.Request) error {
		token, starts, limit := r.PathValue("token"), r.Method == http.MethodPut, int64(decode.MaxRequestBytes)
		if err := s.trackers.Check(token, starts); err != nil {
			return err
		}
		if starts {
			limit = maxHistoryBytes
		}
		body, err := openBodyUpTo(w, r, s.budget, limit)
		defer body.release()
		if err != nil {
			return err
		}
		held := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), heldBodyBytes)+bytes.MinRead))
		size, err := held.ReadFrom(io.LimitReader(body, heldBodyBytes))
		if err != nil {
			return err
		}
		whole := io.NewSectionReader(bytes.NewReader(held.Bytes()), 0, size)
		if size == heldBodyBytes {
			file, size, err := spool(s.dir, io.MultiReader(whole, body))
			if err != nil {
				return err
			}
			defer file.Close()
			whole = io.NewSectionReader(file, 0, size)
		}
		reply, err := serve(s.appends, hosted.Request{
			Token: token, Body: whole, Gone: r.Context().Done(),
			RefusesTwins: r.Header.Get("Plimsoll-Equal-Meters") == "retries", DatesMissing: r.Header.Get("Plimsoll-Missing") == "dated",
		})
		if err == nil {
			httpapi.Reply(w, reply)
		}
		return err
	})
}

// spool copies a body to a file that has no name, and so ends with its Close or with the process.
func spool(dir string, body io.Reader) (_ *os.File, size int64, err error) {
	defer func() {
		if disk.IsFull(err) {
			err = cell.Errorf(cell.JournalFull, "the disk has no room to check so long a request: send it in parts of under %d bytes", heldBodyBytes)
		}
	}()
	file, err := os.CreateTemp(dir, "request-*.tmp")
	if err != nil {
		return nil, 0, err
	}
	if err = os.Remove(file.Name()); err == nil {
		size, err = io.Copy(file, body)
	}
	if err != nil {
		_ = file.Close() // its content is not wanted
		return nil, 0, err
	}
	return file, size, nil
}
