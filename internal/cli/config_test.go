package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// settingsCmd prints the flags that it was given.
type settingsCmd struct {
	Host     string       `required:""`
	Cells    []cellTarget `sep:"none"`
	Store    cellTarget   `default:"a:1"`
	Budget   byteSize     `name:"max-bytes"`
	Rejoin   bool
	netFlags `json:"-"`
}

func (cmd *settingsCmd) Run(c *console) error { return c.JSON(cmd) }

func TestFlagsComeFromLineVariableAndFile(t *testing.T) {
	for _, c := range []struct {
		file, variable, args string
		status               int
		want                 string
	}{
		{file: "host: 007\nmax_bytes: 1KiB\nrejoin: true", want: `{"Host":"007","Cells":null,"Store":"a:1","Budget":1024,"Rejoin":true}`},
		{file: "\ufeffhost: f\r\nstore: [b:2, c:3]\r\ncells:\r\n- a:1, b:2\r\n- c:3\r\n", want: `"Cells":["a:1,b:2","c:3"],"Store":"b:2,c:3"`},
		{file: "host: f\ncells: a:1,b:2", want: `"Cells":["a:1,b:2"]`},
		{file: "host: f", variable: "v", want: `"Host":"v"`},
		{file: "host: f", variable: "v", args: "--host l", want: `"Host":"l"`},
		{file: "# nothing", args: "--host l --check-config", want: "valid"},
		{file: "host: f\nhots: g", status: 2, want: "line2:nocommandhasaflag--hots"},
		{file: "host: f\nstore: http://a:1", status: 2, want: "isnothost:port"},
		{file: "host: f\ntls-dir: /absent", args: "--check-config", status: 1, want: "TLSdirectory/absent"},
		{file: "host: f\ntls-dir:", status: 2, want: "--tls-dir:line2oftheconfigfileneedsavalue"},
		{file: "host: [", status: 2, want: "plimsoll:--config:"},
		{file: "host: f", args: "--config nope.yaml", status: 2, want: "plimsoll:--config:opennope.yaml"},
		{file: "---\nhost: one\n---\n# nothing\n", want: `"Host":"one"`},
		{file: "host: f\n---\nmax-bytes: 1KiB", status: 2, want: "secondYAMLdocument"},
		{file: "host: f\nmax-bytes: 1,0MiB", status: 2, want: "hasacomma"},
		{file: "host: f\nmax-bytes: 0.5", status: 2, want: "isnotasize"},
		{file: "host: f\nmax-bytes: 1.5KiB", want: `"Budget":1536`},
		{file: "host: f\nmax-bytes: 1KiB\nmax_bytes: 2KiB", status: 2, want: "giventwice"},
		{file: "host: [f, g]", status: 2, want: "thisflagtakesone"},
		{file: "", status: 2, want: "--host"},
	} {
		t.Run(c.want, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "flags.yaml")
			if err := os.WriteFile(path, []byte(c.file), 0o600); err != nil {
				t.Fatal(err)
			}
			t.Setenv("PLIMSOLL_CONFIG", path)
			if c.variable != "" {
				t.Setenv("PLIMSOLL_HOST", c.variable)
			}
			var out bytes.Buffer
			var grammar struct {
				commands
				Settings settingsCmd `cmd:""`
			}
			status := run(t.Context(), &grammar, strings.Fields("settings "+c.args), nil, &out, &out)
			if got := strings.Join(strings.Fields(out.String()), ""); status != c.status || !strings.Contains(got, c.want) {
				t.Fatalf("status %d: %s", status, &out)
			}
		})
	}
}

// expect runs a line, in which a pair of quotes is an empty word.
func expect(t *testing.T, status int, want, line string) {
	t.Helper()
	var out bytes.Buffer
	args := strings.Split(strings.ReplaceAll(line, "''", ""), " ")
	if got := Main(testkit.Context(t), args, nil, &out, &out); got != status || !strings.Contains(out.String(), want) {
		t.Errorf("%s: status %d and %q, want %d and %q", line, got, &out, status, want)
	}
}

