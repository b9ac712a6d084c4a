package cli

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// resolve returns the value that a command line gets for one flag, or the error.
func resolve(t *testing.T, line, flag string) string {
	var global globalFlags
	var given settings
	parser := kong.Must(new(commands), kong.Embed(&global), kong.Resolvers(&given), durationMapper, timeMapper)
	parsed, err := parser.Parse(strings.Fields(line))
	if given.err != nil || err != nil {
		return fmt.Sprint(given.err, err)
	}
	for _, f := range parsed.Flags() {
		if f.Name == flag {
			return fmt.Sprintf("<%v>", f.Target.Interface())
		}
	}
	t.Fatalf("%s has no --%s", line, flag)
	return ""
}

func TestASettingNeverTakesAnotherCommandsMeaning(t *testing.T) {
	testkit.Slow(t)
	const (
		agent    = "host: h1, dir: /j, store: a:1, listen: a:2, max-bytes: 2MiB"
		replica  = "dir: /s, listen: a:1, retain: 100h, max-bytes: 3MiB"
		archiver = "store: a:1, to: s3://b/p, retain: 1h, name: archive2"
		biller   = "store: a:1, db: /b.db, from: 2027-01-01"
		rescuer  = "store: a:1, run: /r, timeout: 9m, after: 1m"
		courier  = "db: /b.db, to: https://a/b, state: /d, dry-run: true"
		store    = "store --dir /x --listen a:1"
		unset    = "<1970-01-01T00:00:00.000000Z>"
	)
	for _, c := range [][4]string{ // the settings, a command line, a flag and its value
		{agent, "agent", "max-bytes", "<2097152>"},
		{agent, "read", "host", "<>"},
		{agent, store, "max-bytes", "<0>"},
		{agent, "store", "dir", "missing flags"},
		{agent, "up", "dir", "<plimsoll-data>"},
		{agent, "journal verify", "dir", "</j>"},
		{"dir: /j, store: a:1", "journal dump", "dir", "</j>"},
		{"dir: /j, store: a:1, listen: a:2", "agent --host h", "listen", "<a:2>"},
		{replica, "store", "retain", "<100h0m0s>"},
		{replica + ", store: a:1", "store", "retain", "<100h0m0s>"},
		{replica, "archive --store a:1 --to s3://b", "retain", "<48h0m0s>"},
		{replica, "cell recover --from s3://b", "dir", "</s>"},
		{archiver, "archive", "retain", "<1h0m0s>"},
		{archiver, "archive verify", "to", "<s3://b/p>"},
		{archiver, store, "retain", "<840h0m0s>"},
		{archiver, "read", "to", unset},
		{archiver, "cell init", "name", "<>"},
		{archiver + ", dir: /s, listen: a:1", "store", "retain", "may be meant for `archive`"},
		{archiver + ", dir: /s, listen: a:1", "store --retain 9h", "retain", "<9h0m0s>"},
		{archiver + ", host: h1, dir: /j, db: /b.db", "archive", "retain", "<1h0m0s>"},
		{archiver + ", host: h1, dir: /j, db: /b.db", "agent", "host", "<h1>"},
		{archiver + ", " + strings.Replace(agent, "store: a:1, ", "", 1), "agent", "dir", "</j>"},
		{archiver + ", " + strings.Replace(agent, "store: a:1, ", "", 1), "archive", "retain", "<1h0m0s>"},
		{biller, "tally", "from", "<2027-01-01"},
		{biller, "bills", "from", unset},
		{biller, "host retire h", "from", "<>"},
		{biller + ", to: 2027-02-01", "bills", "from", "may be meant for `tally`"},
		{"db: /b.db, from: 2027-01-01, to: 2027-02-01", "bills", "from", "<2027-01-01"},
		{"store: a:1, from: 2027-01-01", "read", "from", "<2027-01-01"},
		{courier, "deliver", "to", "<https://a/b>"},
		{courier, "deliver list", "state", "</d>"},
		{courier, "bills", "to", unset},
		{courier, "archive --store a:1", "to", "missing flags"},
		{courier, "rescue --store a:1 --run /r", "dry-run", "<false>"},
		{archiver, "deliver --db /b.db", "to", "missing flags"},
		{rescuer + ", dry-run: true", "deliver --db /b.db --to kafka://a:1/t", "dry-run", "<false>"},
		{rescuer, "rescue", "timeout", "<9m0s>"},
		{rescuer, "status", "timeout", "<5s>"},
		{"store: a:1, timeout: 9m", "status", "timeout", "<9m0s>"},
		{"store: a:1, replica: a:1, force: true", "host retire h", "force", "<false>"},
		{"store: a:1, replica: a:1, force: true", "cell remove", "force", "<true>"},
		{"store: a:1, name: c, window: 1m", "cell init", "window", "<1m0s>"},
		{"store: a:1, name: c, window: 1m", "read", "window", "<>"},
		{"store: a:1, host: h1", "read", "host", "may be meant for `agent`"},
		{"store: a:1, host: h1, tenant: t", "read", "host", "<h1>"},
		{"retain: 48h", store, "retain", "as PLIMSOLL_STORE_RETAIN or PLIMSOLL_ARCHIVE_RETAIN"},
		{"store: a:1, retain: 48h", store, "retain", "may be meant for `archive`"},
		{"store: a:1, retain: 48h", "archive --to s3://b", "retain", "may be meant for `store`"},
		{"retain: 48h, max-bytes: 2MiB", store + " --retain 9h", "max-bytes", "may be meant for `agent`"},
		{"max-bytes: 2MiB", "agent --host h --dir /j --store a:1", "max-bytes", "may be meant for `store`"},
		{"dry-run: true", "rescue --store a:1 --run /r", "dry-run", "may be meant for `deliver`"},
		{"store: a:1, to: s3://b, s3-timeout: 7s", "archive", "s3-timeout", "<7s>"},
	} {
		keys, line, flag, want := strings.Split(c[0], ", "), c[1], c[2], c[3]
		t.Run("file: "+line, func(t *testing.T) {
			t.Chdir(t.TempDir())
			testkit.Check(t, os.WriteFile("c.yaml", []byte(strings.Join(keys, "\n")), 0o600))
			if got := resolve(t, line+" --config c.yaml", flag); !strings.Contains(got, want) {
				t.Errorf("with %s, --%s is %s, want %s", c[0], flag, got, want)
			}
		})
		t.Run("variables: "+line, func(t *testing.T) {
			for _, key := range keys {
				name, value, _ := strings.Cut(key, ": ")
				t.Setenv(variableOf(name), value)
			}
			if got := resolve(t, line, flag); !strings.Contains(got, want) {
				t.Errorf("with %s, --%s is %s, want %s", c[0], flag, got, want)
			}
		})
	}
}

