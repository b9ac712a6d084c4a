package cli

import (
	"bytes"
	"strings"
	"testing"
)

func TestABadAmendmentIsRefusedBeforeAnythingIsOpened(t *testing.T) {
	const credit, void = "--for 2027-01-05T10:00:00Z --credit ", "--void --sandbox s "
	for flags, words := range map[string]string{
		"":                               "exactly one of",
		credit + "running_us=1 --undo x": "exactly one of",
		"--credit running_us=1":          "needs --for",
		"--undo x --dimension a=b":       "only with --credit",
		"--undo x --time-only":           "only with --void",
		"--undo x --row soon":            "--row must be next or a time",
		"--undo T-1":                     "an --id of its own",
		void + "--from 2027-01-05":       "--void needs",
		void + "--from 2027-01-05 --to 2027-01-05":        "must end after it begins",
		credit + "running_us=-5":                          "above 0",
		credit + "running_us=0":                           "above 0",
		credit + "running_us=1.5":                         "whole number",
		credit + "running_us=1500ns":                      "whole number",
		credit + "values.tokens=5m":                       "whole number",
		credit + "running_us":                             "with = and its value",
		credit + "running_us=1 --credit running_us=2":     "each name once",
		credit + "tokens=5":                               `"tokens" is no amount`,
		credit + "values.=5":                              "no name for an amount",
		credit + "values.gr\xf6\xdfe=5":                   "after --credit is not UTF-8",
		credit + "values.lease_ms=5":                      "lease_ms is not billed",
		credit + "values.vcpu_milli=5":                    "not a meter",
		credit + "values.n=1" + strings.Repeat("0", 40):   "over the limit",
		credit + "values.n=1 --dimension =x":              "needs a name",
		credit + "values.n=1 --dimension a --dimension b": "with = and its value",
	} {
		var errs bytes.Buffer
		args := strings.Fields("adjust --store c=/nowhere --db /nowhere.db --id T-1 --tenant t --reason why " + flags)
		if status := Main(t.Context(), args, nil, &errs, &errs); status != 2 || !strings.Contains(errs.String(), words) {
			t.Errorf("%s exits %d with %q, want %q", flags, status, &errs, words)
		}
	}
}
