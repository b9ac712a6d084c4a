package core

import "github.com/larchpoint/plimsoll/cell"

// Drop is a silent host's drop that touches a window. The window lacks any usage that the host had not confirmed.
type Drop struct {
	Cell string `json:"cell"`
	cell.Drop
}

// appendDrops appends the drops of one cell's manifest.
func appendDrops(all []Drop, name string, drops []cell.Drop) []Drop {
	for _, d := range drops {
		all = append(all, Drop{Cell: name, Drop: d})
	}
	return all
}
