package mapping

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

// reader takes the value of one YAML node.
type reader func(*yaml.Node) error

func mistake(at *yaml.Node, format string, args ...any) error {
	return fmt.Errorf("line %d: %s", at.Line, fmt.Sprintf(format, args...))
}

func resolved(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

// eachPair visits a YAML mapping in the file's order, and refuses a repeated key.
func eachPair(node *yaml.Node, visit func(key, value *yaml.Node) error) error {
	if node.Kind != yaml.MappingNode && !isNull(node) {
		return mistake(node, "expected keys with values, as in `name: value`")
	}
	lines := make(map[string]int, len(node.Content)/2)
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0]
		if key.Kind != yaml.ScalarNode {
			return mistake(key, "a key must be plain text")
		}
		if first, repeated := lines[key.Value]; repeated {
			return mistake(key, "%q is already given on line %d", key.Value, first)
		}
		lines[key.Value] = key.Line
		if err := visit(key, resolved(pair[1])); err != nil {
			return err
		}
	}
	return nil
}

// readFields gives each value of a YAML mapping to the reader for its key, and refuses other keys.
func readFields(node *yaml.Node, fields map[string]reader) error {
	return eachPair(node, func(key, value *yaml.Node) error {
		read, known := fields[key.Value]
		if !known {
			return mistake(key, "unknown key %q: the keys here are %s", key.Value, strings.Join(slices.Sorted(maps.Keys(fields)), ", "))
		}
		return read(value)
	})
}

func listOf(read reader) reader {
	return func(node *yaml.Node) error {
		if node.Kind != yaml.SequenceNode && !isNull(node) {
			return mistake(node, "expected a list, with `- ` before each item")
		}
		for _, item := range node.Content {
			if err := read(resolved(item)); err != nil {
				return err
			}
		}
		return nil
	}
}

// texts reads one text or a list of texts. A value such as 007 or no stays as it is written.
func texts(into *[]string) reader {
	one := func(node *yaml.Node) error {
		if node.Kind != yaml.ScalarNode || isNull(node) {
			return mistake(node, "expected text, or a list of texts")
		}
		*into = append(*into, node.Value)
		return nil
	}
	return func(node *yaml.Node) error {
		if node.Kind == yaml.SequenceNode || isNull(node) {
			return listOf(one)(node)
		}
		return one(node)
	}
}

func idSet(into map[string]bool) reader {
	return func(node *yaml.Node) error {
		var ids []string
		err := texts(&ids)(node)
		for _, id := range ids {
			into[id] = true
		}
		return err
	}
}

// matching reads a text of a certain form. Its error leaves out the text, which may be a misplaced secret.
func matching(into *string, form *regexp.Regexp, expected string) reader {
	return func(node *yaml.Node) error {
		if isNull(node) || !form.MatchString(node.Value) {
			return mistake(node, "expected %s", expected)
		}
		*into = node.Value
		return nil
	}
}

func whole(into *int, least, most int) reader {
	return func(node *yaml.Node) error {
		n, err := strconv.Atoi(node.Value)
		if err != nil || n < least || n > most {
			return mistake(node, "expected a whole number from %d to %d", least, most)
		}
		*into = n
		return nil
	}
}

// later keeps a node whose meaning depends on other keys.
func later(into **yaml.Node) reader {
	return func(node *yaml.Node) error {
		*into = node
		return nil
	}
}
