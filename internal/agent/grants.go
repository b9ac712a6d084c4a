package agent

import (
	"net/http"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

func (s *server) grant(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Tenant string `json:"tenant"`
	}
	if err := httpapi.Decode(w, r, &request); err != nil {
		return err
	}
	grant, err := s.journal.Grant(r.Context(), request.Tenant)
	if err == nil {
		httpapi.Reply(w, grant)
	}
	return err
}

func (s *server) listGrants(w http.ResponseWriter, _ *http.Request) error {
	httpapi.Reply(w, s.journal.Grants())
	return nil
}

// savesUngranted reads an append's ?ungranted=save.
func savesUngranted(r *http.Request) (bool, error) {
	if r.URL.RawQuery == "" {
		return false, nil
	}
	values, given := r.URL.Query()["ungranted"]
	if given && values[0] != "save" {
		return false, cell.Errorf(cell.Invalid, `"ungranted" can only be "save", not %.40q`, values[0])
	}
	return given, nil
}
