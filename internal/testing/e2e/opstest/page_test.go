package opstest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/larchpoint/plimsoll/cell"
	"github.com/larchpoint/plimsoll/internal/sys/httpapi"
	"github.com/larchpoint/plimsoll/internal/testing/testkit"
)

// page is the status page in a browser in Tokyo.
type page struct {
	*lab
	tab context.Context
}

func needChromium(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		testkit.Lacks(t, "chromium")
	}
	t.Parallel()
}

func (l *lab) open(addr string) *page {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.DisableGPU, chromedp.Env("TZ=Asia/Tokyo"),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, closeBrowser := chromedp.NewExecAllocator(l.ctx, options...)
	l.Cleanup(closeBrowser)
	tab, closeTab := chromedp.NewContext(ctx)
	l.Cleanup(closeTab)
	testkit.Check(l, chromedp.Do(tab, chromedp.EmulateViewport(1200, 800), chromedp.Navigate("http://"+addr+"/")))
	return &page{l, tab}
}

func (p *page) evaluate(expression string) string {
	p.Helper()
	text, err := chromedp.Run(p.tab, chromedp.Evaluate[string]("String("+expression+")"))
	testkit.Check(p, err)
	return text
}

// text is what can be seen of an element, with a space between cells.
func (p *page) text(selector string) string {
	return strings.Join(strings.Fields(p.evaluate(fmt.Sprintf("document.querySelector(%q)?.innerText", selector))), " ")
}

func (p *page) expect(selector, words string) {
	p.Helper()
	p.await(words, func() string { return p.text(selector) })
}

// expectHeadline also checks the tab's title.
func (p *page) expectHeadline(words string) {
	p.Helper()
	p.expect("#verdict", words)
	p.await(words, func() string { return p.evaluate("document.title") })
}

// press uses an element by keyboard.
func (p *page) press(selector string) {
	p.Helper()
	p.evaluate(fmt.Sprintf("document.querySelector(%q).focus()", selector))
	testkit.Check(p, chromedp.Do(p.tab, chromedp.KeyEvent(kb.Enter)))
}

func (p *page) checkNothingIsCutOff() {
	p.Helper()
	if cut := p.evaluate(`[document.documentElement, ...document.querySelectorAll("section")].filter(e => e.scrollWidth > e.clientWidth).map(e => e.id || "the page")`); cut != "" {
		p.Errorf("on a phone, these are cut off: %s", cut)
	}
}

// shoot saves a picture for a person to look at, if OPSTEST_PICTURES names a directory.
func (p *page) shoot(name string) {
	if dir := os.Getenv("OPSTEST_PICTURES"); dir != "" {
		picture := testkit.Must(chromedp.Run(p.tab, chromedp.FullScreenshot(100)))
		testkit.Check(p, os.WriteFile(filepath.Join(dir, name+".png"), picture, 0o644))
	}
}

func (l *lab) leader() (index int) {
	testkit.Eventually(l, "a leader", func() bool {
		for index = range l.addrs {
			if strings.Contains(get(l.addrs[index], "/v1/status"), `"role":"leader"`) {
				return true
			}
		}
		return false
	})
	return index
}

func TestThePageSaysSinceWhenItIsStaleOnceItsReplicaHasDied(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	l.machine("h").boot(l.store)
	l.startBiller()
	own := l.leader()
	p := l.open(l.addrs[own])
	for _, end := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		p.expectHeadline("Keeping up")
		l.replicas[own].signal(end)
		p.expectHeadline("No answer from " + l.addrs[own] + " since 20")
		for _, part := range []string{"watermark", "replicas", "readers", "holders", "hosts", "windows"} {
			p.expect("#"+part+"-part", "Stale since 20")
		}
		if text := p.text("#replicas"); strings.Contains(text, "leader") {
			t.Errorf("the replicas are still: %s", text)
		}
		l.replicas[own].signal(syscall.SIGCONT)
	}
	if line := p.evaluate(`document.getElementById("chart-line").getAttribute("d")`); strings.Count(line, "M") < 2 {
		t.Errorf("the chart has no gap: %s", line)
	}
	p.shoot("stale")

	p.press("#elsewhere a")
	testkit.Eventually(t, "another replica's page", func() bool { // one that is being left cannot be asked
		at, err := chromedp.Run(p.tab, chromedp.Evaluate[string]("location.host"))
		return err == nil && at != l.addrs[own]
	})
	p.expectHeadline("1 of 3 replicas is unreachable")
	p.expect("#replicas", l.addrs[own]+" unreachable")

	// With no witness, the replica cannot know that its disk is not old until it has heard from both others.
	for i, addr := range l.addrs {
		if addr != p.evaluate("location.host") {
			_ = l.replicas[i].end(syscall.SIGKILL)
		}
	}
	testkit.Check(t, os.RemoveAll(l.path(fmt.Sprint("replica", own, ".witness"))))
	l.startReplica(own)
	p.expect("#replicas", l.addrs[own]+" recovering")
	p.expectHeadline("The cell has no leader")
	p.shoot("leaderless")
}

