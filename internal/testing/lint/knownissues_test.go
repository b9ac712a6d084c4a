package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	knownIssues = "docs/known-issues.md"
	untested    = "No test shows it"
)

var issue = regexp.MustCompile(`(?m)^- (\d+): (.*)`)

// marksBug reports whether a function is testkit.KnownBug, or a helper of a test that passes a bug's number on to it.
func marksBug(function string) bool { return strings.EqualFold(function, "KnownBug") }

// markedBugs returns a place that marks each bug, and a complaint about each call that hides its number.
func markedBugs(sources map[string]string) (places map[string]string, complaints []string) {
	places = map[string]string{}
	positions := token.NewFileSet()
	for name, source := range sources {
		ast.Inspect(testkit.Must(parser.ParseFile(positions, name, source, 0)), func(node ast.Node) bool {
			call, ok := node.(*ast.CallExpr)
			if !ok || !marksBug(callee(call)) {
				helper, ok := node.(*ast.FuncDecl)
				return !ok || !marksBug(helper.Name.Name)
			}
			place := positions.Position(call.Pos()).String()
			if number := firstNumber(call.Args); number != "" {
				places[number] = place
			} else {
				complaints = append(complaints, place+" must give the bug's number in digits, or lie in a helper named knownBug")
			}
			return true
		})
	}
	return places, complaints
}

func callee(call *ast.CallExpr) string {
	switch function := call.Fun.(type) {
	case *ast.Ident:
		return function.Name
	case *ast.SelectorExpr:
		return function.Sel.Name
	}
	return ""
}

func firstNumber(args []ast.Expr) string {
	for _, arg := range args {
		if literal, ok := arg.(*ast.BasicLit); ok && literal.Kind == token.INT {
			return literal.Value
		}
	}
	return ""
}

// disagreements compares the page of known issues with the bugs that the sources mark.
func disagreements(page string, sources map[string]string) []string {
	places, complaints := markedBugs(sources)
	listed := map[string]bool{}
	for _, line := range issue.FindAllStringSubmatch(page, -1) {
		number, place, excused := line[1], places[line[1]], strings.Contains(line[2], untested)
		switch {
		case listed[number]:
			complaints = append(complaints, fmt.Sprintf("%s is listed twice", number))
		case place == "" && !excused:
			complaints = append(complaints, fmt.Sprintf("no test marks %s: delete its line, add a test, or say %q", number, untested))
		case place != "" && excused:
			complaints = append(complaints, fmt.Sprintf("%s says %q, but %s does", number, untested, place))
		}
		listed[number] = true
	}
	for number, place := range places {
		if !listed[number] {
			complaints = append(complaints, fmt.Sprintf("%s is not listed, but %s marks it", number, place))
		}
	}
	slices.Sort(complaints)
	return complaints
}

func TestTheKnownIssuesAreTheBugsThatTestsMark(t *testing.T) {
	page, err := fs.ReadFile(repo, knownIssues)
	testkit.Check(t, err)
	for _, complaint := range disagreements(string(page), files(t, ".go")) {
		t.Errorf("%s: %s", knownIssues, complaint)
	}
}

func TestEachDisagreementOverKnownIssuesIsFound(t *testing.T) {
	const page = "- 1: right.\n- 2: right, by a helper.\n- 3: right. No test shows it.\n" +
		"- 4: fixed.\n- 5: tested. No test shows it.\n- 1: again.\n"
	const source = `package p
func (b *bench) knownBug(number int) { testkit.KnownBug(b, number, nil) }
func Test(t *testing.T) {
	testkit.KnownBug(t, 1, nil)
	b.knownBug(2)
	testkit.KnownBug(t, 5, nil)
	t.Run("", func(t *testing.T) { testkit.KnownBug(t, 6, nil) })
	testkit.KnownBug(t, hidden, nil)
}`
	want := []string{"1 is listed twice", "5 says", "6 is not listed", "no test marks 4", "p.go:8:2 must give"}
	if got := disagreements(page, map[string]string{"p.go": source}); !slices.EqualFunc(got, want, strings.HasPrefix) {
		t.Errorf("got %q, want %q", got, want)
	}
}
