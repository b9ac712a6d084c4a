package httpapi_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
)

func TestAPathThatAServerLacksPointsToItsRelease(t *testing.T) {
	for reply, old := range map[string]bool{
		"this server has no POST /v1/cell/expect-bills": true, // as release 0.2 words it
		"the cell has no epoch 2 of host h":             false,
	} {
		w := httptest.NewRecorder()
		httpapi.Fail(w, cell.Errorf(cell.NotFound, "%s", reply))
		resp := w.Result()
		err := httpapi.Refusal(resp)
		_ = resp.Body.Close()
		if resp.StatusCode != http.StatusNotFound || cell.CodeOf(err) != cell.NotFound || strings.Contains(err.Error(), "earlier release") != old {
			t.Errorf("%q gives %v", reply, err)
		}
	}
}
