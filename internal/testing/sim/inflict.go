package sim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/check"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

const (
	// The leader is looked for this long before a fault, so that every machine finds the same one.
	lookAhead     = 100 * time.Millisecond
	earlyLook     = 2 * time.Second // in case that look fails or is late
	statusTimeout = 500 * time.Millisecond
)

// inflictAll carries out this machine's part of every fault, and returns once all are undone.
func (r *run) inflictAll(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, f := range r.Workload.Faults {
		if r.Resume && f.At < r.elapsed() {
			continue
		}
		group.Go(func() error {
			if err := (&strike{r, i, f}).carryOut(ctx); err != nil {
				err = fmt.Errorf("fault %d (%s): %w", i+1, f, err)
				r.abort(err)
				return err
			}
			return nil
		})
	}
	if b := r.Workload.Backlog; b.Hosts > 0 && r.sleepUntil(ctx, b.ReturnAt) == nil {
		r.narrate("the hosts with a backlog return")
	}
	return group.Wait()
}

// strike is one fault on this machine.
type strike struct {
	*run
	index int
	workload.Fault
}

func (s *strike) carryOut(ctx context.Context) error {
	victims := s.candidates()
	if len(victims) == 0 {
		return nil
	}
	copies := map[*process]diskCopy{}
	if s.Do == workload.Rollback {
		// Who will lead is not known yet, so every candidate's disk is copied.
		if err := s.sleepUntil(ctx, s.At-s.By); err != nil {
			return err
		}
		for _, p := range victims {
			c, err := s.copyDisk(p)
			if err != nil {
				return err
			}
			defer os.RemoveAll(c.dir)
			copies[p] = c
		}
	}
	victims, err := s.choose(ctx, victims)
	if err = errors.Join(err, s.sleepUntil(ctx, s.At)); err != nil || len(victims) == 0 {
		return err
	}
	group, hitting := errgroup.WithContext(ctx)
	for _, p := range victims {
		group.Go(func() error { return s.hit(hitting, p, copies[p]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if s.Do.NeedsRescue() {
		if err := s.rescue(ctx, victims); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faultsDone = append(s.faultsDone, s.index)
	return nil
}

// candidates are the processes here that the fault may hit.
func (s *strike) candidates() []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool {
		switch s.Target {
		case workload.Biller:
			return p.spec.Role != actor.Biller
		case workload.OnHost:
			return p.spec.Role != actor.Hosts || !slices.Contains(p.spec.Hosts[0].SlotFaults, s.index)
		}
		return p.spec.Role != actor.Replica || p.cell != s.Workload.FaultCell()
	})
}

// choose narrows replicas down to the leader or to followers. Followers that answer go first.
// Of a biller and its standby, it keeps the one that is closing.
func (s *strike) choose(ctx context.Context, candidates []*process) ([]*process, error) {
	if s.Target == workload.Biller {
		return s.closingBillers(ctx)
	}
	if s.Target != workload.Leader && s.Target != workload.Follower {
		return candidates, nil
	}
	chosen, err := s.lookInTime(ctx, s.findVictims)
	return slices.DeleteFunc(candidates, func(p *process) bool { return !slices.Contains(chosen, p.spec.Addr) }), err
}

// lookInTime returns the last victims that find gave before the fault's time, or else the first that it gives later.
// A look that ends later may have seen another machine's strike, and would add a second victim.
func (s *strike) lookInTime(ctx context.Context, find func(context.Context) ([]string, error)) (chosen []string, err error) {
	lookUnhurried := func(ctx context.Context) error {
		found, err := find(ctx)
		if err == nil && (chosen == nil || s.elapsed() < s.At) {
			chosen = found
		}
		return err
	}
	look := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		return lookUnhurried(ctx)
	}
	// The early look waits as long as it can, so that no machine takes a slow follower for a dead one.
	if len(s.Machines) > 1 && s.sleepUntil(ctx, s.At-earlyLook) == nil {
		_ = retry(ctx, s.At-lookAhead-s.elapsed(), "finding the leader", lookUnhurried) // there is another look
	}
	err = s.sleepUntil(ctx, s.At-lookAhead)
	if err == nil && look(ctx) != nil && chosen == nil {
		err = retry(ctx, basePatience, "finding the leader", look)
	}
	return chosen, err
}

func (s *strike) findVictims(ctx context.Context) ([]string, error) {
	addrs := s.layout.cells[s.Workload.FaultCell()]
	var leader cell.Status
	var followers, others []string
	for i, status := range s.askAll(ctx, addrs) {
		if status.Role == cell.Leader && status.Term > leader.Term {
			leader = status
		}
		if status.Role == cell.Follower {
			followers = append(followers, addrs[i])
		} else if status.Role != cell.Spare {
			others = append(others, addrs[i])
		}
	}
	switch {
	case leader.Replica == "":
		return nil, errors.New("no replica says that it leads")
	case s.Target == workload.Leader:
		return []string{leader.Replica}, nil
	}
	return append(followers, slices.DeleteFunc(others, func(a string) bool { return a == leader.Replica })...)[:s.Count], nil
}

// statuses is askAll, for statusTimeout at most.
func (r *run) statuses(ctx context.Context, addrs []string) []cell.Status {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return r.askAll(ctx, addrs)
}

// askAll asks the replicas at once. One that has not answered when ctx ends has the zero status.
func (r *run) askAll(ctx context.Context, addrs []string) []cell.Status {
	statuses := make([]cell.Status, len(addrs))
	var group errgroup.Group
	for i, addr := range addrs {
		group.Go(func() error { return r.net.Call(ctx, addr, http.MethodGet, "/v1/status", nil, &statuses[i]) })
	}
	_ = group.Wait()
	return statuses
}

func (s *strike) hit(ctx context.Context, p *process, old diskCopy) error {
	who := p.name
	if hosts := s.hostsHit(p); len(hosts) == 1 {
		who = hosts[0].Name
	} else if len(hosts) > 1 {
		who = fmt.Sprintf("%s and %d more hosts", hosts[0].Name, len(hosts)-1)
	} else if s.Target == workload.Leader {
		who += ", the leader"
	}
	s.narrate("fault: %s %s", s.Do, who)
	undo := func(faults []workload.Fault) []workload.Fault {
		i := slices.Index(faults, s.Fault)
		return slices.Delete(faults, i, i+1)
	}
	if s.Do == workload.Join {
		return p.change(undo)
	}
	if s.Do == workload.Freeze {
		if err := p.announceFreeze(ctx, s.For); err != nil {
			return err
		}
	}
	if err := p.change(func(faults []workload.Fault) []workload.Fault { return append(faults, s.Fault) }); err != nil {
		return err
	}
	if s.Do == workload.Destroy {
		return s.destroy(ctx, p)
	}
	destroys := s.Do == workload.Wipe || s.Do == workload.Rollback || s.Do == workload.Lose
	if destroys {
		if err := s.replaceDisk(p, old); err != nil {
			return err
		}
	}
	if s.Do.NeedsRescue() {
		return nil
	}
	if err := fault.Sleep(ctx, max(s.At+s.For-s.elapsed(), 0)); err != nil || s.Do == workload.ClockStep && s.For == 0 {
		return err
	}
	if !s.Do.Permanent() {
		s.narrate("undone: %s %s", s.Do, who)
		if err := p.change(undo); err != nil || !destroys {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, h := range s.hostsHit(p) {
		group.Go(func() error { return s.remove(ctx, h) })
	}
	return group.Wait()
}

// hostsHit leaves out the hosts of a process that churn has ended before the fault, or starts after it.
func (s *strike) hostsHit(p *process) []workload.Host {
	return slices.DeleteFunc(slices.Clone(p.spec.Hosts), func(h workload.Host) bool { return !slices.Contains(h.Faults, s.index) })
}

// destroy deletes the disk of a process that has halted for good. The cell is left to cope by itself.
func (s *strike) destroy(ctx context.Context, p *process) error {
	if err := os.RemoveAll(p.spec.Dir); err != nil || s.Target == workload.OnHost {
		return err
	}
	return s.awaitSwap(ctx, p)
}

// diskCopy is a process's disk at an earlier time. The zero value is an empty disk.
type diskCopy struct {
	dir      string
	receipts map[string]uint64 // how many each host had
}

func (s *strike) copyDisk(p *process) (diskCopy, error) {
	c := diskCopy{fmt.Sprint(p.spec.Dir, ".copy-", s.index), map[string]uint64{}}
	return c, p.snapshot(c.dir, func() error {
		return eachReceipts(p, func(host string, r *check.Receipts) error {
			c.receipts[host] = r.Len()
			return nil
		})
	})
}

// replaceDisk destroys the disk of a process that is down.
func (s *strike) replaceDisk(p *process, old diskCopy) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	err := os.RemoveAll(p.spec.Dir)
	p.spec.Wiped = p.spec.Wiped || old.dir == ""
	if err == nil && old.dir != "" {
		err = os.Rename(old.dir, p.spec.Dir)
	}
	for _, b := range s.billers {
		if b.biller == p {
			b.forget()
		}
	}
	return errors.Join(err, eachReceipts(p, func(host string, r *check.Receipts) error { return r.Destroyed(old.receipts[host]) }))
}

// eachReceipts visits the hosts that may lose saved events with their disks. A host with ack_landed may not.
func eachReceipts(p *process, visit func(host string, r *check.Receipts) error) error {
	for _, h := range p.spec.Hosts {
		if h.AckLanded {
			continue
		}
		r, err := check.OpenReceipts(actor.ReceiptsPath(p.spec.SafeDir, h.Name))
		if err != nil {
			return err
		}
		if err := errors.Join(visit(h.Name, r), r.Close()); err != nil {
			return err
		}
	}
	return nil
}

// remove does what an operator would to take a host, or the epochs that it has lost, out of the minimum.
func (s *strike) remove(ctx context.Context, h workload.Host) error {
	if s.Do == workload.Retire {
		return s.command(ctx, s.patience(), h.Cell, "host", "retire", "--force", h.Name)
	}
	if h.AckLanded {
		return nil // the leader drops the epoch that the host left behind
	}
	var orphans []cell.Host
	steadySince := s.elapsed()
	err := retry(ctx, s.patience(), h.Name+" coming back", func(ctx context.Context) error {
		orphans, _ = s.clients[h.Cell].Hosts(ctx)
		orphans = slices.DeleteFunc(orphans, func(e cell.Host) bool {
			return e.Host != h.Name || e.State == cell.StateRetired || e.State == cell.StateLost
		})
		if n := len(orphans); n == 0 || !orphans[n-1].Connected || orphans[n-1].Reason == cell.Forked {
			steadySince = s.elapsed()
		} else if orphans = orphans[:n-1]; n > 1 || s.elapsed()-steadySince > 2*time.Second {
			return nil // with one epoch, the old copy had all that had landed
		}
		return errors.New("it has not connected")
	})
	for _, e := range orphans {
		if err == nil {
			s.narrate("declaring %s lost", e.Producer)
			err = s.command(ctx, s.patience(), h.Cell, "host", "declare-lost", h.Name, "--epoch", fmt.Sprint(e.Epoch), "--reason", s.String(), "--yes")
		}
	}
	return err
}
