package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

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

// diskLines names each replica whose --retain is forecast not to fit.
func diskLines(c *survey.Cell) (lines []string) {
	for _, r := range c.Replicas {
		s := r.Shortfall
		if s == nil {
			continue
		}
		outlook := "it may be full in " + inDays(s.FullInSeconds)
		switch {
		case 0 < s.RetainMinSeconds && s.RetainMinSeconds < s.FitsSeconds:
			outlook = "older history gives way once registered readers have passed it"
		case s.FullInSeconds == 0:
			outlook = "it is full"
		}
		lines = append(lines, fmt.Sprintf("--retain will not fit on %s, which has room for %s of traffic and needs %s more; %s",
			r.Replica, inDays(s.FitsSeconds), humanize.IBytes(uint64(s.Bytes)), outlook))
	}
	return lines
}

// inDays gives a long time in days.
func inDays(seconds int64) string {
	const day = 24 * time.Hour
	d := time.Duration(seconds) * time.Second
	if d < day {
		return d.String()
	}
	return fmt.Sprintf("%.1f days", float64(d)/float64(day))
}
