package sim

import "runtime"

// This file shares out a machine's cores among the processes of its hosts.

// slots is how many hosts a group runs at a time.
func (p *process) slots() (n int) {
	for _, h := range p.spec.Hosts {
		if h.Slot == h.Index {
			n++
		}
	}
	return n
}

func (r *run) slotsHere() (n int) {
	for _, group := range r.groups {
		n += group.slots()
	}
	return n
}

// cores is how many threads a group of hosts may run at once: twice its share of the machine. If each of
// a hundred processes had a thread for every core, they would spend their time looking for work.
func (p *process) cores() int {
	all, here := runtime.GOMAXPROCS(0), p.run.slotsHere()
	share := (2*all*p.slots() + here - 1) / here
	return min(share, all)
}
