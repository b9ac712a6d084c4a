// Package testkit holds the small helpers that the tests of many packages need.
package testkit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/testing/ports"
)

// Patience is how long a test waits for anything. It allows for a busy machine.
const Patience = time.Minute

// Check ends the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// OK panics if err is not nil. It is for code that has no test at hand.
func OK(err error) {
	if err != nil {
		panic(err)
	}
}

// Must returns v, or panics if err is not nil.
func Must[T any](v T, err error) T {
	OK(err)
	return v
}

// Context ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Retry calls try until it succeeds, and ends the test with its last error if it never does.
func Retry(t testing.TB, try func() error) {
	t.Helper()
	start := time.Now()
	for err := try(); err != nil; err = try() {
		if time.Since(start) > Patience {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// Eventually waits until a condition holds, and ends the test if it never does.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	Retry(t, func() error {
		if holds() {
			return nil
		}
		return errors.New("gave up waiting for " + what)
	})
}

// Background runs a server until the test ends or stop is called. Its error fails the test.
func Background(t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// FreePorts returns the first of n consecutive ports that are free on ip, and that no other test will be given.
func FreePorts(ip string, n int) int { return Must(ports.Reserve(ip, n)) }

// FreeAddr returns ip with a free port.
func FreeAddr(ip string) string { return fmt.Sprint(ip, ":", FreePorts(ip, 1)) }

// OwnIP returns a loopback address that no other test is likely to use.
func OwnIP() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
}
