package collect_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fsnotify/fsnotify"

	"github.com/larchpoint/plimsoll/internal/collect"
	"github.com/larchpoint/plimsoll/internal/collect/cgroups"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// kernel is a machine with a tree of files in place of cgroups. Each cgroup is ROOT/TENANT/REGION/sb-web.
type kernel struct {
	*machine
	root, trash string
	pattern     string
	all         []*cgroup
	present     map[string]*cgroup // by tenant
	pause       time.Duration      // holds the collector up, once, when it next sets a watch

	mu      sync.Mutex
	watched map[string]bool
	notices chan fsnotify.Event
}

type cgroup struct {
	life
	tenant, region string
	created        time.Time
	milli, used    int64
	read           int64 // how much of used a collector has surely saved
	populated      bool
}

func newKernel(t *testing.T, seed uint64) *kernel {
	k := &kernel{root: t.TempDir(), trash: t.TempDir(), present: map[string]*cgroup{}, pattern: "/{tenant}/{region}/sb-{sandbox}"}
	k.machine = newMachine(t, seed, k.newSource)
	k.write(k.root+"/cgroup.controllers", "cpu memory")
	return k
}

func (k *kernel) newSource() collect.Source {
	watched := map[string]bool{}
	k.watched, k.notices = watched, make(chan fsnotify.Event, 1000)
	set := func(to bool) func(string) error {
		return func(path string) error {
			time.Sleep(k.takePause())
			k.mu.Lock()
			defer k.mu.Unlock()
			watched[path] = to
			return nil
		}
	}
	source := &cgroups.Source{Watcher: cgroups.Watcher{Add: set(true), Remove: set(false), Events: k.notices}}
	testkit.Check(k, source.Pattern.UnmarshalText([]byte(k.root+k.pattern)))
	return source
}

func (k *kernel) takePause() (pause time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	pause, k.pause = k.pause, 0
	return pause
}

func (k *kernel) notify(path string, op fsnotify.Op) {
	k.mu.Lock()
	if (k.watched[path] || k.watched[filepath.Dir(path)]) && k.stop != nil {
		k.notices <- fsnotify.Event{Name: path, Op: op}
	}
	k.mu.Unlock()
	synctest.Wait()
}

func (k *kernel) write(path, text string) {
	testkit.Check(k, os.WriteFile(path, []byte(text+"\n"), 0o600))
	k.notify(path, fsnotify.Write)
}

