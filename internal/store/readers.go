package store

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/store/feed"
	"github.com/larchpoint/plimsoll/internal/store/flow"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

func (s *server) readers(_ http.ResponseWriter, r *http.Request) (any, error) {
	readers, err := onLoop(r.Context(), s, func(now clock.Now) ([]cell.ReaderStatus, error) { return s.core.ReadersAt(now.Wall), nil })
	return map[string]any{"readers": readers}, err
}

// maxOwnerBytes limits the owner of a position.
const maxOwnerBytes = 64

const nameCharacters = "letters, digits, '.', '-' or '_', starting with a letter or digit"

func isOwner(text string) bool { return event.CheckHost(text) == nil && len(text) <= maxOwnerBytes }

// readerName returns the name in the path, if the caller may speak for that reader, and the owner of the position, which may be empty.
// The owner is in the path, as the list of readers has it, or in the query.
func readerName(r *http.Request) (name, owner string, err error) {
	name, owner = cell.SplitOwner(r.PathValue("name"))
	owner, peer := cmp.Or(owner, r.URL.Query().Get("owner")), link.PeerOf(r)
	switch {
	case event.CheckHost(name) != nil:
		return "", "", cell.Errorf(cell.Invalid, "reader name %.300q must be 1 to %d %s", name, event.MaxHostBytes, nameCharacters)
	case owner != "" && !isOwner(owner):
		return "", "", cell.Errorf(cell.Invalid, "owner %.300q must be 1 to %d %s", owner, maxOwnerBytes, nameCharacters)
	case !peer.Is(link.Operator) && name != peer.Name:
		return "", "", cell.Errorf(cell.Forbidden, "%v may register only its own position, not that of %q", peer, name)
	case cell.IsDatabaseOwner(owner) && !peer.Is(link.Biller, link.Operator):
		return "", "", cell.Errorf(cell.Forbidden, "%s is the owner of a billing database, and %v may not speak for one: use `plimsoll certs issue biller %s`", owner, peer, name)
	}
	return name, owner, nil
}

func (s *server) setReader(w http.ResponseWriter, r *http.Request) (any, error) {
	name, owner, err := readerName(r)
	if err != nil {
		return nil, err
	}
	level, err := httpapi.StatedLevel(r.URL.Query())
	if err != nil {
		return nil, err
	}
	var body struct {
		cell.ReaderStatus        // so that an item of the list can be sent back; only the cursor and ClosedThrough count
		Cursor            string `json:"cursor"`
	}
	if err := httpapi.Decode(w, r, &body); err != nil {
		return nil, err
	}
	at, err := feed.Position(source{s.replica, s}, s.identity(), body.Cursor)
	if err != nil {
		return nil, err
	}
	registration := intake.Registration{Name: name, Owner: owner, Cursor: at, ClosedThrough: body.ClosedThrough, Level: level, ByOperator: link.PeerOf(r).Is(link.Operator)}
	var listed cell.Reader
	err = s.changeInTurn(r, func(turn intake.Turn, done func(error), now clock.Now) {
		s.core.Register(registration, turn, func(r cell.Reader, err error) { listed = r; done(err) }, now)
	})
	if err != nil {
		return nil, err
	}
	return listed, nil
}

func (s *server) readerProgress(w http.ResponseWriter, r *http.Request) (any, error) {
	name, owner, err := readerName(r)
	if err != nil {
		return nil, err
	}
	var body struct {
		Cursor cell.Cursor `json:"cursor"`
	}
	if err := httpapi.Decode(w, r, &body); err != nil {
		return nil, err
	}
	at, err := s.identity().Accept(body.Cursor)
	if err != nil {
		return nil, err
	}
	room := flow.UsualRoom
	if query := r.URL.Query(); query.Has("room") {
		if room, err = strconv.Atoi(query.Get("room")); err != nil || room < 0 {
			return nil, cell.Errorf(cell.Invalid, "room %.300q must be a number of events", query.Get("room"))
		}
	}
	return onLoop(r.Context(), s, func(now clock.Now) (cell.PassedBacklog, error) {
		return s.core.Progress(intake.Registration{Name: name, Owner: owner, Cursor: at}, room, now)
	})
}

func (s *server) deleteReader(_ http.ResponseWriter, r *http.Request) (any, error) {
	name, owner, err := readerName(r)
	if err != nil {
		return nil, err
	}
	return nil, s.changeInTurn(r, func(turn intake.Turn, done func(error), now clock.Now) {
		s.core.DeleteReader(intake.Registration{Name: name, Owner: owner, ByOperator: link.PeerOf(r).Is(link.Operator)}, turn, done, now)
	})
}

func (s *server) witness(w http.ResponseWriter, r *http.Request) (any, error) {
	var request cell.WitnessRequest
	if err := httpapi.Decode(w, r, &request); err != nil {
		return nil, err
	}
	if d := request.Database; d != nil && (!isOwner(d.Owner) || !isOwner(d.ID) || d.IDPrefix != "" && !isOwner(d.IDPrefix)) {
		return nil, cell.Errorf(cell.Invalid, "a database's owner, id and any id_prefix must be 1 to %d %s", maxOwnerBytes, nameCharacters)
	}
	var testimony cell.Testimony
	err := s.change(r, func(done func(error), now clock.Now) {
		s.core.Witness(request, func(t cell.Testimony, err error) { testimony = t; done(err) }, now)
	})
	if err != nil {
		return nil, err
	}
	return testimony, nil
}
