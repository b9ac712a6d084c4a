package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// The deterministic simulation replays a seed only while these packages take all input from their caller.
var (
	cores = []string{"agent/journal", "agent/journal/wal", "agent/journal/badsector", "agent/journal/receipt", "agent/journal/grantfile", "agent/journal/holds", "agent/journal/frames", "agent/journal/recall", "agent/journal/dedupe", "agent/journal/trackerid", "agent/journal/inventory", "agent/journal/placing", "agent/journal/lineage", "agent/journal/migrate", "agent/journal/history", "agent/journal/stamp", "agent/journal/retime", "agent/shipper", "agent/compare", "store/intake", "store/stall", "store/draft", "store/enrol", "store/flow", "store/checked", "store/recovery", "store/datadir", "store/record", "store/upkeep", "store/chore", "store/givenup", "store/ledger", "store/consensus", "store/peermsg", "store/raftlog", "store/restartgate", "store/celltime", "store/fanout", "store/seglog",
		"biller/core", "biller/billing", "biller/billing/rules", "biller/billing/history",
		"biller/billing/fold", "biller/billing/tags", "biller/guard", "biller/billing/state", "biller/migrate", "biller/migrate/former", "sys/roster", "deliver"}
	impurePackages  = []string{`"net"`, `"net/http"`, `"os"`, `"crypto/rand"`}
	impureFunctions = []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick", "time.NewTicker", "time.NewTimer",
		"clock.System", "clock.Sleep", "disk.OS", "sync.WaitGroup", "errgroup.Group",
	}
)

func TestCoresHoldNoGoroutineClockOrSocket(t *testing.T) {
	positions := token.NewFileSet()
	for _, core := range cores {
		paths := testkit.Must(filepath.Glob("../../" + core + "/*.go"))
		if len(paths) == 0 {
			t.Errorf("there is no package %s", core)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			for node := range ast.Preorder(testkit.Must(parser.ParseFile(positions, path, nil, 0))) {
				if impure(node) {
					t.Errorf("%v: this belongs in the core's driver", positions.Position(node.Pos()))
				}
			}
		}
	}
}

func impure(node ast.Node) bool {
	switch node := node.(type) {
	case *ast.GoStmt:
		return true
	case *ast.ImportSpec:
		return slices.Contains(impurePackages, node.Path.Value)
	case *ast.SelectorExpr:
		pkg, ok := node.X.(*ast.Ident)
		return ok && slices.Contains(impureFunctions, pkg.Name+"."+node.Sel.Name)
	}
	return false
}
