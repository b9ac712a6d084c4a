package upgrade

import (
	"errors"
	"strings"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/biller/billing/fold"
	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/biller/billing/state"
)

// ArchiveLog archives the events from before an upgrade as steps. The function read visits one cell's batches.
func ArchiveLog(store *state.Store, upgrade event.Time, read func(visit func(fold.Batch) bool) error) error {
	var failed error
	r := rereading{store: store, upgrade: upgrade, names: map[rereadName]*[]rules.Step{}}
	err := read(func(batch fold.Batch) bool {
		if r.add(batch); r.bytes > store.Budget.MaxBytes/8 {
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
