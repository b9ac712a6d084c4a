package cli

import (
	"fmt"
	"strings"

	"github.com/alecthomas/kong"
)

// retireMode is the value of --retire-on-exit: a boolean, or "force".
type retireMode string

const (
	stay           retireMode = ""
	retireWhenIdle retireMode = "true"
	retireByForce  retireMode = "force"
)

// IsBool lets the flag stand with no value.
func (retireMode) IsBool() bool { return true }

// Decode implements kong.MapperValue.
func (m *retireMode) Decode(ctx *kong.DecodeContext) error {
	if ctx.Scan.Peek().Type != kong.FlagValueToken {
		*m = retireWhenIdle
		return nil
	}
	switch value := fmt.Sprint(ctx.Scan.Pop().Value); strings.ToLower(value) {
	case "true", "1", "yes":
		*m = retireWhenIdle
	case "false", "0", "no":
		*m = stay
	case "force":
		*m = retireByForce
	default:
		return fmt.Errorf("must be true, false or force, not %q", value)
	}
	return nil
}
