package testkit

import "regexp"

var note = regexp.MustCompile(`(?m)^plimsoll: .*\n`)

// WithoutNotes returns the joined output of a command that has succeeded, less the notes that it wrote to standard error.
func WithoutNotes(output string) string { return note.ReplaceAllString(output, "") }
