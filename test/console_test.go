//go:build browser

package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/certs"
)

var screenshots = flag.String("screenshots", "", "save pictures of the console in this directory")

const (
	width  = 1240
	height = 800
)

// A tab is a page in headless Chromium.
type tab struct {
	*world
	*rod.Page
}

// browse fails the test if the page throws, breaks its content policy, or
// loads anything from elsewhere. The browser presents the credential, if one is given.
func (w *world) browse(url, credential string) tab {
	chromium := launcher.New().Bin("chromium").Leakless(false).NoSandbox(os.Geteuid() == 0).UserDataDir(w.TempDir())
	if strings.HasPrefix(url, "https:") {
		// The preference answers the question which certificate to present.
		chromium.Env(append(os.Environ(), "HOME="+w.homeWithCertificates(credential))...).
			Preferences(`{"profile": {"content_settings": {"exceptions": {"auto_select_certificate": {"*,*": {"setting": {"filters": [{}]}}}}}}}`)
	}
	browser := rod.New().ControlURL(chromium.MustLaunch()).WithPanic(func(v any) { w.Fatal(v) }).MustConnect()
	page := browser.MustPage().MustSetViewport(width, height, 1, false)
	ctx, stop := context.WithCancel(w.ctx)
	var listening sync.WaitGroup
	listening.Go(page.Context(ctx).EachEvent(
		func(e *proto.RuntimeExceptionThrown) {
			w.Errorf("the page threw: %s", e.ExceptionDetails.Exception.Description)
		},
		func(e *proto.LogEntryAdded) {
			if e.Entry.Source == proto.LogLogEntrySourceSecurity {
				w.Error(e.Entry.Text)
			}
		},
		func(e *proto.NetworkLoadingFailed) {
			if e.Type != proto.NetworkResourceTypeFetch && !e.Canceled {
				w.Errorf("a file of the page did not load: %s", e.ErrorText)
			}
		},
		func(e *proto.NetworkRequestWillBeSent) {
			if !regexp.MustCompile(`^/(console/.*|tidemark\.v1\.(Admin|Access|Repository|Tenant|Sandbox)Service/(Get|List|Explain)\w+|)$`).MatchString(strings.TrimPrefix(e.Request.URL, url)) {
				w.Errorf("the page asked for %s", e.Request.URL)
			}
		},
	))
	w.Cleanup(func() {
		stop()
		listening.Wait()
		browser.MustClose()
		chromium.Cleanup()
	})
	return tab{w, page.MustNavigate(url)}
}

// homeWithCertificates imports the cluster's authority and a credential, as docs/how-to/security.md tells a user to.
func (w *world) homeWithCertificates(credential string) string {
	home := w.TempDir()
	dir := filepath.Join(home, ".pki/nssdb")
	w.check(os.MkdirAll(dir, 0o700))
	database := "sql:" + dir
	w.run(w.command("certutil", "-d", database, "-N", "--empty-password"), 0)
	w.run(w.command("certutil", "-d", database, "-A", "-t", "C,,", "-n", "authority", "-i", filepath.Join(w.cluster.Authority(), certs.PublicFile)), 0)
	if credential != "" {
		bundle := filepath.Join(home, "me.p12")
		w.run(w.command("openssl", "pkcs12", "-export", "-in", credential, "-out", bundle, "-passout", "pass:test"), 0)
		w.run(w.command("pk12util", "-d", database, "-i", bundle, "-W", "test"), 0)
	}
	return home
}

// text returns what the elements show. It is empty while the page is loading.
func (t tab) text(selector string) string {
	found, err := t.Eval(`s => [...document.querySelectorAll(s)].filter(e => e.checkVisibility()).map(e => e.innerText).join("\n")`, selector)
	if err != nil {
		return ""
	}
	return found.Value.Str()
}

func (t tab) waitFor(selector, pattern string) {
	t.Helper()
	matched := false
	defer func() {
		if !matched {
			t.Logf("the page shows:\n%.3000s", t.text("body"))
		}
	}()
	eventually(t.T, fmt.Sprintf("%s matches %q", selector, pattern), func() bool {
		matched = regexp.MustCompile(pattern).MatchString(t.text(selector))
		return matched
	})
}

func (t tab) photograph(name string) {
	if *screenshots != "" {
		t.MustSetViewport(width, t.MustEval(`() => document.documentElement.offsetHeight`).Int(), 1, false)
		t.check(os.WriteFile(filepath.Join(*screenshots, name+".png"), t.MustScreenshot(), 0o644))
		t.MustSetViewport(width, height, 1, false)
	}
}

