package store_test

import (
	"net/http"
	"testing"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/store"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAFilterOnHostsOrTheWatermarkIsNeverDropped(t *testing.T) {
	c := newCell(t, 1, store.Config{})
	for _, path := range []string{
		"hosts?prefix=rack7;", "hosts?prefx=rack7", "hosts?host=", "hosts?prefix=&prefix=rack7",
		"watermark?tenant=50%off", "watermark?tenant=a&tenant=b", "watermark?tennant=a",
	} {
		if err := c.operator.Call(testkit.Context(c), http.MethodGet, "/v1/"+path, nil, nil); cell.CodeOf(err) != cell.Invalid {
			t.Errorf("%s gives %v", path, err)
		}
	}
	c.get("/v1/hosts?prefix=&state=live&state=lost", nil)
}
