package agent

import (
	"runtime"
	"syscall"
	"time"
)

// Whenever one goroutine wakes another, Go also wakes a thread for an idle core. Under a light load that is a quarter of
// the agent's CPU time, so the agent keeps to one core until it is busy.
const (
	// A collection is the sign that work has begun, and costs an idle agent no timer. The load is then sampled for riseAfter.
	riseAfter = 40 * time.Millisecond
	// The agent returns to one core after a light load of this length.
	fallAfter = 2 * time.Second
	// Above busyShare of one core, the load is not light.
	busyShare = 0.2
	// A sample that ends so late shows that goroutines are queueing, perhaps because other programs have the core.
	lateSample = 10 * time.Millisecond
)

// coreFitter moves the process between one core and most. Its functions are fields so that tests can replace them.
type coreFitter struct {
	most     int
	setCores func(int) int
	// sample waits for at least the given time. It returns the CPU time that the process used, and how long it really waited.
	sample func(time.Duration) (used, waited time.Duration)
}

// fitCores follows the load for the rest of the process's life.
func fitCores(most int) {
	go coreFitter{most: most, setCores: runtime.GOMAXPROCS, sample: sampleCPU}.follow()
}

// follow fits the cores to the load now, and again after the next collection.
func (f coreFitter) follow() {
	f.fit()
	runtime.AddCleanup(new(*byte), func(f coreFitter) { go f.follow() }, f)
}

// fit uses the most cores for as long as the process is busy, and returns once it is on one core.
func (f coreFitter) fit() {
	for span := riseAfter; f.busyFor(span); span = fallAfter {
		f.setCores(f.most)
	}
	f.setCores(1)
}

func (f coreFitter) busyFor(span time.Duration) bool {
	used, waited := f.sample(span)
	return waited > span+lateSample || used.Seconds() > busyShare*waited.Seconds()
}

func sampleCPU(span time.Duration) (used, waited time.Duration) {
	began, before := time.Now(), cpuTime()
	time.Sleep(span)
	return cpuTime() - before, time.Since(began)
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only on bad arguments
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
