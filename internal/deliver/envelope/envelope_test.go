package envelope

import (
	"encoding/json"
	"testing"

	"github.com/larchpoint/plimsoll/internal/deliver/sample"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestASubjectHasNoCharacterThatCloudEventsForbids(t *testing.T) {
	for tenant, want := range map[string]string{"é 100%": "é 100%", "a\nb\x7f": "a%0Ab%7F", "\u0085": "%C2%85", "\ufffe": "%EF%BF%BE"} {
		row := sample.Rows(1, 1)[0]
		row.Tenant = tenant
		var got struct {
			Subject string
			Data    struct{ Tenant string }
		}
		testkit.Check(t, json.Unmarshal(AppendRow(nil, &row), &got))
		if got.Subject != want || got.Data.Tenant != tenant {
			t.Errorf("%q gives %q", tenant, got)
		}
	}
}
