package testkit

import "testing"

// Slow skips the test under -short. A test or a shared rig calls Slow if it starts processes, handles a large volume, or takes seconds.
func Slow(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("a slow test does not run under -short")
	}
}

// Seeds returns how many seeds a seeded test tries: all of them, or under -short a twentieth, rounded up.
func Seeds[N int | uint64](all N) N {
	if testing.Short() {
		return (all + 19) / 20
	}
	return all
}
