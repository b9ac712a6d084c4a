// Package survey asks cells how they are, for `plimsoll status` and the fleet page.
package survey

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/sys/cellclient"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Cell is what one cell says. It has no watermark, and an error instead, if the cell does not serve.
type Cell struct {
	Cell          string              `json:"cell"`
	CellID        uint64              `json:"cell_id,string,omitzero"`
	Store         []string            `json:"store"` // the addresses that it was asked by
	Leader        string              `json:"leader"`
	WindowSeconds int64               `json:"window_seconds"`
	Level         int                 `json:"level,omitzero"`
	Replicas      []Replica           `json:"replicas"`
	Spares        []cell.SpareReplica `json:"spares,omitempty"`
	*cell.Watermark
	// These two hide the watermark's, since a recovered cell gives them without it.
	HeldBy    []cell.Holder       `json:"held_by,omitzero"`
	CellClock event.Time          `json:"cell_clock,omitzero"`
	Frontier  event.Time          `json:"frontier,omitzero"`
	Hosts     *HostCounts         `json:"hosts,omitzero"`
	Room      cell.Room           `json:"room,omitzero"`
	Readers   []cell.ReaderStatus `json:"readers,omitzero"`
	Error     string              `json:"error,omitzero"`
	// Losses has the latest declared losses that the cell retains, newest first.
	Losses []cell.Loss `json:"losses,omitzero"`
	// Drops is filled only by AskDrops.
	Drops []cell.Drop `json:"drops,omitzero"`
	// AgentVersions counts the connected hosts by the release that they run.
	AgentVersions map[string]int `json:"agent_versions,omitempty"`
}

// Replica is what a replica says of itself. The role of one that does not answer is unreachable.
type Replica struct {
	Replica      string           `json:"replica"`
	Role         cell.Role        `json:"role"`
	Term         uint64           `json:"term"`
	AppliedIndex uint64           `json:"applied_index"`
	Bytes        int64            `json:"bytes"`
	Detail       string           `json:"detail,omitzero"`
	Version      string           `json:"version,omitzero"`
	Level        int              `json:"level,omitzero"` // the highest that the replica understands
	LossyLinks   []cell.LossyLink `json:"lossy_links,omitempty"`
	LacksBBR     bool             `json:"lacks_bbr,omitzero"`
	Shortfall    *cell.Shortfall  `json:"shortfall,omitzero"`
}

// HostCounts counts producers. Connected is of the live and the fenced.
type HostCounts struct {
	Live      int `json:"live"`
	Fenced    int `json:"fenced"`
	Retired   int `json:"retired"`
	Lost      int `json:"lost"`
	Dropped   int `json:"dropped"`
	Connected int `json:"connected"`
}

// Serves reports whether the cell gave its watermark.
func (r *Cell) Serves() bool { return r.Watermark != nil }

// Name is the cell's, or its addresses if no replica has given that.
func (r *Cell) Name() string { return cmp.Or(r.Cell, strings.Join(r.Store, ",")) }

// Ask fills in what the leader knows, and keeps trying until ctx ends. A failure is also put in Error.
func (r *Cell) Ask(ctx context.Context, client *cellclient.Client) error {
	err := r.ask(ctx, client)
	if err != nil {
		r.Error = err.Error()
	}
	return err
}

func (r *Cell) ask(ctx context.Context, client *cellclient.Client) error {
	var holders cell.Holders
	if err := client.Call(ctx, http.MethodGet, "/v1/holders", nil, &holders); err != nil {
		return err
	}
	r.HeldBy, r.CellClock = holders.HeldBy, holders.CellClock
	r.Frontier = holders.Frontier
	reply := cell.HostPage{Counts: new(cell.HostCounts)}
	if err := client.Call(ctx, http.MethodGet, "/v1/hosts?state=live,fenced", nil, &reply); err != nil {
		return err
	}
	states, connected := map[cell.State]int{}, 0
	r.AgentVersions = map[string]int{}
	for _, h := range reply.Hosts {
		states[h.State]++
		if h.Connected {
			connected++
			r.AgentVersions[h.AgentVersion]++
		}
	}
	r.Hosts = &HostCounts{states[cell.StateLive], states[cell.StateFenced], reply.Counts.Retired, reply.Counts.Lost, reply.Counts.Dropped, connected}
	var registered struct{ Readers []cell.ReaderStatus }
	if err := client.Call(ctx, http.MethodGet, "/v1/readers", nil, &registered); err != nil {
		return err
	}
	r.Readers = registered.Readers
	if err := client.Call(ctx, http.MethodGet, "/v1/watermark", nil, &r.Watermark); err != nil {
		r.Watermark = nil
		return err
	}
	r.HeldBy, r.CellClock = r.Watermark.HeldBy, r.Watermark.CellClock
	r.addTenants(holders.HeldBy)
	if r.Hosts.Lost == 0 {
		return nil
	}
	losses, err := askLosses(ctx, client)
	r.Losses = losses
	return err
}

// AskReplicas fills in what each replica says of itself, within two seconds. It follows Ask, which finds them.
func (r *Cell) AskReplicas(ctx context.Context, network *link.Net, client *cellclient.Client) {
	var term, applied uint64
	r.CellID = client.Cell()
	var tooOld []string
	for _, a := range cellclient.Statuses(ctx, network, r.CellID, slices.Sorted(slices.Values(client.Replicas()))) {
		if tooOld = append(tooOld, a.TooOld...); a.Cell != "" {
			r.Level = max(r.Level, a.Level, cell.FirstLevel)
		}
		if a.Cell != "" && a.Term >= term {
			r.Cell, r.WindowSeconds, r.Leader, term = a.Cell, a.WindowSeconds, cmp.Or(a.Leader, r.Leader), a.Term
			r.Room = cmp.Or(a.Room, r.Room)
		}
		if a.AppliedIndex > applied {
			r.Spares, applied = a.Spares, a.AppliedIndex
		}
		// One replica may have been reached by two names.
		if !slices.ContainsFunc(r.Replicas, func(v Replica) bool { return v.Replica == a.Replica }) {
			r.Replicas = append(r.Replicas, Replica{a.Replica, a.Role, a.Term, a.AppliedIndex, a.Bytes, a.Detail, a.Version, levelOf(a), a.LossyLinks, a.LacksBBR, a.Shortfall})
		}
	}
	for i, v := range r.Replicas {
		if slices.Contains(tooOld, v.Replica) || v.Level != 0 && v.Level < r.Level {
			r.Replicas[i].Detail = fmt.Sprintf("it is not admitted, as its release is too old for the cell's level, %d; upgrade it", r.Level)
		}
	}
}

// levelOf is the level that a replica states, or zero if it did not answer.
func levelOf(replica cell.Status) int {
	if replica.Role == cell.NoAnswer {
		return 0
	}
	return max(replica.ReplicaLevel, cell.FirstLevel)
}

// addTenants gives the holders the tenants that an earlier answer had for them.
func (r *Cell) addTenants(earlier []cell.Holder) {
	for i := range r.HeldBy {
		if at := slices.IndexFunc(earlier, func(h cell.Holder) bool { return h.Producer == r.HeldBy[i].Producer }); at >= 0 {
			r.HeldBy[i].Tenants = earlier[at].Tenants
		}
	}
}
