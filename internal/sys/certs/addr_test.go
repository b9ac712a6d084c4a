package certs

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/link"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestAnIPv6AddressMayBeWrittenAsInAURL(t *testing.T) {
	ca, dir := t.TempDir(), t.TempDir()
	testkit.Check(t, NewCA(ca, time.Hour))
	for _, addr := range []string{"::1", "[::1]", "[::1]:7401"} {
		testkit.Check(t, Issue(ca, dir, Request{Role: link.Replica, Name: "a", Addrs: []string{addr}, Valid: time.Hour}))
		leaf := testkit.Must(tls.LoadX509KeyPair(filepath.Join(dir, link.CertFile), filepath.Join(dir, link.KeyFile))).Leaf
		if err := leaf.VerifyHostname("::1"); err != nil {
			t.Errorf("%s: %v", addr, err)
		}
	}
}
