package dst

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal"
	"github.com/larchpoint/plimsoll/internal/agent/shipper"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
)

const (
	journalDir = "/journal"
	maxSkew    = 5 * time.Second
)

// host is a machine with a journal. Its methods do what package producer does.
type host struct {
	*machine
	*agent
	listed        lastList
	id            *identity
	witnesses     *memdisk.FS // outlasts a reboot, and is in no image
	saved         []*fact     // the events that this disk has confirmed and still holds
	adopt, rejoin bool        // how the process is next started
	grants        bool        // its process goes by them
	welcomedIn    uint64      // the life of the cell that last took its journal
	promised      event.Time  // the highest bound that it has sent
	copied        bool        // the disk is a file-by-file copy
	doubt         *doubt      // nil while its journal knows the time
	localIDs      bool        // the present process keeps ids on the host
}

// agent is what a host's process has in memory.
type agent struct {
	given []string // a replica that is given through a NAT cannot be reached at the address that it advertises

	journal          *journal.Journal
	shipper          *shipper.Shipper
	backingOff       bool
	waits            int // counts the waits between attempts
	ship             *conn
	beside           *conn // of a reading beside that session
	idleConns        map[string]*conn
	openedAt         time.Duration // on the boot-time clock
	writing, tending bool
	syncingHolds     bool
	syncingGrants    bool
	holds            []pendingHold
	calls            []pendingCall
	fences           int // welcomes that told it to seal, which ends its holds
	wakeAt           time.Duration
	appends          []pendingAppend
}

func (w *world) addHost(id *identity, disk *memdisk.FS) *host {
	h := &host{id: id, witnesses: memdisk.New(0)}
	h.machine = w.newMachine(fmt.Sprintf("%s#%d", id.name, len(w.hosts)), disk, h.open)
	w.hosts = append(w.hosts, h)
	w.often(w.plan.appendEvery, func() {
		if h.process != nil && !h.adopt && (w.granting == nil || !w.granting.quiet) {
			h.process.after(0, h.use)
		}
	})
	return h
}

func (h *host) options(fs *memdisk.FS) journal.Options {
	return journal.Options{
		FS: fs, Dir: journalDir, Host: h.id.name, Grace: h.plan.grace, MaxSkew: maxSkew, Keep: h.plan.keep,
		MaxBytes: h.plan.journalBytes, RetryWait: journal.RetryWait, BootID: h.bootID, Rand: h.entropy,
	}
}

func (h *host) open() error {
	p, opt := h.process, h.options(h.disk)
	opt.FS, opt.WitnessDirs = hostMounts{h.disk, h.witnesses}, []string{witnessDir}
	if h.adopt {
		opt.Host = ""
	}
	h.chooseMode(&opt)
	fenceAfter := h.chooseAck(&opt)
	opt.LocalIDs = h.oneIn(3) // so it differs between starts, copies and adopters
	h.localIDs = opt.LocalIDs
	h.noteStart()
	j, err := journal.Open(opt, h.clock())
	if err != nil || h.disk.Dead() { // the process can die in a write whose failure Open ignores
		h.noteFailedStart()
	}
	if err != nil {
		return err
	}
	var addrs []string
	prefix := ""
	if h.oneIn(6) {
		prefix = throughNAT
	}
	for _, i := range h.rand.Perm(len(h.replicas)) {
		addrs = append(addrs, prefix+h.replicas[i].name)
	}
	h.agent = &agent{idleConns: map[string]*conn{}, given: addrs, journal: j, shipper: shipper.New(j, shipper.Options{
		Cell: cellName, Replicas: addrs, Adopt: h.adopt, Rejoin: h.rejoin, FenceAfter: fenceAfter, Jitter: h.upTo, IdleTo: h.hasIdle,
		OnFault: misnumbered,
	})}
	h.openedAt = h.clock().Boot
	if from, now := h.id.watchedAt, h.trueTime(); from != event.Unset && now.Sub(from) > maxSkew {
		h.id.absences = append(h.id.absences, [2]event.Time{from, now})
	}
	h.checkSandboxes()
	p.settle = h.work
	p.after(0, h.connect)
	p.every(500*ms, h.tend)
	return nil
}

