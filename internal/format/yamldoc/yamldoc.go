// Package yamldoc reads a YAML file that must be one document.
package yamldoc

import (
	"bytes"
	"errors"
	"io"

	"go.yaml.in/yaml/v4"
)

// Only returns the one document in text that is not empty, or nil if there is none. A decoder
// would stop after the first document, and drop what follows a stray "---" without a word.
func Only(text []byte) (only *yaml.Node, err error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return only, nil
		case err != nil:
			return nil, err
		case len(document.Content) == 0 || document.Content[0].ShortTag() == "!!null":
		case only != nil:
			return nil, errors.New("it has a second YAML document: remove the --- between them")
		default:
			only = document.Content[0]
		}
	}
}
