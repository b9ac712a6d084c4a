// Package upgradetest runs a cell in which every process is of the last release or of this checkout, under TLS,
// and replaces one process at a time.
package upgradetest

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Releases is the paths of the two builds of the plimsoll command.
type Releases struct {
	Old, New string
	isFifth  bool // Old is release 0.5.0, which takes no cell's name in --store or in a certificate
}

// Build returns the last release and this checkout. It needs the repository's history, and skips a short test.
func Build(t testing.TB) Releases {
	t.Helper()
	return Releases{Old: testkit.Release(t), New: testkit.Binary(t)}
}
