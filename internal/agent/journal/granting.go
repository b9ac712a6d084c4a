package journal

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/dedupe"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grantfile"
	"github.com/larchpoint/plimsoll/internal/agent/journal/grants"
	"github.com/larchpoint/plimsoll/internal/agent/journal/stamp"
	"github.com/larchpoint/plimsoll/internal/format/runs"
	"github.com/larchpoint/plimsoll/internal/sys/clock"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

const (
	// GrantWait is how long a call waits for a grant.
	GrantWait = 2 * time.Second
	// maxListed limits the events and the tenants that a refusal names.
	maxListed = 1000
	// Grants are swept every quarter of their idle time, within these limits.
	leastSweepGap, mostSweepGap = 100 * time.Millisecond, 10 * time.Second
	// While the mode is changing they are swept more often, at a cost that a full table must not raise.
	sweepGapPerGrant = 50 * time.Microsecond
)

// Grant lets a host save a tenant's events, from its start on.
type Grant = grants.Grant

// Grants is those that a host can use.
type Grants struct {
	// All says that the host takes any tenant, and so holds them all if it is cut off.
	All    bool    `json:"all_tenants"`
	Grants []Grant `json:"grants"` // by tenant
}

// granting is the journal's grants, and the calls that wait for some.
type granting struct {
	byTenant bool

	table   *grants.Table
	file    grantfile.File
	waiting []*Call
	billed  runs.Ranges // as of the last welcome
	sweptAt time.Duration
	// closeActive asks the next commit to begin a segment, so that Place can rewrite the last.
	closeActive bool
	unliftable  place // the last event that met ErrUnliftable
	awaited     awaitedGrant
}

// Call is a request that may have to wait for grants. After the refusal cell.NoGrant, it is made again
// with the same Call once Granted says so. Meanwhile the floor stands, so that its events keep their
// times. EndCall must follow.
type Call struct {
	// SaveUngranted saves a take that has no grant at once, like a renew.
	// That spares the wait for a grant, 7.8 ms against 2.9 when connected and a refusal when cut off. It is off
	// because the event may then be moved. Turn it on for a change that has already happened. See
	// journal/172-grants.md and journal/bugs/bug-003-tracker-no-grant.md.
	SaveUngranted bool
	// ByJournal says that the events' times are by the journal's clock, and are no readings of the wall clock.
	ByJournal bool
	// ByClock says which of its clocks that is, if the list named one.
	ByClock stamp.Clock
	// CutOff says that the host cannot land events at present. An epoch that confirms only landed events then refuses a new take.
	CutOff bool
	// Confirmation is set by an append that must land before it returns.
	Confirmation *Confirmation

	tenants []string // that it waits for; nil until it has
	since   instant
}

// instant is the two clocks when a call is made, and the highest floor under which the call's events keep their times.
type instant struct {
	boot        time.Duration
	read, floor event.Time
}

// instantOf is for a call that is made now. Its floor is not simply the journal's, which other waiting calls may be holding
// down. Calls that overlap would then hand one floor on for ever.
func (j *Journal) instantOf(now clock.Now, read event.Time) instant {
	return instant{now.Boot, read, max(j.floor, read.Add(-j.opt.Grace))}
}

// began is when a call was first made, on the boot-time clock.
func (c *Call) began(now clock.Now) time.Duration {
	if c == nil || c.tenants == nil {
		return now.Boot
	}
	return c.since.boot
}

// stamp is the time at which a call was first made. If the clock has since been found wrong, it is
// counted back from the new reading.
func (c *Call) stamp(at stamp.Reading, now clock.Now, maxSkew time.Duration) event.Time {
	if c == nil || c.tenants == nil {
		return at.Time
	}
	then := at.Time.Add(c.since.boot - now.Boot)
	if then.Sub(c.since.read).Abs() > maxSkew {
		return then
	}
	return c.since.read
}

func newGranting(opt Options) granting {
	byTenant := opt.Grants || opt.Host == "" // an adopter too asks only for what its events need
	g := granting{file: grantfile.New(opt.FS, opt.Dir), byTenant: byTenant}
	g.reset(0)
	return g
}

