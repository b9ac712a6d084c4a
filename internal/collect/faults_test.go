package collect_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	v1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/collect/cgroups"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// story runs with a kernel that has one cgroup, whose first 100 µs of CPU are billed.
func story(t *testing.T, tell func(*kernel, *cgroup)) {
	synctest.Test(t, func(t *testing.T) {
		k := newKernel(t, 1)
		k.settle()
		c := k.create("acme")
		k.populate(c, true)
		k.use(c, 100)
		k.settle()
		tell(k, c)
	})
}

func (k *kernel) metered() (sum int64) {
	for _, b := range k.bills()["acme"] {
		sum += b.meters[cgroups.Meter]
	}
	return sum
}

func (k *kernel) wantMetered(want int64) {
	k.Helper()
	k.settle()
	if metered := k.metered(); metered != want {
		k.Errorf("%d µs are metered, want %d", metered, want)
	}
}

func TestALostBookBillsNothingTwice(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.sleep(time.Hour)
		k.kill()
		k.disk = memdisk.New(2)
		k.settle()
		k.use(c, 10)
		k.wantMetered(110)
		if refused := k.metric("refused_total"); refused > 0 {
			k.Errorf("only the journal's ids, which expire, have stopped %v meters", refused)
		}
	})
}

func TestARestoredBookBillsNothingTwice(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.kill()
		backup := k.disk.Snapshot()
		k.use(c, 10)
		k.wantMetered(110)
		k.kill()
		k.disk = backup
		k.wantMetered(110)
		k.use(c, 1)
		k.wantMetered(111)
		if k.metric("refused_total") != 1 {
			k.Errorf("the refusal is not counted: %s", &k.log)
		}
	})
}

func TestMetersWaitOutAnAgentThatIsAwayForOverADay(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.stopAgent()
		for range 5 {
			k.use(c, 10)
			k.sleep(period)
		}
		if queued := k.metric("queued"); queued != 1 {
			k.Errorf("%v changes wait", queued)
		}
		k.kill()
		k.sleep(30 * time.Hour)
		k.wantMetered(150)
		k.check(nil)
	})
}

func TestAPatternThatChangesBackCountsNothingAgain(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		right := k.pattern
		for _, k.pattern = range []string{"/{tenant}/{region}/vm-{sandbox}", "/t-{tenant}/{region}/{sandbox}", right} {
			k.kill()
			k.settle()
			if running := k.metric("running"); (running == 1) != (k.pattern == right) {
				k.Errorf("with %s, %v sandboxes run", k.pattern, running)
			}
		}
		k.use(c, 10)
		k.wantMetered(110)
	})
}

func TestACgroupThatCannotBeReadIsNamedAndChargedOnceItCanBe(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.write(k.dirOf(c)+"/memory.max", "much")
		events := len(k.journal.Events())
		k.sleep(time.Minute)
		if len(k.journal.Events()) != events || k.metric("unbilled") != 1 || !strings.Contains(k.log.String(), "sb-web/memory.max") {
			k.Errorf("it is renewed, or not named: %s", &k.log)
		}
		testkit.Check(k, os.Remove(k.dirOf(c)+"/memory.max"))
		k.settle()
		if k.metric("unbilled") != 0 {
			k.Error("it is still counted")
		}
		k.check(nil)
	})
}

func TestAStartThatFailsEndsNothing(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.kill()
		procs := k.root + "/other/cgroup.procs"
		testkit.Check(k, os.MkdirAll(procs, 0o700))
		testkit.Check(k, os.Rename(k.root+"/acme", k.trash+"/hidden")) // as if it could not be entered
		k.start()
		if err := k.stop(); err == nil || !strings.Contains(err.Error(), procs) {
			k.Errorf("the start gives %v", err)
		}
		testkit.Check(k, os.RemoveAll(k.root+"/other"))
		testkit.Check(k, os.Rename(k.trash+"/hidden", k.root+"/acme"))
		k.check(nil)
	})
}

func TestASecondCollectorOfTheSameNameEndsTheFirst(t *testing.T) {
	story(t, func(k *kernel, _ *cgroup) {
		testkit.Check(k, k.Call(k.Context(), "PUT", "/v1/trackers/rival", []byte(`{"running": []}`), nil))
		k.sleep(lease)
		if err := k.stop(); cell.CodeOf(err) != cell.TrackerFenced {
			k.Errorf("it ends with %v", err)
		}
	})
}

func TestAPodsBillOutlastsALostBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, 1)
		n.settle()
		resized, restarted, finished := n.create(), n.create(), n.create()
		for range 3 {
			n.sleep(time.Minute)
			n.resize(resized, true)
			n.restart(restarted)
		}
		n.finish(finished, false)
		n.settle()
		n.kill()
		n.disk = memdisk.New(2)
		n.check(nil)
	})
}

func TestAPodThatVanishesUnderARunningCollectorIsChargedToItsLastRenew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, 1)
		n.settle()
		p := n.create()
		n.settle()
		cutOff := time.Now()
		n.api.drop(true, false)
		n.delete(p)
		n.api.drop(true, true)
		n.sleep(time.Hour)
		n.check([]span{{from: cutOff.Add(-period), to: cutOff.Add(time.Second)}})
	})
}

