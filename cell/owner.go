package cell

import (
	"regexp"
	"strings"
)

// A registered position belongs to one owner, such as a database or an archive. Owners that share a certificate,
// and so a reader's name, each get a position. The first has the plain name, and the others are listed as NAME~OWNER.

const ownerMark = "~"

// OwnedName returns the name under which an owner registers, and unregisters, its own position.
// An owner is up to 64 letters, digits, '.', '-' or '_'.
func OwnedName(name, owner string) string { return name + ownerMark + owner }

// SplitOwner is the inverse of OwnedName. The owner of a plain name is empty.
func SplitOwner(owned string) (name, owner string) {
	name, owner, _ = strings.Cut(owned, ownerMark)
	return name, owner
}

var databaseOwner = regexp.MustCompile(`^db-[0-9a-f]{8}($|\.)`)

// IsDatabaseOwner reports whether an owner has the form that billers use. Only a biller or an operator may register such a position.
func IsDatabaseOwner(owner string) bool { return databaseOwner.MatchString(owner) }
