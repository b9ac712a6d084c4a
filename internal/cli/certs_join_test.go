package cli

import (
	"strings"
	"testing"
)

func TestNoErrorPrintsAJoinTokenThatWasTypedInTheWrongPlace(t *testing.T) {
	dir := t.TempDir()
	command := func(args ...string) (status int, printed, errs string) {
		var out, errOut strings.Builder
		status = Main(t.Context(), args, strings.NewReader(""), &out, &errOut)
		return status, out.String(), errOut.String()
	}
	command("certs", "ca", "--ca-dir", dir)
	status, line, errs := command("certs", "token", "--ca-dir", dir, "--prefix", "web")
	if status != 0 {
		t.Fatal(errs)
	}
	token := strings.TrimSpace(line)
	for i, args := range [][]string{
		{"certs", "revoke-token", "--ca-dir", dir, token},
		{"certs", "revoke-token", "--ca-dir", dir, "--id", token},
		{"certs", "revoke-token", "--ca-dir", dir, "--file", token},
		{"agent", "--check-config", "--dir", dir, "--store", "test=localhost:1", "--join", token},
		{"agent", "--check-config", "--dir", dir, "--store", "test=localhost:1", "--join", "localhost:2", "--join-token-file", line},
	} {
		if status, _, errs := command(args...); status == 0 || strings.Contains(errs, token[len(token)-20:]) {
			t.Errorf("mistake %d exits %d with: %s", i, status, errs)
		}
	}
}
