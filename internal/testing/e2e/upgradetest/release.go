// Package upgradetest runs a cell in which every process is of release 0.3.0 or of this checkout, under TLS,
// and replaces one process at a time. Release 0.3.0 is built from the repository's history.
package upgradetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	oldCommit = "80e1d23b" // release 0.3.0
	module    = "../../../.."
)

// Releases is the paths of the two builds of the plimsoll command.
type Releases struct{ Old, New string }

// buildDir holds the builds while Main runs.
var buildDir string

// Main is the TestMain of a package that calls Build. That package must lie beside this one.
func Main(m *testing.M) {
	buildDir = testkit.Must(os.MkdirTemp("", "upgradetest"))
	defer os.RemoveAll(buildDir)
	m.Run()
}

// Build returns both releases, which it builds once. It skips the test if that is short, or the history is missing.
func Build(t testing.TB) Releases {
	t.Helper()
	testkit.Slow(t)
	if exec.Command("git", "-C", module, "cat-file", "-e", oldCommit+"^{commit}").Run() != nil {
		t.Skipf("this checkout lacks the history of commit %s, which is release 0.3.0", oldCommit)
	}
	releases, err := buildOnce()
	testkit.Check(t, err)
	return releases
}

var buildOnce = sync.OnceValues(func() (r Releases, err error) {
	source := filepath.Join(buildDir, "old")
	unpack := exec.Command("sh", "-c", `mkdir "$1" && git archive "$2" | tar -x -C "$1"`, "sh", source, oldCommit)
	unpack.Dir = module
	if out, err := unpack.CombinedOutput(); err != nil {
		return r, fmt.Errorf("unpacking release 0.3.0: %w: %s", err, out)
	}
	if r.Old, err = uptest.Build(source, source); err != nil {
		return r, err
	}
	r.New, err = uptest.Build(module, buildDir)
	return r, err
})
