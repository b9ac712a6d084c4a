package delivertest

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const (
	signingKey = "dGhlIHNlY3JldCBvZiB0aGVzZSB0ZXN0cyBhbG9uZSE="
	urlToken   = "token-in-the-url"
)

// webhookReceiver verifies each request with the Standard Webhooks library, and appends its body to a file.
// It answers 422 to a request that contains the text of the site's file "refuse".
type webhookReceiver struct{}

func (webhookReceiver) serve(s site) error {
	verifier := testkit.Must(standardwebhooks.NewWebhook("whsec_" + signingKey))
	log := testkit.Must(os.OpenFile(filepath.Join(s.dir, "requests"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))
	testkit.OK(log.Truncate(int64(len(wholeRequests(s)))))
	return http.ListenAndServe(s.addr, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		refuse, _ := os.ReadFile(filepath.Join(s.dir, "refuse")) // usually there is none
		switch {
		case err != nil || verifier.Verify(body, r.Header) != nil:
			w.WriteHeader(http.StatusUnauthorized)
		case len(refuse) > 0 && bytes.Contains(body, refuse):
			http.Error(w, "no such customer", http.StatusUnprocessableEntity)
		default:
			testkit.Must(log.Write(append(body, '\n')))
		}
	}))
}

// wholeRequests returns the file of requests, without a last line that is unfinished.
func wholeRequests(s site) []byte {
	text, _ := os.ReadFile(filepath.Join(s.dir, "requests")) // a missing file has none
	return text[:bytes.LastIndexByte(text, '\n')+1]
}

func (webhookReceiver) flags(_ *lab, s site) []string {
	return []string{"--to", "http://" + s.addr + "/bills?token=" + urlToken, "--secret-file", s.write("secret", "whsec_"+signingKey+"\n")}
}

func (webhookReceiver) check(l *lab, s site, want *billed) error {
	var events []json.RawMessage
	for body := range bytes.Lines(wholeRequests(s)) {
		var batch []json.RawMessage
		testkit.Check(l, json.Unmarshal(body, &batch))
		events = append(events, batch...)
	}
	ledger := l.newLedger()
	if err := ledger.read(events, want.windows); err != nil {
		return err
	}
	ledger.mustEqual(want)
	return nil
}
