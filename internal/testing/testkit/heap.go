package testkit

import "runtime"

// LiveHeap is the bytes that the process holds, without what its pools do. Only a test that runs alone can rely on it.
func LiveHeap() int {
	runtime.GC()
	runtime.GC() // pools let go at the second
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}
