package biller

import (
	"cmp"
	"os"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/larchpoint/plimsoll/internal/biller/billing"
	"github.com/larchpoint/plimsoll/reader"
)

// This file divides Config.Memory. What is left over is for a close, a commit and the collector.

// HeapLimit is what a process that only bills should give debug.SetMemoryLimit to stay within memory.
// That limit does not count the program's code or SQLite's caches, which take the same whatever the memory.
// The collector overshoots a large limit by a smaller share.
func HeapLimit(memory int64) int64 {
	const uncounted = 32 << 20
	return (memory-min(uncounted, memory/12))/16*13 + max(memory-DefaultMemory, 0)/8
}

// bookBytes is for running sandboxes and open windows. They get twice the share of what is beyond DefaultMemory,
// since the pages that are being read need no more than they have there.
func (b *biller) bookBytes() int64 { return (b.Memory + max(b.Memory-DefaultMemory, 0)) / 16 * 5 }

// MachineMemory returns a Config.Memory for a biller that has the machine or its cgroup largely to itself.
func MachineMemory() int64 {
	machine, _ := memlimit.FromSystem()
	cgroup, _ := memlimit.FromCgroup() // 0 if there is no limit
	return memoryWithin(machine, cgroup)
}

// memoryWithin leaves half of a machine to the database and the page cache, and a fifth of a cgroup to the latter.
func memoryWithin(machine, cgroup uint64) int64 {
	memory := cmp.Or(machine/2, DefaultMemory)
	if cgroup > 0 {
		memory = min(memory, cgroup/5*4)
	}
	return int64(memory)
}

// maxDormant gives a sixteenth of the whole to sandboxes that are not running.
func (b *biller) maxDormant() int {
	const bytesPerDormant = 350
	return int(b.Memory / 16 / bytesPerDormant)
}

// stagedBytes gives a thirty-second to the pages that wait for the database.
func (b *biller) stagedBytes() int { return int(b.Memory / 32) }

// linesPerCommit is the Weight at which windows stop sharing a commit. Two commits may wait, which take about a twentieth.
// In a backlog each commit needs a save, so fewer make it much shorter.
func (b *biller) linesPerCommit() int { return max(int(b.Memory>>13), 100_000) }

// trailBytes is the scratch space for the places of recent events. Half of 8 GiB holds those of a billion.
func (b *biller) trailBytes() int64 {
	if b.noTrails {
		return 0
	}
	return min(b.Memory/2+1, 4<<30)
}

// spoolPerMemory is the most scratch space for more of those, as a multiple of the memory.
const spoolPerMemory = 2

// decoders gives about a sixth to the pages that the streams read ahead.
func (b *biller) decoders() int {
	const bytesPerDecoder = 16 << 20
	return 1 + int(min(b.Memory, DefaultMemory)/6/bytesPerDecoder)/len(b.sources)
}

// bytesPerEvent is about what an ordinary event takes in a page.
const bytesPerEvent = 32

// queuedEvents gives a sixteenth to the pages that wait for a fold, or are in one. It is for each cell.
func (b *biller) queuedEvents() int64 {
	const fewest, most = 1 << 12, 4 << 20
	return min(max(min(b.Memory, 2*DefaultMemory)/16/bytesPerEvent/int64(len(b.sources)), fewest), most)
}

// weight is about a page's memory, counted in events.
func (b *biller) weight(page *reader.Page) (events int64) {
	const eventsPerBatch, eventsPerShape = 64, 16
	const eventsPerEncoded = 4 // more than its memory, so that one fold stays short
	for _, batch := range page.Batches {
		if batch.Columns == nil {
			events += int64(eventsPerEncoded * batch.Len())
			continue
		}
		events += int64(batch.Len() + eventsPerBatch + eventsPerShape*len(batch.Shapes))
	}
	return min(max(events, page.Bytes()/bytesPerEvent), b.queuedEvents())
}

// checkMemory says so when the running sandboxes do not fit, and how much memory would hold them.
func (b *biller) checkMemory(book *billing.Book) {
	const interval, bytesPerRunning = 10 * time.Minute, 300 // for its track, with the share of all else
	const bytesPerPackedByte = 3                            // likewise
	if stowed, held := book.Store().Stowed(); stowed > 0 && time.Since(b.warnedAt) > interval {
		b.warnedAt = time.Now()
		b.Log.Warn("the running sandboxes have outgrown --memory, so some wait in scratch files, which slows billing; raise it",
			"needed_mib", (int64(stowed+held)*bytesPerRunning+(book.Bytes()+book.Store().StowedBytes())*bytesPerPackedByte)>>20)
	}
}

// scratch returns a file with no name, so that it goes with the process.
func (b *biller) scratch() (billing.Scratch, error) {
	dir := cmp.Or(b.ScratchDir, os.Getenv("TMPDIR"))
	file, err := os.CreateTemp(cmp.Or(dir, "/var/tmp"), "plimsoll-tally") // /tmp is often in memory
	if err != nil && dir == "" {
		file, err = os.CreateTemp("", "plimsoll-tally")
	}
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}
