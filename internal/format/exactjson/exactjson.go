// Package exactjson writes and reads integers of any size in a form that no JSON reader rounds: a number up to
// ±(2^53 − 1), and a decimal string beyond that.
package exactjson

import (
	"math/big"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// MaxExact is the largest integer that every JSON reader keeps exactly.
const MaxExact = 1<<53 - 1

// AppendInt appends n, and puts quote around it if a JSON reader might round it.
func AppendInt(dst []byte, n int64, quote string) []byte {
	if -MaxExact <= n && n <= MaxExact {
		return strconv.AppendInt(dst, n, 10)
	}
	return append(strconv.AppendInt(append(dst, quote...), n, 10), quote...)
}

// AppendSum appends an integer of any size. Nil counts as 0.
func AppendSum(dst []byte, n *big.Int) []byte {
	switch {
	case n == nil:
		return append(dst, '0')
	case n.IsInt64():
		return AppendInt(dst, n.Int64(), `"`)
	}
	return append(n.Append(append(dst, '"'), 10), '"')
}

// AppendSums appends an object of sums, in order of name.
func AppendSums(dst []byte, sums map[string]*big.Int) []byte {
	return AppendObject(dst, sums, AppendSum)
}

// AppendString appends a JSON string. Bytes that are not UTF-8 become U+FFFD.
func AppendString(dst []byte, text string) []byte {
	dst, _ = jsontext.AppendQuote(dst, text) // the only error reports that replacement
	return dst
}

// AppendObject appends a map as an object, in order of name.
func AppendObject[V any](dst []byte, members map[string]V, appendValue func([]byte, V) []byte) []byte {
	names := make([]string, 0, 8)
	for name := range members {
		names = append(names, name)
	}
	slices.Sort(names)
	dst = append(dst, '{')
	for i, name := range names {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = append(AppendString(dst, name), ':')
		dst = appendValue(dst, members[name])
	}
	return append(dst, '}')
}
