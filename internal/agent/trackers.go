package agent

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"sync"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/host"
	"github.com/larchpoint/plimsoll/internal/agent/decode"
	"github.com/larchpoint/plimsoll/internal/agent/hosted"
	"github.com/larchpoint/plimsoll/internal/agent/journal/level"
	"github.com/larchpoint/plimsoll/internal/agent/tokens"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// maxTrackers is how many names an agent's trackers may have, beside the empty one.
	maxTrackers = 16
	// maxHistoryBytes limits the body of a PUT. It has room for all the sandboxes that a tracker can hold.
	maxHistoryBytes = 64 << 20
	// A tracker's request of over heldBodyBytes waits in a file while it is checked.
	heldBodyBytes = 1 << 20
)

// trackers has a Service for the empty name, and for each other name that a daemon has asked for since the agent started.
type trackers struct {
	cfg     Config
	journal *host.Journal

	mu     sync.Mutex
	byName map[string]*hosted.Service
}

func openTrackers(cfg Config, journal *host.Journal) (*trackers, error) {
	t := &trackers{cfg: cfg, journal: journal, byName: map[string]*hosted.Service{}}
	_, err := t.named("")
	return t, err
}

func (t *trackers) named(name string) (*hosted.Service, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch service := t.byName[name]; {
	case service != nil:
		return service, nil
	case event.CheckTracker(name) != nil:
		return nil, cell.Errorf(cell.Invalid, "%v", event.CheckTracker(name))
	case len(t.byName) > maxTrackers:
		return nil, cell.Errorf(cell.TooLarge, "this agent's trackers have %d names, which is the limit: use one of those, or restart the agent", maxTrackers)
	}
	list, err := tokens.Open(disk.OS{}, t.cfg.Dir, name, t.cfg.Log)
	if err != nil {
		return nil, err
	}
	admit := func() error { return admitTracker(t.journal.Status(), name, t.cfg.Rejoin) }
	t.byName[name] = hosted.New(hosted.Options{Journal: t.journal, Admit: admit, Tokens: list, Name: name, Log: t.cfg.Log})
	return t.byName[name], nil
}

// Status returns that of each name.
func (t *trackers) Status() map[string]hosted.Status {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := map[string]hosted.Status{}
	for name, service := range t.byName {
		all[name] = service.Status()
	}
	return all
}

// Close stops the trackers. No request may be under way.
func (t *trackers) Close() {
	for _, service := range t.byName {
		service.Close()
	}
}

// admitTracker returns why a journal can take no events of a tracker, before a request has fenced or queued anything.
func admitTracker(status host.Status, name string, rejoins bool) error {
	needed := level.Tracked
	if name != "" {
		needed = cell.ThirdLevel
	}
	switch {
	case status.Epoch == 0 || status.Sealed && rejoins:
		return cell.Errorf(cell.NotEnrolled, "%s", status.Refusal)
	case status.Sealed:
		return cell.Errorf(cell.Sealed, "%s", status.Refusal)
	case status.Level < needed:
		return cell.Errorf(cell.Level, "this tracker needs a cell of level %d, and host %s knows its cell at level %d: "+
			"upgrade the replicas and readers, and then run `plimsoll cell upgrade`", needed, status.Host, status.Level)
	}
	return nil
}

// trackerHandler gives serve a request whose token may be used, with its whole body.
func (s *server) trackerHandler(serve func(*hosted.Service, context.Context, hosted.Request) (hosted.Reply, error)) http.HandlerFunc {
	return s.writer(func(w http.ResponseWriter, r *http.Request) error {
		token, starts, limit := r.PathValue("token"), r.Method == http.MethodPut, int64(decode.MaxRequestBytes)
		service, err := s.trackers.named(r.URL.Query().Get("name"))
		if err != nil {
			return err
		}
		if err := service.Check(token, starts); err != nil {
			return err
		}
		unnamed, err := hosted.ParseUnnamed(r.Header.Get("Plimsoll-Unnamed"))
		if err != nil {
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
		reply, err := serve(service, s.appends, hosted.Request{
			Token: token, Body: whole, Gone: r.Context().Done(), DatesMissing: r.Header.Get("Plimsoll-Missing") == "dated",
			Unnamed: unnamed, HasHungUp: func() bool { return link.HasHungUp(r) },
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
