package dst

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

const (
	forever  = 1000 * time.Hour
	maxDisks = 6 // that have a journal, at one time
)

// plan is the shape of one run. Each run has only some kinds of fault, so that those strike often
// enough to meet each other.
type plan struct {
	replicas, hosts, rounds  int
	burst                    int // the most events in one append
	faults                   []fault
	stormLength, faultEvery  time.Duration
	appendEvery, diskTime    time.Duration
	grace, keep, retain      time.Duration
	journalBytes, storeBytes int64
	segmentBytes             int64
	witness, index, encode   bool
	registered               bool
	spares                   int
	swapAfter                time.Duration
}

// A theme names faults that are likely to be drawn together.
var themes = []*regexp.Regexp{
	regexp.MustCompile(`^$`),
	regexp.MustCompile(`clock|freeze|power loss|host (kill|isolation)`),
	regexp.MustCompile(`host (clone|rollback|bit flip|declared lost|isolation|retire|adopt)`),
	regexp.MustCompile(`host (clone|rollback|declared lost)|majority`),
	regexp.MustCompile(`host (kill|power loss|death|failed sync|full disk|clock step|isolation)`),
	regexp.MustCompile(`replica (rollback|wipe|bit flip|file loss|power loss|isolation|add)`),
	regexp.MustCompile(`replica (kill|power loss|death|failed sync|slow disk|pause|one-way)|everywhere`),
}

func (w *world) drawPlan() plan {
	p := plan{
		replicas: pick(w, 3, 3, 3, 5), hosts: pick(w, 1, 1, 2, 3), rounds: pick(w, 1, 1, 1, 1, 1, 2),
		burst: pick(w, 3, 3, 3, 40), stormLength: 2*time.Second + w.upTo(6*time.Second), faultEvery: pick(w, 80*ms, 200*ms, 500*ms),
		appendEvery: pick(w, 50*ms, 150*ms, 400*ms), diskTime: pick(w, ms, ms, 10*ms),
		grace: pick(w, 0, 250*ms), keep: pick(w, forever, forever, forever, time.Second), retain: pick(w, forever, forever, time.Second),
		journalBytes: pick[int64](w, 0, 0, 0, 0, 4<<10), segmentBytes: pick[int64](w, 2<<10, 8<<10, 1<<20),
		witness: !w.oneIn(4), index: w.oneIn(4), encode: w.oneIn(16), registered: w.oneIn(2),
	}
	if p.retain < forever && p.segmentBytes == 2<<10 && w.oneIn(2) {
		p.storeBytes = 3 * storeReserve
	}
	theme := pick(w, themes...)
	for rarity := pick(w, 3, 6, 12); len(p.faults) < 2; {
		p.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
			return !w.oneIn(rarity) && (!theme.MatchString(f.name) || w.oneIn(3))
		})
	}
	return p
}

func (p plan) has(name string) bool {
	return slices.ContainsFunc(p.faults, func(f fault) bool { return f.name == name })
}

func (p plan) String() string {
	return fmt.Sprintf("%d replicas, witness %t, retain %v, budget %d, segments %d, catalogs %t; %d hosts, keep %v, budget %d, grace %v",
		p.replicas, p.witness, p.retain, p.storeBytes, p.segmentBytes, p.index, p.hosts, p.keep, p.journalBytes, p.grace)
}

// fault strikes once, and returns what it struck, or "" if it could not.
type fault struct {
	name   string
	strike func(*world) string
}

func faultNamed(name string) fault {
	return faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
}

