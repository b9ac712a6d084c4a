package sim

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/larchpoint/plimsoll/internal/testing/sim/fault"
	"github.com/larchpoint/plimsoll/internal/testing/sim/report"
)

const (
	machineSampleEvery = 100 * time.Millisecond
	maxMachineSamples  = 6000
)

// sampleMachine records the whole machine's counters until ctx ends.
func (r *run) sampleMachine(ctx context.Context) (err error) {
	for every := max(machineSampleEvery, r.Workload.End()/maxMachineSamples); err == nil; err = fault.Sleep(ctx, every) {
		r.counters = append(r.counters, readCounters(r.elapsed()))
	}
	return err
}

// readCounters leaves at zero what the machine does not show.
func readCounters(at time.Duration) report.Counters {
	c := report.Counters{At: at}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		cpu := stat.CPUTotal
		c.User, c.Kernel, c.Stolen, c.Idle = cpu.User+cpu.Nice, cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal, cpu.Idle+cpu.Iowait
		devices, _ := fs.NetDev()
		delete(devices, "lo")
		for _, d := range devices { // a tunnel's bytes pass through two devices
			c.Sent, c.Received = max(c.Sent, d.TxBytes), max(c.Received, d.RxBytes)
		}
	}
	if fs, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := fs.ProcDiskstats()
		for _, d := range disks {
			c.Disk = max(c.Disk, time.Duration(d.IOsTotalTicks)*time.Millisecond)
		}
	}
	return c
}
