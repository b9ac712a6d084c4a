package delivertest

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/sim/database"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

var (
	killSeed   = flag.Uint64("seed", 1, "chooses the load, and whom to kill when")
	killRounds = flag.Int("rounds", 4, "how often each process is killed")
)

// victim is something that can be killed, and started again.
type victim struct{ kill, start func() }

// asVictim fails the test if the process has ended by itself.
func (p *process) asVictim() victim {
	kill := func() {
		if p.kill(); p.cmd.ProcessState.Exited() {
			p.lab.Fatalf("%v ended by itself", p.args)
		}
	}
	return victim{kill, p.start}
}

// supervisedBiller is the biller as its systemd unit runs it. The biller exits 1 if it reaches no database
// at its start, as documented, and is then started again. Any other exit fails the test.
func (l *lab) supervisedBiller(flags ...string) victim {
	p := l.startBiller(flags...)
	foundNoDatabase := regexp.MustCompile(`plimsoll: billing database in PostgreSQL: failed to connect.*\n$`)
	supervise := func(ctx context.Context) error {
		for {
			running := p.cmd.Process
			spare := context.AfterFunc(ctx, func() { _ = running.Kill() }) // it may have ended
			err := p.wait()
			spare()
			switch {
			case !p.cmd.ProcessState.Exited():
				return nil
			case p.cmd.ProcessState.ExitCode() != 1 || !foundNoDatabase.MatchString(p.output()):
				return errors.Join(errors.New("the biller ended by itself"), err)
			case !clock.Sleep(ctx, time.Second):
				return nil
			}
			p.start()
		}
	}
	stop := testkit.Background(l, supervise)
	start := func() {
		p.start()
		stop = testkit.Background(l, supervise)
	}
	return victim{func() { stop() }, start}
}

// startPostgres moves the bills to a server of their own. With failovers, every second kill puts back
// the data that the server had at the kill before, as if a standby that lagged had been promoted.
func (l *lab) startPostgres(failovers bool) victim {
	if _, err := exec.LookPath("postgres"); err != nil {
		testkit.Lacks(l, "postgres")
	}
	server := testkit.Must(database.Start(l.Context(), testkit.FreePorts("127.0.0.1", 1), io.Discard))
	l.Cleanup(func() { testkit.Check(l, server.Close()) })
	l.db = database.URL(server.Addr)
	standby, hasStandby := server.DataDir()+".standby", false
	awaitFirstRow := sync.OnceFunc(func() {
		l.await("tenant-", func() string {
			rows, _ := l.try("bills", "--db", l.db) // it fails until the biller has begun
			return rows
		})
	})
	kill := func() {
		if failovers && !hasStandby { // rows that closed early by tenant cannot be compared with a database that is begun afresh
			awaitFirstRow()
		}
		server.Kill()
		switch {
		case !failovers:
		case hasStandby:
			testkit.Check(l, os.RemoveAll(server.DataDir()))
			testkit.Check(l, os.Rename(standby, server.DataDir()))
		default:
			testkit.Check(l, exec.Command("cp", "-a", server.DataDir(), standby).Run())
		}
		hasStandby = !hasStandby
	}
	return victim{kill, func() { testkit.Check(l, server.Serve(l.Context())) }}
}

// killEach kills every victim once, in a random order, and up to three at a time.
func killEach(random *rand.Rand, victims []victim) {
	pause := func(longest time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(longest)))) }
	random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	for len(victims) > 0 {
		together := victims[:min(1+random.IntN(3), len(victims))]
		victims = victims[len(together):]
		if random.IntN(2) == 0 { // rows are in flight just after a window ends, and just after a start
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		}
		pause(300 * time.Millisecond)
		for _, v := range together {
			v.kill()
		}
		pause(time.Second)
		for _, v := range together {
			v.start()
		}
	}
}

func TestReceiversEqualTheBillsThoughEverythingIsKilled(t *testing.T) {
	t.Run("whole windows", func(t *testing.T) { testKills(t, false) })
	t.Run("by tenant, with failovers", func(t *testing.T) { testKills(t, true) })
}

func testKills(t *testing.T, byTenantWithFailovers bool) {
	l := newLab(t)
	victims := []victim{l.startPostgres(byTenantWithFailovers)}
	l.startCell()
	var billerFlags []string
	if byTenantWithFailovers {
		billerFlags = []string{"--by-tenant"}
	}
	victims = append(victims, l.supervisedBiller(billerFlags...))
	var deliveries []*delivery
	for _, name := range slices.Sorted(maps.Keys(receivers)) {
		d := l.startReceiver(name)
		deliveries = append(deliveries, d)
		victims = append(victims, d.server.asVictim(), l.start(l.binary, d.command()...).asVictim())
	}
	stopLoad := l.startLoad(*killSeed, byTenantWithFailovers)
	random := rand.New(rand.NewPCG(*killSeed, 0))
	for round := range *killRounds {
		back := func() {}
		if byTenantWithFailovers && round%2 == 1 {
			back = l.holdOneTenant(fmt.Sprint("away-", round))
		}
		killEach(random, victims)
		back()
	}
	stopLoad()
	want := l.readBills(soon())
	want.wentBack = byTenantWithFailovers
	for _, d := range deliveries {
		l.awaitDelivered(d, want)
	}
}

// The failovers above never go back to before the first row. This one does.
func TestReceiversEqualTheBillsAfterTheDatabaseLosesEveryWindow(t *testing.T) {
	l := newLab(t)
	t.Parallel()
	l.startCell()
	biller := l.startBiller("--new-db")
	var deliveries []*delivery
	for name := range receivers {
		d := l.startReceiver(name)
		deliveries = append(deliveries, d)
		l.start(l.binary, d.command()...)
	}
	stopLoad := l.startLoad(*killSeed, false)
	time.Sleep(2 * time.Second)
	stopLoad()
	lost := l.readBills(soon())
	for _, d := range deliveries {
		l.awaitDelivered(d, lost)
	}
	biller.kill()
	for _, file := range testkit.Must(filepath.Glob(l.db + "*")) {
		testkit.Check(t, os.RemoveAll(file))
	}
	biller.start()
	want := l.readBills(soon())
	for _, d := range deliveries {
		l.awaitDelivered(d, want)
	}
}

// A delivery that keeps up is mostly idle, so the kills above seldom meet a page in flight. These kills aim at one.
func TestALargeWindowArrivesWholeThoughItsPagesAreInterrupted(t *testing.T) {
	for _, name := range []string{"webhook", "kafka"} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			t.Parallel()
			d := l.startReceiver(name)
			want := l.closeLargeWindow(80_000)
			courier := l.start(l.binary, d.command()...)
			random := rand.New(rand.NewPCG(*killSeed, 2))
			for range 6 {
				d.site.awaitGrowth(int64(20_000 + random.IntN(400_000)))
				v := []victim{courier.asVictim(), d.server.asVictim()}[random.IntN(2)]
				v.kill()
				v.start()
			}
			l.awaitDelivered(d, want)
		})
	}
}

// awaitGrowth returns as soon as the site's files have grown by so many bytes, or when they have not for some seconds.
func (s site) awaitGrowth(bytes int64) {
	size := func() (total int64) {
		_ = filepath.Walk(s.dir, func(_ string, info os.FileInfo, err error) error { // a file may vanish meanwhile
			if err == nil && !info.IsDir() {
				total += info.Size()
			}
			return nil
		})
		return total
	}
	for began, before := time.Now(), size(); size() < before+bytes && time.Since(began) < 5*time.Second; {
		time.Sleep(time.Millisecond)
	}
}