var faults = slices.Concat(
	onBoth("kill", (*machine).kill),
	onBoth("power loss", (*machine).powerLoss),
	onBoth("death between two disk operations", func(m *machine) { m.disk.DieAfter(m.rand.IntN(pick(m.world, 4, 30))) }),
	onBoth("pause", func(m *machine) { m.pausedUntil = max(m.now+m.while(), m.asleep.until) }),
	clockFaults,
	onBoth("isolation", (*machine).isolate),
	onBoth("one-way cut", (*machine).cutOneWay),
	onBoth("slow disk", (*machine).slowDisk),
	onBoth("full disk", (*machine).fillDisk),
	onBoth("failed sync", (*machine).failSync),
	[]fault{
		{"bad network", (*world).spoilNetwork},
		{"power loss everywhere", (*world).blackout},
		{"replica stop", onReplica((*replica).stop)},
		{"replica clock step", onReplica((*replica).stepClock)},
		{"replica wipe", onVictim((*replica).wipe)},
		{"replica rollback", onVictim((*replica).rollBack)},
		{"replica bit flip", onVictim((*replica).flipBit)},
		{"replica file loss", onVictim((*replica).loseFile)},
		{"replica add or remove", (*world).changeMembers},
		{"majority destroyed", (*world).destroyMajority},
		{"host stop", onHost((*host).stop)},
		{"host clock step", onHost((*host).stepClock)},
		{"host wipe", onHost((*host).wipe)},
		{"host rollback", onHost((*host).rollBack)},
		{"host rollback in place", onHost((*host).restoreInPlace)},
		{"host clone", onHost((*host).clone)},
		{"host bit flip", onHost((*host).flipBit)},
		{"host bit flip in its last commit", onHost((*host).flipLastCommit)},
		{"host retire", onHost((*host).retire)},
		{"host adopt", onHost((*host).adoptDisk)},
		{"host declared lost", onHost((*host).declareLost)},
		{"host clone that is then damaged", onHost((*host).cloneAndDamage)},
		{"reader stall", (*world).stallReader},
		{"new host", (*world).newHost},
	},
)

func onBoth(name string, strike func(*machine)) []fault {
	return []fault{
		{"replica " + name, onReplica(func(r *replica) { strike(r.machine) })},
		{"host " + name, onHost(func(h *host) { strike(h.machine) })},
	}
}

func (w *world) anyReplica() *replica {
	if leader := w.leader(); leader != nil && w.oneIn(3) {
		return leader
	}
	return pick(w, w.replicas...)
}

func onReplica(strike func(*replica)) func(*world) string {
	return func(w *world) string {
		r := w.anyReplica()
		strike(r)
		return r.name
	}
}

// onVictim strikes the one replica that may lose data in this round, as the restart gate covers
// one old disk at a time.
func onVictim(strike func(*replica)) func(*world) string {
	return func(w *world) string {
		if w.survivor != nil {
			return ""
		}
		w.victimStruck, w.victim.harmed = true, true
		strike(w.victim)
		return w.victim.name
	}
}

func onHost(strike func(*host)) func(*world) string {
	return func(w *world) string {
		h := pick(w, w.present()...)
		strike(h)
		return h.name
	}
}

func isDiskFault(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, seglog.ErrFailed) ||
		cell.CodeOf(err) == cell.Internal && strings.Contains(err.Error(), syscall.EIO.Error())
}

func (w *world) sever(d time.Duration, routes []route) {
	for _, r := range routes {
		w.cut[r] = true
	}
	w.after(d, func() {
		for _, r := range routes {
			delete(w.cut, r)
		}
	})
}

func (m *machine) isolate() { m.isolateFor(m.while()) }

func (m *machine) isolateFor(d time.Duration) {
	var routes []route
	for _, other := range m.machines {
		routes = append(routes, route{m, other}, route{other, m})
	}
	m.sever(d, routes)
}

func (m *machine) cutOneWay() {
	var routes []route
	outbound := m.oneIn(2)
	for _, other := range m.machines {
		if m.oneIn(3) {
			continue
		} else if outbound {
			routes = append(routes, route{m, other})
		} else {
			routes = append(routes, route{other, m})
		}
	}
	m.sever(m.while(), routes)
}

func (w *world) spoilNetwork() string {
	w.loss, w.jitter = pick(w, 0, 0.02, 0.2), pick(w, 0, 5*ms, 200*ms)
	return "all"
}

func (w *world) blackout() string {
	for _, m := range w.machines {
		m.powerLoss()
	}
	return "all"
}

func (m *machine) slowDisk() {
	m.diskDelay = m.upTo(pick(m.world, 50*ms, 1500*ms))
	m.after(m.while(), func() { m.diskDelay = 0 })
}

