// Package fleetpage serves a biller's view of all its cells and of its bills: the page, and /v1/fleet, which that reads.
// It asks the cells and the database by itself, so it goes on telling the truth while billing is stuck.
package fleetpage

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billdb"
	"github.com/larchpoint/plimsoll/internal/biller/monitor"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/sys/roster"
	"github.com/larchpoint/plimsoll/internal/sys/statuspage"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

const (
	// patience is how long a cell or the database has to answer. It is longer than an election.
	patience = 2 * time.Second
	// promptly is how long a reply waits for a slow one, before it goes with that one's last answer.
	promptly = 500 * time.Millisecond
	// shownWindows is how many closed windows a reply has.
	shownWindows = 10
	// shownPassed is how many passed hosts each of those names.
	shownPassed = 100
)

// Page is safe for concurrent use.
type Page struct {
	// From is biller.Config.From. Set it before Mount.
	From event.Time

	monitor *monitor.Monitor
	reader  string
	stores  []roster.Target
	cells   []*latest[survey.Cell]
	bills   latest[Bills]
	fleet   latest[survey.Fleet]
	db      atomic.Pointer[billdb.DB]
	standby atomic.Bool
}

// Reply is that of /v1/fleet.
type Reply struct {
	survey.Fleet
	Dropped []survey.Cell `json:"dropped_cells"` // those that are still named, and no longer count
	Biller  Biller        `json:"biller"`
	Bills   Bills         `json:"bills"`
}

// Biller is how this process is doing.
type Biller struct {
	Clock          event.Time `json:"clock"`
	From           event.Time `json:"from,omitzero"` // its --from
	Standby        bool       `json:"standby,omitzero"`
	ReadThrough    event.Time `json:"read_through,omitzero"`
	WaitingSeconds float64    `json:"waiting_seconds"`
	NotReady       string     `json:"not_ready,omitzero"`
}

// Bills is what the database holds, whichever biller wrote it. If it cannot be read, there is only an Error.
type Bills struct {
	billdb.Pin
	ClosedThrough event.Time `json:"closed_through,omitzero"`
	Frontier      event.Time `json:"frontier,omitzero"` // the same for the tenants that no host holds
	HeldTenants   int        `json:"held_tenants"`
	Windows       []Window   `json:"windows"` // the last that were closed, newest first
	Error         string     `json:"error,omitzero"`

	lostHosts billdb.LostHosts
	drops     map[string][]cell.Drop // of the open windows, by cell
}

// Window is a closed window.
type Window struct {
	billdb.Window
	PassedOmitted int `json:"passed_omitted,omitzero"` // counts the hosts that Passed leaves out
}

// New returns the page of some cells, which it asks until ctx ends. The reader is biller.Config.Name.
func New(ctx context.Context, network *link.Net, stores []roster.Target, reader string, m *monitor.Monitor) *Page {
	p := &Page{monitor: m, reader: reader, stores: stores}
	for _, store := range stores {
		p.cells = append(p.cells, p.watchCell(ctx, network, store))
	}
	p.bills.ask = func(answer func(Bills)) { answer(p.askBills(ctx)) }
	p.fleet.ask = func(answer func(survey.Fleet)) { answer(p.reply(ctx).Fleet) }
	return p
}

// Fleet returns what the billed cells have said in about the last second. It seldom waits, and the result must not be changed.
func (p *Page) Fleet(ctx context.Context) *survey.Fleet { return new(p.fleet.peek(ctx)) }

// Opened takes the database, each time that the biller has opened it.
func (p *Page) Opened(db *billdb.DB) { p.db.Store(db) }

// StandsBy takes whether another biller closes the windows.
func (p *Page) StandsBy(standby bool) { p.standby.Store(standby) }

// Mount adds the page and its API.
func (p *Page) Mount(mux *http.ServeMux) {
	statuspage.MountFleet(mux)
	mux.HandleFunc("GET /v1/fleet", link.Require(func(w http.ResponseWriter, r *http.Request) {
		httpapi.Reply(w, p.reply(r.Context()))
	}, link.Reader, link.Operator))
}

