package store

import (
	"net/http"

	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

func (s *server) mountDropped(mux *http.ServeMux) {
	mux.HandleFunc("PUT /v1/readers/{name}/dropped", s.leaderRoute(s.markDropped, link.Biller, link.Operator))
	mux.HandleFunc("DELETE /v1/cell/dropped", s.leaderRoute(s.reopen, link.Operator))
}

// markDropped is a biller's word that it bills the cell no more.
func (s *server) markDropped(_ http.ResponseWriter, r *http.Request) (any, error) {
	name, _, err := readerName(r)
	if err != nil {
		return nil, err
	}
	return nil, s.changeInTurn(r, func(turn intake.Turn, done func(error), now clock.Now) {
		s.core.SetDropped(name, link.PeerOf(r).Is(link.Operator), turn, done, now)
	})
}

func (s *server) reopen(_ http.ResponseWriter, r *http.Request) (any, error) {
	return nil, s.changeInTurn(r, func(turn intake.Turn, done func(error), now clock.Now) { s.core.SetDropped("", true, turn, done, now) })
}
