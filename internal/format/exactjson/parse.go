package exactjson

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// ParseSum reads a decimal integer of any size. It returns nil if the text is not such a number.
func ParseSum(text string) *big.Int {
	small, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		large, _ := new(big.Int).SetString(text, 10)
		return large
	}
	// The number and its digits take one allocation, and not the two of big.NewInt.
	joined := new(struct {
		n      big.Int
		digits [1]big.Word
	})
	return joined.n.SetBits(joined.digits[:]).SetInt64(small)
}

// Sum is an integer that package json reads from a JSON number or a decimal string.
type Sum struct{ Int *big.Int }

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (s *Sum) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	token, err := in.ReadToken()
	if err != nil {
		return err
	}
	if s.Int = ParseSum(token.String()); s.Int == nil {
		return fmt.Errorf("the amount %.80s is not a whole number", token.String())
	}
	return nil
}

// Sums is a JSON object whose members are each a Sum. An empty object is read as nil.
type Sums map[string]*big.Int

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (s *Sums) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	if opening, err := in.ReadToken(); err != nil || opening.Kind() != '{' {
		return errors.Join(errors.New("sums by name must be an object"), err)
	}
	for *s = nil; in.PeekKind() != '}'; {
		token, err := in.ReadToken()
		if err != nil {
			return err
		}
		name := token.String()
		var sum Sum
		if err := sum.UnmarshalJSONFrom(in); err != nil {
			return err
		}
		if *s == nil {
			*s = Sums{}
		}
		(*s)[name] = sum.Int
	}
	_, err := in.ReadToken()
	return err
}
