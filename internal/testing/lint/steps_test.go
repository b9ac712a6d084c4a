package lint

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Go evaluates every argument of cmp.Or before the call. So cmp.Or(open(), write()) looks like a
// chain of steps, and writes even if the open has failed. Write plain returns for steps, and
// errors.Join for calls that must all be made.

// notSteps only make or fetch an error, so calling them after a failure does no harm.
var notSteps = []string{"New", "Errorf", "usage", "usagef", "Err", "Cause"}

// chainedSteps returns each cmp.Or of errors that has a step among its arguments after the first.
func chainedSteps(file *ast.File, info *types.Info) (found []token.Pos) {
	isError := func(e ast.Expr) bool { return info.TypeOf(e) == types.Universe.Lookup("error").Type() }
	isStep := func(arg ast.Expr) bool {
		for node := range ast.Preorder(arg) {
			if call, ok := node.(*ast.CallExpr); ok && isError(call) && !slices.Contains(notSteps, calledName(call)) {
				return true
			}
		}
		return false
	}
	for node := range ast.Preorder(file) {
		call, ok := node.(*ast.CallExpr)
		if ok && types.ExprString(call.Fun) == "cmp.Or" && isError(call) && slices.ContainsFunc(call.Args[1:], isStep) {
			found = append(found, call.Pos())
		}
	}
	return found
}

func calledName(call *ast.CallExpr) string {
	if selector, ok := call.Fun.(*ast.SelectorExpr); ok {
		return selector.Sel.Name
	}
	return types.ExprString(call.Fun)
}

// listedPackage is a part of what `go list` prints.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles, Imports        []string
	DepOnly                 bool
}

// typeChecker checks a module's packages against the compiler's export data.
type typeChecker struct {
	packages map[string]listedPackage
	fset     *token.FileSet
	config   types.Config
}

func newTypeChecker(t *testing.T, module string, patterns ...string) *typeChecker {
	list := exec.CommandContext(t.Context(), "go", append([]string{"list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles,Imports,DepOnly"}, patterns...)...)
	list.Dir, list.Stderr = module, os.Stderr
	c := &typeChecker{packages: map[string]listedPackage{}, fset: token.NewFileSet()}
	for decoder := json.NewDecoder(bytes.NewReader(testkit.Must(list.Output()))); decoder.More(); {
		var p listedPackage
		testkit.Check(t, decoder.Decode(&p))
		c.packages[p.ImportPath] = p
	}
	c.config.Importer = importer.ForCompiler(c.fset, "gc", func(path string) (io.ReadCloser, error) { return os.Open(c.packages[path].Export) })
	return c
}

func (c *typeChecker) chainedStepsIn(p listedPackage) (found []token.Position) {
	var files []*ast.File
	for _, name := range p.GoFiles {
		files = append(files, testkit.Must(parser.ParseFile(c.fset, filepath.Join(p.Dir, name), nil, 0)))
	}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
	testkit.Must(c.config.Check(p.ImportPath, c.fset, files, info))
	for _, file := range files {
		for _, at := range chainedSteps(file, info) {
			found = append(found, c.fset.Position(at))
		}
	}
	return found
}

func TestNoStepsAreChainedWithCmpOr(t *testing.T) {
	testkit.Slow(t)
	for _, module := range []string{"../../..", "../../../bench"} {
		c := newTypeChecker(t, module, "./...")
		for _, p := range c.packages {
			if p.DepOnly || !slices.Contains(p.Imports, "cmp") {
				continue
			}
			for _, at := range c.chainedStepsIn(p) {
				t.Errorf("%v: cmp.Or makes every call, even after one has failed: use plain returns, or errors.Join", at)
			}
		}
	}
}

func TestChainedStepsAreFound(t *testing.T) {
	testkit.Slow(t)
	const source = `package p; import ("cmp"; "os"; "errors")
		var _ = cmp.Or(os.Remove("a"), errors.New("b"))
		var _ = cmp.Or(os.Remove("a"), os.Remove("b"))
		var _ = cmp.Or("", os.Getenv("b"))`
	p := listedPackage{ImportPath: "p", Dir: t.TempDir(), GoFiles: []string{"p.go"}}
	testkit.Check(t, os.WriteFile(filepath.Join(p.Dir, "p.go"), []byte(source), 0o600))
	if found := newTypeChecker(t, ".", "cmp", "os").chainedStepsIn(p); len(found) != 1 || found[0].Line != 3 {
		t.Errorf("found %v, want line 3", found)
	}
}
