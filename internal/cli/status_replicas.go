package cli

import (
	"fmt"

	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

// swapLines describes each spare that votes in place of a dead voter.
func swapLines(c *survey.Cell) (lines []string) {
	for _, s := range c.Spares {
		if s.StandsInFor != "" {
			lines = append(lines, fmt.Sprintf("the spare %s votes in place of %s, until that replica is back and has caught up", s.Replica, s.StandsInFor))
		}
	}
	return lines
}
