package sim

import (
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/larchpoint/plimsoll/internal/testing/sim/actor"
	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
)

// metered is what a process took from the start of live load until the last window was closed.
type metered struct {
	cpu   time.Duration
	bytes int64 // a replica's, on disk at that moment
}

// usage returns the CPU time, the memory and the peak memory of the present life.
func (p *process) usage() (cpu time.Duration, rss, peak int64) {
	if p.life == nil {
		return 0, 0, 0
	}
	proc, err := procfs.NewProc(p.life.cmd.Process.Pid)
	if err != nil {
		return 0, 0, 0 // it has just died, which fails the run
	}
	stat, _ := proc.Stat()
	status, _ := proc.NewStatus()
	return time.Duration(stat.CPUTime() * float64(time.Second)), int64(status.VmRSS), int64(status.VmHWM)
}

// startMeter leaves the CPU time used so far out of the process's account.
func (p *process) startMeter() {
	p.mu.Lock()
	defer p.mu.Unlock()
	used, _, _ := p.usage()
	p.cpu = -used
}

// stopMeter sets p.metered, the first time that it is called.
func (p *process) stopMeter() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.metered != nil {
		return
	}
	used, _, _ := p.usage()
	p.metered = &metered{cpu: p.cpu + used}
	if p.spec.Role == actor.Replica {
		p.metered.bytes = dirBytes(p.spec.Dir)
	}
}

// sampleSize records the process's disk and memory until ctx ends.
func (p *process) sampleSize(ctx context.Context) (err error) {
	for every := max(time.Second, p.run.Workload.End()/maxSamples); err == nil; err = fault.Sleep(ctx, every) {
		p.mu.Lock()
		_, rss, _ := p.usage()
		p.mu.Unlock()
		p.sizes = append(p.sizes, report.Size{At: p.run.elapsed(), Disk: dirBytes(p.spec.Dir), RSS: rss})
	}
	return err
}

func dirBytes(dir string) (total int64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			total += info.Size()
		}
		return nil // what cannot be read counts for nothing
	})
	return total
}
