package dbconn

import (
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestARemoteServerMustBeVerified(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for dsn, want := range map[string]string{
		"bills/host=a.db":                                  "unchanged",
		"postgres://localhost/b?sslmode=disable":           "unchanged",
		"host=/run/postgresql":                             "unchanged",
		"postgres://db.example/b?sslmode=verify-full":      "unchanged",
		"postgres://u:p@db.example/b":                      "verified",
		"postgres://db.example/b?user=a@b":                 "verified",
		"host=db.example password='a b'":                   "verified",
		"postgres://db.example/b?sslmode=disable":          "refused",
		"postgres://db.example/b?sslmode=require":          "refused",
		"postgres://localhost,db.example/b?sslmode=prefer": "refused",
		"host=db.example sslmode = verify-ca":              "refused",
	} {
		secured, err := Secured(dsn)
		got := "exposed"
		switch {
		case err != nil && strings.Contains(err.Error(), "--insecure"):
			got = "refused"
		case secured == dsn:
			got = "unchanged"
		case exposedServer(testkit.Must(parsePostgres(secured))) == "":
			got = "verified"
		}
		if got != want {
			t.Errorf("%s is %s, want %s", dsn, got, want)
		}
	}
}
