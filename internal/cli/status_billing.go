package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/survey"
)

// maybeWaiting comes before any advice to restart a reader. A biller that starts while one of its cells is down reports to none.
const maybeWaiting = "if it is running, it may be waiting for another cell or its database: see its log"

// billingTroubles says what shows, without waiting for a window to end, that a cell is not being billed.
// The status page's ofTheBillers has the same rule.
func billingTroubles(r *survey.Cell) (troubles []string) {
	if !r.Serves() {
		return nil
	}
	billers := slices.DeleteFunc(slices.Clone(r.Readers), func(b cell.ReaderStatus) bool { return strings.HasPrefix(b.Name, "archive") })
	if len(billers) == 0 {
		return []string{"no biller is registered: start `plimsoll tally`, or have your own reader register"}
	}
	someRun := slices.ContainsFunc(billers, func(b cell.ReaderStatus) bool { return b.Running })
	for _, b := range billers {
		if !b.Running && (!someRun || b.ClosedThrough > 0 || strings.HasPrefix(b.Name, "tally")) {
			troubles = append(troubles, fmt.Sprintf("reader %s has stopped reporting; %s; otherwise restart it%s", b.Name, maybeWaiting, unlessReplaced(b, billers)))
		}
	}
	return troubles
}

// unlessReplaced qualifies the advice to restart a reader, if another with the same certificate runs.
// A database that is moved or restored under another name leaves its old position behind, and must not be billed from twice.
func unlessReplaced(stopped cell.ReaderStatus, readers []cell.ReaderStatus) string {
	certificate, _ := cell.SplitOwner(stopped.Name)
	for _, other := range readers {
		if name, _ := cell.SplitOwner(other.Name); other.Running && name == certificate {
			return fmt.Sprintf(", unless %s has replaced it, as after a database is moved or restored: then remove the old position with `DELETE /v1/readers/%s`", other.Name, stopped.Name)
		}
	}
	return ""
}

// lossLines describes a cell's latest declared losses.
func lossLines(r *survey.Cell) (lines []string) {
	const maxRows = 10
	for _, loss := range r.Losses[:min(len(r.Losses), maxRows)] {
		lines = append(lines, fmt.Sprintf("%s was declared lost, so windows from %s to %s may lack its events: %q", loss.Producer, loss.From, loss.To, loss.Reason))
	}
	if more := len(r.Losses) - maxRows; more > 0 {
		lines = append(lines, fmt.Sprintf("%d more were declared lost, which --json lists", more))
	}
	return lines
}
