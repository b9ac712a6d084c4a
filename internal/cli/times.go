package cli

import (
	"fmt"
	"math"
	"reflect"
	"regexp"
	"time"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/event"
)

var (
	durationMapper = textMapper("duration", func(_, text string) (time.Duration, error) { return parseDuration(text) })
	timeMapper     = textMapper("time", parseTime)

	withDays = regexp.MustCompile(`^(\d+(?:\.\d+)?)d(\d.*)?$`)
)

// textMapper has every flag of type T read by parse.
func textMapper[T any](what string, parse func(flag, text string) (T, error)) kong.Option {
	return kong.TypeMapper(reflect.TypeFor[T](), kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto(what, &text); err != nil {
			return err
		}
		value, err := parse(ctx.Value.Name, text)
		target.Set(reflect.ValueOf(value))
		return err
	}))
}

// parseDuration reads what time.ParseDuration does, after any days of 24 hours.
func parseDuration(text string) (time.Duration, error) {
	hoursForDays, rest := "0", text
	if parts := withDays.FindStringSubmatch(text); parts != nil {
		hoursForDays, rest = parts[1]+"h", "0s"+parts[2]
	}
	perHour, daysErr := time.ParseDuration(hoursForDays)
	d, err := time.ParseDuration(rest)
	if daysErr != nil || err != nil || perHour > (math.MaxInt64-max(d, 0))/24 {
		return 0, fmt.Errorf("expected a duration under 292 years, such as 250ms, 90m or 35d, but got %q", text)
	}
	return 24*perHour + d, nil
}

// parseTime takes a date for the end of a range, as its midnight in UTC. Any other time must be exact.
func parseTime(flag, text string) (t event.Time, err error) {
	if len(text) == len(time.DateOnly) && (flag == "from" || flag == "to") {
		if _, err := time.Parse(time.DateOnly, text); err == nil {
			text += "T00:00:00Z"
		}
	}
	err = t.UnmarshalText([]byte(text))
	return t, err
}
