package supply

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/format/crc"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/testing/memdisk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestOneFollowerPacksWhoeverLeads(t *testing.T) {
	inBothForms(t, func(t *testing.T, c *testCell) {
		for _, c.leader = range c.replicas {
			c.checkOnlyPacker(t)
		}
		for _, r := range c.replicas {
			if r.failed > 0 || r.files.Used() > r.log.Bytes()+4096 {
				t.Fatalf("%s failed to take %d files, and has %d bytes on disk for a log of %d", r.addr, r.failed, r.files.Used(), r.log.Bytes())
			}
		}
	})
}

func TestTheOtherFollowerTakesOverFromASilentSupplier(t *testing.T) {
	inBothForms(t, func(t *testing.T, c *testCell) {
		c.run(30)
		c.replicas[1].silent = true
		c.checkOnlyPacker(t)
		c.replicas[1].silent = false // it has packed for itself, and its files end at other entries
		c.run(60)
		c.checkOnlyPacker(t)
	})
}

func TestALeaderWithNoSupplierPacksForItself(t *testing.T) {
	inBothForms(t, func(t *testing.T, c *testCell) {
		c.leader.silent = true
		if c.run(9); c.leader.made() > 0 || c.leader.Packer.WritingVolume() {
			t.Fatal("the leader did not wait for a supplier")
		}
		if c.run(11); c.leader.made() == 0 {
			t.Fatal("the leader has packed nothing")
		}
	})
}

func TestReplicasDoNotWaitForEverForAStuckSupplier(t *testing.T) {
	inBothForms(t, func(t *testing.T, c *testCell) {
		c.run(30)
		c.replicas[1].frozen = true
		c.run(100)
		c.check(t)
		c.replicas[1].frozen = false
		c.run(60)
		c.checkOnlyPacker(t)
	})
}

func TestALeaderWithRoomWaitsForASlowSupplierButNotForAStuckOne(t *testing.T) {
	c := newCell(2, true)
	c.room = 1 << 30
	supplier := c.replicas[1]
	for range 5 {
		supplier.frozen = false
		c.run(1)
		supplier.frozen = true
		c.run(50)
	}
	if waiting := len(c.leader.Packer.Waiting(c.leader.log)); c.leader.made() > 0 || c.leader.failed > 0 || waiting < 20 {
		t.Fatalf("with %d segments waiting, the leader has made %d files and refused %d", waiting, c.leader.made(), c.leader.failed)
	}
	c.run(100)
	c.check(t)
}

func TestASupplierWithAFullDiskGivesWay(t *testing.T) {
	inBothForms(t, func(t *testing.T, c *testCell) {
		full := c.replicas[1]
		full.files.SetHook(func(op memdisk.Op, path string) error {
			if op == memdisk.OpWrite && (strings.HasSuffix(path, ".vol") || strings.HasSuffix(path, ".pack")) {
				return syscall.ENOSPC
			}
			return nil
		})
		if c.run(40); c.leader.taken == 0 || c.leader.made() > 0 {
			t.Fatalf("the leader took %d files and made %d", c.leader.taken, c.leader.made())
		}
		full.files.SetHook(nil)
		c.run(120)
		c.checkOnlyPacker(t)
	})
}

// spoil changes a part's last byte under a good checksum, as bad memory in the sender might.
func spoil(p *seglog.Packed) error {
	if p.Slice == nil {
		p.Data[len(p.Data)-1]++
		return nil
	}
	part := p.Data[:p.Slice.Parts[0].Bytes]
	part[len(part)-1]++
	p.Slice.Parts[0].Sum = crc.Of(part)
	return nil
}

func TestAFileThatDoesNotArriveIntactIsPackedAgain(t *testing.T) {
	testkit.Slow(t)
	for _, fault := range []func(*seglog.Packed) error{spoil, func(*seglog.Packed) error { return errors.New("too slow") }} {
		inBothForms(t, func(t *testing.T, c *testCell) {
			c.onFetch = fault
			if c.run(100); c.leader.taken > 0 || c.leader.failed == 0 || c.leader.failed > 4 {
				t.Fatalf("the leader took %d files, and failed to take %d", c.leader.taken, c.leader.failed)
			}
			c.check(t)
		})
	}
}

