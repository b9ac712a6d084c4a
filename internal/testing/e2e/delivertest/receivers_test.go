package delivertest

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// receivers are the stand-ins that the tests deliver to. To add one, add a line.
var receivers = map[string]receiver{
	"webhook": webhookReceiver{},
	"kafka":   kafkaReceiver{},
	"stripe":  stripeReceiver{},
}

// receiver is a stand-in for one kind of --to.
type receiver interface {
	// serve runs in a process of its own until it is killed. What it confirms must be in the site's directory by then.
	serve(site) error
	// flags returns what `plimsoll deliver` needs beside --db and --state. The load's tenants are tenantName(0 to tenants-1).
	flags(*lab, site) []string
	// check compares what the running receiver has with the bills. It is called until it returns nil or a minute has passed,
	// so it fails the test itself if it finds what waiting cannot mend.
	check(*lab, site, *billed) error
}

// site is where a receiver listens, and where it keeps its files.
type site struct{ addr, dir string }

func (s site) write(name, text string) (path string) {
	path = filepath.Join(s.dir, name)
	testkit.OK(os.WriteFile(path, []byte(text), 0o600))
	return path
}

// delivery is a running receiver, and the command that delivers to it.
type delivery struct {
	receiver
	site   site
	server *process
	state  string
	args   []string
}

func (l *lab) startReceiver(name string) *delivery {
	d := &delivery{receiver: receivers[name], site: site{addr: testkit.FreeAddr(l.ip), dir: l.TempDir()}, state: l.path(name + ".state")}
	d.args = slices.Concat([]string{"deliver", "--db", l.db, "--state", d.state}, d.flags(l, d.site))
	d.server = l.start(os.Args[0], "serve", name, d.site.addr, d.site.dir)
	if choosy, ok := d.receiver.(interface{ killSignal() os.Signal }); ok {
		d.server.killSignal = choosy.killSignal()
	}
	return d
}

// command returns the arguments of `plimsoll deliver`, with more flags.
func (d *delivery) command(flags ...string) []string { return slices.Concat(d.args, flags) }

// awaitDelivered waits until a receiver has what was billed.
func (l *lab) awaitDelivered(d *delivery, want *billed) {
	l.Helper()
	testkit.Retry(l, func() error { return d.check(l, d.site, want) })
}