// reset begins a table for an epoch that has saved the events up to a seq.
func (g *granting) reset(saved event.Seq) {
	g.table = grants.New(g.byTenant, saved)
	g.file.Reset()
}

// load takes up the stored grants of the epoch that ends at end. m is the last mark, which says whether there should be a file.
func (g *granting) load(end place, m mark, now clock.Now) error {
	records, err := g.file.Load(end.Epoch, m.Epoch == end.Epoch && m.HasGrants)
	if err != nil {
		return err
	}
	if g.file.Exists() {
		g.table = grants.Restore(g.byTenant, records, end.Seq, now.Boot)
	} else {
		g.reset(end.Seq)
	}
	return nil
}

// GrantsUnsynced reports whether NextGrantSync has work.
func (j *Journal) GrantsUnsynced() bool {
	return j.granting.table.HasUnsynced() && !j.granting.file.Syncing()
}

// NextGrantSync returns the job that syncs the starts and the releases, or nil if there are none or one
// is under way. After a failure they are still unsynced.
func (j *Journal) NextGrantSync() *Job {
	if !j.GrantsUnsynced() {
		return nil
	}
	sync := j.granting.file.BeginSync(j.state.Epoch, j.granting.table)
	return &Job{run: sync.Run, finish: func(err error) error {
		sync.Finish(err)
		if disk.IsFull(err) && !j.committing {
			j.dropLanded(sync.Bytes())
		}
		return err
	}}
}

// GrantTable is for the shipper, which speaks to the store for it. A new epoch has a new one.
func (j *Journal) GrantTable() *grants.Table { return j.granting.table }

// Grants lists the grants in use.
func (j *Journal) Grants() Grants {
	t := j.granting.table
	return Grants{All: t.AllFrom() != grants.Never, Grants: t.List()}
}

// floorOf is the lowest time that an event of the tenant may be given.
func (g *granting) floorOf(tenant string, floor event.Time) event.Time {
	t := g.table
	if t.Latest() <= floor {
		return floor
	}
	if from := t.From(tenant); from != grants.Never {
		return max(floor, from)
	}
	return floor
}

func takes(t event.Type) bool { return t == event.Claim || t == event.Wake || t == event.Adopt }

// check refuses an append that has a new take with no grant.
func (g *granting) check(call *Call, events Events, saved []dedupe.Saved, now instant) error {
	t := g.table
	if t.AllFrom() != grants.Never || call != nil && call.SaveUngranted {
		return nil
	}
	var positions []int
	var tenants []string
	for i, e := range events.All() {
		if takes(e.Type) && !saved[i].Duplicate && t.From(e.Tenant) == grants.Never {
			positions, tenants = append(positions, i+1), append(tenants, strings.Clone(e.Tenant))
		}
	}
	if len(positions) == 0 {
		return nil
	}
	for _, s := range saved {
		if !s.Duplicate && !s.Moved {
			now.floor = min(now.floor, s.Time)
		}
	}
	refusal := g.await(call, tenants, now)
	refusal.Events = positions[:min(len(positions), maxListed)]
	refusal.Message = fmt.Sprintf("event %d: this host has no grant for tenant %.80q, and the store has not given one; nothing was saved. "+
		"Start the sandbox on a host that has the grant, try again, or append with ?ungranted=save", positions[0], tenants[0])
	if len(positions) > 1 {
		refusal.Message += fmt.Sprintf(" (%d events lack a grant)", len(positions))
	}
	return refusal
}

// await asks for the tenants' grants, and returns the refusal that stands until they come.
func (g *granting) await(call *Call, tenants []string, now instant) *cell.Error {
	tenants = slices.Compact(slices.Sorted(slices.Values(tenants)))
	for _, tenant := range tenants {
		g.table.Use(tenant, 0, now.boot)
	}
	if call != nil {
		if call.tenants == nil {
			call.since = now
			g.waiting = append(g.waiting, call)
		}
		call.tenants = tenants
	}
	return &cell.Error{Code: cell.NoGrant, Tenants: tenants[:min(len(tenants), maxListed)]}
}

