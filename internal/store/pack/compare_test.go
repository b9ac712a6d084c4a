package pack

import (
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/event"
	"github.com/larchpoint/plimsoll/internal/format/entry"
	"github.com/larchpoint/plimsoll/internal/store/numbered"
	"github.com/larchpoint/plimsoll/internal/store/seglog"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func cpuTime() time.Duration {
	var u syscall.Rusage
	testkit.OK(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkForms packs the same traffic a segment at a time and into volumes. It reports the bytes and the CPU time of an event:
// to pack it, to read it back as a biller asks for it, and for the biller to decode it. Run it with -benchtime 1x. big-cell needs 4 GB of disk and several minutes.
func BenchmarkForms(b *testing.B) {
	for name, segments := range map[string]int{"peak": 4, "short-lives": 4, "big-cell": 60} {
		for form, volumeBytes := range map[string]int64{"alone": 0, "volumes": math.MaxInt64} {
			b.Run(name+"/"+form, func(b *testing.B) {
				l := testkit.Must(seglog.Open(disk.OS{}, b.TempDir(), seglog.Options{Unpack: Unpack, OpenTable: numbered.OpenTable}))
				defer func() { testkit.OK(l.Close()) }()
				events := float64(fleets[name].run(func(e seglog.Entry) bool {
					testkit.OK(l.Append([]seglog.Entry{e}))
					return len(l.Segments()) <= segments
				}))
				testkit.OK(l.Sync())
				b.ReportMetric(float64(l.Bytes())/events, "raw-B")
				p, began := Packer{VolumeBytes: volumeBytes, OnlyVolumes: true}, cpuTime()
				drain(&p, l, l.LastIndex())
				p.VolumeBytes = min(volumeBytes, 1) // which ends the last volume
				drain(&p, l, l.LastIndex())
				b.ReportMetric(float64(cpuTime()-began)/events, "pack-ns")
				b.ReportMetric(float64(l.Bytes())/events, "B")
				reading, decoding := readAsBiller(l)
				b.ReportMetric(float64(reading)/events, "read-ns")
				b.ReportMetric(float64(decoding)/events, "decode-ns")
			})
		}
	}
}

func readAsBiller(l *seglog.Log) (reading, decoding time.Duration) {
	var parsed entry.Entry
	var c event.Columns
	for next := l.FirstIndex(); next <= l.LastIndex(); {
		began := cpuTime()
		entries := testkit.Must(Join(l, next, math.MaxUint64, nil))
		if entries == nil {
			entries = testkit.Must(l.Read(next, math.MaxUint64, readBytes))
		}
		read := cpuTime()
		for _, e := range entries {
			testkit.OK(parsed.Parse(e.Data))
			for run := range parsed.Runs(0, parsed.Events) {
				testkit.OK(run.DecodeBare(&c))
			}
		}
		next, reading, decoding = next+uint64(len(entries)), reading+read-began, decoding+cpuTime()-read
	}
	return reading, decoding
}
