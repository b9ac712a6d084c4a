package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// Graft replaces all that the Store has of some tenants with what another had, which was saved as a file and runs.
func (st *Store) Graft(file int64, runs []history.Run, grafted func(tenant string) bool) error {
	defer st.Measure()
	st.ForgetDepartures()
	if err := st.graftRuns(runs, grafted); err != nil {
		return err
	}
	for part := range totalsPart {
		err := st.change(st.shardAt(part), func(sh *Shard) {
			sh.Keep(SkipNone, func(sb *Sandbox) bool { return !grafted(st.Tenants.Value(sb.Tenant)) })
		})
		if err != nil {
			return err
		}
	}
	return st.eachPart(file, func(part int, r *varint.Reader) error {
		if part == totalsPart {
			r.Take(r.Len())
			return nil
		}
		return st.change(st.shardAt(part), func(sh *Shard) { st.graftShard(sh, r, grafted) })
	})
}

// change has a function work on a shard while all of it is in memory.
func (st *Store) change(sh *Shard, work func(*Shard)) error {
	had := sh.HeldBytes()
	if err := st.Fetch(sh); err != nil {
		return err
	}
	work(sh)
	return st.Fit(sh, had)
}

func (st *Store) graftShard(sh *Shard, r *varint.Reader, grafted func(tenant string) bool) {
	abandoned := st.readShard(r, func(sb *Sandbox, tenant string) {
		if grafted(tenant) {
			sb.Tenant = st.TenantNumber(tenant)
			sh.Add(sb)
		}
	})
	new(Departures).read(r)
	slices.SortFunc(sh.Sandboxes, func(a, b Sandbox) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	if abandoned != nil {
		sh.abandoned = cmp.Or(sh.abandoned, abandoned)
		for i, bits := range abandoned {
			sh.abandoned[i] |= bits
		}
	}
}

// graftRuns rewrites only the runs that the two archives do not share.
func (st *Store) graftRuns(theirs []history.Run, grafted func(tenant string) bool) error {
	if err := st.Archive(); err != nil {
		return err
	}
	without := func(runs, others []history.Run) []history.Run {
		return slices.DeleteFunc(slices.Clone(runs), func(r history.Run) bool { return slices.Contains(others, r) })
	}
	onlyOwn, onlyTheirs := without(st.Runs, theirs), without(theirs, st.Runs)
	st.Runs = without(st.Runs, onlyOwn)
	if err := st.addRecords(onlyOwn, func(tenant string) bool { return !grafted(tenant) }); err != nil {
		return err
	}
	return st.addRecords(onlyTheirs, grafted)
}

// addRecords makes a new run of what some runs have of some tenants.
func (st *Store) addRecords(runs []history.Run, wanted func(tenant string) bool) error {
	if len(runs) == 0 {
		return nil
	}
	run, err := history.Sift(st.Pages, st.NewFile(), runs, func(bodies [][]byte) ([][]byte, error) {
		return slices.DeleteFunc(bodies, func(body []byte) bool {
			owner := varint.NewReader(body)
			return !wanted(ident.Borrow(owner.Sized()))
		}), nil
	})
	st.Runs = append(st.Runs, run)
	return err
}
