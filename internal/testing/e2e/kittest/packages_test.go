package kittest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const clientVersion = "0.7.0"

// runIn runs a command that must succeed, and returns its output.
func runIn(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), "npm_config_prefer_offline=true", "npm_config_audit=false", "npm_config_update_notifier=false")
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, out)
	}
	return strings.TrimSpace(string(out))
}

// clientsRepository commits this checkout's clients, as they are on disk, to a new git repository.
func clientsRepository(t *testing.T) string {
	dir := t.TempDir()
	const list = "git ls-files -z --cached --others --exclude-standard .gitignore LICENSE 'package*.json' clients examples"
	runIn(t, module, "sh", "-c", list+` | tar -c --null -T - | tar -x -C "$1"`, "sh", dir)
	runIn(t, dir, "git", "init")
	runIn(t, dir, "git", "add", ".")
	runIn(t, dir, "git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "-m", "clients")
	return dir
}

func needNode(t *testing.T) {
	needPython(t) // which the TypeScript tests ask for the kernel's clock
	if _, err := exec.LookPath("npm"); err != nil {
		testkit.Lacks(t, "Node 20 and npm")
	}
}

// wantNpmInstalls installs a package in a new project, and uses it by require, by import and from strict TypeScript.
// The compiler is that of the repository.
func wantNpmInstalls(t *testing.T, repository, source string) {
	project := t.TempDir()
	runIn(t, project, "npm", "init", "--yes")
	runIn(t, project, "npm", "install", source)
	if list := runIn(t, project, "npm", "ls", "--all", "--parseable", "--long"); strings.Count(list, "\n") != 1 || !strings.Contains(list, ":plimsoll@"+clientVersion) {
		t.Errorf("want only plimsoll %s, but npm installed:\n%s", clientVersion, list)
	}
	runIn(t, project, "node", "--eval", `require("plimsoll").now()`)
	runIn(t, project, "node", "--input-type", "module", "--eval", `import { now } from "plimsoll"; now()`)
	runIn(t, project, "cp", filepath.Join(repository, "examples/daemon.mts"), ".")
	tools := filepath.Join(repository, "node_modules")
	runIn(t, project, tools+"/.bin/tsc", "--strict", "--module", "node16", "--typeRoots", tools+"/@types", "daemon.mts")
}

// pythonWithBuildTools finds a Python that can build a wheel with no download.
func pythonWithBuildTools(t *testing.T) string {
	needPython(t)
	for _, program := range []string{"python3", "/usr/bin/python3"} {
		if exec.Command(program, "-c", "import setuptools, wheel, pip, tomllib").Run() == nil {
			return program
		}
	}
	testkit.Lacks(t, "Python 3.11 with pip, setuptools and wheel")
	return ""
}

func TestThePythonClientInstalls(t *testing.T) {
	program := pythonWithBuildTools(t)
	t.Parallel()
	repository := clientsRepository(t)
	runIn(t, repository, program, "-m", "pip", "wheel", "--no-index", "--no-build-isolation", "./clients/python")
	for _, source := range []string{
		filepath.Join(repository, "plimsoll-"+clientVersion+"-py3-none-any.whl"),
		"git+file://" + repository + "#subdirectory=clients/python",
	} {
		project := t.TempDir()
		runIn(t, project, program, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
		runIn(t, project, "venv/bin/python", "-m", "pip", "install", "--no-index", "--no-build-isolation", source)
		const describe = `from importlib import metadata, resources
from plimsoll import Biller, Cell, Tracker
print(metadata.version("plimsoll"), resources.files("plimsoll").joinpath("py.typed").is_file())`
		if got := runIn(t, project, "venv/bin/python", "-I", "-c", describe); got != clientVersion+" True" {
			t.Errorf("from %s, the version and the presence of py.typed are %q", source, got)
		}
	}
}