func (t tab) search(subject string) {
	t.MustElement("#subject").MustSelectAllText().MustInput(subject).MustType(input.Enter)
}

// churn makes and deletes snapshots until it is stopped.
func (w *world) churn() (stop func()) {
	done := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
			}
			draft, err := w.host.AddLayers(w.ctx, "", sized(64)...)
			if err == nil && i%3 == 0 {
				_, err = draft.Publish(w.ctx, w.namespace(), nil)
			} else if err == nil {
				err = draft.Seal(w.ctx) // bytes that were never stored do not count as reclaimed
			}
			if err != nil || draft.Release(w.ctx) != nil {
				w.Error("the churn failed: ", err)
				return
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(done)
		running.Wait()
	})
	w.Cleanup(stop)
	return stop
}

func (w *world) save(parent string, kib ...int) saved {
	draft := w.add(parent, sized(kib...)...)
	snapshot, err := draft.Publish(w.ctx, w.namespace(), nil)
	w.check(errors.Join(err, draft.Release(w.ctx)))
	return saved{snapshot, draft.Layers()}
}

func TestConsole(t *testing.T) {
	w := enter(t, startWatched(t, 4))
	w.host = w.register("web-04", "boot")
	nodes := w.cluster.Nodes()
	page := w.browse(nodes[0].URL, "")
	page.waitFor("#health", "are well")
	page.waitFor("#live output", `^0 B in 0 layers`)
	page.waitFor("#suspects", "None")

	template := w.save("", 8192, 2048)
	sibling := w.save(template.Head, 512)
	orphan := w.save(template.Head, 3072, 1024)
	app := w.save(template.Head, 256, 128)
	w.save(sibling.Head, 96)
	w.save(sibling.Head, 640)
	w.cli(0, "name", "set", "app:latest", app.Id)
	w.pin(app.Id)
	ask(w, w.sdk.Raw().AddLayers, &api.AddLayersRequest{Token: token(), Holder: w.host.ID(), Parent: app.Head, Layers: []*api.LayerSpec{sized(32)[0].Spec}})
	page.waitFor("#live output", `^15\.59 MiB in 10 layers`) // the open layer's bytes are not stored
	stop := w.churn()
	_, err := w.fallSilent("web-17").Pin(w.ctx, orphan.Id)
	w.check(err)
	w.delete(orphan)
	page.waitFor("#suspects", `web-17\t.*\t1\t4 MiB`)
	page.waitFor("#latency output", `^[\d.]+ m?s promised`)
	page.waitFor("#reclaimed output", `^[1-9]\d[\d.]* MiB`)
	page.waitFor("#shards", `3\t127.0.0.1:\d+\t.*running`)

	page.search("app:latest")
	page.waitFor("#family .own", `(?s)^`+template.layers[0].Id+`.*`+template.Id+`.*`+app.Id+`\s+held by web-04$`)
	page.waitFor("#family .fork", orphan.Head+`\s+disk 1 MiB\s+sealed\s+held by web-17, silent`)
	page.waitFor("#family .fork .fork", `disk 96 KiB`)
	page.waitFor("#family", `disk 32 KiB\s+open\s+held by web-04`)
	page.photograph("console")
	stop()

	const markup = "<b>bold</b>"
	_, err = w.register(markup, "boot").Pin(w.ctx, sibling.Id)
	w.check(err)
	page.MustElement(`a[href="#` + sibling.Head + `"]`).MustClick()
	page.waitFor("#family", `(?s)^Below `+template.Head+`.*held by `+markup)

	ask(w, w.sdk.Raw().FenceHost, &api.FenceHostRequest{Holder: w.holder("web-17").Id})
	w.waitUntilGone(orphan.layers...)
	page.search(orphan.Head)
	page.waitFor("#family", `deleted\s+.*a fence ended hold`)
	page.search("no:such")
	page.waitFor("#family", "no snapshot has that name")

	// A cluster with no credentials has tenants too.
	page.MustElement("#tenants-tab").MustClick()
	page.waitFor("#tenants", w.namespace())
	page.MustElement("#cluster-tab").MustClick()

	nodes[1].Kill()
	page.waitFor("#troubles", "Node "+nodes[1].URL)
	nodes[2].Kill()
	page.waitFor("#shards", "no answer")
	page.waitFor("#live output", "^–")
	nodes[0].Kill()
	page.waitFor(".stale #troubles", "out of date")
	for _, node := range nodes {
		w.check(node.Start())
	}
	page.waitFor("#health", "are well")
}
