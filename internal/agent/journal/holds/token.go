package holds

import (
	"encoding/hex"
	"io"

	"github.com/larchpoint/plimsoll/event"
)

// A token is, in hex: what the clock read when the hold was taken (8), a Tag (3) and random bytes (5).
const tokenBytes = 16

// Tag names the clock that gave the time in a token. The zero Tag names a checked clock.
type Tag [3]byte

// NewToken returns the token of a new hold. read is what the clock said.
func NewToken(read event.Time, tag Tag, random io.Reader) (string, error) {
	var raw [tokenBytes]byte
	le.PutUint64(raw[:], uint64(read))
	copy(raw[8:], tag[:])
	if _, err := io.ReadFull(random, raw[8+len(tag):]); err != nil {
		return "", err
	}
	return hex.EncodeToString(raw[:]), nil
}

// TimeOf is what the clock read when a hold was taken, which can be known after the hold has ended. It reports
// false for text that is no token.
func TimeOf(token string) (event.Time, bool) {
	raw, err := hex.DecodeString(token)
	if err != nil || len(raw) != tokenBytes {
		return event.Unset, false
	}
	t := event.Time(le.Uint64(raw))
	return t, t.Valid()
}

// TagOf returns the tag of a token that TimeOf accepts.
func TagOf(token string) Tag {
	raw, _ := hex.DecodeString(token)
	return Tag(raw[8:])
}
