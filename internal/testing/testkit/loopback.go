package testkit

import "os"

// Tests, and the programs that they start, talk on loopback with no TLS. The name is link.LoopbackVariable,
// which cannot be imported here since that package's tests import this one.
func init() { OK(os.Setenv("PLIMSOLL_INSECURE_LOOPBACK", "true")) }
