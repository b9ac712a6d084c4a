package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/larchpoint/plimsoll/internal/biller/billing/history"
	"github.com/larchpoint/plimsoll/internal/biller/billing/ident"
	"github.com/larchpoint/plimsoll/internal/biller/billing/rules"
	"github.com/larchpoint/plimsoll/internal/format/varint"
)

// HistoryOf gathers all the steps of each of a tenant's names in some shards.
func (st *Store) HistoryOf(file int64, tenant string, shards ident.ShardRange, upgradedCells int) (map[ident.Key]*Record, error) {
	if upgradedCells > 0 && shards != ident.AllShards { // a name's old keys are in other shards
		found, err := st.HistoryOf(file, tenant, ident.AllShards, upgradedCells)
		maps.DeleteFunc(found, func(k ident.Key, _ *Record) bool { return !shards.Has(&k) })
		return found, err
	}
	var mu sync.Mutex
	found := map[ident.Key]*Record{}
	add := func(r Record, skip rules.Flags) {
		mu.Lock()
		defer mu.Unlock()
		if found[r.Key] == nil {
			found[r.Key] = &Record{}
		}
		all := found[r.Key]
		all.Name = cmp.Or(all.Name, r.Name)
		all.Steps = append(all.Steps, slices.DeleteFunc(r.Steps, func(s rules.Step) bool { return s.Flags&skip != 0 })...)
	}
	err := st.eachSaved(file, shards, func(sb *Sandbox, owner string) bool {
		if owner != tenant || !shards.Has(&sb.Key) {
			return true
		}
		steps, ok := st.DecodeSteps(sb.AppendSteps(nil), sb.Older())
		add(Record{Key: sb.Key, Name: strings.Clone(sb.Name()), Steps: steps}, Unarchivable)
		return ok
	})
	visit := func(_ int64, body []byte) error {
		if owner := varint.NewReader(body); ident.Borrow(owner.Sized()) != tenant {
			return nil
		}
		r, err := st.ReadRecord(body)
		add(r, 0)
		return err
	}
	if err == nil {
		first, last := shards.Locators(tenant)
		err = history.Range(st.Pages, st.Runs, first, last, visit)
	}
	if err != nil || upgradedCells == 0 {
		return found, err
	}
	return found, st.addReleased(tenant, upgradedCells, found, visit)
}

// addReleased adds to a tenant's names what the archive has under their old keys.
func (st *Store) addReleased(tenant string, upgradedCells int, found map[ident.Key]*Record, visit history.Visit) error {
	byOldKey := map[ident.Key]*Record{}
	for _, r := range found {
		for cell := 0; cell < upgradedCells && r.Name != ""; cell++ {
			byOldKey[ident.ReleasedKey(cell, tenant, r.Name)] = r
		}
	}
	first, last := ident.TenantLocators("")
	return history.Range(st.Pages, st.Runs, first, last, func(locator int64, body []byte) error {
		old, err := st.ReadRecord(body)
		if err != nil {
			return err
		}
		if r := byOldKey[old.Key]; r != nil {
			r.Steps = append(r.Steps, old.Steps...)
			return nil
		}
		return visit(locator, body)
	})
}

// eachSaved gives each sandbox in some shards of a saved Book, and perhaps others, to a function, which reports
// whether that sandbox is well formed. Calls overlap if the Pool has several workers.
func (st *Store) eachSaved(file int64, shards ident.ShardRange, visit func(sb *Sandbox, tenant string) bool) error {
	read := func(part int, r *varint.Reader) error {
		if part == totalsPart {
			r.Take(r.Len())
			return nil
		}
		st.readShard(r, func(sb *Sandbox, tenant string) { r.Check(visit(sb, tenant)) })
		new(Departures).read(r)
		return nil
	}
	if shards == ident.AllShards {
		return st.eachPart(file, read)
	}
	return history.SomePages(st.Pages, file, int64(shards.First), int64(shards.End-1), pageReader(read))
}
