package cgroups

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var placeholder = regexp.MustCompile(`\{(\w+)\}`)

// Pattern says where the sandboxes' cgroups are, as in /sys/fs/cgroup/sandboxes/{tenant}/sb-{sandbox}.scope.
type Pattern struct {
	root   string           // the directories before the first placeholder
	levels []*regexp.Regexp // one for each directory after those
}

// UnmarshalText reads a pattern. Where a name can be split in several ways, the earlier placeholder takes the least.
func (p *Pattern) UnmarshalText(text []byte) error {
	path := filepath.Clean(string(text))
	var names []string
	for _, match := range placeholder.FindAllStringSubmatch(path, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	switch {
	case !filepath.IsAbs(path) || !slices.Contains(names, "tenant") || !slices.Contains(names, "sandbox"):
		return fmt.Errorf("%q must be a full path with {tenant} and {sandbox}", text)
	case strings.ContainsAny(placeholder.ReplaceAllString(path, ""), "{}*"):
		return fmt.Errorf("%q has a * or a stray brace: write each part that varies as {NAME}, in letters, digits and underscores", text)
	case len(slices.Compact(slices.Clone(names))) < len(names):
		return fmt.Errorf("%q has a name twice", text)
	}
	cut := strings.LastIndex(path[:strings.Index(path, "{")], "/")
	*p = Pattern{root: filepath.Clean(path[:cut+1])}
	quoted := regexp.MustCompile(`\\\{(\w+)\\\}`)
	for level := range strings.SplitSeq(path[cut+1:], "/") {
		expression, err := regexp.Compile("(?s)^" + quoted.ReplaceAllString(regexp.QuoteMeta(level), "(?P<$1>.+?)") + "$")
		if err != nil {
			return err
		}
		p.levels = append(p.levels, expression)
	}
	return nil
}

// match takes a path under the root. It returns how many directories down that is, and the placeholders' values,
// which are nil if the path does not fit the pattern.
func (p *Pattern) match(path string) (depth int, values map[string]string) {
	names := strings.FieldsFunc(strings.TrimPrefix(path, p.root), func(r rune) bool { return r == '/' })
	if len(names) > len(p.levels) {
		return len(names), nil
	}
	values = map[string]string{}
	for i, name := range names {
		found := p.levels[i].FindStringSubmatch(name)
		if found == nil {
			return len(names), nil
		}
		for k, key := range p.levels[i].SubexpNames()[1:] {
			values[key] = found[k+1]
		}
	}
	return len(names), values
}

// Dimensions returns the names of the placeholders other than the tenant and the sandbox.
func (p *Pattern) Dimensions() (names []string) {
	for _, level := range p.levels {
		names = append(names, level.SubexpNames()[1:]...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "tenant" || name == "sandbox" })
}