// work answers the appends that have ended, starts the next commit, and sends what is due.
func (h *host) work() {
	h.noteDoubt()
	h.repeatCalls()
	h.answerAppends()
	if job := h.nextCommit(); job != nil {
		h.writing = true
		h.process.job(job.Run, func() {
			_ = job.Finish() // each commit holds its own result
			h.writing = false
		})
	}
	h.syncHolds()
	h.send()
	h.syncGrants()
}

func (h *host) send() {
	for h.ship != nil && h.shipper.Status().Connected {
		h.keepIdle()
		up, wait, err := h.shipper.Next(h.clock())
		switch {
		case err != nil:
			h.disconnect(err)
		case up != nil:
			h.promised = max(h.promised, event.Time(up.Batch.GetBound()))
			h.shipper.Copy(up, h.offerCopy)
			h.ship.spend(up)
			h.ship.send(up)
		default:
			if h.wakeAt <= h.now || h.now+wait < h.wakeAt {
				h.wakeAt = h.now + wait
				h.process.after(wait, func() {})
			}
			return
		}
	}
}

// nextCommit lets a message that needs the writer go first, as the driver's gate takes turns.
func (h *host) nextCommit() *journal.Job {
	if c := h.ship; c != nil && len(c.inbound) > 0 && exclusive(c.inbound[0]) && h.now-c.heardAt < ms+h.plan.diskTime+h.diskDelay {
		return nil
	}
	return h.journal.NextCommit()
}

func exclusive(message any) bool {
	down, ok := message.(*wire.Down)
	return message != nil && (!ok || down.Welcome != nil || down.Refusal != nil)
}

func (h *host) tend() {
	if h.tending {
		return
	}
	if h.journal.Failed() != nil && h.oneIn(4) { // the watchdog
		h.kill()
		return
	}
	if h.noteLook(); h.journal.Failed() == nil {
		h.id.watchedAt = h.trueTime()
	}
	h.chore(h.journal.NextMark(h.clock()), func() {
		if h.oneIn(8) {
			_ = h.journal.Trim(h.clock()) // like all chores, it is tried again
		}
		if !h.writing && h.oneIn(6) {
			_ = h.journal.CloseSegment()
		}
		if job := h.shipper.NextCompaction(); job != nil {
			h.reached["journal compacted"]++
			h.chore(job, func() {})
		}
	})
}

func (h *host) chore(job *journal.Job, then func()) {
	if job == nil {
		then()
		return
	}
	h.tending = true
	h.process.job(job.Run, func() {
		_ = job.Finish()
		h.tending = false
		then()
	})
}

// stop ends the process as a signal would.
func (h *host) stop() {
	if p := h.process; p != nil {
		p.after(h.diskTime()+ms, func() {
			if h.writing || h.tending || h.syncingHolds || h.syncingGrants {
				h.stop()
				return
			}
			_ = h.journal.Close() // a failure leaves the journal as a kill does
			h.answerAppends()
			h.kill()
		})
	}
}

// throughNAT begins the other address of each replica.
const throughNAT = "nat-"

func (h *host) connect() {
	attempt := h.shipper.Connect(h.clock())
	if attempt.Step {
		h.takeStep()
		return
	}
	name, translated := strings.CutPrefix(attempt.Addr, throughNAT)
	to := h.replicaAt(name)
	if idle := h.idleConns[attempt.Addr]; idle != nil && attempt.Read == nil {
		delete(h.idleConns, attempt.Addr)
		// A machine that has rebooted resets the connection, and the producer then dials it in the same attempt.
		if reset := !idle.peer.owner.alive() && to.process.alive() && h.reaches(attempt.Addr, to); !reset {
			h.reached["hello on an idle connection"]++
			h.greet(idle, to, attempt)
			return
		}
		idle.close()
	}
	if !h.reaches(attempt.Addr, to) {
		h.process.after(attempt.Patience, func() { h.disconnect(errors.New("the dial timed out")) })
		return
	}
	near, far := h.process.dial(to.machine)
	if near == nil {
		h.process.after(h.latency(), func() { h.disconnect(errors.New("connection refused")) })
		return
	}
	if translated {
		h.reached["connection through a NAT"]++
	}
	if attempt.Read != nil {
		to.serveRead(far)
		h.ship = near
		h.compare(near, attempt.Read)
		return
	}
	to.serveShip(far)
	h.greet(near, to, attempt)
}

