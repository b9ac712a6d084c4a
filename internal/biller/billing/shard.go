package billing

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/larchpoint/plimsoll/event"
)

// shard has the sandboxes whose keys start with its number, but for those that have been archived.
type shard struct {
	mu sync.Mutex // held by Close, and by the Folder when it asks for a lease
	shardState
	saved event.Time // asOf, when it was last saved
}

type shardState struct {
	asOf       event.Time // the histories hold the windows before this
	heads      []head
	sandboxes  []sandbox         // in step with heads
	crowds     map[Key][]history // of the crowded sandboxes
	stragglers []step            // from windows before asOf, and not yet in the histories
	retired    []byte            // records that wait for Save to archive them
	archived   bool              // whether Recall may know any of the shard's keys
}

// head is all that a close reads of a sandbox that neither runs nor has events.
type head struct {
	key   Key
	lapse event.Time // of the last cover or event
}

type sandbox struct {
	tenant uint32
	// partial says that the archive may know the sandbox's earlier life, and has not been asked. It
	// has come from one producer, starting with a takeover that gave all terms, so nothing before
	// that has mattered yet.
	partial bool
	crowded bool // whether it has had several hosts or epochs, so that shard.crowds replaces summary
	summary
}

const sandboxBytes = int64(unsafe.Sizeof(head{}) + unsafe.Sizeof(sandbox{}))

func (sh *shard) bytes() int64 {
	const crowdBytes = 500
	return int64(cap(sh.heads))*sandboxBytes + int64(len(sh.crowds))*crowdBytes + int64(cap(sh.stragglers))*stepBytes + int64(cap(sh.retired))
}

// histories appends copies of a sandbox's histories.
func (sh *shardState) histories(dst []history, key Key, sb *sandbox) []history {
	if sb.crowded {
		return append(dst, sh.crowds[key]...)
	}
	return append(dst, history{summary: sb.summary})
}

// put replaces the histories of the sandbox at index i.
func (sh *shardState) put(i int, hosts []history) {
	h, sb := &sh.heads[i], &sh.sandboxes[i]
	h.lapse = lapseOf(hosts)
	if sb.crowded = len(hosts) > 1 || len(hosts[0].others) > 0; !sb.crowded {
		sb.summary = hosts[0].summary
		return
	}
	if sh.crowds == nil {
		sh.crowds = map[Key][]history{}
	}
	sh.crowds[h.key] = append(sh.crowds[h.key][:0], hosts...)
}

func (sh *shardState) add(key Key, tenant uint32, partial bool, hosts []history) {
	if len(sh.heads) == cap(sh.heads) {
		sh.resize()
	}
	sh.heads, sh.sandboxes = append(sh.heads, head{key: key}), append(sh.sandboxes, sandbox{tenant: tenant, partial: partial})
	sh.put(len(sh.heads)-1, hosts)
}

// remove moves the last sandbox to index i.
func (sh *shardState) remove(i int) {
	if sh.sandboxes[i].crowded {
		delete(sh.crowds, sh.heads[i].key)
	}
	last := len(sh.heads) - 1
	sh.heads[i], sh.sandboxes[i] = sh.heads[last], sh.sandboxes[last]
	sh.heads, sh.sandboxes = sh.heads[:last], sh.sandboxes[:last]
}

// resize leaves less room to grow than append would.
func (sh *shardState) resize() {
	room := len(sh.heads) + len(sh.heads)/4 + 4
	sh.heads, sh.sandboxes = append(make([]head, 0, room), sh.heads...), append(make([]sandbox, 0, room), sh.sandboxes...)
}

// clone returns a state that can be closed in place of sh.
func (sh *shardState) clone() *shardState {
	twin := *sh
	twin.heads, twin.sandboxes, twin.stragglers = slices.Clone(sh.heads), slices.Clone(sh.sandboxes), slices.Clone(sh.stragglers)
	twin.retired, twin.crowds = slices.Clip(sh.retired), make(map[Key][]history, len(sh.crowds))
	for key, hosts := range sh.crowds {
		twin.crowds[key] = slices.Clone(hosts)
	}
	return &twin
}

func lapseOf(hosts []history) (lapse event.Time) {
	for i := range hosts {
		lapse = max(lapse, hosts[i].lapse())
	}
	return lapse
}

// leaseOf guesses at the lease that a host's next event for a sandbox has, if it gives none.
func (b *Book) leaseOf(key Key, host uint32) event.Time {
	sh := &b.shards[key[0]]
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for i := range sh.heads {
		if sh.heads[i].key == key {
			hosts := sh.histories(make([]history, 0, 1), key, &sh.sandboxes[i])
			if i := findHost(hosts, host); i >= 0 {
				return hosts[i].lease
			}
			break
		}
	}
	return defaultLease
}
