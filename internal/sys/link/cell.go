package link

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
)

const (
	// cellHeader has a cell's id: in a request the cell that is meant, and in a reply the one that answers.
	cellHeader = "Plimsoll-Cell"
	// membersHeader lists the cell's replicas, in the reply of one that is in touch with the others.
	membersHeader = "Plimsoll-Replicas"
)

// CallCell is Call for one cell, where zero means none. A replica of another does nothing, and
// answers Unavailable. The Answer is zero if no reply came.
func (n *Net) CallCell(ctx context.Context, id uint64, addr, method, path string, in, out any) (roster.Answer, error) {
	reply, err := n.call(ctx, addr, method, path, http.Header{cellHeader: {strconv.FormatUint(id, 10)}}, in, out)
	var answer roster.Answer
	answer.Cell, _ = strconv.ParseUint(reply.Get(cellHeader), 10, 64) // zero if there is none
	if members := reply.Get(membersHeader); members != "" {
		answer.Members, answer.Current = strings.Split(members, ","), true
	}
	return answer, err
}

// ForCell makes a replica say which cell answers, and refuse requests that are meant for another.
func ForCell(status func() cell.Status, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own := status()
		id, meant := strconv.FormatUint(own.CellID, 10), r.Header.Get(cellHeader)
		w.Header().Set(cellHeader, id)
		if own.Role != cell.Recovering && meant != "" {
			w.Header().Set(membersHeader, strings.Join(own.Replicas, ","))
		}
		switch {
		case meant == "" || meant == id:
			r.Header.Set(cellHeader, id) // for Forward, since the leader's address may have changed hands
			next.ServeHTTP(w, r)
		case own.CellID == 0:
			httpapi.Fail(w, cell.Errorf(cell.Unavailable, "replica %s is not serving: %s", own.Replica, own.Detail))
		default:
			httpapi.Fail(w, cell.Errorf(cell.Unavailable, "replica %s belongs to cell %q, with id %s, and the request is for id %.20s", own.Replica, own.Cell, id, meant))
		}
	})
}