func (m *machine) fillDisk() {
	disk := m.disk
	m.wasFull = true
	disk.SetCapacity(disk.Used() + m.rand.Int64N(pick[int64](m.world, 1, 500, 2*storeReserve)))
	m.after(m.while(), func() { disk.SetCapacity(memdisk.DefaultCapacity) })
	for _, h := range m.hosts {
		if h.machine == m { // it may drop what has landed, which a recovered cell may need again
			h.id.trimmed, h.id.irregular = true, h.id.irregular || m.check.current.earlier != nil
		}
	}
}

// failSync fails one of the next syncs, whose writes stay readable and never reach the disk.
func (m *machine) failSync() {
	skip := m.rand.IntN(4)
	m.disk.SetHook(func(op memdisk.Op, _ string) error {
		if op == memdisk.OpSync || op == memdisk.OpSyncDir {
			if skip--; skip == -1 {
				return syscall.EIO
			}
		}
		return nil
	})
}

func (r *replica) stepClock() {
	r.weighClocks()
	r.skew = pick(r.world, r.usualSkew(), time.Second, -time.Second, 10*time.Second, -10*time.Second)
	if r == r.replicas[0] && r.oneIn(2) && r.survivor == nil {
		r.skew = pick(r.world, forever, -forever)
	}
	r.cellClockWrong = true
	r.weighClocks()
}

func (r *replica) wipe() {
	pick(r.world, r.kill, r.powerLoss)()
	r.disk = r.newDisk()
}

func (r *replica) rollBack() {
	pick(r.world, r.kill, r.powerLoss)()
	r.disk = pick(r.world, r.images...).Clone()
	r.disk.Crash()
}

// anyFile returns "" if the disk has only its lock.
func (m *machine) anyFile() string {
	paths := slices.DeleteFunc(m.disk.Paths(), func(path string) bool { return strings.HasSuffix(path, "/lock") })
	if len(paths) == 0 {
		return ""
	}
	path := pick(m.world, paths...)
	m.tell("%s: %s is struck", m.name, path)
	return path
}

func (r *replica) flipBit() { r.disk.FlipBit(r.anyFile()) }

func (r *replica) loseFile() {
	r.kill()
	path := r.anyFile()
	if file, err := r.disk.Open(path); err == nil && r.oneIn(2) {
		size, _ := file.Size()
		_ = file.Truncate(r.rand.Int64N(size + 1)) // this and the removal fail only by another fault
	} else {
		_ = r.disk.Remove(path)
	}
}

func (h *host) stepClock() {
	h.id.badClock = true
	h.skew = pick(h.world, h.usualSkew(), h.upTo(2*maxSkew), -h.upTo(2*maxSkew), time.Hour, -time.Hour, 10*forever)
}

func (w *world) newHost() string {
	if len(w.present()) >= maxDisks-2 {
		return ""
	}
	return w.addHost(w.check.newIdentity(), w.newDisk()).name
}

// destroy ends a disk for good.
func (h *host) destroy() {
	h.powerLoss()
	h.off, h.id.irregular = true, true
	imaged := h.id.cloned || len(h.id.replaced) > 0 // a file copy always knows that it is one
	if (h.id.cloned && h.hasTwin()) || (imaged && h.wasRetiredByACopy()) {
		h.excuse()
	}
	if j, err := journal.Inspect(h.disk.Clone(), journalDir); err == nil && j.State().Enrolment.Shared != nil {
		for _, f := range h.saved {
			f.unenrolled = f.unenrolled || f.saved.Epoch == j.State().Epoch && f.saved.Seq > *j.State().Enrolment.Shared
		}
	}
}

func (h *host) wipe() {
	h.destroy()
	h.addHost(h.id, h.newDisk())
}

// image takes a block-level image or copies the files, and returns what starts a machine from that.
func (h *host) image() (start func()) {
	disk, saved := h.disk.Clone(), slices.Clone(h.saved)
	disk.Crash()
	if h.oneIn(4) && len(h.segments()) > 0 {
		disk = disk.Copy()
		h.reached["journal copied file by file"]++
	} else {
		h.id.cloned, h.id.images = true, append(h.id.images, disk)
		h.leaveWitness(disk)
	}
	disk.SetCapacity(memdisk.DefaultCapacity)
	h.id.irregular, h.id.copied = true, true
	return func() {
		h.id.images = slices.DeleteFunc(h.id.images, func(image *memdisk.FS) bool { return image == disk })
		h.addHost(h.id, disk).saved = saved
	}
}

