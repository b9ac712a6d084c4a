package httpapi

import (
	"net/url"
	"strconv"

	"github.com/larchpoint/plimsoll/cell"
)

// LevelParam is the parameter in which a reader states the highest level that it understands.
const LevelParam = "level"

// StatedLevel returns the level that a request states, which is cell.FirstLevel if it states none.
func StatedLevel(query url.Values) (int, error) {
	if !query.Has(LevelParam) {
		return cell.FirstLevel, nil
	}
	level, err := strconv.ParseUint(query.Get(LevelParam), 10, 16)
	if err != nil || level < cell.FirstLevel {
		return 0, cell.Errorf(cell.Invalid, "level %.80q must be a whole number from %d; this release has levels up to %d", query.Get(LevelParam), cell.FirstLevel, cell.HighestLevel)
	}
	return int(level), nil
}
