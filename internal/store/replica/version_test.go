package replica

import (
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// Release 0.2 speaks version 2, and panics on a control that it does not know.
func TestAMixedCellIsRefusedByItsVersions(t *testing.T) {
	n := blank(t)
	for version, taken := range map[byte]bool{2: false, transportVersion + 1: false, 3: true} {
		conn := testkit.Must(plain.Dial(testkit.Context(t), n.cfg.Addr, peerService))
		testkit.Check(t, conn.SendBytes(append([]byte{version, 1}, make([]byte, greetingBytes-2)...)))
		if _, err := conn.RecvBytes(nil); (err == nil) != taken {
			t.Errorf("a peer of version %d waits for a sign of life, and gets %v", version, err)
		}
		_ = conn.Close()
	}
}
