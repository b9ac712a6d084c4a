package main

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// wrongClocks steps the wall clock of every agent but one, while it is connected or cut off. The daemons keep the right time.
func wrongClocks(c *cell, rng *rand.Rand) {
	deadline := time.Now().Add(c.For)
	steps := []func(){repeatFor(deadline, rng, func(rng *rand.Rand) { c.breakReplica(rng, pick(rng, "kill", "pause", "cut")) })}
	for _, h := range c.hosts[1:] {
		steps = append(steps, repeatFor(deadline, rng, func(rng *rand.Rand) {
			c.sleep(1 + 3*rng.Float64())
			h.misread(pick(rng, time.Hour, -time.Hour, 72*time.Hour, -72*time.Hour), rng.IntN(2) == 0, rng.IntN(2) == 0, 1+2*rng.Float64())
		}))
	}
	c.together(steps...)
}

// misread gives the agent a wrong clock for a few times s seconds. That is then set right, or ends with a crash.
func (h *host) misread(wrong time.Duration, cut, crash bool, s float64) {
	h.awaitStatus("be connected", func(s agentStatus) bool { return s.Connected && s.Landed > 0 })
	h.cut(cut)
	h.setClock(wrong)
	if cut {
		h.away(func() { h.lab.sleep(s) })
		h.cut(false)
	}
	h.awaitStatus("report its clock", func(s agentStatus) bool { return s.ClockFault })
	if h.lab.sleep(s); crash {
		h.kill()
		h.start()
	} else {
		h.setClock(0)
	}
}

var vdsoLine = regexp.MustCompile(`(?m)^([0-9a-f]+)-([0-9a-f]+) .*\[vdso\]$`)

// setClock makes the process's wall clock wrong by so much until it ends, and leaves the machine's alone. Go reads the
// time through the vDSO, where libfaketime does not reach, so this replaces clock_gettime in the child's private copy.
func (p *process) setClock(wrong time.Duration) {
	if runtime.GOARCH != "amd64" {
		must(errors.New("a wrong clock needs x86-64"))
	}
	p.lab.note("clock off by "+wrong.String(), p.name)
	proc := fmt.Sprint("/proc/", p.cmd.Process.Pid)
	maps, err := os.ReadFile(proc + "/maps")
	must(err)
	found := vdsoLine.FindSubmatch(maps)
	if found == nil {
		must(fmt.Errorf("%s has no vDSO", p.name))
	}
	start, _ := strconv.ParseInt(string(found[1]), 16, 64)
	end, _ := strconv.ParseInt(string(found[2]), 16, 64)
	memory, err := os.OpenFile(proc+"/mem", os.O_RDWR, 0)
	must(err)
	defer memory.Close()
	image := make([]byte, end-start)
	_, err = memory.ReadAt(image, start)
	must(err)
	library, err := elf.NewFile(bytes.NewReader(image))
	must(err)
	symbols, err := library.DynamicSymbols()
	must(err)
	entry := symbols[slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "__vdso_clock_gettime" })].Value

	code := []byte{
		0xb8, 228, 0, 0, 0, 0x0f, 0x05, // call the kernel's clock_gettime
		0x85, 0xff, 0x75, 0x07, // unless the clock is CLOCK_REALTIME, return
		0x48, 0x81, 0x06, // add the next four bytes to the seconds
	}
	code = append(binary.LittleEndian.AppendUint32(code, uint32(wrong/time.Second)), 0xc3)
	must(p.cmd.Process.Signal(syscall.SIGSTOP))
	p.lab.sleep(0.02) // for every thread to stop
	_, err = memory.WriteAt(code, start+int64(entry))
	must(errors.Join(err, p.cmd.Process.Signal(syscall.SIGCONT)))
}
