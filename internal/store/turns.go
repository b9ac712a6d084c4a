package store

import (
	"bytes"
	"fmt"
	"io"
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store/intake"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const turnLayout = "%d.%d"

func (s *server) turn(_ http.ResponseWriter, r *http.Request) (any, error) {
	turn, err := onLoop(r.Context(), s, func(clock.Now) (intake.Turn, error) { return s.core.Turn() })
	return fmt.Sprintf(turnLayout, turn.Term, turn.Number), err
}

// readAhead reads a small body at once. Only then does net/http see that a caller has hung up, as on
// a replica that was paused, and end the request before it gets a turn.
func readAhead(r *http.Request) {
	head, _ := io.ReadAll(io.LimitReader(r.Body, httpapi.MaxControlBytes)) // the handler meets the error again
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), r.Body))
}

// changeInTurn is change for a request that may have taken a turn.
func (s *server) changeInTurn(r *http.Request, start func(turn intake.Turn, done func(error), now clock.Now)) error {
	var turn intake.Turn
	if text := r.URL.Query().Get(link.TurnParam); text != "" {
		if _, err := fmt.Sscanf(text, turnLayout, &turn.Term, &turn.Number); err != nil {
			return cell.Errorf(cell.Invalid, "%.40q is not a turn from %s", text, link.TurnPath)
		}
	}
	return s.change(r, func(done func(error), now clock.Now) { start(turn, done, now) })
}
