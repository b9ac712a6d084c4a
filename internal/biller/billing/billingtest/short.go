package billingtest

import "testing"

// Slow skips a test that takes seconds or starts processes, if the tests are run with -short.
func Slow(t testing.TB) {
	if testing.Short() {
		t.Skip("it is slow")
	}
}
