package certs

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base32"
	"fmt"
	"math/big"
	"strings"

	"github.com/larchpoint/plimsoll/event"
)

// A joined host's name is a prefix and a suffix. The suffix is a hash of the host's public key, followed by check
// characters. So a name can go to only one key, and a signer needs no record of the names that it has given.
const (
	hashChars   = 20 // 100 bits
	checkChars  = 2  // so that revoking a mistyped name fails, 1,023 times in 1,024
	suffixChars = hashChars + checkChars
	// maxPrefixBytes keeps a name within the 64 bytes of a certificate's common name.
	maxPrefixBytes = 40
)

var nameAlphabet = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

func hashText(data []byte) string {
	sum := sha256.Sum256(data)
	return nameAlphabet.EncodeToString(sum[:])
}

// CheckPrefix refuses a prefix with which no joined host's name can begin.
func CheckPrefix(prefix string) error {
	if len(prefix) > maxPrefixBytes || event.CheckHost(prefix) != nil {
		return fmt.Errorf("a prefix must be 1 to %d letters, digits, '.', '-' or '_', starting with a letter or digit", maxPrefixBytes)
	}
	return nil
}

// JoinedName returns the only name that a key can have under a prefix. A hyphen follows the prefix, unless the
// prefix ends in punctuation.
func JoinedName(prefix string, key crypto.PublicKey) (string, error) {
	der, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return "", err
	}
	if strings.TrimRight(prefix, ".-_") == prefix {
		prefix += "-"
	}
	hash := hashText(der)[:hashChars]
	return prefix + hash + hashText([]byte(hash))[:checkChars], nil
}

// JoinedSerial returns the serial number of every certificate that a joining CA signs for a name, or nil if the name
// is not a joined host's. The number depends only on the host's key. So one entry in a revocation list covers all
// of the host's renewals, and the same key under any other prefix.
func JoinedSerial(name string) *big.Int {
	if len(name) <= suffixChars {
		return nil
	}
	suffix := name[len(name)-suffixChars:]
	if hashText([]byte(suffix[:hashChars]))[:checkChars] != suffix[hashChars:] {
		return nil
	}
	return serialOf("host " + suffix)
}

// TokenSerial returns the serial number under which a revocation list names a join token.
func TokenSerial(id string) *big.Int { return serialOf("token " + id) }

func serialOf(text string) *big.Int {
	sum := sha256.Sum256([]byte(text))
	return new(big.Int).SetBytes(sum[:16])
}
