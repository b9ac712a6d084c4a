// Package release names the version of Plimsoll that this program holds.
package release

import (
	"regexp"
	"runtime/debug"
)

const module = "github.com/larchpoint/plimsoll"

// version is set by the linker in a package build.
var version string

// Version is that of the plimsoll command, or of the module if another program imports it.
func Version() string {
	info, ok := debug.ReadBuildInfo()
	if version != "" || !ok {
		return version
	}
	for _, dep := range info.Deps {
		if dep.Path == module {
			return dep.Version
		}
	}
	return info.Main.Version
}

var beforeSixth = regexp.MustCompile(`^v?0\.[1-5]\.`)

// TooOld reports whether a peer's Version is that of a release before 0.6.0, which cannot run beside this one.
// A build from a checkout names no release, and passes.
func TooOld(version string) bool { return beforeSixth.MatchString(version) }
