package journal

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/agent/journal/grantfile"
	"github.com/larchpoint/plimsoll/internal/format/wire"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func (r *grantRig) reopenWith(data []byte) {
	r.disk.Kill()
	r.must(disk.CreateSynced(r.disk, grantsPath, data))
	r.reopen()
}

func (r *grantRig) wantNoGrant(tenant, after string) {
	r.t.Helper()
	if got := r.Grants(); got.All || slices.ContainsFunc(got.Grants, func(g Grant) bool { return g.Tenant == tenant }) {
		r.t.Fatalf("after %s, the grants are %+v", after, got)
	}
}

func TestP10NoDamageBringsBackAReleasedGrant(t *testing.T) {
	r := newGrantRig(t, "released")
	r.tend(2 * time.Minute)
	r.get("kept")
	whole := testkit.Must(disk.ReadFile(r.disk, grantsPath))
	for at := range len(bytes.TrimRight(whole, "\x00")) {
		flipped, zeroed := slices.Clone(whole), slices.Clone(whole)
		flipped[at] ^= 1
		clear(zeroed[at:])
		for _, data := range [][]byte{flipped, zeroed, whole[:at]} {
			r.reopenWith(data)
			r.wantNoGrant("released", fmt.Sprint("damage at ", at))
		}
	}
}

// Release 0.2.0 added its releases to the file, and a full disk still does.
func TestP10AFlippedBitInALastReleaseIsNoTear(t *testing.T) {
	r := newGrantRig(t)
	first := grantfile.Frame(1, &wire.GrantRecord{Grants: []*wire.Grant{{Tenant: "released", Start: int64(start)}}})
	last := grantfile.Frame(1, &wire.GrantRecord{Releases: []string{"released"}})
	for bit := range 8 * len(last) {
		data := slices.Concat(first, last, make([]byte, grantfile.LeastZeros))
		data[len(first)+bit/8] ^= 1 << (bit % 8)
		r.reopenWith(data)
		r.wantNoGrant("released", fmt.Sprint("a flip of bit ", bit))
	}
}

func TestATornGrantCostsNoOther(t *testing.T) {
	r := newGrantRig(t)
	first := grantfile.Frame(1, &wire.GrantRecord{Grants: []*wire.Grant{{Tenant: "kept", Start: int64(start)}}})
	last := grantfile.Frame(1, &wire.GrantRecord{Grants: []*wire.Grant{{Tenant: string(bytes.Repeat([]byte("x"), 2*disk.SectorBytes)), Start: int64(start)}}})
	for sector := range 3 {
		data := slices.Concat(first, last, make([]byte, grantfile.LeastZeros))
		clear(data[max(len(first), sector*disk.SectorBytes) : (sector+1)*disk.SectorBytes])
		r.reopenWith(data)
		r.wantGrants("kept")
	}
}
