package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v4"
)

// refuseEmpty keeps an unset shell variable from dropping a flag, such as the filter on a tenant.
func refuseEmpty(args []string) error {
	before := "plimsoll"
	for _, arg := range args {
		if name, value, ok := strings.Cut(arg, "="); ok && strings.HasPrefix(name, "--") {
			before, arg = name, value
		}
		if arg == "" {
			return fmt.Errorf("the value after %s is empty: give one, or leave it out", before)
		}
		before = arg
	}
	return nil
}

// ignoreEmptyVariables makes an empty variable the same as none, whatever the flag's type.
func ignoreEmptyVariables(k *kong.Kong) error {
	return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok && len(flag.Envs) > 0 {
			if value, set := os.LookupEnv(flag.Envs[0]); set && value == "" {
				flag.Tag.Envs = nil
			}
		}
		return next(nil)
	})
}

// configFile supplies flags from --config. A flag wins over a variable, and that over the file.
// One file can serve several commands, but a key that no command has is refused. A flag
// with the tag `typed` is never taken from it, as another command's of that name means something else.
type configFile struct {
	values map[string]yaml.Node // nil until the file is read
	err    error                // from reading it; the parser would blame whichever flag it was resolving
}

// Validate implements kong.Resolver.
func (*configFile) Validate(*kong.Application) error { return nil }

// Resolve implements kong.Resolver.
func (f *configFile) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	if f.values == nil {
		if err := f.load(ctx); err != nil {
			f.err = fmt.Errorf("--config: %w", err)
		}
	}
	node, ok := f.values[flag.Name]
	if !ok || flag.Tag.Has("typed") || slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
		return nil, nil
	}
	items := []string{node.Value} // values stay as typed, so that the host 007 is not the number 7
	if node.Kind != yaml.ScalarNode && node.Decode(&items) != nil || len(items) == 0 || slices.Contains(items, "") {
		return nil, fmt.Errorf("line %d of the config file needs a value or a list of values", node.Line)
	}
	if len(items) > 1 && flag.Target.Kind() != reflect.Slice {
		return nil, fmt.Errorf("line %d of the config file lists %d values, and this flag takes one", node.Line, len(items))
	}
	if flag.IsSlice() && flag.Tag.Sep == -1 {
		list := make([]any, len(items))
		for i, item := range items {
			list[i] = item
		}
		return list, nil
	}
	if flag.Name == "store" && len(items) > 1 && slices.ContainsFunc(items, func(item string) bool { return strings.ContainsAny(item, ", ") }) {
		return nil, fmt.Errorf("line %d of the config file lists %d cells, and this command takes one: give its replicas with --store", node.Line, len(items))
	}
	return strings.Join(items, ","), nil
}

func (f *configFile) load(ctx *kong.Context) error {
	f.values = map[string]yaml.Node{}
	flags := ctx.Flags()
	path, _ := ctx.FlagValue(flags[slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == "config" })]).(string)
	if path == "" {
		return nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	values, err := onlyDocument(text)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	known := map[string]bool{}
	err = kong.Visit(ctx.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, ok := node.(*kong.Flag); ok {
			known[flag.Name] = true
		}
		return next(nil)
	})
	for _, key := range slices.Sorted(maps.Keys(values)) {
		name := strings.ReplaceAll(key, "_", "-")
		if !known[name] {
			return fmt.Errorf("%s, line %d: no command has a flag --%s", path, values[key].Line, name)
		}
		if _, twice := f.values[name]; twice {
			return fmt.Errorf("%s, line %d: %s is given twice, once as %s", path, values[key].Line, name, key)
		}
		f.values[name] = values[key]
	}
	return err
}

// onlyDocument returns the keys of the one YAML document in text that has any.
func onlyDocument(text []byte) (values map[string]yaml.Node, err error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var next map[string]yaml.Node
		switch err := decoder.Decode(&next); {
		case errors.Is(err, io.EOF):
			return values, nil
		case err != nil:
			return nil, err
		case len(next) > 0 && values != nil:
			return nil, errors.New("it has a second YAML document: remove the --- between them")
		case len(next) > 0:
			values = next
		}
	}
}
