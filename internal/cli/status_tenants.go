package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
)

// printTenants says who waits for each absent host, if any of those has grants.
func (r *statusReport) printTenants(table io.Writer) {
	const maxRows, maxNames = 10, 5
	if !slices.ContainsFunc(r.HeldBy, func(h cell.Holder) bool { return h.Tenants != nil }) {
		return
	}
	fmt.Fprint(table, "\nWAITING FOR\tTENANTS\t\n")
	for _, h := range r.HeldBy[:min(len(r.HeldBy), maxRows)] {
		if h.Tenants == nil && h.Reason != cell.Healthy {
			fmt.Fprintf(table, "%s\tall\t\n", h.Producer)
		}
		if h.Tenants == nil {
			continue
		}
		var names []string
		for _, name := range h.Tenants.Names[:min(len(h.Tenants.Names), maxNames)] {
			names = append(names, strconv.Quote(name)) // so that it cannot drive the terminal
		}
		if more := h.Tenants.Count - len(names); more > 0 {
			names = append(names, fmt.Sprintf("and %d more", more))
		}
		fmt.Fprintf(table, "%s\t%d\t%s\n", h.Producer, h.Tenants.Count, strings.Join(names, ", "))
	}
}
