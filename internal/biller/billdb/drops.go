package billdb

import "github.com/larchpoint/plimsoll/internal/biller/core"

// Drop is a drop that touches a window.
type Drop = core.Drop

// dropsColumn is new in format 5. Like the column losses, it has a JSON array.
const dropsColumn = "; ALTER TABLE windows ADD drops TEXT NOT NULL DEFAULT '[]'"
