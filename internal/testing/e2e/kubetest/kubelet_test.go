package kubetest

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	pollEvery    = 250 * time.Millisecond
	restartAfter = time.Second
)

// pod is a pod whose containers run as processes. It has a loopback address of its own.
type pod struct {
	podObject
	release *release
	ip, dir string
	stop    func()

	ready, ended atomic.Bool
	killed       atomic.Bool // it gets no time to end cleanly
	crashes      atomic.Int32
	main         atomic.Pointer[jail]
}

func (p *pod) component() string { return p.Metadata.Labels["app.kubernetes.io/component"] }

// actAsKubelets runs the namespace's pods on every node until ctx ends.
func (r *release) actAsKubelets(ctx context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	byUID := map[string]*pod{}
	for clock.Sleep(ctx, pollEvery) {
		var found list[podObject]
		if err := r.get("pods", &found); err != nil {
			return err
		}
		for _, object := range found.Items {
			uid := object.Metadata.UID
			if byUID[uid] == nil && object.Spec.NodeName != "" {
				life, stop := context.WithCancel(ctx)
				p := r.addPod(object, stop)
				byUID[uid] = p
				running.Go(func() { p.run(life) })
			}
			if p := byUID[uid]; p != nil && object.Metadata.DeletionTimestamp != "" {
				p.terminate()
			}
		}
		if err := r.publishNames(); err != nil {
			return err
		}
	}
	return nil
}

func (r *release) addPod(object podObject, stop func()) *pod {
	p := &pod{podObject: object, release: r, ip: testkit.OwnIP(), dir: filepath.Join(r.dir, object.Metadata.UID), stop: stop}
	testkit.OK(os.Mkdir(p.dir, 0o755))
	testkit.OK(os.WriteFile(p.dir+"/log", nil, 0o600))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.everyPod = append(r.everyPod, p)
	return p
}

func (p *pod) crash() {
	p.killed.Store(true)
	p.stop()
}

func (p *pod) terminate() {
	p.stop()
	if p.ended.Load() {
		options := fmt.Sprintf(`{"gracePeriodSeconds": 0, "preconditions": {"uid": %q}}`, p.Metadata.UID)
		_ = p.release.call(http.MethodDelete, "pods/"+p.Metadata.Name, options, nil) // it may be gone already
	}
}

// publishNames stands in for the cluster's DNS. Go rereads /etc/hosts at most every 5 s, much as a DNS cache would.
func (r *release) publishNames() error {
	var services list[service]
	if err := r.get("services", &services); err != nil {
		return err
	}
	var hosts strings.Builder
	for _, s := range services.Items {
		domain := fmt.Sprintf("%s.%s.svc.cluster.local", s.Metadata.Name, r.namespace)
		for _, p := range r.podsWhere(s.publishes) {
			fmt.Fprintln(&hosts, p.ip, domain)
			if p.Spec.Subdomain == s.Metadata.Name {
				fmt.Fprintln(&hosts, p.ip, p.Spec.Hostname+"."+domain)
			}
		}
	}
	// The file is mounted, so it cannot be replaced, and a reader must never find it empty.
	_, err := r.hosts.WriteAt(fmt.Appendf(nil, "%-4000s\n", &hosts), 0)
	return err
}

func (s service) publishes(p *pod) bool {
	for key, value := range s.Spec.Selector {
		if p.Metadata.Labels[key] != value {
			return false
		}
	}
	return !p.ended.Load() && (p.ready.Load() || s.Spec.PublishNotReadyAddresses)
}

// run is the pod's life, which ends with ctx or when its job is done.
func (p *pod) run(ctx context.Context) {
	defer p.ended.Store(true)
	volumes := newVolumes(p)
	for volumes.refresh() != nil {
		if !clock.Sleep(ctx, pollEvery) {
			return
		}
	}
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer p.stop()
	helpers.Go(func() {
		for clock.Sleep(ctx, time.Second) {
			_ = volumes.refresh() // a kubelet also keeps the old files
		}
	})
	for _, c := range p.Spec.InitContainers {
		p.runContainer(ctx, p.jail(c, volumes), true)
	}
	main := p.Spec.Containers[0]
	j := p.jail(main, volumes)
	p.main.Store(&j)
	p.report("Running", false)
	isJob := p.Spec.RestartPolicy != "Always"
	if !isJob {
		helpers.Go(func() { p.probe(ctx, main) })
	}
	p.runContainer(ctx, j, isJob)
	if ctx.Err() == nil {
		p.report("Succeeded", false)
	}
}

