package lint

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var update = flag.Bool("update", false, "write the table of bugs again")

const (
	bugTablePath = "journal/bugs/README.md"
	bugTableHead = `# Bugs

Each entry says how a bug showed, its cause, its fix and its tests. A bug is open while it is among the [known issues](../../docs/known-issues.md). Its test is the first in its entry that still exists, and its area is that test's, unless the entry names one.

` + "`go test ./internal/testing/lint -run TableOfBugs -update`" + ` writes this table.

| Bug | Area | Status | Symptom | Test |
| --- | --- | --- | --- | --- |
`
)

var (
	bugEntry     = regexp.MustCompile(`^journal/bugs/bug-(\d+)-`)
	bugTitle     = regexp.MustCompile(`^# (?:Bug \d+: )?(.*)`)
	bugArea      = regexp.MustCompile(`\*\*Area\.\*\* (\w+)`)
	listedIssue  = regexp.MustCompile(`(?m)^- (\d+): `)
	mentionedRun = regexp.MustCompile(`\b(?:(?:Test|Fuzz)[A-Z]|test_)\w+`)
	declaredRun  = regexp.MustCompile(`(?m)^\s*(?:func|def) ((?:Test|Fuzz|test_)\w+)\(`)
)

// areas gives a file its area by the first pattern that its path matches.
var areas = []struct {
	name  string
	paths *regexp.Regexp
}{
	{"trackers", regexp.MustCompile(`^(host|clients|examples)/|agent/(tracker|hosted|tokens)/|kittest/`)},
	{"agent", regexp.MustCompile(`^event/|internal/agent/|(host|clock|disposable)test/`)},
	{"delivery", regexp.MustCompile(`deliver|stripe`)},
	{"biller", regexp.MustCompile(`^(bills|rules)/|biller/|cli/(tally|bills)`)},
	{"archive", regexp.MustCompile(`archive`)},
	{"readers", regexp.MustCompile(`^reader/|store/(feed|catalog)/|format/export/|apitest/`)},
	{"store", regexp.MustCompile(`^cell/|internal/(store|format)/|storetest/`)},
	{"access", regexp.MustCompile(`sys/(link|certs|join)/|jointest/`)},
	{"operating", regexp.MustCompile(`^(cmd|packaging)/|internal/(cli|rescue|sys)/|e2e/`)},
	{"checks", regexp.MustCompile(``)},
}

func areaOf(file string) (name string) {
	for _, area := range areas {
		if area.paths.MatchString(file) {
			return area.name
		}
	}
	return ""
}

// testFiles returns the file that declares each test in Go or Python.
func testFiles(t *testing.T) map[string]string {
	sources, declaredIn := files(t, "_test.go"), map[string]string{}
	maps.Copy(sources, files(t, ".py"))
	for _, file := range slices.Sorted(maps.Keys(sources)) {
		for _, declared := range declaredRun.FindAllStringSubmatch(sources[file], -1) {
			declaredIn[declared[1]] = file
		}
	}
	return declaredIn
}

type bugRow struct {
	number int
	text   string
}

func TestTheTableOfBugsIsCurrent(t *testing.T) {
	pages, declaredIn, status := files(t, ".md"), testFiles(t), map[int]string{}
	for _, issue := range listedIssue.FindAllStringSubmatch(pages["docs/known-issues.md"], -1) {
		status[testkit.Must(strconv.Atoi(issue[1]))] = "**open**"
	}
	var rows []bugRow
	for name, entry := range pages {
		numbered := bugEntry.FindStringSubmatch(name)
		if numbered == nil {
			continue
		}
		var test, area string
		tests := mentionedRun.FindAllString(entry, -1)
		if i := slices.IndexFunc(tests, func(name string) bool { return declaredIn[name] != "" }); i >= 0 {
			test, area = "`"+tests[i]+"`", areaOf(declaredIn[tests[i]])
		}
		if named := bugArea.FindStringSubmatch(entry); named != nil {
			area = named[1]
		}
		if area == "" {
			t.Errorf("%s names no test that exists, so it needs a line such as `**Area.** biller`", name)
		}
		number, title := testkit.Must(strconv.Atoi(numbered[1])), bugTitle.FindStringSubmatch(entry)[1]
		rows = append(rows, bugRow{number, fmt.Sprintf("| [%d](%s) | %s | %s | %s | %s |\n",
			number, path.Base(name), area, cmp.Or(status[number], "closed"), strings.ReplaceAll(title, "|", `\|`), test)})
	}
	slices.SortFunc(rows, func(a, b bugRow) int { return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.text, b.text)) })
	table := []byte(bugTableHead)
	for _, row := range rows {
		table = append(table, row.text...)
	}
	if *update {
		testkit.Check(t, os.WriteFile(path.Join("../../..", bugTablePath), table, 0o644))
	}
	if !slices.Equal(testkit.Must(fs.ReadFile(repo, bugTablePath)), table) {
		t.Errorf("%s is out of date: run this test with -update", bugTablePath)
	}
}

func TestTheJournalsIndexHasEveryDecision(t *testing.T) {
	index := string(testkit.Must(fs.ReadFile(repo, "journal/README.md")))
	for _, entry := range testkit.Must(fs.Glob(repo, "journal/[0-9]*.md")) {
		if !strings.Contains(index, "("+path.Base(entry)+")") {
			t.Errorf("journal/README.md has no line for %s", entry)
		}
	}
}