func TestOnePartOfThePageFailsByItself(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	l.machine("h").boot(l.store)
	l.startBiller()
	var broken atomic.Value
	broken.Store("nothing")
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: l.addrs[0]})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/"+broken.Load().(string)) {
			httpapi.Fail(w, cell.Errorf(cell.Unavailable, "<b>out of order</b>"))
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	p := l.open(front.Listener.Addr().String())
	for _, part := range []string{"windows", "hosts", "readers", "replicas", "holders"} {
		p.expectHeadline("Keeping up")
		p.expect("#windows", "sealed")
		broken.Store(part)
		p.expectHeadline("Not up to date: " + part)
		p.expect("#"+part+"-part", "UTC: <b>out of order</b>")
		want := part + "-part"
		if part == "holders" {
			want += " tenants-part" // which the same reply fills
		}
		if stale := p.evaluate(`[...document.querySelectorAll(".stale")].map((e) => e.id).sort().join(" ")`); stale != want {
			t.Errorf("with %s broken, these parts are stale: %s", part, stale)
		}
		broken.Store("nothing")
	}
}

func TestThePageShowsARecoveredCellsHostsAndNoHealth(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 3, name: "test"})
	l.machine("back").boot(l.store)
	gone := l.machine("gone").boot(l.store)
	l.awaitSealed()
	for _, p := range []*process{gone.process, l.replicas[1], l.replicas[2]} {
		_ = p.end(syscall.SIGKILL)
	}
	l.await(`"role":"recovering"`, func() string { return get(l.addrs[0], "/v1/status") })
	l.run("cell", "recover", "--store", l.addrs[0], "--replica", l.addrs[0], "--watermark", time.Now().UTC().Format(time.RFC3339Nano))
	p := l.open(l.addrs[0])
	p.expectHeadline("The cell was recovered")
	p.expect("#holders", "gone/1 unreachable")
	p.expect("#holders", "back/1 unconfirmed")
	p.expect("#legend", "1 unconfirmed")
	p.shoot("recovered")
}

func TestThePageNamesAStoppedBillerAndThenTheFullStore(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test", storeFlags: []string{"--max-bytes", "8MiB"}})
	m := l.machine("h").boot(l.store, "--max-bytes", "32MiB")
	biller, name := l.startBiller()
	p := l.open(l.addrs[0])
	p.expect("#readers", name+" current")
	testkit.Check(t, biller.end(syscall.SIGTERM))
	p.expectHeadline("Reader " + name + " is 1")
	m.flood()
	p.expectHeadline("The store is ")
	p.expect("#also", "by the store's lack of room, with 1 host waiting")
	p.shoot("full")
}

func TestEveryHostAndWindowOfAStallCanBeReachedByKeyboardAndOnAPhone(t *testing.T) {
	needChromium(t)
	l := startLab(t, labOptions{replicas: 1, name: "test"})
	l.embed("up", 2)
	l.awaitSealed()
	closeAll(l.embed("down", 50))
	p := l.open(l.addrs[0])
	p.expectHeadline("by 50 hosts, the furthest down-")

	p.press("#holders button")
	p.expect("#match-count", "1 to 20 of 50 found")
	p.press("#next")
	p.press("#next")
	p.expect("#match-count", "41 to 50 of 50 found")
	p.expect("#matches", "plimsoll host declare-lost down-049")

	p.await("true", func() string { return p.evaluate(`parseInt(document.getElementById("open-count").textContent) > 11`) })
	if open := strings.Count(p.text("#windows"), "open"); open != 10 {
		t.Errorf("%d open windows are listed", open)
	}
	p.press("#older")
	p.expect("#windows", "sealed")

	text := p.text("body")
	times := regexp.MustCompile(`\d\d:\d\d:\d\d( UTC)?`).FindAllStringSubmatch(text, -1)
	for _, found := range times {
		if found[1] == "" {
			t.Errorf("%s has no zone", found[0])
		}
	}
	if len(times) < 10 || !strings.Contains(text, time.Now().UTC().Add(-10*time.Second).Format("2006-01-02 15:")) {
		t.Errorf("the times are not those of UTC: %v", times)
	}
	p.shoot("stall")

	testkit.Check(t, chromedp.Do(p.tab, chromedp.EmulateViewport(360, 740)))
	p.shoot("phone")
	p.checkNothingIsCutOff()
	if label := p.evaluate(`getComputedStyle(document.querySelector("#holders td:nth-child(3)"), "::before").content`); !strings.Contains(label, "Behind") {
		t.Errorf("on a phone, the third column's label is %s", label)
	}
}