// Granted reports whether a call that waits should be made again.
func (j *Journal) Granted(call *Call) bool {
	lacks := func(tenant string) bool { return j.granting.table.From(tenant) == grants.Never }
	return j.Refusal() != nil || !slices.ContainsFunc(call.tenants, lacks)
}

// EndCall lets the floor go on, if the call has waited.
func (j *Journal) EndCall(call *Call) {
	g := &j.granting
	g.waiting = slices.DeleteFunc(g.waiting, func(other *Call) bool { return other == call })
	for _, tenant := range call.tenants {
		if !slices.ContainsFunc(g.waiting, func(other *Call) bool { return other.awaits(tenant) }) {
			g.table.Withdraw(tenant)
		}
	}
}

func (c *Call) awaits(tenant string) bool {
	_, found := slices.BinarySearch(c.tenants, tenant)
	return found
}

// waitingFloor is the lowest floor that a waiting call needs.
func (g *granting) waitingFloor() event.Time {
	floor := event.MaxTime
	for _, call := range g.waiting {
		floor = min(floor, call.since.floor)
	}
	return floor
}

// Grant returns the grant that covers a tenant, and counts as a use of it. With none, it asks for one.
func (j *Journal) Grant(call *Call, tenant string, now clock.Now) (Grant, error) {
	if tenant == "" || len(tenant) > event.MaxBytes || !utf8.ValidString(tenant) {
		return Grant{}, cell.Errorf(cell.Invalid, `"tenant" must be 1 to %d bytes of UTF-8`, event.MaxBytes)
	}
	if err := j.Refusal(); err != nil {
		return Grant{}, err
	}
	t := j.granting.table
	if from := t.From(tenant); from != grants.Never {
		t.Use(tenant, 0, now.Boot)
		return Grant{Tenant: tenant, Start: from}, nil
	}
	refusal := j.granting.await(call, []string{tenant}, j.instantOf(now, j.Time(now)))
	refusal.Message = fmt.Sprintf("this host has no grant for tenant %.80q, and the store has not given one", tenant)
	return Grant{}, refusal
}

// TendGrants keeps the grants that are needed, and begins to release the others. It takes the landed
// bound, and is for an owner that is connected.
func (j *Journal) TendGrants(bound event.Time, now clock.Now) {
	g := &j.granting
	idle, switching := cmp.Or(j.opt.GrantIdle, grants.DefaultIdle), g.table.Switching()
	gap := min(max(idle/4, leastSweepGap), mostSweepGap)
	if switching {
		gap = leastSweepGap + time.Duration(g.table.Len())*sweepGapPerGrant
	}
	// After a failed sync, a restart may find events that the table knows nothing of.
	if j.state.Seal != nil || j.failed != nil {
		return
	}
	if !j.opt.Grants && !switching || g.sweptAt != 0 && now.Boot-g.sweptAt < gap {
		return
	}
	g.sweptAt = now.Boot
	if j.opt.Grants && !j.useNeededGrants(now, now.Boot+gap) {
		return
	}
	g.table.Sweep(grants.Progress{Saved: j.assigned, Landed: j.verified.Seq, Bound: bound, Now: now.Boot}, idle)
}

// useNeededGrants counts each tenant with cover, a hold or a waiting call as in use until the given
// time. It reports whether those are all: a hold that has outlived a restart names no tenant, nor does a
// sandbox that the list has lost.
func (j *Journal) useNeededGrants(now clock.Now, until time.Duration) (known bool) {
	t := j.granting.table
	present := j.Time(now)
	for s := range j.sandboxes.Leased {
		if s.Covered(present) {
			t.Use(s.Tenant, 0, until)
		}
	}
	for _, call := range j.granting.waiting {
		for _, tenant := range call.tenants {
			t.Use(tenant, 0, until)
		}
	}
	j.holds.Lapse(j.holdsNow(now))
	known = j.unlisted(now) == 0
	for _, h := range j.holds.All() {
		known = known && !h.Restored
		if h.Tenant != "" {
			t.Use(h.Tenant, 0, until)
		}
	}
	return known
}
