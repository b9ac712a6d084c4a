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

// linkLines names each link between replicas that loses packets.
func linkLines(c *survey.Cell) (lines []string) {
	for _, r := range c.Replicas {
		for _, l := range r.LossyLinks {
			lines = append(lines, fmt.Sprintf("the link from %s to %s loses %.1f%% of its packets", l.From, l.To, 100*l.Loss))
		}
		if r.LacksBBR && len(r.LossyLinks) > 0 {
			lines = append(lines, r.Replica+" cannot use BBR, which would keep those links fast: load tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control")
		}
	}
	return lines
}