func (p *Page) watchCell(ctx context.Context, network *link.Net, store roster.Target) *latest[survey.Cell] {
	client := cellclient.New(network, store)
	var last survey.Cell
	watched := new(latest[survey.Cell])
	watched.ask = func(answer func(survey.Cell)) {
		report := survey.Cell{Cell: last.Cell, CellID: client.Cell(), Store: store.Addrs}
		asking, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		failed := report.Ask(asking, client) != nil
		report.CellID = client.Cell()
		if failed {
			report.Losses = last.Losses
		}
		if bills, _ := p.bills.last(); failed || report.AskDrops(asking, client, bills.ClosedThrough) != nil {
			report.Drops = last.Drops
		}
		// Bad news does not wait for the replicas, nor does a reply that has no other answer to give.
		if _, recent := watched.last(); failed && last.Serves() || !recent {
			answer(report)
		}
		report.AskReplicas(ctx, network, client)
		last = report
		answer(report)
	}
	return watched
}

func (p *Page) askBills(ctx context.Context) Bills {
	db := p.db.Load()
	if db == nil {
		return Bills{Error: "the biller has yet to open it"}
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	bills, err := readBills(ctx, db)
	if err != nil {
		return Bills{Error: err.Error()}
	}
	return bills
}

func readBills(ctx context.Context, db *billdb.DB) (bills Bills, err error) {
	if bills.Pin, err = db.Pinned(ctx); err != nil {
		return bills, err
	}
	if bills.lostHosts, err = db.LostHosts(ctx); err != nil {
		return bills, err
	}
	closed, err := db.Closed(ctx)
	if err == nil {
		bills.drops, err = db.DropsSince(ctx, closed.Whole)
	}
	if err != nil || closed.Tenants.Through == event.Unset {
		return bills, err
	}
	bills.ClosedThrough, bills.Frontier, bills.HeldTenants = closed.Whole, closed.Tenants.Through, len(closed.Tenants.Held)
	if closed.Whole == event.Unset {
		return bills, nil
	}
	for w, err := range db.Windows(ctx, closed.Whole.Add(-shownWindows*bills.Window()), closed.Whole) {
		if err != nil {
			return bills, err
		}
		omitted := max(0, len(w.Passed)-shownPassed)
		w.Passed = w.Passed[:len(w.Passed)-omitted]
		bills.Windows = append(bills.Windows, Window{w, omitted})
	}
	slices.Reverse(bills.Windows)
	return bills, nil
}

func (p *Page) reply(ctx context.Context) Reply {
	reply := Reply{Dropped: []survey.Cell{}}
	cells := make([]survey.Cell, len(p.cells))
	var asking sync.WaitGroup
	for i := range cells {
		asking.Go(func() {
			report, recent := p.cells[i].get(ctx)
			if !recent {
				report = survey.Cell{Cell: report.Cell, CellID: report.CellID, Store: p.stores[i].Addrs, Error: "it has yet to answer"}
			}
			cells[i] = report
		})
	}
	bills, recent := p.bills.get(ctx)
	if !recent {
		bills = Bills{Error: "it has yet to answer"}
	}
	asking.Wait()

	var billed []survey.Cell
	for i, c := range cells {
		// One stalled cell leaves the biller behind in all the others. That is no fault of theirs, and Bills shows it.
		own := func(r cell.ReaderStatus) bool {
			name, _ := cell.SplitOwner(r.Name)
			return name == cmp.Or(p.reader, bills.Reader) && !r.PinsRetention
		}
		c.Readers = slices.DeleteFunc(slices.Clone(c.Readers), own)
		if c.Cell = p.stores[i].Name; !c.Serves() && len(c.Losses) == 0 {
			c.Losses = bills.lostHosts.Since(c.Cell, bills.ClosedThrough)
		}
		if !c.Serves() && len(c.Drops) == 0 {
			c.Drops = bills.drops[c.Cell]
		}
		if slot := bills.Named(c.Cell); slot >= 0 && bills.Cells[slot].Dropped() {
			reply.Dropped = append(reply.Dropped, c)
		} else {
			billed = append(billed, c)
		}
	}
	slices.SortStableFunc(billed, func(a, b survey.Cell) int { return cmp.Compare(a.Name(), b.Name()) })
	reply.Fleet, reply.Bills = survey.FleetOf(billed), bills
	read, waiting := p.monitor.Reading()
	reply.Biller = Biller{Clock: event.TimeOf(time.Now()), From: p.From, Standby: p.standby.Load(), ReadThrough: read, WaitingSeconds: waiting.Seconds()}
	if err := p.monitor.Ready(); err != nil {
		reply.Biller.NotReady = err.Error()
	}
	return reply
}
