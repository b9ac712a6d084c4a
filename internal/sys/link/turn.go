package link

import (
	"net/http"
	"net/url"
)

// A request that replaces a setting takes a turn from the leader before it is sent, so that it cannot
// undo a later one if the network holds it up. GET TurnPath gives one as a JSON string, for TurnParam.
const (
	TurnPath  = "/v1/turn"
	TurnParam = "turn"
)

// Replaces reports whether a request of a cell needs a turn.
func Replaces(method string) bool { return method == http.MethodPut || method == http.MethodDelete }

// InTurn gives a request's URL a turn, if it needs one and has none. get makes a GET of the cell.
func InTurn(method string, u *url.URL, get func(path string, out any) error) error {
	query := u.Query()
	if !Replaces(method) || query.Has(TurnParam) {
		return nil
	}
	var turn string
	if err := get(TurnPath, &turn); err != nil {
		return err
	}
	query.Set(TurnParam, turn)
	u.RawQuery = query.Encode()
	return nil
}
