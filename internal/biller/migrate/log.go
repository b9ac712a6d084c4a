package migrate

import (
	"errors"
	"strings"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// The summaries of format 2 were made by other rules. They have no names, keep each cell apart, and do
// not say whether a take was a claim, which terms a stay gave itself, or that a stop came before a
// renew. The cells' logs do. So before such a Book is revised, all that they retain from before
// State.Since goes to the archive as steps. A summary then counts only for what the logs have dropped.

// Rebuild archives the cells' events from before the upgrade, if a round that begins at a time needs them.
// It must come before that round. If it reports true, the Book should be saved first: the cells may drop
// those events, and the round could then not be billed again in the same way.
func Rebuild(b *billing.Book, start event.Time) (rebuilt bool, err error) {
	if b.UpgradedCells == 0 || b.Rebuilt || !revisesAt(&b.State, start) {
		return false, nil
	}
	defer b.Guard.Hold()()
	for cell := range b.UpgradedCells {
		if err := archiveLog(b, cell); err != nil {
			return false, err
		}
	}
	b.Rebuilt = true
	return true, nil
}

// archiveLog archives one cell's events from before the upgrade as steps.
func archiveLog(b *billing.Book, cell int) error {
	var failed error
	r := rereading{store: b.Store(), upgrade: b.Since, names: map[rereadName]*[]rules.Step{}}
	err := b.Reread(cell, event.Unset, billing.Filter{Before: b.Since}, func(batch fold.Batch) bool {
		if r.add(batch); r.bytes > b.MaxBytes/8 {
			failed = r.archive()
		}
		return failed == nil
	})
	if err != nil || failed != nil {
		return errors.Join(err, failed)
	}
	return r.archive()
}

// rereading has the steps of one cell that have been read again, and are not yet archived.
type rereading struct {
	store   *state.Store
	upgrade event.Time
	names   map[rereadName]*[]rules.Step
	bytes   int64
	room    []event.Time
}

// rereadName is a sandbox in one journal.
type rereadName struct {
	host            uint32
	epoch           event.Epoch
	tenant, sandbox string
}

func (r *rereading) add(batch fold.Batch) {
	const stepBytes, nameBytes = 2 * int64(unsafe.Sizeof(rules.Step{})), 150
	places, host := batch.Times, r.store.HostNumber(rules.Host{Cell: batch.Cell, Name: batch.Host})
	if len(batch.Moves) > 0 {
		r.room = fold.PlacesOf(batch.Columns, r.room)
		places = r.room
	}
	byShape := make([]*[]rules.Step, len(batch.Shapes))
	for i, ref := range batch.Refs {
		shape := &batch.Shapes[ref]
		name := rereadName{host, batch.Epoch, shape.Tenant, shape.Sandbox}
		if byShape[ref] == nil {
			byShape[ref] = r.names[name]
		}
		if batch.Times[i] >= r.upgrade {
			if steps := byShape[ref]; steps != nil { // the last step cannot go on past this event
				(*steps)[len(*steps)-1].Flags |= rules.Reread
			}
			continue
		}
		if byShape[ref] == nil {
			name.tenant, name.sandbox = strings.Clone(name.tenant), strings.Clone(name.sandbox)
			byShape[ref] = new([]rules.Step)
			r.names[name] = byShape[ref]
			r.bytes += nameBytes + int64(len(name.tenant)+len(name.sandbox))
		}
		seq, steps := batch.FirstSeq+event.Seq(i), byShape[ref]
		s := rules.Step{Place: places[i], Before: places[i], Until: places[i], Seq: seq, LastSeq: seq, Host: host, Epoch: batch.Epoch, Kind: batch.Types[i]}
		if !rules.IsStop(s.Kind) {
			s.Terms = rules.TermsOf(shape.Sizes)
		} else if event.IsAssumed(shape.Labels) {
			s.Flags, s.Marks = rules.Assumed, rules.StopMarks(s.Kind, shape)
		}
		if n := len(*steps); n == 0 || !(*steps)[n-1].Join(&s) {
			*steps = append(*steps, s)
			r.bytes += stepBytes
		}
	}
}

func (r *rereading) archive() error {
	var room []byte
	for name, steps := range r.names {
		for i := range *steps {
			(*steps)[i].Flags |= rules.Reread
		}
		k := ident.KeyOf(name.tenant, name.sandbox)
		room = state.AppendRecord(room[:0], &k, name.tenant, name.sandbox, r.store.EncodeSteps(nil, *steps, 0))
		r.store.Shards[k[0]].Retired.Add(history.AppendRecord(nil, k.Locator(name.tenant), room))
	}
	clear(r.names)
	r.bytes = 0
	return r.store.Archive()
}
