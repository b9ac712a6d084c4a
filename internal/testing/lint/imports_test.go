package lint

import (
	"go/parser"
	"go/token"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// mayImport gives, for each folder of internal/ that has a rule, the other folders there that it may import.
var mayImport = map[string][]string{
	"agent":   {"format", "sys"},
	"store":   {"format", "sys"},
	"biller":  {"format", "sys"},
	"archive": {"format", "sys"},
	"format":  {"sys"},
	"sys":     {"format"},
}

// topFolder returns "agent" for "internal/agent/journal", and "" for a path outside internal/.
func topFolder(path string) string {
	rest, inside := strings.CutPrefix(path, "internal/")
	if !inside {
		return ""
	}
	folder, _, _ := strings.Cut(rest, "/")
	return folder
}

func TestTheThreeProgramsStayApart(t *testing.T) {
	checked := map[string]bool{}
	for name, source := range files(t, ".go") {
		from := topFolder(name)
		allowed, ruled := mayImport[from]
		if !ruled || strings.HasSuffix(name, "_test.go") || strings.Contains(name, "/billingtest/") {
			continue
		}
		checked[from] = true
		file := testkit.Must(parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly))
		for _, spec := range file.Imports {
			path := testkit.Must(strconv.Unquote(spec.Path.Value))
			to := topFolder(strings.TrimPrefix(path, "github.com/larchpoint/plimsoll/"))
			if to != "" && to != from && !slices.Contains(allowed, to) || strings.HasSuffix(path, "/billingtest") {
				t.Errorf("%s imports %s", name, path)
			}
		}
	}
	if len(checked) != len(mayImport) {
		t.Errorf("only these folders have source: %v", checked)
	}
}
