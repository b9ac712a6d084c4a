package producer

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/larchpoint/plimsoll/internal/agent/journal/lineage"
	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// checkNamed refuses a journal that has no cell, and is not told one. It enrols for good, and an address may be another cell's.
func (c *Config) checkNamed(state lineage.State) error {
	if c.Cell != "" || state.CellID != 0 {
		return nil
	}
	return fmt.Errorf("a new journal needs the name of its cell: give --store NAME=%s, or Options.Cell; `plimsoll status --store %[1]s` shows the name", strings.Join(c.Replicas, ","))
}

// CheckNamed makes Open's check of Cell, and does not open the journal.
func (c *Config) CheckNamed() error {
	state, _, err := lineage.Read(disk.OS{}, c.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil // a start says more of what cannot be read
	}
	return c.checkNamed(state)
}
