package dashboard_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kovarra-orbital/passvpn/internal/dashboard"
)

// browser is one tab of headless Chromium. An exception or a CSP violation fails the test.
type browser struct {
	t   testing.TB
	ctx context.Context
}

func startBrowser(t testing.TB, url string, extraOptions ...chromedp.ExecAllocatorOption) browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1440, 1400), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	// A killed Chromium leaves its socket directory behind. The path of t.TempDir could exceed the limit of a socket address.
	socketDirectory, err := os.MkdirTemp("", "")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(socketDirectory) })
	options = append(options, chromedp.Env("TMPDIR="+socketDirectory))
	ctx, stopProcess := chromedp.NewExecAllocator(context.Background(), append(options, extraOptions...)...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, isFinished := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(isFinished)
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("browser console: %s", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		stopProcess()
		<-isFinished
	})
	tab := browser{t, ctx}
	tab.runActions(chromedp.Navigate(url))
	return tab
}

func startLocalServer(t testing.TB, source dashboard.Source) (url string) {
	server, err := dashboard.StartLocalServer(source, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return server.URL
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, time.Minute)
	defer cancel()
	if err := chromedp.Do(ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func evaluateScript[Result any](b browser, script string) Result {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[Result](script))
	if err != nil {
		b.t.Fatal(err)
	}
	return result
}

func (b browser) getPageText() string { return evaluateScript[string](b, "document.body.textContent") }

func (b browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text))
}

func (b browser) waitForNoText(text string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("!document.body.innerText.includes(%q)", text))
}

func (b browser) waitForCondition(script string) {
	b.t.Helper()
	if _, err := chromedp.Run(b.ctx, chromedp.Poll[bool](script)); err != nil {
		b.t.Fatalf("wait for %s: %v; the page has:\n%s", script, err, b.getPageText())
	}
}

func (b browser) waitForPanelText(title, text string) {
	b.t.Helper()
	b.waitForText(fmt.Sprintf("section[aria-label^=%q]", title), text)
}

func (b browser) expectNoText(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		if page := b.getPageText(); strings.Contains(page, text) {
			b.t.Errorf("the page shows %q:\n%s", text, page)
		}
	}
}

// clickElement waits until the element is the topmost one at its centre, and clicks there in the same task of the page.
// chromedp.Click measures and clicks in two calls, between which a panel that loads can move the element.
func (b browser) clickElement(selector string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf(`(() => {
		const element = document.querySelector(%q);
		element?.scrollIntoView({ block: "nearest", inline: "nearest" });
		const box = element?.getClientRects()[0];
		const topmost = box && document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2);
		if (!topmost || !element.contains(topmost) || element.disabled) return false;
		element.focus();
		topmost.dispatchEvent(new MouseEvent("click", { bubbles: true, cancelable: true }));
		return true;
	})()`, selector))
}

func (b browser) typeText(text string) {
	b.t.Helper()
	b.runActions(chromedp.SendKeys(chromedp.CSS("input"), text))
}