func (h *host) reaches(addr string, to *replica) bool {
	return !slices.Contains(h.given, throughNAT+addr) && !h.cut[route{h.machine, to.machine}] && !h.cut[route{to.machine, h.machine}]
}

func (h *host) greet(near *conn, to *replica, attempt shipper.Attempt) {
	h.ship, near.busy, near.heardAt = near, h.mustWait, h.now
	lostTime := h.lostTime
	near.receive = func(message any) {
		down, _ := message.(*wire.Down)
		if a := down.GetAnnouncement(); a != nil { // it has crossed the hello
			h.hearAnnouncement(attempt.Addr, a)
			return
		}
		near.term = max(near.term, down.GetTerm())
		if down.GetWelcome() != nil {
			h.lostTimeShown = lostTime
		}
		near.credit = max(near.credit, down.GetCredit())
		idle := h.shipper.LeavesIdle(down)
		err := h.receive(to, message)
		if err != nil && idle {
			h.ship = nil
			h.addIdle(attempt.Addr, near)
		}
		if err != nil {
			h.disconnect(err)
		}
	}
	near.deadline(func() time.Duration {
		switch {
		case h.ship != near:
			return forever
		case h.shipper.Status().Connected:
			return h.shipper.Silence()
		}
		return h.shipper.WelcomeSilence()
	})
	near.send(attempt.Hello)
	h.lookAround(near, h.now)
}

func (h *host) mustWait(message any) bool { return h.writing && exclusive(message) }

func (h *host) receive(from *replica, message any) error {
	down, open := message.(*wire.Down)
	if !open {
		return io.EOF
	}
	if down.Refusal.GetKind() == wire.RefusalKind_REFUSAL_BAD_BATCH {
		fail("P1", "%s sent a bad batch: %s", h.name, down.Refusal.Message)
	}
	if down.Refusal.GetKind() == wire.RefusalKind_REFUSAL_RENUMBER && h.check.current.earlier != nil {
		h.id.irregular = true // it must branch, though it was never copied
		h.reached["journal renumbered"]++
	}
	if down.Welcome != nil {
		if h.welcomedIn = down.Welcome.Life; down.Standing.State == wire.State_STATE_FENCED {
			h.fences++
		}
		h.tell("%s is welcomed by %s as epoch %d, with %d saved: %v, %v", h.name, from.name, down.Welcome.Epoch, h.journal.Saved().Seq, standing(down.Standing), down.Welcome.Role)
		h.reached["welcomed as "+down.Welcome.Role.String()]++
	}
	if err := h.shipper.Receive(down, h.clock()); err != nil || down.Welcome == nil {
		return err
	}
	h.process.after(0, h.tend)
	return h.readBeside(from)
}

func standing(s *wire.Standing) string {
	return fmt.Sprintf("%v at seq %d, bound %s", s.State, s.Seq, show(event.Time(s.Bound)))
}

func (h *host) disconnect(cause error) {
	h.ship.close()
	h.beside.close()
	h.ship, h.beside = nil, nil
	before := h.shipper.Status()
	if before.Connected || errors.Is(cause, shipper.ErrDenied) || h.disposing != nil {
		h.tell("%s disconnects: %v", h.name, cause)
	}
	if wait := h.shipper.Disconnected(cause, h.clock()); !before.Left {
		h.connectAfter(wait)
	}
}

// present is the hosts whose disks exist.
func (w *world) present() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.off })
}

func (h *host) String() string {
	if h.process == nil {
		return h.name + " is down"
	}
	s := h.shipper.Status()
	return fmt.Sprintf("%s is epoch %d, saved %d, landed %d, sealed %t, connected %t, left %t: %s", h.name, h.journal.State().Epoch,
		h.journal.Saved().Seq, h.journal.Verified().Seq, h.journal.State().Seal != nil, s.Connected, s.Left, s.Problem)
}
