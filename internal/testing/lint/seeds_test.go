package lint

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestEveryPackageThatUsesRapidFixesItsSeed(t *testing.T) {
	const fix = `flag.Set("rapid.seed", "1")`
	draws := regexp.MustCompile(`\brapid\.(Make)?Check\(`) // a generator's Example is given its seed
	packages := map[string]string{}
	for name, source := range files(t, "_test.go") {
		packages[path.Dir(name)] += source
	}
	for dir, source := range packages {
		if draws.MatchString(source) && !strings.Contains(source, fix) {
			t.Errorf("the tests of %s draw other inputs in each run: add func init() { _ = %s }", dir, fix)
		}
	}
}