// Each case changes the last status of a pod that was created at second 0, and is deleted at second 100.
func TestWhatAKubeletRecords(t *testing.T) {
	at := func(seconds int) metav1.Time {
		return metav1.NewTime(time.Date(2000, 1, 1, 0, 0, seconds, 0, time.UTC))
	}
	ran := func(from, to metav1.Time) v1.ContainerState {
		return v1.ContainerState{Terminated: &v1.ContainerStateTerminated{StartedAt: from, FinishedAt: to}}
	}
	const usual = "500 1024 nvidia.com/gpu=2 gpu:h100"
	for name, c := range map[string]struct {
		change func(*livePod)
		want   string
	}{
		"a container failed to start": {func(p *livePod) { p.main().State = ran(metav1.Unix(0, 0), at(10)) }, ""},
		"an image was never pulled":   {func(p *livePod) { p.main().State = ran(metav1.Time{}, metav1.Time{}) }, ""},
		"deleted in a backoff": {func(p *livePod) {
			p.main().State, p.main().LastTerminationState = v1.ContainerState{}, ran(at(10), at(20))
		}, "10-20 " + usual},
		"lost with no condition": {func(p *livePod) {
			p.main().State, p.main().LastTerminationState = ran(metav1.Time{}, metav1.Time{}), ran(at(10), at(20))
		}, "10-100 " + usual},
		"a static pod's second object": {func(p *livePod) {
			p.Annotations, p.CreationTimestamp = map[string]string{v1.MirrorPodAnnotationKey: "hash"}, at(40)
		}, "40-100 " + usual},
		"requests of the whole pod": {func(p *livePod) {
			p.Spec.Resources = &v1.ResourceRequirements{Requests: v1.ResourceList{v1.ResourceMemory: resource.MustParse("2G")}}
		}, "10-100 500 1908 nvidia.com/gpu=2 gpu:h100"},
		"only the allocation is known": {func(p *livePod) { p.main().AllocatedResources = requestsOf(300).Requests }, "10-100 300 1024 nvidia.com/gpu=2 gpu:h100"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t, 1)
				n.settle()
				n.sleep(time.Until(at(100).Time))
				p := &livePod{}
				p.ObjectMeta = metav1.ObjectMeta{Name: "p", Namespace: "acme", UID: "u"}
				p.Spec.Containers = []v1.Container{{Name: "main", Resources: requestsOf(500)}}
				p.Status.ContainerStatuses = []v1.ContainerStatus{{Name: "main", State: v1.ContainerState{Running: &v1.ContainerStateRunning{StartedAt: at(10)}}}}
				c.change(p)
				n.report(p)
				n.delete(p)
				n.settle()
				got := ""
				for _, b := range n.bills()["acme"] {
					first, last := b.charged[0], b.charged[len(b.charged)-1]
					got += fmt.Sprint(first.from.Unix()-at(0).Unix(), "-", last.to.Unix()-at(0).Unix(), " ", first.terms)
				}
				if got != c.want {
					t.Errorf("the bill is %q, want %q", got, c.want)
				}
			})
		})
	}
}

// Kubernetes dates no change of a label, and a change that is dated after a pod's end would be charged for.
func TestALabelThatChangesAddsNoTime(t *testing.T) {
	for name, fail := range map[string]func(*node){
		"the collector is away": func(n *node) { n.kill() },
		"the status is late":    func(*node) {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNode(t, 1)
				n.settle()
				p := n.create()
				n.settle()
				fail(n)
				stale := p.DeepCopy()
				p.exit()
				p.Status.Phase = v1.PodSucceeded
				p.become(second().Time, "")
				n.sleep(time.Hour)
				n.api.node.Labels["product"] = "a100"
				n.create() // the collector reads the node again
				n.api.write(watch.Modified, stale)
				n.sleep(time.Minute)
				n.report(p)
				n.pods = n.pods[:1]
				n.api.write(watch.Deleted, n.api.pods["pod-1"])
				n.check(nil)
			})
		})
	}
}

func TestAPodKeepsItsTenantThroughALostBook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, 1)
		n.source.TenantLabel = "team"
		n.settle()
		label := func(p *livePod, team string) {
			p.Labels = map[string]string{"team": team}
			n.report(p)
			n.settle()
		}
		for _, next := range []string{"other", ""} {
			p := n.create()
			label(p, p.Namespace)
			label(p, next)
		}
		n.kill()
		n.disk = memdisk.New(2)
		n.check(nil)
		if other := n.bills()["other"]; other != nil {
			t.Errorf("a second tenant is billed %v", other)
		}
	})
}

func TestALostBookBillsNothingTwiceForACgroupThatWasIdle(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.populate(c, false)
		k.settle()
		k.kill()
		k.sleep(30 * time.Hour) // the journal forgets the meters' ids
		k.disk = memdisk.New(2)
		k.populate(c, true)
		k.settle()
		k.use(c, 10)
		k.wantMetered(110)
		if refused := k.metric("refused_total"); refused > 0 {
			k.Errorf("only the journal's ids, which expire, have stopped %v meters", refused)
		}
	})
}

func TestACgroupThatEndsInAPauseIsNotChargedForIt(t *testing.T) {
	story(t, func(k *kernel, c *cgroup) {
		k.sleep(2 * time.Second) // until just after a scan and its round
		ended := time.Now()
		k.pause = period
		k.populate(c, false)
		k.settle()
		if k.metric("undated_ends_total") != 1 {
			k.Error("the end is not counted as undated")
		}
		k.check([]span{{from: ended.Add(-period), to: ended.Add(time.Millisecond)}})
	})
}
