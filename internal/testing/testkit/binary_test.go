package testkit_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// .ci/run runs this test first, while it has the network, so that the other tests find the binaries built.
func TestTheBinariesAreOfTheCheckoutAndOfTheLastRelease(t *testing.T) {
	present, release := testkit.Binary(t), testkit.Release(t)
	if os.SameFile(testkit.Must(os.Stat(present)), testkit.Must(os.Stat(release))) {
		t.Errorf("both are %s", present)
	}
	for _, binary := range []string{present, release, testkit.FifthRelease(t)} {
		if got := testkit.Must(exec.Command(binary, "--version").Output()); !strings.HasPrefix(string(got), "plimsoll ") {
			t.Errorf("%s says that it is %q", binary, got)
		}
	}
	changelog := string(testkit.Must(os.ReadFile(filepath.Join(testkit.ReleaseSource(t), "CHANGELOG.md"))))
	if _, newest, _ := strings.Cut(changelog, "\n## "); !strings.HasPrefix(newest, "0.6.0") {
		t.Errorf("the last release's changelog begins with %.20q", newest)
	}
}
