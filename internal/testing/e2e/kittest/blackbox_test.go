package kittest

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestBug2114TheBlackBoxCheckFindsPostgresThroughALink(t *testing.T) {
	needPython(t)
	programs, links := t.TempDir(), t.TempDir()
	testkit.Check(t, os.WriteFile(programs+"/postgres", nil, 0o755))
	testkit.Check(t, os.Symlink(programs+"/postgres", links+"/postgres"))
	python := exec.Command("python3", "-Bc", "from blackbox.lab.services import PG; print(PG)")
	python.Dir, python.Env = module, append(os.Environ(), "PATH="+links+":"+os.Getenv("PATH"))
	if found := strings.TrimSpace(string(testkit.Must(python.Output()))); found != programs {
		t.Errorf("it looks in %s, want %s", found, programs)
	}
}