func (h *host) rollBack() {
	start := h.image()
	h.after(h.while(), func() {
		if h.stormy && !h.off {
			h.tell("%s is rolled back", h.name)
			h.destroy()
			start()
		}
	})
}

func (h *host) clone() {
	start := h.image()
	h.after(h.while(), func() {
		if h.stormy && len(h.present()) < maxDisks {
			h.tell("%s has a clone", h.name)
			start()
		}
	})
}

// cloneAndDamage lets a damaged journal and an intact twin race with the same backlog.
func (h *host) cloneAndDamage() {
	away := h.while()
	h.isolateFor(away)
	h.after(away, func() {
		segments := h.segments()
		if h.stormy && !h.off && len(h.present()) < maxDisks && len(segments) > 0 {
			h.after(h.upTo(2*retransmit), h.image())
			h.damage(segments[max(0, len(segments)-1-h.rand.IntN(3))])
		}
	})
}

func (w *world) stallReader() string {
	w.readerBack = w.now + w.upTo(10*time.Second)
	return "the reader"
}

// flipBit spares the last good copy of the state, without which a journal cannot open.
func (h *host) flipBit() {
	path := h.anyFile()
	if path == "" || strings.HasSuffix(path, ".tmp") || strings.HasSuffix(path, ".copy") || path == journalDir+"/state" && (h.process == nil || h.journal.State().Next != nil) {
		return
	}
	h.damage(path)
}

// flipLastCommit strikes after a crash, when no mark may vouch for the newest events.
func (h *host) flipLastCommit() {
	pick(h.world, h.kill, h.powerLoss)()
	segments := h.segments()
	if len(segments) == 0 {
		return
	}
	path := segments[len(segments)-1]
	if data, err := disk.ReadFile(h.disk, path); err == nil && len(data) > 0 {
		h.spoil(func() { h.disk.FlipBitAt(path, int64(len(data)-1-h.rand.IntN(min(len(data), 120)))) })
	}
}

func (h *host) segments() []string {
	return slices.DeleteFunc(h.disk.Paths(), func(path string) bool { return !strings.HasSuffix(path, ".seg") })
}

func (h *host) damage(path string) {
	if holdsIDs(path) {
		h.id.struckIDs = append(h.id.struckIDs, path)
	}
	h.spoil(func() { h.disk.FlipBit(path) })
}

// spoil runs flip. The events that can then no longer be read need not land, if a loss tells of them.
func (h *host) spoil(flip func()) {
	h.id.irregular, h.id.flipped = true, true
	before := h.readable(h.disk.Clone())
	flip()
	after := h.readable(h.disk.Clone())
	for f := range before {
		f.damaged = f.damaged || !after[f]
	}
}

// copyOf is an event as one epoch's files hold it.
type copyOf struct {
	*fact
	epoch event.Epoch
}

// readable lists the events that can be read from an image of the host's disk.
func (h *host) readable(image *memdisk.FS) map[copyOf]bool {
	facts := map[copyOf]bool{}
	j, err := journal.Inspect(image, journalDir)
	if err != nil || j.State().Epoch == 0 {
		return facts
	}
	note := func(_ event.Seq, e *event.Event) { facts[copyOf{h.check.factOf(e), j.State().Epoch}] = true }
	eachEvent(j, note)
	// After a failed sync of the state, the disk may name an epoch that the agent has not begun.
	if h.process != nil && h.journal.State().Epoch != j.State().Epoch {
		j = j.View(journal.Past{Epoch: h.journal.State().Epoch, Saved: h.journal.Saved()})
		eachEvent(j, note)
	}
	return facts
}

// eachEvent visits the events of a journal's epoch that can be read.
func eachEvent(j *journal.Journal, visit func(event.Seq, *event.Event)) {
	must(j.Walk(0, func(first event.Seq, _ int, c *event.Columns) error {
		if c != nil {
			for i, e := range c.All() {
				visit(first+event.Seq(i), e)
			}
		}
		return nil
	}))
}
