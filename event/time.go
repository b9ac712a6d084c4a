package event

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
)

// Time is microseconds since 1970, UTC.
type Time int64

const (
	// Unset is the absence of a time. It is below every valid time.
	Unset Time = 0
	// MaxTime is the last microsecond that RFC 3339 can write.
	MaxTime Time = 253402300799999999
)

const timeLayout = "2006-01-02T15:04:05.000000Z"

// TimeOf cuts t to microseconds.
func TimeOf(t time.Time) Time { return Time(t.UnixMicro()) }

var leapSecond = regexp.MustCompile(`(T\d\d:\d\d:)60(\.\d+)?`)

// ParseTime reads RFC 3339 with an offset, which may lack its colon, and cuts it to microseconds. A leap second is the
// microsecond before it.
func ParseTime(text string) (Time, error) {
	usual := text // RFC 3339 allows a lower-case t and z, a space between date and time, and a leap second
	if strings.ContainsAny(usual, "tz ") {
		usual = strings.Replace(strings.ToUpper(usual), " ", "T", 1)
	}
	if strings.Contains(usual, ":60") {
		usual = leapSecond.ReplaceAllString(usual, "${1}59.999999")
	}
	parsed, err := time.Parse(time.RFC3339Nano, usual)
	if err != nil { // strftime writes an offset with no colon
		parsed, err = time.Parse("2006-01-02T15:04:05Z0700", usual)
	}
	if err != nil {
		return Unset, fmt.Errorf("time %.80q is not RFC 3339 with an offset, such as 2027-01-04T10:00:00Z", text)
	}
	t := TimeOf(parsed)
	if !t.Valid() {
		return Unset, fmt.Errorf("time %.80q must be after 1970-01-01T00:00:00Z and before the year 10000", text)
	}
	return t, nil
}

// Valid reports whether an event may have time t.
func (t Time) Valid() bool { return Unset < t && t <= MaxTime }

// Std returns t in UTC.
func (t Time) Std() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Add returns t+d, with d cut to microseconds.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns t-u, limited to the range of a Duration.
func (t Time) Sub(u Time) time.Duration {
	const most = Time(math.MaxInt64 / time.Microsecond)
	if d := t - u; t|u >= 0 && -most <= d && d <= most {
		return time.Duration(d) * time.Microsecond
	}
	return t.Std().Sub(u.Std())
}

// Window returns the start of the window of the given length that holds t.
func (t Time) Window(length time.Duration) Time { return t - t%Time(length.Microseconds()) }

// String is RFC 3339 in UTC with six decimals, so that times sort as text.
func (t Time) String() string { return t.Std().Format(timeLayout) }

// MarshalText writes the form of String.
func (t Time) MarshalText() ([]byte, error) { return t.AppendText(nil) }

// AppendText appends what String returns. It never fails.
func (t Time) AppendText(dst []byte) ([]byte, error) {
	return t.Std().AppendFormat(dst, timeLayout), nil
}

// UnmarshalText reads what ParseTime reads, and Unset as MarshalText writes it.
func (t *Time) UnmarshalText(text []byte) (err error) {
	if string(text) == "1970-01-01T00:00:00.000000Z" {
		*t = Unset
		return nil
	}
	*t, err = ParseTime(string(text))
	return err
}
