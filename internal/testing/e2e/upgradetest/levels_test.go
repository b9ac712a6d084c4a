package upgradetest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const plainEvent = `{"id":"plain","type":"reap","tenant":"acme","sandbox":"sb","values":{"n":10}}`

func (l *Lab) awaitLevel(replica, level int) {
	l.Helper()
	testkit.Eventually(l, fmt.Sprint("level ", level), func() bool { return l.Status(replica).Level == level })
}

func (l *Lab) awaitStatus(words string) {
	l.Helper()
	testkit.Retry(l, func() error {
		if out, err := l.Try(l.New, l.AsOperator("status")...); !strings.Contains(strings.Join(strings.Fields(out), " "), words) {
			return fmt.Errorf("the status lacks %q: %s%w", words, out, err)
		}
		return nil
	})
}

// recoverFirst runs a step of `cell recover` on the first replica, until it succeeds.
func (l *Lab) recoverFirst(args ...string) {
	l.Helper()
	testkit.Retry(l, func() error {
		_, err := l.Try(l.New, l.AsOperator(append([]string{"cell", "recover", "--replica", l.Addrs[0]}, args...)...)...)
		return err
	})
}

func TestACellThatIsFoundedWithAnOldReplicaBeginsAtLevel3(t *testing.T) {
	r := Build(t)
	for name, replicas := range map[string][]string{"first": {r.Old, r.New, r.New}, "second": {r.New, r.Old, r.New}} {
		t.Run("the old replica is "+name, func(t *testing.T) {
			l := Found(t, r, replicas...)
			l.StartHost(r.New, "h").save(plainEvent)
			l.awaitStatus("Level 3; yet to state level 4: replica ")
			for i := range replicas {
				l.RestartReplica(i, r.New)
			}
			l.awaitStatus("Level 3; `plimsoll cell upgrade` raises it to 4")
			l.Upgrade()
			l.awaitStatus("Level 4 ")
			if out := l.Run(r.New, l.AsOperator("cell", "upgrade")...); !strings.Contains(out, "already at level 4") {
				t.Errorf("a second upgrade prints %q", out)
			}
		})
	}
}

func TestP3AnOldReplicaIsNotAdmittedAtLevel4(t *testing.T) {
	r := Build(t)
	l := Found(t, r, r.New, r.New, r.New)
	host, biller := l.StartHost(r.New, "h"), l.StartBiller(r.New, "billing", "bills.db")
	host.save(usageEvent)
	l.awaitClose(biller)

	l.Replicas[0].Restart(r.Old)
	l.Replicas[0].Await("level 4")
	if l.Replicas[0].wait() == nil {
		t.Error("the old release ran on a directory of level 4")
	}
	l.Replicas[0].Start(r.New) // the old release has done the directory no harm
	l.AwaitServing(0)

	l.EmptyReplica(0)
	l.Replicas[0].Start(r.Old)
	l.awaitStatus("it is not admitted, as its release is too old")
	if _, err := l.Try(r.New, l.AsOperator("cell", "add", "--replica", l.Addrs[0])...); err == nil || !strings.Contains(err.Error(), l.Addrs[0]+" understands only level 3") {
		t.Errorf("cell add gives %v", err)
	}
	l.awaitClose(biller)
	if s := l.Status(0); s.CellID != 0 {
		t.Errorf("the old replica has joined: %+v", s)
	}

	l.Run(r.New, l.AsOperator("cell", "remove", "--force", "--replica", l.Addrs[0])...)
	l.awaitClose(biller)
	l.Replicas[0].Restart(r.New)
	testkit.Eventually(t, "the empty replica", func() bool { return l.Status(0).ReplicaLevel == 4 })
	l.Run(r.New, l.AsOperator("cell", "add", "--replica", l.Addrs[0])...)
	l.awaitLevel(0, 4)
}

