package journal

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/agent/journal/wal"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

func sized(n int) []event.Event {
	events := renews(n)
	for i := range events {
		events[i].Values = []event.Value{{Name: event.LeaseMS, Amount: 30_000}, {Name: event.MemoryMiB, Amount: 4096}, {Name: event.VCPUMilli, Amount: 2000}}
	}
	return events
}

// BenchmarkAppend is one writer, with a sync of the real disk for each batch.
func BenchmarkAppend(b *testing.B) {
	for _, ids := range []bool{false, true} {
		for _, n := range []int{1, 1000, 50_000} {
			b.Run(fmt.Sprintf("ids=%v/batch=%d", ids, n), func(b *testing.B) {
				r := newRig(b, 1, func(o *Options) { o.FS, o.Dir = disk.OS{}, b.TempDir() })
				events, count := sized(n), 0
				for b.Loop() {
					if ids {
						b.StopTimer()
						for i := range events {
							events[i].ID = fmt.Sprintf("00000000-0000-4000-8000-%012x", count+i)
						}
						b.StartTimer()
					}
					r.save(events...)
					count += n
				}
				b.ReportMetric(float64(count)/b.Elapsed().Seconds(), "events/s")
				r.must(r.Close())
			})
		}
	}
}

// BenchmarkReturn reads a backlog that was saved one event at a time.
func BenchmarkReturn(b *testing.B) {
	for _, compact := range []bool{false, true} {
		b.Run(fmt.Sprint("compacted=", compact), func(b *testing.B) {
			r := newRig(b, 1)
			for _, e := range sized(wal.SegmentEvents) {
				r.now.Wall, r.now.Boot = r.now.Wall.Add(7*time.Millisecond), r.now.Boot+7*time.Millisecond
				r.save(e)
			}
			if r.must(r.CloseSegment()); compact {
				r.do(r.NextCompaction(0))
			}
			for b.Loop() {
				for seq := event.Seq(0); seq < r.Saved().Seq; {
					batch, err := r.Read(seq, r.Saved().Seq)
					r.must(err)
					seq = batch.End.Seq
				}
			}
			b.ReportMetric(float64(b.N*wal.SegmentEvents)/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(float64(r.Bytes())/wal.SegmentEvents, "disk-B/event")
		})
	}
}
