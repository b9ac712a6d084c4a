package cli

import (
	"fmt"

	"github.com/larchpoint/plimsoll/internal/sys/disk"
)

// adviseUnwritable adds the way on to an error from opening a journal that cannot be written.
func adviseUnwritable(err error) error {
	if !disk.CannotWrite(err) {
		return err
	}
	return fmt.Errorf("%w\nthe journal cannot be written, so it cannot be sealed: "+
		"if no agent will ever run on that disk again, land it with `plimsoll host adopt` and --out-of-use", err)
}