func TestP7OldReadersStopAtLevel4AndOldAgentsGoOn(t *testing.T) {
	r := Build(t)
	l := Found(t, r, r.Old)
	old := l.StartHost(r.Old, "old")
	old.save(plainEvent)
	biller := l.StartBiller(r.Old, "billing", "bills.db")
	l.awaitClose(biller)
	biller.Stop()
	l.RestartReplica(0, r.New)
	l.wantUpgradeRefused("reader billing")
	testkit.Check(t, l.reader().Unregister(l.Ctx, "billing"))
	l.Upgrade()

	// A new journal of the old release reads its host's ids from the log.
	l.Run(r.New, l.AsOperator("host", "retire", "old")...)
	old.Kill()
	old = l.StartHost(r.Old, "old")
	old.save(plainEvent)
	old.save(strings.Replace(plainEvent, "plain", "second", 1))
	current := l.StartBiller(r.New, "current", "current.db", "--second-db")
	l.awaitClose(current)
	if out := l.Run(r.New, l.AsOperator("read")...); strings.Count(testkit.WithoutNotes(out), "\n") != 2 {
		t.Errorf("the cell has %s", out)
	}

	biller.Start(r.Old)
	biller.Await("this reader knows only the rules of level 3")
	if billed := l.billed(r.Old, "bills.db"); billed != 10 {
		t.Errorf("the old biller has billed %d, of which only 10 landed at level 3", billed)
	}
	biller.Kill()

	l.StartHost(r.New, "new").save(usageEvent)
	l.awaitClose(current)
	if _, err := l.Try(r.Old, l.AsOperator("read")...); err == nil || !strings.Contains(err.Error(), "level 4") {
		t.Errorf("the old release reads the cell, with the error %v", err)
	}
	backup := fmt.Sprint("/v1/backup/log?first=1&last=", l.Status(0).AppliedIndex)
	if err := l.Net.Call(l.Ctx, l.Addrs[0], http.MethodGet, backup, nil, new([]byte)); cell.CodeOf(err) != cell.Level {
		t.Errorf("a backup that states no level gets %v", err)
	}
	if err := l.Net.Call(l.Ctx, l.Addrs[0], http.MethodGet, backup+"&level=3", nil, new([]byte)); cell.CodeOf(err) != cell.Level {
		t.Errorf("a backup that states level 3 gets %v", err)
	}
	var page struct{ Events []struct{ ID string } } // level 4 has no new kind of event
	if err := l.Net.Call(l.Ctx, l.Addrs[0], http.MethodGet, "/v1/events?level=3&host=new", nil, &page); err != nil || len(page.Events) != 1 {
		t.Errorf("a reader of JSON that states level 3 gets %+v, %v", page, err)
	}
	testkit.Check(t, l.Net.Call(l.Ctx, l.Addrs[0], http.MethodGet, backup+"&level=4", nil, new([]byte)))

	biller.Start(r.New)
	l.awaitClose(biller)
	if billed := l.billed(r.New, "bills.db"); billed != 21 {
		t.Errorf("the upgraded biller has billed %d of 21", billed)
	}
}

func TestP7ARecoveredCellRegainsItsLevel(t *testing.T) {
	r := Build(t)
	for _, witness := range []string{"host", "bills"} {
		t.Run("from its "+witness, func(t *testing.T) {
			l := Found(t, r, r.Old, r.Old, r.Old)
			for i := range l.Replicas {
				l.RestartReplica(i, r.New)
			}
			host, biller := l.StartHost(r.New, "h"), l.StartBiller(r.New, "billing", "bills.db")
			host.save(plainEvent)
			l.awaitClose(biller)
			l.Replicas[0].Stop() // the survivor never hears of the upgrade
			l.Upgrade()
			host.save(usageEvent)
			l.awaitClose(biller)
			host.Stop()
			biller.Stop()
			l.EmptyReplica(1)
			l.EmptyReplica(2)

			l.Replicas[0].Start(r.New)
			l.recoverFirst("--watermark", time.Now().UTC().Format(time.RFC3339Nano))
			l.awaitLevel(0, 3)
			l.Replicas[0].Restart(r.Old)
			if _, err := l.Try(r.New, l.AsOperator("cell", "recover", "--replica", l.Addrs[0], "--bills", l.Path("bills.db"))...); err == nil || !strings.Contains(err.Error(), "upgrade that replica") {
				t.Errorf("bills of level 4, given to a survivor on the old release, get %v", err)
			}
			l.Replicas[0].Restart(r.New)
			giveBills := func() { l.recoverFirst("--bills", l.Path("bills.db")) }
			startHost := func() { host.Start(r.New) }
			first, second := startHost, giveBills
			if witness == "bills" {
				first, second = giveBills, startHost
			}
			first()
			l.awaitLevel(0, 4)
			second()
			host.save(strings.Replace(usageEvent, `"id":"usage"`, `"id":"later"`, 1))
			l.recoverFirst("--confirm")
			biller.Start(r.New)
			l.awaitClose(biller)
			if billed := l.billed(r.New, "bills.db"); billed != 12 {
				t.Errorf("the biller has billed %d of 12", billed)
			}
		})
	}
}
