package cli

import "testing"

func TestBug2250AServersNameIsNotTakenForAFile(t *testing.T) {
	for dsn, isFile := range map[string]bool{"localhost": false, "10.0.0.5": false, "$1/x": false, "postgres//h/db": false, "./localhost": true, "postgres/bills.db": true} {
		if status, said := billsSays(t, dsn, ""); (status != 2) != isFile {
			t.Errorf("%s: status %d and %q", dsn, status, said)
		}
	}
}
