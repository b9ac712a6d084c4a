package cli

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/larchpoint/plimsoll/internal/archive/bucket"
	"github.com/larchpoint/plimsoll/internal/biller/billdb/dbconn"
)

// No shell reads a config file, a variable's value or a word in quotes. A path such as ~/bills.db
// would name a directory called "~" under the working directory, and a start from elsewhere would
// begin again with no data. Such a path is refused and not expanded, since an earlier release may
// have put data at the literal path, and expanding it would leave that data behind.

var (
	// unexpanded is a variable as a shell, systemd, Windows or a template writes it.
	unexpanded = regexp.MustCompile(`\$[{(\pL\d_]|\{\{|%\w{2,}%|^%[a-zA-Z]/`)
	// leftOver is quotes or space around a value, as a file of variables can leave them.
	leftOver = regexp.MustCompile(`^["'“‘\s]|["'”’\s]$`)
	// remote is a URL, a path on another machine, or a path with a drive's letter.
	remote = regexp.MustCompile(`^[\w.@+-]+:(\d+/|[/\\~])`)
)

// checkPath refuses what was probably not meant as the name of a local file or directory.
func checkPath(path string) error {
	var fault string
	switch {
	case strings.HasPrefix(path, "~"):
		fault = "begins with ~, which only a shell expands"
	case unexpanded.MatchString(path):
		fault = "has a variable that nothing has expanded"
	case leftOver.MatchString(path):
		fault = "begins or ends with a quote or a space"
	case remote.MatchString(path):
		fault = "is not a path on this machine"
	default:
		return nil
	}
	if _, err := os.Lstat(path); err == nil && (strings.HasPrefix(path, "/") || strings.HasPrefix(path, "./")) {
		return nil
	}
	return fmt.Errorf("%q %s: write the full path. If that is the name of something that exists, begin it with / or ./", path, fault)
}

// pathPlaceholders mark the flags and arguments whose values are paths.
var pathPlaceholders = []string{"DIR", "D", "FILE", "PROGRAM", "WORKLOAD.yaml"}

// checkPaths applies checkPath to every path that a command is given.
func checkPaths(parsed *kong.Context) error {
	values := slices.Clone(parsed.Selected().Positional)
	for _, flag := range parsed.Flags() {
		values = append(values, flag.Value)
	}
	for _, value := range values {
		if err := checkPath(pathIn(value)); err != nil {
			return usagef("%s: %w", value.ShortSummary(), err)
		}
	}
	return nil
}

// pathIn returns the path that a flag or an argument holds, or "".
func pathIn(value *kong.Value) string {
	text, placeholder := fmt.Sprint(value.Target.Interface()), value.Tag.PlaceHolder
	switch {
	case slices.Contains(pathPlaceholders, placeholder):
		return text
	case placeholder == "URL" && strings.HasPrefix(text, "file://"):
		dir, _ := bucket.LocalDir(text) // opening the archive reports a bad escape
		return cmp.Or(dir, strings.TrimPrefix(text, "file://"))
	case placeholder == "URL" && strings.HasPrefix(text, "s3://"):
		return strings.TrimPrefix(text, "s3://")
	case placeholder == "ADDR" && !strings.Contains(text, ":"): // a socket
		return text
	case placeholder == "PATH|URL" && dbconn.IsFile(text) && dbconn.CheckDSN(text) == nil: // anything else may hold a password
		return text
	}
	return ""
}
