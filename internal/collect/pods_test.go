package collect_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	v1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/larchpoint/plimsoll/internal/collect"
	"github.com/larchpoint/plimsoll/internal/collect/pods"
)

// apiServer is a pods.API in memory.
type apiServer struct {
	mu        sync.Mutex
	node      v1.Node
	pods      map[string]*v1.Pod
	log       []watch.Event // the first has version 2
	compacted int           // the least version that a watch can begin from
	away      bool
	replays   int
	watches   []*watch.RaceFreeFakeWatcher
}

var errAway = errors.New("connection refused")

func (a *apiServer) Node(context.Context) (*v1.Node, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.away {
		return nil, errAway
	}
	return a.node.DeepCopy(), nil
}

func (a *apiServer) List(context.Context, metav1.ListOptions) (*v1.PodList, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.away {
		return nil, errAway
	}
	list := &v1.PodList{ListMeta: metav1.ListMeta{ResourceVersion: strconv.Itoa(len(a.log) + 1)}}
	for _, name := range slices.Sorted(maps.Keys(a.pods)) {
		list.Items = append(list.Items, *a.pods[name].DeepCopy())
	}
	return list, nil
}

func (a *apiServer) Watch(_ context.Context, options metav1.ListOptions) (watch.Interface, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.away {
		return nil, errAway
	}
	w := watch.NewRaceFreeFake()
	from, _ := strconv.Atoi(options.ResourceVersion)
	if from < a.compacted {
		w.Error(&apierrors.NewResourceExpired("too old resource version").ErrStatus)
		return w, nil
	}
	past := a.log[from-1:]
	if options.TimeoutSeconds != nil {
		defer w.Stop()
		if a.replays++; a.replays%3 == 0 { // the connection breaks
			past = past[:len(past)/2]
		}
	}
	for _, change := range past {
		w.Action(change.Type, change.Object.DeepCopyObject())
	}
	a.watches = append(a.watches, w)
	return w, nil
}

func (a *apiServer) write(kind watch.EventType, p *v1.Pod) {
	a.mu.Lock()
	defer a.mu.Unlock()
	p = p.DeepCopy()
	p.ResourceVersion = strconv.Itoa(len(a.log) + 2)
	a.log = append(a.log, watch.Event{Type: kind, Object: p})
	if a.pods[p.Name] = p; kind == watch.Deleted {
		delete(a.pods, p.Name)
	}
	for _, w := range a.watches {
		w.Action(kind, p.DeepCopy())
	}
}

// drop ends every watch.
func (a *apiServer) drop(away, compact bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, w := range a.watches {
		w.Stop()
	}
	a.watches, a.away = nil, away
	if compact {
		a.compacted = len(a.log) + 1
	}
}

// node is a machine with a kubelet. Each pod has a namespace of its own.
type node struct {
	*machine
	api    *apiServer
	source pods.Source
	pods   []*livePod
}

type livePod struct {
	v1.Pod
	life
	milli   int64
	unsent  bool // the API server lacks its last status
	deleted bool
}

func newNode(t *testing.T, seed uint64) *node {
	n := &node{api: &apiServer{pods: map[string]*v1.Pod{}}}
	n.source = pods.Source{API: n.api, Dimensions: []pods.Dimension{{Name: "gpu", Label: "product", OfNode: true}}}
	n.machine = newMachine(t, seed, func() collect.Source { return new(n.source) })
	n.api.node.Labels, n.api.node.Status.NodeInfo.BootID = map[string]string{"product": "h100"}, n.bootID()
	return n
}

// second is the present time as Kubernetes records it.
func second() metav1.Time { return metav1.NewTime(time.Now().Truncate(time.Second)) }

func requestsOf(milli int64) v1.ResourceRequirements {
	return v1.ResourceRequirements{Requests: v1.ResourceList{
		v1.ResourceCPU: *resource.NewMilliQuantity(milli, resource.DecimalSI), v1.ResourceMemory: resource.MustParse("1Gi"), "nvidia.com/gpu": resource.MustParse("2"),
	}}
}

func (p *livePod) terms() string             { return fmt.Sprint(p.milli, " 1024 nvidia.com/gpu=2 gpu:h100") }
func (p *livePod) main() *v1.ContainerStatus { return &p.Status.ContainerStatuses[0] }
func (p *livePod) isLive() bool              { return !p.deleted && p.Status.Phase == v1.PodRunning }

// report sends a status, unless the API server is away.
func (n *node) report(p *livePod) {
	if p.unsent = n.api.away; !p.unsent {
		p.ManagedFields = []metav1.ManagedFieldsEntry{{Manager: "kubelet", Subresource: "status", Time: new(second())}}
		n.api.write(watch.Modified, &p.Pod)
	}
}

func (n *node) create() *livePod {
	name := fmt.Sprint("pod-", len(n.pods))
	p := &livePod{milli: 100 * (1 + n.random.Int64N(9))}
	p.ObjectMeta = metav1.ObjectMeta{Name: name, Namespace: name, UID: types.UID("uid-" + name)}
	p.Spec.Containers = []v1.Container{{Name: "main", Resources: requestsOf(p.milli)}}
	n.pods = append(n.pods, p)
	n.api.write(watch.Added, &p.Pod)
	p.Status = v1.PodStatus{Phase: v1.PodRunning, ContainerStatuses: []v1.ContainerStatus{{Name: "main", Resources: new(requestsOf(p.milli))}}}
	n.restart(p)
	p.become(second().Time, p.terms())
	return p
}

