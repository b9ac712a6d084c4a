package billdb

import "github.com/larchpoint/plimsoll/internal/biller/billing/lines"

// The lines of a window's rows are stored apart from the sheets, in numbered pieces. A piece has at most
// LinesPerPart lines. Rows that have no more than that share pieces with others of their sheet, and are never divided. A row
// with more has consecutive pieces to itself. A row's entry on its sheet has its first piece and its
// number of lines, so part n of a row is one read by the primary key. A row with no dimensions has no stored line.
// Package billtext gives the text of a piece.

// LinesPerPart is the most lines in a piece, and so in a part of a row.
const LinesPerPart = lines.PerPart
