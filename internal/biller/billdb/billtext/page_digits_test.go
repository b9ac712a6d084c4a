package billtext

import (
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func TestDigitsAreThoseOfTheirTextInHex(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var w digitWriter
	for range 2000 {
		var want string
		for range 1 + r.IntN(40) {
			n, letter := r.Uint64()>>r.IntN(65), "abcd"[r.IntN(4)]
			if r.IntN(4) == 0 {
				n = []uint64{1e4, 1e8, 1e12, 1e16}[r.IntN(4)] - r.Uint64N(2)
			}
			text := strconv.FormatUint(n, 10)
			switch r.IntN(4) {
			case 0:
				w.add(noLetter, n)
			case 1:
				text = string(letter) + text
				w.addText(text)
			default:
				text = string(letter) + text
				w.add(letter, n)
			}
			want += text
		}
		if want += filling[:len(want)%2]; hex.EncodeToString(w.end(nil)) != want {
			t.Fatalf("the digits are not %s", want)
		}
	}
}

func TestAWordIsQuotedAsPackageJSONQuotesIt(t *testing.T) {
	for c := range rune(0x2100) {
		text := `"a\` + string(c) + `b"`
		if want, _ := jsontext.AppendQuote([]byte("x"), text); string(appendQuoted([]byte("x"), text)) != string(want) {
			t.Errorf("%q is not quoted as %s", text, want)
		}
	}
}
