package pods

import (
	"fmt"
	"slices"
	"strings"
	"time"

	v1 "k8s.io/api/core/v1"
	"k8s.io/component-helpers/resource"

	"github.com/larchpoint/plimsoll/internal/collect"
)

// pod is the little that billing needs of one version of a Pod.
type pod struct {
	uid, namespace, name string
	tenant               string
	terms                collect.Terms
	starts               []time.Time // of the containers that the status shows, in order
	runs                 bool        // it shows a running container
	ended                time.Time   // zero while the pod may run on
	written              time.Time   // when the status was last written, or zero
	deleted              bool
}

func (s *Source) read(p *v1.Pod, deleted bool) pod {
	found := pod{uid: string(p.UID), namespace: p.Namespace, name: p.Name, tenant: p.Namespace, terms: requests(p), deleted: deleted}
	if s.TenantLabel != "" {
		found.tenant = p.Labels[s.TenantLabel]
	}
	found.terms.Dimensions = map[string]string{}
	for _, d := range s.Dimensions {
		labels := p.Labels
		if d.OfNode {
			labels = s.node.Labels
		}
		if text := labels[d.Label]; text != "" {
			found.terms.Dimensions[d.Name] = text
		}
	}
	for _, entry := range p.ManagedFields {
		if entry.Subresource == "status" && entry.Time != nil {
			found.written = latest(found.written, entry.Time.Time)
		}
	}
	found.readTimes(p)
	return found
}

func (found *pod) readTimes(p *v1.Pod) {
	var last time.Time // the latest time of any container
	undated := false   // the kubelet lost a container, and made up a status with no times
	started := func(at time.Time) {
		if at.Unix() <= 0 { // a container that failed to start has the time 0
			return
		}
		// A static pod's object can be deleted and made again, with a new UID, while its containers run on.
		if _, static := p.Annotations[v1.MirrorPodAnnotationKey]; static {
			at = latest(at, p.CreationTimestamp.Time)
		}
		found.starts, last = append(found.starts, at), latest(last, at)
	}
	for _, c := range slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses) {
		if c.State.Running != nil {
			found.runs = true
			started(c.State.Running.StartedAt.Time)
		}
		lost := false
		for _, run := range []*v1.ContainerStateTerminated{c.LastTerminationState.Terminated, c.State.Terminated} {
			if run != nil {
				started(run.StartedAt.Time)
				last, lost = latest(last, run.FinishedAt.Time), run.FinishedAt.IsZero()
			}
		}
		undated = undated || lost
	}
	slices.SortFunc(found.starts, time.Time.Compare)

	finished := p.Status.Phase == v1.PodSucceeded || p.Status.Phase == v1.PodFailed
	switch {
	case found.deleted && found.runs && p.DeletionTimestamp != nil: // by force, so no kubelet will say more
		found.ended = latest(last, p.DeletionTimestamp.Time)
	case found.runs || !finished && !found.deleted:
	case undated:
		found.ended = found.teardown(p, last)
	default:
		found.ended = last
	}
}

// teardown dates the end of a pod whose containers do not. It is when the pod was evicted or a condition such
// as Ready turned false, whichever is last. Failing that, it is when the status was written.
func (found *pod) teardown(p *v1.Pod, notBefore time.Time) (at time.Time) {
	for _, condition := range p.Status.Conditions {
		if condition.Status == v1.ConditionFalse || condition.Type == v1.DisruptionTarget {
			at = latest(at, condition.LastTransitionTime.Time)
		}
	}
	if at.Before(notBefore) {
		return latest(notBefore, found.written)
	}
	return at
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// requests adds up a pod's requests as the scheduler does. The spec may ask for a resize that the node has yet
// to grant, so the CPU and memory are the status's. It alters p.
func requests(p *v1.Pod) collect.Terms {
	statuses := slices.Concat(p.Status.InitContainerStatuses, p.Status.ContainerStatuses)
	for _, containers := range [][]v1.Container{p.Spec.InitContainers, p.Spec.Containers} {
		for i := range containers {
			c := &containers[i]
			if k := slices.IndexFunc(statuses, func(s v1.ContainerStatus) bool { return s.Name == c.Name }); k >= 0 {
				useGranted(&c.Resources, statuses[k].AllocatedResources, statuses[k].Resources)
			}
		}
	}
	if p.Spec.Resources != nil {
		useGranted(p.Spec.Resources, p.Status.AllocatedResources, p.Status.Resources)
	}
	terms := collect.Terms{Sizes: map[string]int64{}}
	for name, amount := range resource.PodRequests(p, resource.PodResourcesOptions{}) {
		switch {
		case name == v1.ResourceCPU:
			terms.VCPUMilli = amount.MilliValue()
		case name == v1.ResourceMemory:
			terms.MemoryMiB = (amount.Value()-1)>>20 + 1
		case strings.Contains(string(name), "/") && !amount.IsZero():
			terms.Sizes[string(name)] = amount.Value()
		}
	}
	return terms
}

// useGranted replaces the CPU and memory that are asked for with those in force, or else with those that the node has set aside.
func useGranted(asked *v1.ResourceRequirements, granted v1.ResourceList, inForce *v1.ResourceRequirements) {
	if inForce != nil && len(inForce.Requests) > 0 {
		granted = inForce.Requests
	}
	for _, name := range []v1.ResourceName{v1.ResourceCPU, v1.ResourceMemory} {
		if amount, ok := granted[name]; ok && asked.Requests != nil {
			asked.Requests[name] = amount
		}
	}
}

// Dimension is a label of the pod or of its node, by which to bill.
type Dimension struct {
	Name, Label string
	OfNode      bool
}

// UnmarshalText reads NAME=pod:LABEL or NAME=node:LABEL.
func (d *Dimension) UnmarshalText(text []byte) error {
	name, from, _ := strings.Cut(string(text), "=")
	object, label, _ := strings.Cut(from, ":")
	if name == "" || label == "" || object != "pod" && object != "node" {
		return fmt.Errorf("%q must be NAME=pod:LABEL or NAME=node:LABEL", text)
	}
	*d = Dimension{Name: name, Label: label, OfNode: object == "node"}
	return nil
}
