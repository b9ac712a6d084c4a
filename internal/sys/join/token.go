package join

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/larchpoint/plimsoll/internal/sys/certs"
	"github.com/larchpoint/plimsoll/internal/sys/link"
)

const (
	// tokenMark begins every token. The claims follow as JSON, then a dot and their HMAC, both in base64.
	tokenMark     = "plimsoll-join-1."
	maxTokenBytes = 16 << 10
	idChars       = 12
)

var (
	tokenEncoding = base64.RawURLEncoding.Strict()
	tokenID       = regexp.MustCompile(fmt.Sprintf(`^[A-Z2-7]{%d}$`, idChars))
	// tokenInText matches a token, or its start. The claims begin with "ey", which is JSON's opening in base64.
	tokenInText = regexp.MustCompile(regexp.QuoteMeta(tokenMark) + `ey[\w.-]*`)

	// errNotAToken says no more, because any detail could show a part of a token.
	errNotAToken = errors.New("it is not a whole join token, as `plimsoll certs token` prints one")
)

// Claims is the part of a token that is no secret.
type Claims struct {
	ID      string    `json:"id"`     // names the token in logs, and to revoke it
	Prefix  string    `json:"prefix"` // of the names that the token gives
	Expires time.Time `json:"expires"`
	Pins    []string  `json:"pins"` // the pinOf each CA that a host may trust
}

// Token lets any number of hosts join. Printing or logging a Token does not show the secret.
type Token struct {
	Claims
	signed []byte // the claims, as they were authenticated
	mac    []byte
}

// Format implements fmt.Formatter, so that no verb prints the secret.
func (t Token) Format(out fmt.State, _ rune) { fmt.Fprint(out, "token ", t.ID) }

// Secret returns the token as the text that a host needs.
func (t Token) Secret() string {
	return tokenMark + tokenEncoding.EncodeToString(t.signed) + "." + tokenEncoding.EncodeToString(t.mac)
}

// NewToken makes a token with the joining CA in dir, and pins every CA that dir trusts.
func NewToken(dir, prefix string, expires time.Time) (Token, error) {
	if err := certs.CheckPrefix(prefix); err != nil {
		return Token{}, err
	}
	ca, err := certs.LoadJoiningCA(dir)
	if err != nil {
		return Token{}, err
	}
	key, err := ca.TokenKey()
	if err != nil {
		return Token{}, err
	}
	roots, err := link.ReadRoots(dir)
	if err != nil {
		return Token{}, err
	}
	claims := Claims{ID: rand.Text()[:idChars], Prefix: prefix, Expires: expires.UTC().Truncate(time.Second), Pins: pinsOf(roots)}
	signed, err := json.Marshal(claims)
	return Token{claims, signed, macOf(key, signed)}, err
}

func macOf(key, signed []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(signed)
	return mac.Sum(nil)
}

func pinOf(ca *x509.Certificate) string {
	sum := sha256.Sum256(ca.Raw)
	return tokenEncoding.EncodeToString(sum[:])
}

func pinsOf(roots []*x509.Certificate) (pins []string) {
	for _, root := range roots {
		pins = append(pins, pinOf(root))
	}
	return pins
}

// IsTokenID reports whether text has the form of a token's id.
func IsTokenID(text string) bool { return tokenID.MatchString(text) }

// parseToken does not authenticate the token. Only a signer can do that.
func parseToken(text string) (token Token, err error) {
	body, marked := strings.CutPrefix(strings.Trim(text, "\uFEFF \t\r\n"), tokenMark)
	if !marked || len(text) > maxTokenBytes {
		return Token{}, errNotAToken
	}
	claims, mac, _ := strings.Cut(body, ".")
	if token.mac, err = tokenEncoding.DecodeString(mac); err != nil || len(token.mac) != sha256.Size {
		return Token{}, errNotAToken
	}
	if token.signed, err = tokenEncoding.DecodeString(claims); err != nil {
		return Token{}, errNotAToken
	}
	if json.Unmarshal(token.signed, &token.Claims) != nil || !IsTokenID(token.ID) || certs.CheckPrefix(token.Prefix) != nil {
		return Token{}, errNotAToken
	}
	return token, nil
}

// Redact hides the tokens in a message that may quote what a user typed.
func Redact(message string) string {
	return tokenInText.ReplaceAllLiteralString(message, "[a join token]")
}

// CheckTokenPath refuses a token that was given in place of its file's name, which an error would then print.
func CheckTokenPath(path string) error {
	if tokenInText.MatchString(path) {
		return errors.New("give the name of a file that holds the join token, and not the token itself")
	}
	return nil
}

// ReadToken reads a token from a file.
func ReadToken(path string) (Token, error) {
	if err := CheckTokenPath(path); err != nil {
		return Token{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return Token{}, fmt.Errorf("the join token: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxTokenBytes+1))
	if err != nil {
		return Token{}, fmt.Errorf("the join token: %w", err)
	}
	token, err := parseToken(string(text))
	if err != nil {
		return Token{}, fmt.Errorf("%s: %w", path, err)
	}
	return token, nil
}
