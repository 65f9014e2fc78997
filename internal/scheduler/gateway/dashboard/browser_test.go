package dashboard_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// patience only turns a hang into a failure.
const patience = time.Minute

// A tab is a page in a real, headless Chromium.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, url string) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.NoSandbox, chromedp.IgnoreCertErrors,
		chromedp.WSURLReadTimeout(patience), chromedp.Flag("host-resolver-rules", "MAP *.example 127.0.0.1"))
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx), "these tests need Chromium, which `make test` installs")
	page := tab{t, ctx}
	page.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return page
}

func (p tab) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, steps...))
}

func evaluate[T any](p tab, script string) T {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](script, chromedp.EvalAwaitPromise))
	require.NoError(p.t, err)
	return value
}

// shows waits until an element is visible, with text that matches pattern.
func (p tab) shows(id, pattern string) {
	p.t.Helper()
	script := fmt.Sprintf(`((e) => e?.checkVisibility() ? e.innerText : "")(document.getElementById(%q))`, id)
	require.EventuallyWithT(p.t, func(c *assert.CollectT) {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](script))
		require.NoError(c, err)
		require.Regexp(c, pattern, text)
	}, patience, 50*time.Millisecond, "#%s", id)
}

func (p tab) submit(id, text string) {
	p.t.Helper()
	evaluate[string](p, fmt.Sprintf(`document.getElementById(%q).value = ""`, id))
	p.do(chromedp.SendKeys("#"+id, text+"\r"))
}

// photograph saves the page, for people to look at after `go test -artifacts`.
func (p tab) photograph(name string) {
	image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	require.NoError(p.t, err)
	require.NoError(p.t, os.WriteFile(filepath.Join(p.t.ArtifactDir(), name+".png"), image, 0o644))
}
