package delivertest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/larchpoint/plimsoll/internal/testing/e2e/uptest"
	"github.com/larchpoint/plimsoll/internal/testing/stripefake"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

const checkout = "../../../../"

// TestTheInvoicePageWorksAsWritten runs the page's commands. Only the port, the data directory and Stripe's address are replaced.
func TestTheInvoicePageWorksAsWritten(t *testing.T) {
	l := newLab(t)
	fake := stripefake.New("h100_hours", "a100_hours")
	fake.AddCustomer(stripefake.Customer{ID: "cus_example", Began: midPeriodAnchor()})
	stripe := httptest.NewServer(fake)
	t.Cleanup(stripe.Close)
	page := string(testkit.Must(os.ReadFile(checkout + "docs/billing/invoice.md")))
	if mapping := testkit.Must(os.ReadFile(checkout + "examples/invoice/stripe.yaml")); !strings.Contains(page, "```yaml\n"+string(mapping)+"```") {
		t.Error("the page does not show the example's mapping")
	}
	port, data := uptest.FreePorts(), l.path("data")
	local := strings.NewReplacer(":7400", fmt.Sprint(":", port), "plimsoll-data", data, "stripe:", "stripe:"+stripe.URL,
		"plimsoll up", fmt.Sprint("exec plimsoll up --dir ", data, " --port ", port))
	var steps []string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(page, -1) {
		steps = append(steps, local.Replace(block[1]))
	}
	if len(steps) != 7 {
		t.Fatalf("the page has %d blocks of commands", len(steps))
	}
	up, report, await, price, dryRun, send, list := steps[0], steps[1], steps[2], steps[3], steps[4], steps[5], steps[6]

	cell := l.startScript(up)
	defer func() { // `up` stops its children before the directory is removed
		_ = cell.cmd.Process.Signal(syscall.SIGINT)
		_ = cell.wait()
	}()
	l.await("The status page", cell.output)
	l.runScript(report + await)
	invoice := l.runScript(price)
	t.Log("\n" + invoice)
	hours := gpuHours(l, data)
	for name, perHour := range map[string]*big.Rat{"h100": big.NewRat(4, 1), "a100": big.NewRat(18, 10)} {
		amount := new(big.Rat).Mul(hours[name], perHour)
		want := fmt.Sprintf("%s GPU-hours %s %s %s", strings.ToUpper(name), hours[name].FloatString(4), perHour.FloatString(2), amount.FloatString(2))
		if !strings.Contains(strings.Join(strings.Fields(invoice), " "), want) {
			t.Errorf("the invoice lacks %q", want)
		}
	}
	digits := regexp.MustCompile(`\d`)
	if !strings.Contains(digits.ReplaceAllString(page, "0"), digits.ReplaceAllString(invoice, "0")) || hours["h100"].Cmp(big.NewRat(512*5, 3600)) < 0 {
		t.Error("the invoice is unlike the page's")
	}
	if printed := l.runScript(dryRun); !strings.Contains(printed, `"event_name":"a100_hours"`) || fake.Counts().Accepted > 0 {
		t.Errorf("the dry run sent %d events, and printed %s", fake.Counts().Accepted, printed)
	}

	site{dir: data}.write("stripe.key", stripefake.Key+"\n")
	courier := l.startScript("exec " + strings.TrimSuffix(send, " &\n"))
	l.runScript(report + await)
	for name, used := range gpuHours(l, data) {
		testkit.Eventually(t, "Stripe's invoice has the hours, rounded down", func() bool {
			short := new(big.Rat).Sub(used, fake.Invoiced("cus_example", name+"_hours"))
			return short.Sign() >= 0 && short.Cmp(big.NewRat(1, 1e6)) < 0
		})
	}
	if listed := l.runScript(list); strings.Count(listed, "\n") != 1 || strings.Contains(courier.output(), stripefake.Key) {
		t.Errorf("the delivery listed %s and logged %s", listed, courier.output())
	}
}

// startScript runs commands in the checkout. `go install` puts programs in the lab's directory, which is first on PATH.
func (l *lab) startScript(commands string) *process {
	return l.start("bash", "-ec", fmt.Sprintf("cd %s; export GOBIN=%q PATH=%[2]q:$PATH\n%s", checkout, l.dir, commands))
}

func (l *lab) runScript(commands string) string {
	l.Helper()
	script := l.startScript(commands)
	testkit.Check(l, script.wait())
	return script.output()
}

// gpuHours adds up, by GPU type, the lines that the page has saved.
func gpuHours(l *lab, data string) map[string]*big.Rat {
	hours := map[string]*big.Rat{"h100": new(big.Rat), "a100": new(big.Rat)}
	for text := range bytes.Lines(testkit.Must(os.ReadFile(data + "/acme.jsonl"))) {
		var line record
		testkit.Check(l, json.Unmarshal(text, &line))
		if sum := hours[line.Dimensions["gpu_type"]]; sum != nil {
			sum.Add(sum, big.NewRat(testkit.Must(line.SizesUS["gpu"].Int64()), 3600e6))
		}
	}
	return hours
}
