package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAPathThatNeedsAShellIsRefused(t *testing.T) {
	testkit.Slow(t)
	t.Chdir(t.TempDir())
	t.Setenv("PLIMSOLL_STORE", "x=127.0.0.1:1")
	for _, line := range []string{
		"tally --db ", "bills --db ", "tally --db b --scratch-dir ", "agent --host h --dir ", "agent --host h --dir d --witness-dir ",
		"store --listen 127.0.0.1:1 --dir ", "up --dir ", "read --output ", "status --tls-dir ", "status --config ", "certs ca --ca-dir ",
		"archive --to file://", "host adopt --from ", "cell recover --replica 127.0.0.1:1 --bills ", "append ", "append --agent ",
	} {
		for _, path := range []string{"~/x", "~bob/x", "${DATA}/x", "$HOME/x", "/srv/${NAME}/x", "%APPDATA%/x", "/srv/{{name}}", `"/srv/x"`, "/srv/x\r"} {
			expect(t, 2, "write the full path", line+path+" --check-config")
		}
	}
	for _, db := range []string{"db:5432/billing", "db:5432", "10.0.0.5/billing", "db.example.com/billing", "localhost/billing", "bob@db/billing",
		"[::1]:5432/billing", ":memory:", "file:b.db", "sqlite:b.db", "b.db?mode=rwc", `C:\b.db`} {
		expect(t, 2, "postgres://HOST", "tally --db "+db)
	}
	expect(t, 2, "not a path on this machine", "agent --host h --dir nas:/export/journal")
	if left, _ := os.ReadDir("."); len(left) > 0 {
		t.Errorf("the refused commands left %v", left)
	}
	testkit.Check(t, os.Mkdir("$odd", 0o700))
	for _, line := range []string{"tally --db ./~/b.db", "tally --db data.d/b.db", "tally --db ./db:5432/b", "tally --db b~", "up --dir ./$odd",
		"archive --to file:///mnt/caf%C3%A9", "archive --to file:///mnt/my%20old%20archive", "read -o 2027-01-05T10:00.csv"} {
		expect(t, 0, "valid", line+" --check-config")
	}
}

// stopAtLine ends a command once it has logged some text.
type stopAtLine struct {
	text string
	stop func()
}

func (s stopAtLine) Write(line []byte) (int, error) {
	if strings.Contains(string(line), s.text) {
		s.stop()
	}
	return len(line), nil
}

func TestANewDatabaseIsLoggedWithItsFullPath(t *testing.T) {
	t.Chdir(t.TempDir())
	ctx, stop := context.WithCancel(testkit.Context(t))
	defer stop()
	log := stopAtLine{"database=" + testkit.Must(filepath.Abs("b.db")), stop}
	Main(ctx, []string{"tally", "--store", "test=127.0.0.1:1", "--db", "b.db"}, nil, log, log)
	if context.Cause(ctx) != context.Canceled { //nolint:errorlint // the cause is this very value
		t.Error("the path was not logged")
	}
}
