// Package upgradetest runs a cell in which every process is of an earlier release or of this checkout, under TLS,
// and replaces one process at a time. Earlier releases are built from the repository's history.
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

const module = "../../../.."

// release is an earlier release, which is built at most once.
type release struct {
	commit string
	build  func() (string, error)
}

var (
	third, fourth = releaseAt("80e1d23b"), releaseAt("4b8a17f4") // 0.3.0 and 0.4.0

	buildCheckout = sync.OnceValues(func() (string, error) { return uptest.Build(module, buildDir) })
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

// Build returns release 0.3.0 and this checkout. It needs the repository's history, and skips a short test.
func Build(t testing.TB) Releases {
	t.Helper()
	return third.withCheckout(t)
}

func (r release) withCheckout(t testing.TB) Releases {
	t.Helper()
	testkit.Slow(t)
	if exec.Command("git", "-C", module, "cat-file", "-e", r.commit+"^{commit}").Run() != nil {
		testkit.Lacks(t, "the repository's history, for commit "+r.commit)
	}
	old, err := r.build()
	testkit.Check(t, err)
	present, err := buildCheckout()
	testkit.Check(t, err)
	return Releases{Old: old, New: present}
}

func releaseAt(commit string) release {
	return release{commit, sync.OnceValues(func() (string, error) {
		source := filepath.Join(buildDir, commit)
		unpack := exec.Command("sh", "-c", `mkdir "$1" && git archive "$2" | tar -x -C "$1"`, "sh", source, commit)
		unpack.Dir = module
		if out, err := unpack.CombinedOutput(); err != nil {
			return "", fmt.Errorf("unpacking commit %s: %w: %s", commit, err, out)
		}
		return uptest.Build(source, source)
	})}
}
