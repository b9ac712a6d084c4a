package store

import (
	"cmp"
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/larchpoint/plimsoll/bills"
	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/amendment"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

func (s *server) amend(w http.ResponseWriter, r *http.Request) (any, error) {
	var request bills.Amendment
	if err := httpapi.DecodeUpTo(w, r, 6*amendment.MaxBytes, &request); err != nil { // JSON may escape every byte
		return nil, err
	}
	if peer := link.PeerOf(r); request.By == "" || request.Due == event.Unset && peer.Role != link.Anyone {
		request.By = peer.Name
	}
	answer := make(chan *bills.Amendment, 1)
	err := s.change(r, func(done func(error), now clock.Now) {
		s.core.Amend(request, func(kept *bills.Amendment, err error) { answer <- kept; done(err) }, now)
	})
	if err != nil {
		return nil, err
	}
	kept := <-answer
	s.Log.Info("has an amendment", "id", kept.ID, "tenant", kept.Tenant, "due", kept.Due, "by", kept.By, "asked_by", link.PeerOf(r).Name)
	return kept, nil
}

// amendments answers with those that follow the first so many, up to about a mebibyte.
func (s *server) amendments(_ http.ResponseWriter, r *http.Request) (any, error) {
	const pageBytes = 1 << 20
	query := r.URL.Query()
	if err := httpapi.CheckParams(query, "after", httpapi.LevelParam); err != nil {
		return nil, err
	}
	after, err := strconv.ParseUint(cmp.Or(query.Get("after"), "0"), 10, 31)
	if err != nil {
		return nil, cell.Errorf(cell.Invalid, `"after" is %.40q, and must be a count of amendments`, query.Get("after"))
	}
	page := struct {
		bills.AmendmentPage
		Stored []json.RawMessage `json:"amendments"` // in place of the page's own
	}{Stored: []json.RawMessage{}}
	kept, err := onLoop(r.Context(), s, func(clock.Now) ([]*wire.Amendment, error) {
		l, _ := s.core.Ledger()
		page.Total, page.Life = len(l.Amendments()), s.core.Identity().Life
		page.LostBefore = s.core.Identity().Published
		return l.Amendments(), nil
	})
	if err != nil {
		return nil, err
	}
	for i, bytes := int(after), 0; i < len(kept) && bytes < pageBytes; i++ {
		page.Stored, bytes = append(page.Stored, kept[i].Json), bytes+len(kept[i].Json)
	}
	return page, nil
}

// Amendments reads the progress, which is stored before an entry counts as applied.
func (s source) Amendments() int { return s.server.progress.Load().amendments }
