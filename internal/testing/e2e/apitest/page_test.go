package apitest

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

func TestTheStatusPageShowsAStallAndItsEnd(t *testing.T) {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		testkit.Lacks(t, "chromium")
	}
	store := startCell(t)
	spare, stopSpare := serve(t, "store", "--witness-dir", t.TempDir())
	run(t, "cell", "add", "--store", "test="+store, "--replica", spare)
	startAgent(t, store, "steady")
	background(t, "tally", "--store", "test="+store, "--db", t.TempDir()+"/bills.db")
	_, stop := startAgent(t, store, "doomed")
	_, stopOther := startAgent(t, store, "other")

	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(chromium), chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	ctx, closeBrowser := chromedp.NewExecAllocator(ctx, options...)
	defer closeBrowser()
	ctx, closeTab := chromedp.NewContext(ctx)
	defer closeTab()
	evaluate := func(expression string) string {
		t.Helper()
		text, err := chromedp.Run(ctx, chromedp.Evaluate[string](expression))
		testkit.Check(t, err)
		return text
	}
	expect := func(id, want string) {
		t.Helper()
		for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
			got := evaluate("document.getElementById(" + strconv.Quote(id) + ").textContent")
			if strings.Contains(got, want) {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("#%s has %q, want %q", id, got, want)
			}
		}
	}

	page := "http://" + strings.Split(store, ",")[1] + "/"
	testkit.Check(t, chromedp.Do(ctx, chromedp.Navigate(page)))
	expect("legend", "3 healthy")
	expect("replicas", "leader")
	stop()
	expect("verdict", "doomed/1: unreachable")
	stopOther()
	expect("holders", "doomed/1 and 1 moreunreachable")
	expect("holders", "plimsoll host declare-lost doomed")
	testkit.Check(t, chromedp.Do(ctx, chromedp.SendKeys(chromedp.CSS("#filter"), "DOOM")))
	expect("matches", "doomed/1unreachable")
	for _, host := range []string{"doomed", "other"} {
		expect("verdict", host+"/1: unreachable")
		run(t, "host", "declare-lost", host, "--epoch", "1", "--reason", "fire", "--yes", "--store", "test="+store)
	}
	expect("verdict", "Keeping up")
	expect("legend", "2 lost")
	expect("windows", "sealed")
	expect("replicas", spare+"follower")
	stopSpare()
	expect("replicas", spare+"unreachable")

	for _, url := range strings.Fields(evaluate(`performance.getEntriesByType("resource").map(r => r.name).join(" ")`)) {
		if !strings.HasPrefix(url, page) {
			t.Errorf("the page fetched %s", url)
		}
	}
}
