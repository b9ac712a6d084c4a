package reuse

import (
	"runtime"
	"testing"
	"time"
	"weak"
)

func TestAnItemInUseIsKeptAndAnIdleOneIsDropped(t *testing.T) {
	var pool Pool[[64]byte]
	spare, busy := pool.Get(), pool.Get()
	idle := weak.Make(spare)
	pool.Put(spare)
	for deadline := time.Now().Add(time.Minute); idle.Value() != nil; {
		pool.Put(busy)
		if pool.Get() != busy {
			t.Fatal("the latest item was not the next")
		}
		if runtime.GC(); time.Now().After(deadline) {
			t.Fatal("the idle item was never dropped")
		}
	}
}
