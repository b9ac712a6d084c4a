// Package proc starts child processes.
package proc

import (
	"context"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/internal/sys/link"
)

// Command runs the plimsoll binary without the caller's PLIMSOLL_ variables, which are meant for a real cell.
// link.LoopbackVariable stays, as it describes the machine.
func Command(ctx context.Context, binary string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "PLIMSOLL_") && !strings.HasPrefix(variable, link.LoopbackVariable+"=")
	})
	return cmd
}
