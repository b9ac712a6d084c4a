package release

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
)

// packaging/build-deb.sh takes the package's version from the changelog's first numbered heading.
func TestTheChangelogBeginsWithAVersionAboveEveryEarlierOne(t *testing.T) {
	text, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	var versions [][]int
	for _, heading := range regexp.MustCompile(`(?m)^## .*`).FindAllString(string(text), -1) {
		v := make([]int, 3)
		if _, err := fmt.Sscanf(heading, "## %d.%d.%d", &v[0], &v[1], &v[2]); err != nil {
			t.Fatalf("%q has no version, so its package would take an earlier one's: %v", heading, err)
		}
		if n := len(versions); n > 0 && slices.Compare(versions[n-1], v) <= 0 {
			t.Errorf("%v is not above %v", versions[n-1], v)
		}
		versions = append(versions, v)
	}
	if len(versions) < 2 {
		t.Errorf("the versions are %v", versions)
	}
}