func TestBug2401EachServiceHasItsOwnVariableForAFlagWithTwoMeanings(t *testing.T) {
	const store, archive = "store --dir /x --listen a:1", "archive --store a:1 --to s3://b"
	t.Setenv("PLIMSOLL_ARCHIVE_RETAIN", "1h")
	if got := resolve(t, store, "retain") + resolve(t, archive, "retain"); got != "<840h0m0s><1h0m0s>" {
		t.Errorf("with the archiver's variable, they keep %s", got)
	}
	t.Setenv("PLIMSOLL_RETAIN", "2h")
	t.Setenv("PLIMSOLL_STORE_RETAIN", "3h")
	if got := resolve(t, store, "retain") + resolve(t, archive, "retain"); got != "<3h0m0s><1h0m0s>" {
		t.Errorf("with all three variables, they keep %s", got)
	}
}

func TestBug2415EachPackagedFileTakesItsServicesFlagWithTwoMeanings(t *testing.T) {
	for _, c := range [][4]string{
		{"store", "max-bytes", "1GiB"}, {"agent", "max-bytes", "1GiB", "--host h"}, {"store", "retain", "72h"},
		{"archive", "retain", "72h", "--to s3://b"}, {"rescue", "dry-run", "true", "--exec /bin/true"}, {"deliver", "dry-run", "true", "--to stripe:"},
	} {
		service, flag, file := c[0], c[1], t.TempDir()+"/c.yaml"
		packaged := testkit.Must(os.ReadFile("../../packaging/config/" + service + ".yaml"))
		testkit.Check(t, os.WriteFile(file, append(packaged, flag+": "+c[2]+"\n"...), 0o600))
		if got := resolve(t, service+" --config "+file+" "+c[3], flag); !strings.HasPrefix(got, "<") {
			t.Errorf("%s with %s: %s", service, flag, got)
		}
	}
}

func TestASectionGivesSettingsToOneCommand(t *testing.T) {
	t.Chdir(t.TempDir())
	const file = "retain: 5h\nstore: {dir: /s, listen: 'a:1'}\narchive: {store: &cell 'a:1', to: 's3://b', retain: 1h}\n" +
		"read: {store: *cell, host: h1}\ncell:\n  store: *cell\n  init: {name: c}\n"
	testkit.Check(t, os.WriteFile("c.yaml", []byte(file), 0o600))
	testkit.Check(t, os.WriteFile("wrong.yaml", []byte("read:\n  retain: 1h\n"), 0o600))
	t.Setenv("PLIMSOLL_CONFIG", "c.yaml")
	for _, c := range [][3]string{
		{"store", "retain", "<5h0m0s>"}, {"archive", "retain", "<1h0m0s>"}, {"archive verify", "to", "<s3://b>"},
		{"read", "host", "<h1>"}, {"cell init", "name", "<c>"}, {"read --config wrong.yaml", "host", "line 2: `read` has no flag --retain"},
	} {
		if got := resolve(t, c[0], c[1]); !strings.Contains(got, c[2]) {
			t.Errorf("%s: --%s is %s, want %s", c[0], c[1], got, c[2])
		}
	}
}

func TestEveryFlagTakesTheVariableThatItsHelpNames(t *testing.T) {
	var global globalFlags
	for command, flags := range commandsOf(kong.Must(new(commands), kong.Embed(&global), durationMapper, timeMapper).Model) {
		var help strings.Builder
		Main(t.Context(), strings.Fields(strings.NewReplacer("archive --", "archive run --", "deliver --", "deliver run --").Replace(command+" --help")), nil, &help, &help)
		for name, flag := range flags {
			variable := "PLIMSOLL_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
			if !commandLineOnly(flag) && !flag.Hidden && !strings.Contains(help.String(), "($"+variable+")") {
				t.Errorf("the help of %s does not name %s", command, variable)
			}
		}
	}
	t.Setenv("PLIMSOLL_S3_TIMEOUT", "soon")
	expect(t, 2, "--s3-timeout", "archive --store 127.0.0.1:1 --to file:///a --check-config")
}
