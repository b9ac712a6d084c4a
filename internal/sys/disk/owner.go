package disk

import (
	"fmt"
	"slices"
)

// Owner is what a data directory belongs to.
type Owner string

// The owners of data directories.
const (
	Journal Owner = "a host's journal"
	Replica Owner = "a replica's data"
)

// owners knows each by files that it makes when it first starts.
var owners = map[string]Owner{"state": Journal, "state.copy": Journal, "state.a": Replica, "state.b": Replica}

// CheckOwner refuses a directory that holds another owner's files: wiping the one would destroy the other.
func CheckOwner(files FS, dir string, want Owner) error {
	names, _ := files.List(dir) // it may not exist yet, and opening it reports any other fault
	if i := slices.IndexFunc(names, func(name string) bool { return owners[name] != "" && owners[name] != want }); i >= 0 {
		return fmt.Errorf("%s holds %s, and %s needs a directory of its own", dir, owners[names[i]], want)
	}
	return nil
}

// KeptRevocations may be in a directory of either owner. It has the revocation lists that its processes have seen.
const KeptRevocations = "crl-kept.pem"