// changeFirstEvent gives the supplier's first entry another tenant, and leaves the landing's checksum, which a packed segment stores.
func changeFirstEvent(c *testCell) {
	e := c.newEntry("tenant-1")
	c.entries = append(c.entries, e)
	e.Data = bytes.Replace(e.Data, []byte("tenant-1"), []byte("tenant-2"), 1)
	testkit.OK(c.replicas[1].log.Append([]seglog.Entry{e}))
}

// changeLaterEvent gives the supplier's second entry another tenant, and so changes the checksums that a packed segment computes.
func changeLaterEvent(c *testCell) {
	var other testCell
	for _, tenant := range slices.Insert(slices.Repeat([]string{"tenant-1"}, 80), 1, "tenant-2") {
		c.entries = append(c.entries, c.newEntry("tenant-1"))
		other.entries = append(other.entries, other.newEntry(tenant))
	}
	testkit.OK(c.replicas[1].log.Append(other.entries))
}

func TestAFileOfOtherEntriesIsRefused(t *testing.T) {
	inBothForms(t, func(t *testing.T, c *testCell) {
		changeFirstEvent(c)
		if c.run(80); c.leader.failed != 1 || c.leader.taken == 0 || !reflect.DeepEqual(c.leader.entries(), c.entries) {
			t.Fatalf("the leader took %d files and refused %d, or its entries have changed", c.leader.taken, c.leader.failed)
		}
	})
}

func TestAPackedSegmentIsCheckedWhateverItsReceiptSays(t *testing.T) {
	for index, change := range []func(*testCell){changeFirstEvent, changeLaterEvent} {
		c := newCell(1, false)
		supplier := c.replicas[1]
		change(c)
		c.run(1)
		supplier.Packer.Made = func(r seglog.Receipt) {
			r.Entries = seglog.Digest(0).WithEntries(c.entries[r.First-1 : r.Last])
			supplier.offer(r)
		}
		if c.run(20); c.leader.failed != 1 || !reflect.DeepEqual(c.leader.entries(), c.entries) {
			t.Fatalf("entry %d: the leader refused %d files, or its entries have changed", index, c.leader.failed)
		}
	}
}

func TestP3NoFaultChangesAnEntryAndOnePackerRemains(t *testing.T) {
	for seed := range testkit.Seeds(uint64(20)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCell(seed, seed%2 == 0)
			for range 30 {
				c.leader = c.replicas[c.rand.IntN(3)]
				r := c.replicas[c.rand.IntN(3)]
				if r.silent = c.rand.IntN(4) == 0; !r.silent {
					r.files.DieAfter(c.rand.IntN(150))
				}
				c.run(1 + c.rand.IntN(16))
				r.silent = false
				r.files.Crash()
				c.open(r)
			}
			c.run(150)
			c.checkOnlyPacker(t)
		})
	}
}

// FuzzFetch gives a replica any reply in place of the first part of a file.
func FuzzFetch(f *testing.F) {
	for _, volumes := range []bool{false, true} {
		c := newCell(1, volumes)
		c.run(20)
		part := testkit.Must(c.fetch("b", 1, 0))
		f.Add(volumes, testkit.Must(json.Marshal(part)), part.Data)
	}
	f.Fuzz(func(t *testing.T, volumes bool, head, data []byte) {
		reply := seglog.Packed{Data: data}
		if json.Unmarshal(head, &reply) != nil {
			return
		}
		c := newCell(1, volumes)
		c.onFetch = func(p *seglog.Packed) error {
			if p.Slice == nil || p.Slice.From == 0 {
				*p = reply
			}
			return nil
		}
		c.run(22)
		c.check(t)
	})
}
