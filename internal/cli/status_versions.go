package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

// printVersions counts the replicas that answer, and the connected hosts, by the release that they run.
func printVersions(table io.Writer, cells ...survey.Cell) {
	replicas, hosts := map[string]int{}, map[string]int{}
	for _, c := range cells {
		for _, r := range c.Replicas {
			if r.Role != cell.NoAnswer {
				replicas[r.Version]++
			}
		}
		for version, count := range c.AgentVersions {
			hosts[version] += count
		}
	}
	if len(replicas) > 0 {
		fmt.Fprintf(table, "Versions\treplicas: %s; connected hosts: %s\n", byVersion(replicas), byVersion(hosts))
	}
}

func byVersion(counts map[string]int) string {
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d on %s", counts[version], versionText(version)))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

// versionText is a release as a peer has named it, which it need not do.
func versionText(version string) string { return cmp.Or(harmless(version), "unknown") }

// levelText gives a cell's level, and what keeps it from the highest.
func levelText(c survey.Cell) string {
	if c.Level >= cell.HighestLevel {
		return strconv.Itoa(c.Level)
	}
	var lower []string
	for _, r := range c.Replicas {
		if r.Level < cell.HighestLevel {
			lower = append(lower, "replica "+r.Replica)
		}
	}
	for _, r := range c.Readers {
		if r.Level < cell.HighestLevel {
			lower = append(lower, "reader "+r.Name)
		}
	}
	if len(lower) == 0 {
		return fmt.Sprintf("%d; `plimsoll cell upgrade` raises it to %d", c.Level, cell.HighestLevel)
	}
	return fmt.Sprintf("%d; yet to state level %d: %s", c.Level, cell.HighestLevel, strings.Join(lower, ", "))
}