func (p *livePod) exit() {
	if running := p.main().State.Running; running != nil {
		p.main().State = v1.ContainerState{Terminated: &v1.ContainerStateTerminated{StartedAt: running.StartedAt, FinishedAt: second()}}
	}
}

func (n *node) restart(p *livePod) {
	p.exit()
	p.main().LastTerminationState, p.main().State = p.main().State, v1.ContainerState{Running: &v1.ContainerStateRunning{StartedAt: second()}}
	n.report(p)
}

func (n *node) resize(p *livePod, granted bool) {
	milli := 100 * (1 + n.random.Int64N(9))
	p.Spec.Containers[0].Resources = requestsOf(milli)
	if granted {
		p.milli, p.main().Resources = milli, new(requestsOf(milli))
		p.become(second().Time, p.terms())
	}
	n.report(p)
}

// finish ends a pod. The kubelet may have lost its container, as after an eviction.
func (n *node) finish(p *livePod, lost bool) {
	p.exit()
	if lost {
		p.main().State.Terminated = &v1.ContainerStateTerminated{Reason: "ContainerStatusUnknown"}
		p.Status.Conditions = []v1.PodCondition{{Type: v1.PodReady, Status: v1.ConditionFalse, LastTransitionTime: second()}}
	}
	p.Status.Phase = v1.PodFailed
	p.become(second().Time, "")
	n.report(p)
}

func (n *node) delete(p *livePod) {
	if p.isLive() {
		p.become(second().Time, "")
	}
	p.deleted, p.DeletionTimestamp = true, new(second())
	n.api.write(watch.Deleted, &p.Pod)
}

func (n *node) bringBack() {
	n.api.drop(false, false)
	for _, p := range n.pods {
		if p.unsent {
			n.report(p)
		}
	}
}

// act does something to some pod.
func (n *node) act() {
	if len(n.pods) == 0 || n.random.IntN(4) == 0 {
		if !n.api.away {
			n.create()
		}
		return
	}
	p := n.pods[len(n.pods)-1-n.random.IntN(min(len(n.pods), 6))]
	switch what := n.random.IntN(8); {
	case what == 0 && !p.deleted && !n.api.away:
		n.delete(p)
	case !p.isLive():
	case what == 1:
		n.finish(p, n.random.IntN(2) == 0)
	case what < 5:
		n.restart(p)
	case !n.api.away:
		n.resize(p, what < 7)
	}
}

// rebootNode kills every pod. The collector starts before the kubelet has started them again, or failed them.
func (n *node) rebootNode() {
	n.bringBack()
	n.startAgent()
	live := slices.DeleteFunc(slices.Clone(n.pods), func(p *livePod) bool { return !p.isLive() })
	for _, p := range live {
		p.become(time.Now(), "")
	}
	n.reboot(time.Duration(2+n.random.IntN(100)) * time.Second)
	n.api.node.Status.NodeInfo.BootID = n.bootID()
	n.sleep(5 * time.Second)
	n.start()
	n.sleep(time.Duration(n.random.IntN(15)) * time.Second)
	for _, p := range live {
		if n.random.IntN(3) == 0 {
			n.finish(p, false) // the runtime dates the exit now
		} else {
			n.restart(p)
			p.become(second().Time, p.terms())
		}
	}
	n.settle()
}

func (n *node) check(blind []span) {
	n.bringBack()
	n.settle()
	for _, p := range n.pods {
		if !p.deleted {
			n.delete(p)
		}
	}
	n.settle()
	bills := n.bills()
	for _, p := range n.pods {
		var charged []span
		for _, b := range bills[p.Namespace] {
			charged = append(charged, b.charged...)
		}
		if err := p.judge(charged, blind, n.downs); err != nil {
			n.explain(p.Namespace)
			n.Fatalf("%s: %v", p.Name, err)
		}
	}
	n.checkBookIsEmpty(0)
}

// checkBookIsEmpty allows for some entries that are no sandboxes.
func (m *machine) checkBookIsEmpty(others int) {
	m.kill()
	c, err := m.open()
	if err != nil {
		m.Fatal(err)
	}
	defer c.Close()
	c.Update(func(b *collect.Book) {
		if len(b.Sandboxes) > others || len(m.listed()) > 0 {
			m.Errorf("the book still has %d entries, and the agent lists %v", len(b.Sandboxes), m.listed())
		}
	})
}

// With odd seeds the API server forgets changes. With even seeds nothing is excused.
func TestSeededPodsAreBilledForWhatRan(t *testing.T) {
	seeds(t, 70, func(t *testing.T, seed uint64) {
		n := newNode(t, seed)
		n.settle()
		var blind []span
		settled, forgot := time.Now(), false
		for range 6 {
			for range 25 {
				switch what := n.random.IntN(20); {
				case what < 12:
					n.act()
				case what < 14:
					n.failAgent()
				case what < 16:
					n.failCollector()
				case what == 16:
					n.start()
				case what == 17:
					n.api.drop(true, false)
				case what == 18:
					n.bringBack()
				case seed%2 == 1:
					n.api.drop(n.api.away, true)
					forgot = true
				}
				n.sleep(time.Duration(n.random.Int64N([]int64{5, 900, 30_000}[n.random.IntN(3)])) * time.Millisecond)
			}
			if n.random.IntN(4) == 0 && !forgot {
				n.rebootNode()
			}
			n.bringBack()
			n.settle()
			if forgot {
				blind = append(blind, span{from: settled.Add(-period - 2*time.Second), to: time.Now()})
			}
			settled, forgot = time.Now(), false
		}
		n.check(blind)
	})
}
