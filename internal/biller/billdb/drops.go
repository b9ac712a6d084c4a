package billdb

import "github.com/larchpoint/plimsoll/internal/biller/core"

// Drop is a drop that touches a window.
type Drop = core.Drop