func (k *kernel) mkdir(dir string) {
	if os.Mkdir(dir, 0o700) != nil {
		return
	}
	files := map[string]string{"cgroup.procs": "", "cgroup.events": "populated 0\nfrozen 0\n", "cpu.stat": "usage_usec 0\n", "cpu.max": "max 100000\n", "memory.max": "max\n"}
	for name, text := range files {
		testkit.Check(k, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	k.notify(dir, fsnotify.Create)
}

func (k *kernel) dirOf(c *cgroup) string { return filepath.Join(k.root, c.tenant, c.region, "sb-web") }

func (c *cgroup) terms() string {
	switch {
	case !c.populated:
		return ""
	case c.milli == 0:
		return "0 0 unsized=1 region:" + c.region
	}
	return fmt.Sprint(c.milli, " 0 region:", c.region)
}

// create uses the tenant's path again.
func (k *kernel) create(tenant string) *cgroup {
	c := &cgroup{tenant: tenant, region: "eu", created: time.Now()}
	k.all, k.present[tenant] = append(k.all, c), c
	for _, dir := range []string{filepath.Join(k.root, tenant), filepath.Dir(k.dirOf(c)), k.dirOf(c)} {
		k.mkdir(dir)
	}
	return c
}

func (k *kernel) populate(c *cgroup, populated bool) {
	c.populated = populated
	c.become(time.Now(), c.terms())
	k.write(k.dirOf(c)+"/cgroup.events", map[bool]string{true: "populated 1", false: "populated 0"}[populated])
}

func (k *kernel) limit(c *cgroup, milli int64) {
	c.milli = milli
	c.become(time.Now(), c.terms())
	k.write(k.dirOf(c)+"/cpu.max", fmt.Sprint(50*milli, " 50000"))
}

func (k *kernel) use(c *cgroup, micros int64) {
	c.used += micros
	k.write(k.dirOf(c)+"/cpu.stat", fmt.Sprint("usage_usec ", c.used, "\nuser_usec 1"))
}

// remove keeps the directory elsewhere, since the kernel never gives its inode to another cgroup.
func (k *kernel) remove(c *cgroup) {
	if c.populated {
		c.populated = false
		c.become(time.Now(), "")
	}
	delete(k.present, c.tenant)
	testkit.Check(k, os.Rename(k.dirOf(c), filepath.Join(k.trash, fmt.Sprintf("%p", c))))
	k.notify(k.dirOf(c), fsnotify.Remove)
}

// act leaves a counter for the collector to read before it goes, if that is sure to be running.
func (k *kernel) act(collectorRuns bool) {
	tenant := fmt.Sprint("tenant-", k.random.IntN(4))
	c := k.present[tenant]
	switch what := k.random.IntN(8); {
	case c == nil:
		k.populate(k.create(tenant), true)
	case what == 0:
		if collectorRuns {
			k.sleep(period + time.Millisecond)
			c.read = c.used
		}
		k.remove(c)
	case what == 1 || !c.populated:
		k.populate(c, !c.populated)
	case what == 2:
		k.limit(c, 100*(1+k.random.Int64N(9)))
	default:
		k.use(c, 1+k.random.Int64N(1e6))
	}
}

// rebootKernel leaves one cgroup at its path with its inode and a new counter, as a real reboot can.
func (k *kernel) rebootKernel() {
	k.startAgent()
	k.kill()
	reborn := k.present["tenant-0"]
	for _, c := range k.present {
		if c != reborn {
			k.remove(c)
		}
	}
	if reborn != nil {
		k.populate(reborn, false)
	}
	k.reboot(time.Duration(2+k.random.IntN(100)) * time.Second)
	if reborn != nil {
		c := k.create("tenant-0")
		k.limit(c, 100)
		k.populate(c, true)
		k.use(c, 1e9)
	}
}

func (k *kernel) settleAndRead() {
	k.settle()
	for _, c := range k.present {
		c.read = c.used
	}
}

// check judges each cgroup by itself. A tenant's cgroups follow one another, so a bill is of the last that was made before it.
func (k *kernel) check(blind []span) {
	k.settleAndRead()
	for _, c := range k.present {
		k.remove(c)
	}
	k.settle()
	bills := k.bills()
	tenants := map[string]bool{}
	for _, c := range slices.Backward(k.all) {
		var charged []span
		var metered int64
		bills[c.tenant] = slices.DeleteFunc(bills[c.tenant], func(b bill) bool {
			if b.first.Std().Before(c.created) {
				return false
			}
			charged, metered = append(charged, b.charged...), metered+b.meters[cgroups.Meter]
			return true
		})
		err := c.judge(charged, blind, k.downs)
		if metered < c.read || metered > c.used {
			err = fmt.Errorf("%d µs are metered, of %d that were used and %d that were surely read", metered, c.used, c.read)
		}
		if err != nil {
			k.explain(c.tenant)
			k.Fatalf("%s, made at %s: %v", c.tenant, c.created.Format(time.StampMicro), err)
		}
		tenants[c.tenant] = true
	}
	for tenant, left := range bills {
		if len(left) > 0 {
			k.Errorf("%s is billed for no cgroup: %v", tenant, left)
		}
	}
	k.checkBookIsEmpty(1 + 2*len(tenants))
}

// With even seeds only the agent fails, and nothing is excused.
func TestSeededCgroupsAreBilledForWhatRan(t *testing.T) {
	seeds(t, 30, func(t *testing.T, seed uint64) {
		k := newKernel(t, seed)
		k.settle()
		var blind []span
		for range 8 {
			settled, failed := time.Now(), false
			if k.random.IntN(2) == 0 {
				k.stopAgent()
			}
			for range 15 {
				switch what := k.random.IntN(20); {
				case what < 13:
					k.act(seed%2 == 0)
				case what < 16:
					k.failAgent()
				case what < 18:
					k.start()
				case seed%2 == 0:
				case k.random.IntN(4) == 0:
					k.rebootKernel()
					failed = true
				default:
					k.failCollector()
					failed = true
				}
				k.sleep(time.Duration(1+k.random.Int64N([]int64{5, 900, 30_000}[k.random.IntN(3)])) * time.Millisecond)
			}
			if failed {
				blind = append(blind, span{from: settled.Add(-period - 2*time.Second), to: time.Now().Add(time.Millisecond)})
			}
			k.settleAndRead()
		}
		k.check(blind)
	})
}
