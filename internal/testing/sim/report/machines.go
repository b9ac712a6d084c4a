package report

import (
	"slices"
	"time"
)

// Counters is what a whole machine had done by one moment. The CPU times are seconds, summed over its cores.
type Counters struct {
	At                         time.Duration
	User, Kernel, Stolen, Idle float64
	Disk                       time.Duration // for which its busiest disk had a request
	Sent, Received             uint64        // bytes, on its busiest network device but loopback
}

// Machine shows what one machine did during the steady closes.
type Machine struct {
	Machine int      `json:"machine"`
	Runs    []string `json:"runs"`
	Sealing Activity `json:"sealing"` // from a window's end until the biller has read the watermark
	Billing Activity `json:"billing"` // from then until the commit
	Always  Activity `json:"always"`  // during all the live load
}

// Activity has the shares of a machine's CPU time, the share of the time that its disk was busy, and its traffic.
type Activity struct {
	User        float64 `json:"user"`
	Kernel      float64 `json:"kernel"`
	Stolen      float64 `json:"stolen"`
	Idle        float64 `json:"idle"`
	Disk        float64 `json:"disk"`
	SentMBS     float64 `json:"sent_mb_s"`
	ReceivedMBS float64 `json:"received_mb_s"`
}

type span struct{ from, to time.Duration }

// activity adds up the counters over the spans. A sample that a span covers in part counts in part.
func activity(counters []Counters, spans []span) (a Activity) {
	var seconds float64
	for _, s := range spans {
		for i := 1; i < len(counters); i++ {
			was, is := counters[i-1], counters[i]
			covered := min(is.At, s.to) - max(was.At, s.from)
			if covered <= 0 {
				continue
			}
			part := float64(covered) / float64(is.At-was.At)
			a.User, a.Kernel = a.User+part*(is.User-was.User), a.Kernel+part*(is.Kernel-was.Kernel)
			a.Stolen, a.Idle = a.Stolen+part*(is.Stolen-was.Stolen), a.Idle+part*(is.Idle-was.Idle)
			a.SentMBS, a.ReceivedMBS = a.SentMBS+part*float64(is.Sent-was.Sent)/1e6, a.ReceivedMBS+part*float64(is.Received-was.Received)/1e6
			a.Disk, seconds = a.Disk+part*(is.Disk-was.Disk).Seconds(), seconds+covered.Seconds()
		}
	}
	cpu := a.User + a.Kernel + a.Stolen + a.Idle
	if cpu == 0 {
		return Activity{}
	}
	return Activity{a.User / cpu, a.Kernel / cpu, a.Stolen / cpu, a.Idle / cpu, a.Disk / seconds, a.SentMBS / seconds, a.ReceivedMBS / seconds}
}

func (r *Report) measureMachines(records []*Record) {
	var sealing, billing []span
	for _, p := range r.Phases {
		at := func(ms float64) time.Duration { return time.Duration((p.EndS + ms/1000) * float64(time.Second)) }
		if p.Steady {
			sealing, billing = append(sealing, span{at(0), at(p.ReadMS)}), append(billing, span{at(p.ReadMS), at(p.ClosedMS)})
		}
	}
	for _, m := range records {
		machine := Machine{
			Machine: m.Machine, Sealing: activity(m.Counters, sealing), Billing: activity(m.Counters, billing),
			Always: activity(m.Counters, []span{{0, m.Workload.Duration}}),
		}
		for part, count := range map[string]int{"replica": len(m.Replicas), "biller": len(m.Billers), "checker": len(m.Cells), "hosts": len(m.Trails)} {
			if count > 0 {
				machine.Runs = append(machine.Runs, part)
			}
		}
		slices.Sort(machine.Runs)
		r.MachineUse = append(r.MachineUse, machine)
	}
	slices.SortFunc(r.MachineUse, func(a, b Machine) int { return a.Machine - b.Machine })
}
