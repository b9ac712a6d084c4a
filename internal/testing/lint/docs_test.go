package lint

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	repo = os.DirFS("../../..")

	link      = regexp.MustCompile(`\]\(([^):#]*)(#[^)]*)?\)`)
	heading   = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlug = regexp.MustCompile(`[^\pL\d _-]`)
	repoPath  = regexp.MustCompile("[` ](?:\\./)?((?:internal|workloads|packaging|examples|cmd|docs)/[\\w./-]*\\w)[` \n]")
	testName  = regexp.MustCompile(`\b(?:Test|Benchmark|Fuzz)[A-Z]\w*`)
)

// files returns the content of every file whose name has the suffix.
func files(t *testing.T, suffix string) map[string]string {
	found := map[string]string{}
	testkit.Check(t, fs.WalkDir(repo, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(name, suffix) {
			found[name] = string(testkit.Must(fs.ReadFile(repo, name)))
		}
		return err
	}))
	if len(found) == 0 {
		t.Fatalf("no file ends in %s", suffix)
	}
	return found
}

// anchors returns what GitHub makes of a page's headings.
func anchors(page string) (all []string) {
	for _, h := range heading.FindAllStringSubmatch(page, -1) {
		all = append(all, "#"+strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return all
}

func TestLinksResolve(t *testing.T) {
	pages := files(t, ".md")
	for name, page := range pages {
		for _, l := range link.FindAllStringSubmatch(page, -1) {
			target, anchor := name, l[2]
			if l[1] != "" {
				target = path.Join(path.Dir(name), l[1])
			}
			if _, err := fs.Stat(repo, target); err != nil || anchor != "" && !slices.Contains(anchors(pages[target]), anchor) {
				t.Errorf("%s links to %s%s, which does not exist", name, target, anchor)
			}
		}
	}
}

func TestTheManualNamesOnlyPathsAndTestsThatExist(t *testing.T) {
	var tests strings.Builder
	for _, source := range files(t, "_test.go") {
		tests.WriteString(source)
	}
	for name, page := range files(t, ".md") {
		if strings.HasPrefix(name, "journal/") { // it tells of code that is gone
			continue
		}
		for _, p := range repoPath.FindAllStringSubmatch(page, -1) {
			if _, err := fs.Stat(repo, p[1]); err != nil {
				t.Errorf("%s names %s, which does not exist", name, p[1])
			}
		}
		for _, test := range testName.FindAllString(page, -1) {
			if !strings.Contains(tests.String(), "func "+test) {
				t.Errorf("%s names %s, which does not exist", name, test)
			}
		}
	}
}
