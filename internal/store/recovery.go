package store

import (
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/recovery"
	"github.com/larchpoint/plimsoll/internal/store/replica"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

func (s *server) correctRecovery(w http.ResponseWriter, r *http.Request) (any, error) {
	var in replica.Recovery
	if err := httpapi.Decode(w, r, &in); err != nil {
		return nil, err
	}
	return nil, s.change(r, func(done func(error), now clock.Now) { s.core.RaisePublished(in.Published, done, now) })
}

// expectBills replies with the recovery's watermark as it was before.
func (s *server) expectBills(w http.ResponseWriter, r *http.Request) (any, error) {
	var reach recovery.Reach
	if err := httpapi.Decode(w, r, &reach); err != nil {
		return nil, err
	}
	var before replica.Recovery
	err := s.change(r, func(done func(error), now clock.Now) {
		before.Published = s.core.Identity().Published
		s.core.ExpectBills(reach, done, now)
	})
	if err != nil {
		return nil, err
	}
	return before, nil
}

func (s *server) confirmRecovery(_ http.ResponseWriter, r *http.Request) (any, error) {
	if id := s.replica.Identity(); len(id.Earlier) == 0 {
		return nil, cell.Errorf(cell.Conflict, "cell %s has never been recovered, so there is nothing to confirm: a recovery starts with `plimsoll cell recover --watermark`", id.Name)
	}
	if s.progress.Load().confirmedLife != s.replica.Identity().Life {
		if err := s.replica.CheckNoRival(r.Context()); err != nil {
			return nil, err
		}
	}
	return nil, s.change(r, func(done func(error), now clock.Now) {
		l, _ := s.core.Ledger()
		if l.Life().GetId() != s.core.Identity().Life { // the checks below would take the cell for confirmed
			done(cell.Errorf(cell.Unavailable, "the recovery has yet to commit its first entry"))
			return
		}
		if led := s.replica.Outlived(); led.At > s.core.Identity().Published && !s.core.Confirmed() {
			done(cell.Errorf(cell.Conflict, "the cell's earlier life was still led by %s at %v, which is after the recovery's watermark: "+
				"stop its replicas and the billers, and give --watermark and --bills again", led.Addr, led.At))
			return
		}
		if err := s.core.CheckNoneForgotten(now); err != nil {
			done(err)
			return
		}
		if err := recovery.CheckBillsGiven(l); err != nil && r.URL.Query().Get("no_bills") != "true" {
			done(err)
			return
		}
		if err := recovery.CheckDropKnown(l); err != nil {
			done(err)
			return
		}
		s.core.ConfirmRecovery(done, now)
	})
}