func TestCheckConfigRefusesWhatTheCommandDoes(t *testing.T) {
	testkit.Slow(t)
	t.Chdir(t.TempDir())
	t.Setenv("PLIMSOLL_STORE", "x=127.0.0.1:1")
	const agent, store = "agent --host h --dir d ", "store --dir d --listen "
	for status, lines := range map[int]map[string]string{2: {
		"cell init --name x --window 7s":                   "divides a day",
		"cell init --name x --window 0s":                   "divides a day",
		"cell init --name x --window 48h":                  "divides a day",
		"cell init --name x --timeout 0s":                  "--timeout",
		"cell add --replica 7401":                          "--replica",
		"cell recover --replica 127.0.0.1:1":               "give --watermark",
		"cell recover --replica 127.0.0.1:1 --watermark 9": "--watermark",
		"up --window 7s":                                   "divides a day",
		"up --port 65535":                                  "--port",
		"status --timeout 0s":                              "--timeout",
		"host retire a/b":                                  "a/b",
		"host adopt --from d --timeout=-1s":                "--timeout must not be negative",
		"host declare-lost h --epoch 1 --reason fire":      "add --yes",
		"read --cursor x":                                  "--cursor",
		"read --until x":                                   "--until",
		"read --tenant ''":                                 "after --tenant is empty",
		"read --sandbox=":                                  "after --sandbox is empty",
		"bills --db b --tenant ''":                         "after --tenant is empty",
		"bills --db mysql://b":                             "postgres://",
		"tally --db mysql://b":                             "postgres://",
		"append ''":                                        "after append is empty",
		"append --agent 7400":                              "give 127.0.0.1:7400",
		agent + "--listen 7400":                            "give 127.0.0.1:7400 for a port, or ./7400",
		agent + "--listen 127.0.0.1":                       "give 127.0.0.1:PORT",
		agent + "--listen 127.0.0.1:x":                     "--listen",
		agent + "--metrics-listen 7400":                    "--metrics-listen",
		agent + "--grace=-1s":                              "--grace",
		store + "7401":                                     "--listen",
		"certs ca --ca-dir ca --valid 0s":                  "--valid",
		"certs issue replica a --ca-dir ca --out o":        "give --cell NAME",
		"certs request replica a --out o":                  "give --cell NAME",
		"certs issue host a --cell x --ca-dir ca --out o":  "only a replica's",
		"cell init --name y":                               "--store names",
		"certs issue host a/b --ca-dir ca --out o":         "a/b",
		"sim absent.yaml":                                  "absent.yaml",
		"sim absent.yaml --resume":                         "go with --machines",
	}, 1: {
		store + ":0 --insecure":                        "--advertise",
		agent + "--listen " + strings.Repeat("x", 200): "give a shorter one",
		agent + "--socket-group no-such-group":         "no-such-group",
	}} {
		for line, want := range lines {
			expect(t, status, want, line+" --check-config")
			expect(t, status, want, line)
		}
	}
	if left, _ := os.ReadDir("."); len(left) > 0 {
		t.Errorf("the refused commands left %v", left)
	}
}

func TestAnyFlagCanBeAVariableAndAnEmptyOneIsUnset(t *testing.T) {
	const lose = "host declare-lost h --epoch 1 --reason fire --store 127.0.0.1:1 --check-config"
	for _, name := range []string{"JSON", "YES", "LOG_FORMAT", "LOG_LEVEL", "STORE", "CONFIG"} {
		t.Setenv("PLIMSOLL_"+name, "")
	}
	expect(t, 2, "add --yes", lose)
	expect(t, 2, "missing flags: --store", "status")
	t.Setenv("PLIMSOLL_YES", "1")
	expect(t, 0, "valid", lose)
}

func TestAWaitForADeadReplicaIsExplained(t *testing.T) {
	testkit.Slow(t)
	ctx, stop := context.WithCancel(testkit.Context(t))
	defer stop()
	var text bytes.Buffer
	out := io.MultiWriter(&text, stopAtLine{"Waiting", stop})
	dead := testkit.FreeAddr(testkit.OwnIP())
	Main(ctx, []string{"cell", "add", "--store", dead, "--replica", dead}, nil, out, out)
	if !strings.HasPrefix(text.String(), "Waiting up to 15s for "+dead) {
		t.Error(&text)
	}
}

func TestJournalLandedIsNoCommand(t *testing.T) {
	expect(t, 2, "landed", "journal landed --dir nowhere --through 7")
}

func (t cellTarget) MarshalText() ([]byte, error) { return []byte(t.String()), nil }
