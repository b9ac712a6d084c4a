package lint

import (
	"path"
	"strings"
	"testing"
)

func TestEveryPackageThatUsesRapidFixesItsSeed(t *testing.T) {
	const library, fix = `"pgregory.net/rapid"`, `flag.Set("rapid.seed", "1")`
	packages := map[string]string{}
	for name, source := range files(t, "_test.go") {
		packages[path.Dir(name)] += source
	}
	for dir, source := range packages {
		if strings.Contains(source, library) && !strings.Contains(source, fix) {
			t.Errorf("the tests of %s draw other inputs in each run: add func init() { _ = %s }", dir, fix)
		}
	}
}
