package cell

import (
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// MaxLabelBytes limits the text of a host's Labels.
const MaxLabelBytes = 256

// Labels is what a host says of its machine, for operators and the rescuer. It is KEY=VALUE pairs in the order of their keys,
// with a space between them. In JSON it is an object.
type Labels string

// A key can end the name of a variable, and a value is safe in a shell or a terminal, and as an argument.
var labelPattern = regexp.MustCompile(`^[a-z][a-z0-9_]*=[A-Za-z0-9][A-Za-z0-9_.:/@-]*$`)

// NewLabels takes KEY=VALUE pairs in any order.
func NewLabels(pairs ...string) (Labels, error) {
	labels := Labels(strings.Join(pairs, " "))
	if len(labels) > MaxLabelBytes {
		return "", fmt.Errorf("the labels take %d bytes, and the limit is %d", len(labels), MaxLabelBytes)
	}
	byKey := map[string]string{}
	for _, pair := range pairs {
		key, value, _ := strings.Cut(pair, "=")
		if !labelPattern.MatchString(pair) {
			return "", fmt.Errorf("label %q is not KEY=VALUE: a key has a-z, 0-9 and _, and begins with a letter; "+
				"a value has letters, digits and _.:/@-, and begins with a letter or digit", pair)
		}
		if _, twice := byKey[key]; twice {
			return "", fmt.Errorf("label %q is given twice", key)
		}
		byKey[key] = value
	}
	return labelsOf(byKey), nil
}

func labelsOf(byKey map[string]string) Labels {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		pairs = append(pairs, key+"="+byKey[key])
	}
	return Labels(strings.Join(pairs, " "))
}

// Check refuses labels that NewLabels would.
func (l Labels) Check() error {
	if l == "" {
		return nil
	}
	_, err := NewLabels(strings.Split(string(l), " ")...)
	return err
}

// All yields the keys with their values.
func (l Labels) All() iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for pair := range strings.FieldsSeq(string(l)) {
			if key, value, _ := strings.Cut(pair, "="); !yield(key, value) {
				return
			}
		}
	}
}

// Get returns a key's value, or "".
func (l Labels) Get(key string) string {
	for k, value := range l.All() {
		if k == key {
			return value
		}
	}
	return ""
}

// MarshalJSON implements json.Marshaler.
func (l Labels) MarshalJSON() ([]byte, error) { return json.Marshal(maps.Collect(l.All())) }

// UnmarshalJSON implements json.Unmarshaler.
func (l *Labels) UnmarshalJSON(data []byte) error {
	var byKey map[string]string
	err := json.Unmarshal(data, &byKey)
	*l = labelsOf(byKey)
	return err
}