// runContainer restarts a container until ctx ends or, if it is to run once, until it succeeds.
func (p *pod) runContainer(ctx context.Context, j jail, once bool) {
	log := testkit.Must(os.OpenFile(p.dir+"/log", os.O_WRONLY|os.O_APPEND, 0))
	defer log.Close()
	for {
		cmd := j.command(ctx)
		cmd.Stdout, cmd.Stderr = log, log
		cmd.WaitDelay = time.Duration(p.Spec.TerminationGracePeriodSeconds) * time.Second
		cmd.Cancel = func() error {
			if p.killed.Load() {
				return cmd.Process.Kill()
			}
			return cmd.Process.Signal(syscall.SIGTERM)
		}
		err := cmd.Run()
		if ctx.Err() != nil || err == nil && once {
			return
		}
		p.crashes.Add(1)
		clock.Sleep(ctx, restartAfter)
	}
}

func (p *pod) jail(c container, v *volumes) jail {
	r, security := p.release, p.Spec.SecurityContext
	j := r.image.jail(c.Args...)
	j.User, j.Group = security.RunAsUser, security.RunAsGroup
	if c.SecurityContext.RunAsUser != nil {
		j.User = *c.SecurityContext.RunAsUser
	}
	j.Groups = append([]int{security.FSGroup}, security.SupplementalGroups...)
	j.MayChown = slices.Contains(c.SecurityContext.Capabilities.Add, "CHOWN")
	for name, value := range p.variables(c) {
		j.Env = append(j.Env, name+"="+value)
		for i, arg := range j.Args {
			j.Args[i] = strings.ReplaceAll(arg, "$("+name+")", value)
		}
	}
	j.Mounts = []mount{{From: r.hosts.Name(), To: "/etc/hosts"}, {From: r.dir + "/nsswitch.conf", To: "/etc/nsswitch.conf"}}
	for _, m := range c.VolumeMounts {
		j.Mounts = append(j.Mounts, mount{From: v.dirs[m.Name], To: m.MountPath, ReadOnly: m.ReadOnly})
	}
	return j
}

func (p *pod) variables(c container) map[string]string {
	host, port, _ := strings.Cut(p.release.cluster.addr, ":")
	variables := map[string]string{"KUBERNETES_SERVICE_HOST": host, "KUBERNETES_SERVICE_PORT": port}
	for _, e := range c.Env {
		switch from := e.ValueFrom; {
		case from.FieldRef.FieldPath == "metadata.name":
			e.Value = p.Metadata.Name
		case from.SecretKeyRef.Name != "":
			e.Value = string(testkit.Must(p.release.secret(from.SecretKeyRef.Name))[from.SecretKeyRef.Key])
		}
		variables[e.Name] = e.Value
	}
	return variables
}

// probe reports readiness until ctx ends. It asks more often than a kubelet would, but is as slow to believe a failure.
// A container that a kubelet would kill fails the test.
func (p *pod) probe(ctx context.Context, c container) {
	defer p.ready.Store(false)
	aliveAt, readyAt := time.Now(), time.Time{}
	passes := func(pr *probe, passedAt *time.Time) bool {
		if pr == nil {
			return true
		}
		req := testkit.Must(http.NewRequest(http.MethodGet, "http://"+p.addr(pr.HTTPGet.Port)+pr.HTTPGet.Path, nil))
		if exchange(&http.Client{Timeout: time.Duration(pr.TimeoutSeconds) * time.Second}, req, nil) == nil {
			*passedAt = time.Now()
		}
		return time.Since(*passedAt) < time.Duration(pr.PeriodSeconds*pr.FailureThreshold)*time.Second
	}
	for clock.Sleep(ctx, pollEvery) {
		if !passes(c.LivenessProbe, &aliveAt) {
			p.release.Errorf("%s fails its liveness probe", p.Metadata.Name)
			return
		}
		ready := passes(c.ReadinessProbe, &readyAt)
		if p.ready.Swap(ready) != ready {
			p.report("Running", ready)
		}
	}
}

func (p *pod) report(phase string, ready bool) {
	status := map[bool]string{true: "True", false: "False"}[ready]
	patch := fmt.Sprintf(`{"metadata": {"uid": %q}, "status": {"phase": %q, "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": %q}]}}`,
		p.Metadata.UID, phase, status, time.Now().Format(time.RFC3339))
	_ = p.release.call(http.MethodPatch, "pods/"+p.Metadata.Name+"/status", patch, nil) // it may have been deleted
}

// addr returns the address of a named port.
func (p *pod) addr(name string) string {
	for _, port := range p.Spec.Containers[0].Ports {
		if port.Name == name {
			return fmt.Sprint(p.ip, ":", port.ContainerPort)
		}
	}
	panic(p.Metadata.Name + " has no port named " + name)
}

// exec does what `kubectl exec POD -- plimsoll ARGS` would.
func (p *pod) exec(args ...string) (string, error) {
	j := *p.main.Load()
	j.Args = p.release.image.jail(args...).Args
	return output(j.command(p.release.Context()))
}

func (p *pod) log() string { return string(testkit.Must(os.ReadFile(p.dir + "/log"))) }
