package cli

import (
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v4"

	"github.com/larchpoint/plimsoll/internal/format/yamldoc"
)

// checkArgs keeps an unset shell variable from dropping a flag, such as the filter on a tenant. It also refuses
// bytes that are not UTF-8, since the parser would replace them, and so name another tenant, meter or file.
func checkArgs(args []string) error {
	before := "plimsoll"
	for _, arg := range args {
		if name, value, ok := strings.Cut(arg, "="); ok && strings.HasPrefix(name, "--") {
			before, arg = name, value
		}
		if arg == "" {
			return fmt.Errorf("the value after %s is empty: give one, or leave it out", before)
		}
		if !utf8.ValidString(arg) {
			return fmt.Errorf("the value after %s is not UTF-8: check your terminal's encoding", before)
		}
		before = arg
	}
	return nil
}

// variableOf returns the name of a flag's variable.
func variableOf(flag string) string {
	return "PLIMSOLL_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// commandLineOnly reports whether a flag is never taken from a variable or a file, as its tag `typed` asks.
func commandLineOnly(flag *kong.Flag) bool { return flag.Name == "help" || flag.Tag.Has("typed") }

// helpWithVariable is a flag's help, followed by its variable.
func helpWithVariable(value *kong.Value) string {
	if value.Flag == nil || commandLineOnly(value.Flag) {
		return value.Help
	}
	return fmt.Sprintf("%s ($%s).", strings.TrimSuffix(value.Help, "."), variableOf(value.Name))
}

// settings supplies the flags that are not on the command line: from a variable, or else from the
// command's section of the --config file, or else from the top of that file.
type settings struct {
	commands  commandSet
	path      string
	variables map[string]string               // by flag; an empty variable is left out
	keys      map[string]yaml.Node            // at the top of the file, by flag
	sections  map[string]map[string]yaml.Node // by command, and then by flag
	err       error                           // from reading the file; the parser would blame whichever flag it was resolving
	leftOut   []string                        // a sentence for each setting that was taken for another command's
}

// Validate implements kong.Resolver.
func (*settings) Validate(*kong.Application) error { return nil }

// Resolve implements kong.Resolver.
func (s *settings) Resolve(ctx *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	if s.commands == nil {
		s.load(ctx)
	}
	// PLIMSOLL_VERSION is a likely name for a variable of an installer's own.
	if flag.Name == "help" || flag.Name == "version" || ctx.Selected() == nil {
		return nil, nil
	}
	value, err := s.valueOf(ctx, flag)
	if err == nil && value != nil && value != "false" && commandLineOnly(flag) {
		return nil, fmt.Errorf("this is for one run, so it is taken only from the command line: remove it from the config file and from $%s", variableOf(flag.Name))
	}
	return value, err
}

// valueOf returns what a variable or the file gives a flag of the running command, or nil.
func (s *settings) valueOf(ctx *kong.Context, flag *kong.Flag) (any, error) {
	running := commandName(ctx.Selected())
	other := otherService(running, flag.Name)
	if value := os.Getenv(variableOf(running + "-" + flag.Name)); other != "" && value != "" {
		return value, nil
	}
	if applies, err := s.applies(running, flag.Name, s.variables, variableOf(flag.Name)); err != nil || applies {
		return s.variables[flag.Name], err
	}
	for node := ctx.Selected(); node != nil; node = node.Parent {
		if value, ok := s.sections[commandName(node)][flag.Name]; ok {
			return flagValue(flag, value)
		}
	}
	// The top of the file is not for the other service if that has a value of its own.
	_, othersOwn := s.sections[other][flag.Name]
	if value, ok := s.keys[flag.Name]; ok && othersOwn {
		return flagValue(flag, value)
	}
	texts := map[string]string{}
	for name, value := range s.keys {
		texts[name] = value.Value
	}
	where := fmt.Sprintf("line %d of %s", s.keys[flag.Name].Line, s.path)
	if applies, err := s.applies(running, flag.Name, texts, where); err != nil || !applies {
		return nil, err
	}
	return flagValue(flag, s.keys[flag.Name])
}

// applies reports whether a source, which is the variables or the top of the file, sets a flag for the running command.
func (s *settings) applies(running, flag string, source map[string]string, where string) (bool, error) {
	if _, given := source[flag]; !given {
		return false, nil
	}
	switch rival, unclear := s.commands.rivalFor(running, flag, source); {
	case rival == "":
		return true, nil
	case unclear:
		how := "on the command line"
		if otherService(running, flag) == rival {
			how += fmt.Sprintf(", as %s or %s", variableOf(running+"-"+flag), variableOf(rival+"-"+flag))
		}
		return false, fmt.Errorf("%s may be meant for `%s`, to which it means something else: give it %s, "+
			"or in the config file under a line `%s:` or `%[2]s:`", where, rival, how, running)
	default:
		s.leftOut = append(s.leftOut, fmt.Sprintf("%s sets --%s for `%s`, so `%s` leaves it out", where, flag, rival, running))
		return false, nil
	}
}

// flagValue turns a value in the file into what the flag would be given on the command line.
func flagValue(flag *kong.Flag, node yaml.Node) (any, error) {
	items := []string{node.Value} // values stay as typed, so that the host 007 is not the number 7
	if node.Kind != yaml.ScalarNode && node.Decode(&items) != nil || node.ShortTag() == "!!null" || len(items) == 0 || slices.Contains(items, "") {
		return nil, fmt.Errorf("line %d of the config file needs a value or a list of values", node.Line)
	}
	if len(items) > 1 && flag.Target.Kind() != reflect.Slice && flag.Name != "store" {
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

func (s *settings) load(ctx *kong.Context) {
	s.commands, s.variables = commandsOf(ctx.Model), map[string]string{}
	for _, flags := range s.commands {
		for name := range flags {
			if value := os.Getenv(variableOf(name)); value != "" {
				s.variables[name] = value
			}
		}
	}
	flags := ctx.Flags()
	s.path, _ = ctx.FlagValue(flags[slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == "config" })]).(string)
	if s.path == "" {
		s.path = s.variables["config"]
	}
	if s.path == "" {
		return
	}
	if err := s.readFile(); err != nil {
		s.err = fmt.Errorf("--config: %w", err)
	}
}

func (s *settings) readFile() error {
	if err := checkPath(s.path); err != nil {
		return err
	}
	text, err := os.ReadFile(s.path)
	if err != nil {
		return err
	}
	top, err := yamldoc.Only(text)
	if err != nil {
		return fmt.Errorf("%s: %w", s.path, err)
	}
	s.sections = map[string]map[string]yaml.Node{}
	if s.keys, err = s.readKeys(top, ""); err != nil {
		return fmt.Errorf("%s, %w", s.path, err)
	}
	return nil
}

// readKeys reads the section of a command, or with no command the top of the file. A key whose value is
// a mapping begins a section. A key that the section's commands lack is refused.
func (s *settings) readKeys(mapping *yaml.Node, section string) (map[string]yaml.Node, error) {
	keys := map[string]yaml.Node{}
	if mapping == nil {
		return keys, nil
	}
	if mapping.Kind != yaml.MappingNode {
		return nil, fmt.Errorf("line %d: write each setting as `name: value`, with a space after the colon", mapping.Line)
	}
	var values map[string]yaml.Node
	if err := mapping.Decode(&values); err != nil {
		return nil, err
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		name, value := strings.ReplaceAll(key, "_", "-"), values[key]
		line := value.Line
		if value.Kind == yaml.AliasNode {
			value = *value.Alias
		}
		if inner := strings.TrimSpace(section + " " + name); value.Kind == yaml.MappingNode && len(s.commands.under(inner)) > 0 {
			var err error
			if s.sections[inner], err = s.readKeys(&value, inner); err != nil {
				return nil, err
			}
			continue
		}
		if !slices.ContainsFunc(s.commands.under(section), func(command string) bool { return s.commands.has(command, name) }) {
			return nil, fmt.Errorf("line %d: %s flag --%s", line, lacking(section), name)
		}
		if _, twice := keys[name]; twice {
			return nil, fmt.Errorf("line %d: %s is given twice, once as %s", line, name, key)
		}
		keys[name] = value
	}
	return keys, nil
}

func lacking(section string) string {
	if section == "" {
		return "no command has a"
	}
	return "`" + section + "` has no"
}
