package delivertest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// backUp reads the files that begin with any of the paths, and returns a function that puts them back.
func (l *lab) backUp(paths ...string) (restore func()) {
	present := func() (files []string) {
		for _, path := range paths {
			files = append(files, testkit.Must(filepath.Glob(path+"*"))...)
		}
		return files
	}
	contents := map[string][]byte{}
	for _, file := range present() {
		contents[file] = testkit.Must(os.ReadFile(file))
	}
	return func() {
		for _, file := range present() {
			testkit.Check(l, os.Remove(file))
		}
		for file, content := range contents {
			testkit.Check(l, os.WriteFile(file, content, 0o600))
		}
	}
}

func TestStatesThatAreRestoredWithTheDatabaseAreNoticed(t *testing.T) {
	t.Run("same mapping", func(t *testing.T) { testRestore(t, "", "state_lost: Stripe has an event") })
	t.Run("new identifiers", func(t *testing.T) { testRestore(t, "prefix: new\n", "before the billing database went back") })
}

// testRestore adds lines to Stripe's mapping after the restore, and expects that delivery to stop with certain words.
func testRestore(t *testing.T, lines, stop string) {
	l := newLab(t)
	t.Parallel()
	l.startCell()
	webhook, stripe := l.startReceiver("webhook"), l.startReceiver("stripe")
	biller := l.startBiller()
	journal := l.openHost("h", false)
	l.Cleanup(func() { testkit.Check(l, journal.Close()) })
	machine := []*process{l.start(l.binary, webhook.command()...), l.start(l.binary, stripe.command()...), biller}
	useAndStop := func() {
		testkit.Must(journal.Append(l.Context(), []event.Event{usage(tenantName(0), 7)}))
		want := l.readBills(soon())
		l.awaitDelivered(webhook, want)
		l.awaitDelivered(stripe, want)
		l.readBills(soon()) // by when the cell has heard of the earlier windows
		for _, p := range machine {
			p.kill()
		}
	}
	useAndStop()
	restore := l.backUp(l.db, webhook.state, stripe.state)
	for _, p := range machine {
		p.start()
	}
	useAndStop()

	restore()
	mapping := testkit.Must(os.ReadFile(filepath.Join(stripe.site.dir, "stripe.yaml")))
	stripe.site.write("stripe.yaml", string(mapping)+lines)
	for _, p := range slices.Backward(machine) {
		p.start()
	}
	l.await("not_compared", func() string { return l.run("deliver", "list", "--state", webhook.state) })
	l.await(stop, machine[1].output)
	want := l.readBills(soon())
	l.awaitDelivered(webhook, want)
	testkit.Check(t, stripe.check(l, stripe.site, want))
}
