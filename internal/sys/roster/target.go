package roster

import (
	"net/url"
	"strings"
)

// Target is the cell that a client means, as one --store gives it.
type Target struct {
	Name  string // empty for whichever cell most of Addrs belong to
	Addrs []string
}

// nameEscapes keeps a name's own characters apart from those that --store gives a meaning.
var nameEscapes = strings.NewReplacer("%", "%25", "=", "%3D", ";", "%3B")

// String returns the form that --store takes.
func (t Target) String() string {
	if t.Name == "" {
		return strings.Join(t.Addrs, ",")
	}
	return nameEscapes.Replace(t.Name) + "=" + strings.Join(t.Addrs, ",")
}

// CutName splits NAME=ADDRS. The name is empty if there is none.
func CutName(text string) (name, addrs string) {
	name, addrs, named := strings.Cut(text, "=")
	if !named {
		return "", text
	}
	if unescaped, err := url.PathUnescape(name); err == nil {
		name = unescaped
	}
	return name, addrs
}
