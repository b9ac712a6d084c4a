package join

import (
	"bytes"
	"crypto/hmac"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"strings"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func FuzzToken(f *testing.F) {
	key := []byte("key")
	signed := []byte(`{"id":"ABCDEFGH2345","prefix":"web","expires":"2030-01-01T00:00:00Z","pins":["a","b"]}`)
	secret := Token{signed: signed, mac: macOf(key, signed)}.Secret()
	for _, seed := range []string{secret, "\uFEFF" + secret + "\r\n", secret[:len(secret)-1], secret + ".", tokenMark + ".", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		token, err := parseToken(text)
		if err != nil {
			if !errors.Is(err, errNotAToken) || err.Error() != errNotAToken.Error() {
				t.Fatalf("the error %q may quote the token", err)
			}
			return
		}
		if again, err := parseToken(token.Secret()); err != nil || !reflect.DeepEqual(again, token) {
			t.Fatalf("%q does not survive printing: %v", text, err)
		}
		if hmac.Equal(token.mac, macOf(key, token.signed)) && !bytes.Equal(token.signed, signed) {
			t.Fatalf("%q passes with other claims", text)
		}
	})
}

func TestATokenIsReadAsEditorsSaveItAndNeverPrinted(t *testing.T) {
	r := newRig(t)
	secret := r.token.Secret()
	r.write("token", "\uFEFF"+secret+"\r\n")
	token := testkit.Must(ReadToken(r.path("token")))
	if token.Secret() != secret {
		t.Error("the token was misread")
	}
	var printed strings.Builder
	fmt.Fprintf(&printed, "%v %+v %#v %s", token, token, token, &token)
	slog.New(slog.NewJSONHandler(&printed, nil)).Info("a token", "token", token)
	r.write("token", secret+" and more")
	for i, err := range []error{
		r.config("h").Check(),
		Config{Signer: r.addr, TokenFile: secret}.Check(),
		Config{Signer: secret}.CheckNames(),
		Config{Signer: "https://" + secret + "@" + r.addr}.CheckNames(),
		Config{Signer: "http://" + r.addr}.CheckNames(),
	} {
		if fmt.Fprintln(&printed, err); err == nil {
			t.Errorf("mistake %d passed", i)
		}
	}
	if strings.Contains(printed.String(), secretPart(token)) {
		t.Errorf("the secret is in: %s", &printed)
	}
}
