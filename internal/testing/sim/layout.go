package sim

import (
	"net"
	"strconv"

	"github.com/larchpoint/plimsoll/internal/testing/sim/workload"
)

// layout says which machine does what. Every machine works out the same one.
type layout struct {
	cells    [][]string // each cell's replicas
	voters   [][]string // the first of those, which are no spares; only their addresses are given to hosts and billers
	replicas [][]int    // the machines of cells
	billers  []int
	checkers []int    // one for each cell
	evidence []string // where each checker serves what landed
	starter  string   // where machine 0 gives out the timeline
	hosts    []int    // hosts are dealt to these in turn
	// If the standbys have machines of their own: those machines, and where each reaches its biller's machine.
	standbys  []int
	primaries []string
}

// newLayout gives the first machines a replica each, cell by cell; the next a biller each; the next
// a checker each; and the rest the hosts. With too few for that, all but the replicas share the
// machines that are left, and with none left everything is shared.
func newLayout(w *workload.Workload, machines []string, port func(replica int) int) layout {
	var l layout
	n, stores := len(machines), w.Replicas+w.Spares
	for cell := range w.Cells {
		l.cells, l.replicas = append(l.cells, nil), append(l.replicas, nil)
		for i := cell * stores; i < (cell+1)*stores; i++ {
			l.cells[cell] = append(l.cells[cell], net.JoinHostPort(machines[i%n], strconv.Itoa(port(i))))
			l.replicas[cell] = append(l.replicas[cell], i%n)
		}
		l.voters = append(l.voters, l.cells[cell][:w.Replicas])
	}
	first := w.Cells * stores
	if first >= n {
		first = 0
	}
	for machine := first; machine < n; machine++ {
		l.hosts = append(l.hosts, machine)
	}
	for biller := range w.Billers {
		l.billers = append(l.billers, l.hosts[biller%len(l.hosts)])
	}
	for cell := range w.Cells {
		l.checkers = append(l.checkers, l.hosts[(w.Billers+cell)%len(l.hosts)])
		l.evidence = append(l.evidence, net.JoinHostPort(machines[l.checkers[cell]], strconv.Itoa(port(w.Cells*stores+cell))))
	}
	l.starter = net.JoinHostPort(machines[0], strconv.Itoa(port(w.Cells*(stores+1)+w.Billers)))
	if len(l.hosts) > w.Billers+w.Cells {
		l.hosts = l.hosts[w.Billers+w.Cells:]
	}
	return l
}

// separateStandbys gives the standbys the first of the hosts' machines, if those have nothing else and some are left.
func (l *layout) separateStandbys(w *workload.Workload, machines []string, port func(int) int) {
	if len(l.hosts) <= w.Billers || l.hosts[0] == l.billers[0] {
		return
	}
	l.standbys, l.hosts = l.hosts[:w.Billers], l.hosts[w.Billers:]
	firstPort := w.Cells * (w.Replicas + w.Spares + 1)
	for biller, machine := range l.billers {
		l.primaries = append(l.primaries, net.JoinHostPort(machines[machine], strconv.Itoa(port(firstPort+biller))))
	}
}

func (l *layout) machineOf(h workload.Host) int { return l.hosts[h.Slot%len(l.hosts)] }

// listenAddr is where to listen in order to be reached at addr.
func listenAddr(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	if net.ParseIP(host).IsLoopback() {
		return addr
	}
	return net.JoinHostPort("", port) // a machine's own name often resolves to loopback
}
