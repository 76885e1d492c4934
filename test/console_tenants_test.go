//go:build browser

package test

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// busySnapshots is more than the console fetches at once.
const busySnapshots = 230

// A tenancy is a cluster with TLS, and the snapshots of some tenants.
type tenancy struct {
	*world
	url             string
	acmes, globexes string // a snapshot of each
}

func TestConsoleForTenants(t *testing.T) {
	cluster := localtest.Start(t, local.Options{Nodes: 3, Shards: 3, Secure: true})
	y := tenancy{world: enter(t, cluster), url: cluster.Nodes()[0].URL}
	y.populate()
	for _, part := range []struct {
		name string
		run  func(tenancy)
	}{
		{"Admin", tenancy.asAdmin},
		{"Stranger", tenancy.asStranger},
		{"APIKey", tenancy.withAPIKey},
		{"Certificate", tenancy.withCertificate},
		{"HostileText", tenancy.withHostileText},
		{"NodesDie", tenancy.whileNodesDie},
	} {
		t.Run(part.name, func(t *testing.T) {
			y.world = enter(t, cluster)
			part.run(y)
		})
	}
}

func (w *world) tryPublish(namespace, parent string, kib int, labels map[string]string) (*api.Snapshot, error) {
	draft, err := w.host.AddLayersIn(w.ctx, namespace, parent, sized(kib)...)
	if err != nil {
		return nil, err
	}
	snapshot, err := draft.Publish(w.ctx, namespace, labels)
	if err != nil {
		return nil, err
	}
	return snapshot, draft.Release(w.ctx)
}

func (y *tenancy) populate() {
	publish := func(namespace, parent string, kib int, name string, labels map[string]string) *api.Snapshot {
		snapshot, err := y.tryPublish(namespace, parent, kib, labels)
		y.check(err)
		if name != "" {
			y.cli(0, "name", "set", name, snapshot.Id)
		}
		return snapshot
	}
	python := publish("templates", "", 8192, "templates/python:3.13", map[string]string{"image": "python"})
	publish("templates", "", 4096, "templates/node:22", map[string]string{"image": "node"})
	for sandbox, name := range []string{"acme/notebook:latest", "acme/crawler:latest"} {
		head := python
		for step := range 3 {
			head = publish("acme", head.Head, 512<<step, "", map[string]string{"sandbox": fmt.Sprint(41 + sandbox), "step": fmt.Sprint(step)})
		}
		y.cli(0, "name", "set", name, head.Id)
		y.acmes = head.Id
	}
	expiring := publish("acme", python.Head, 1024, "", map[string]string{"purpose": "review"})
	_, err := y.sdk.SetExpiry(y.ctx, expiring.Id, 72*time.Hour)
	y.check(err)
	y.globexes = publish("globex", "", 3072, "globex/secret-project:1", map[string]string{"secret": "plans"}).Id

	var busy errgroup.Group
	busy.SetLimit(8)
	for i := range busySnapshots {
		busy.Go(func() error {
			_, err := y.tryPublish("ci", "", 4, map[string]string{"build": fmt.Sprint(i)})
			return err
		})
	}
	y.check(busy.Wait())
	for namespace, quota := range map[string]*api.Quota{
		"acme":   {Bytes: new(int64(20 << 20)), Snapshots: new(int64(100))},
		"ci":     {Snapshots: new(int64(250))},
		"globex": {Bytes: new(int64(3 << 20))},
	} {
		_, err := y.sdk.SetQuota(y.ctx, client.NamespaceScope(namespace), quota)
		y.check(err)
	}
	y.check(y.sdk.SetRetention(y.ctx, "acme", &api.RetentionRule{KeepLast: 10, PerLabel: "sandbox"}))
	y.check(y.sdk.SetRetention(y.ctx, "ci", &api.RetentionRule{OlderThanMs: (7 * 24 * time.Hour).Milliseconds()}))
}

func (t tab) find(text string) {
	t.MustElement("#page input").MustSelectAllText().MustInput(text).MustType(input.Enter)
}

func (t tab) click(selector, text string) {
	t.MustElementR(selector, regexp.QuoteMeta(text)).MustClick()
}

func (t tab) goTo(hash string) { t.MustEval(`hash => { location.hash = hash }`, hash) }

func (t tab) signIn(key string) {
	t.waitFor("#sign-in", "Paste an API key")
	t.MustElement("#key").MustSelectAllText().MustInput(key).MustType(input.Enter)
}

func (t tab) waitForRows(selector string, rows int) {
	t.Helper()
	t.waitFor(selector+" td:first-child", fmt.Sprintf(`^(.+\n){%d}.+$`, rows-1))
}

// wantNowhere looks in the hidden parts of the page too.
func (t tab) wantNowhere(secret string) {
	t.Helper()
	t.expect(!strings.Contains(t.MustHTML(), secret), secret+" on the page")
}

func (y tenancy) asAdmin() {
	page := y.browse(y.url, y.cluster.Admin())
	page.waitFor("#health", "are well")
	page.click("nav a", "Tenants")
	page.waitFor("#tenants", `(?s)templates\s+12 MiB\s+2\s+2 of 10,000\s+0\s+Keeps all\s+acme\s+8 MiB of 20 MiB\s+7 of 100\s+2 of 10,000\s+0\s+Keeps the last 10 for each\s*sandbox`+
		`\s+globex\s+3 MiB of 3 MiB.*ci\s+920 KiB\s+230 of 250.*under 7 d old`)
	page.photograph("console-tenants")
	page.find("glo")
	page.waitForRows("#tenants", 1)

	page.goTo("#/tenant?name=ci")
	page.waitForRows("#snapshots", 200)
	page.click("button", "Show more")
	page.waitForRows("#snapshots", busySnapshots)
	page.find("build=229")
	page.waitForRows("#snapshots", 1)

	page.find("globex/secret-project:1")
	page.waitFor("#snapshot", `(?s)3 MiB.*Published by\s+local.*secret\s*=\s*plans`)
	page.click("a", "Its relatives")
	page.waitFor("#family", "snapshot "+y.globexes)
}

// A node hangs up on a caller with no credential. It must not do so while the page's files are loading.
func (y tenancy) asStranger() {
	page := y.browse(y.url, "")
	for range 30 {
		page.waitFor("#sign-in", "Paste an API key")
		page.wantNowhere("acme")
		page.MustReload()
	}
}

func (y tenancy) withAPIKey() {
	key := y.cli(0, "api-key", "create", "ada", "--write", "acme", "--read", "templ*")
	page := y.browse(y.url, "")
	page.signIn(key[:len(key)-8] + "AAAAAAAA")
	page.waitFor("#refusal", "unauthenticated")
	page.photograph("console-sign-in")
	page.signIn(key)
	page.waitFor("#caller", `ada\s*\(user\)`)
	page.waitFor("#tenants td:first-child", `^templates\nacme$`)
	header := page.text("header")
	y.expect(header != "" && !strings.Contains(header, "Cluster") && page.text("#cluster") == "", "the operator's page")

	page.click("#tenants a", "acme")
	page.waitForRows("#snapshots", 7)
	page.waitFor(".cards", `8 MiB of 20 MiB`)
	page.waitFor("#snapshots", y.acmes+`\t[\d: -]+\t–\t4\t11.5 MiB\s+acme/crawler:latest\s+sandbox\s*=\s*42`)
	page.photograph("console-tenant")
	page.click("#snapshots a", "42")
	page.waitForRows("#snapshots", 3)
	page.find("step=2")
	page.waitFor("#snapshots td:first-child", "^"+y.acmes+"$")
	page.click(".filter", "42")
	page.waitForRows("#snapshots", 2)
	page.find("craw")
	page.waitFor("#snapshots td:first-child", "^"+y.acmes+"$")
	page.click("#snapshots a", y.acmes)
	page.waitForRows("#snapshot", 4)
	page.photograph("console-snapshot")
	page.MustReload()
	page.waitFor("#snapshot", "acme/crawler:latest")

	y.tryToSeeGlobex(page)
	page.click("button", "Sign out")
	page.waitFor("#sign-in", "Paste")
	y.expect(page.MustEval(`() => sessionStorage.length + localStorage.length + document.cookie.length`).Int() == 0, "that the key is kept")

	page.signIn(key)
	page.waitFor("#tenants", "acme")
	y.cli(0, "api-key", "revoke", y.jq(`.[] | select(.name == "ada") | .id`, "api-key", "list"), "--yes")
	page.waitFor("#refusal", "is revoked")
	page.wantNowhere("acme")
}

func (y tenancy) tryToSeeGlobex(page tab) {
	for _, attempt := range []struct{ hash, selector, shows string }{
		{"#/tenant?name=globex", "#snapshots", "permission_denied"},
		{"#/snapshot?id=" + y.globexes, "#snapshot", "permission_denied|not_found"},
		{"#/tenants?prefix=glo", "#tenants", "No tenant's name"},
		{"#/tenant?name=globex&named=s", "#snapshots", "permission_denied"},
		{"#" + y.globexes, "#tenants", "acme"},
	} {
		page.goTo(attempt.hash)
		page.waitFor(attempt.selector, attempt.shows)
		page.wantNowhere("secret")
		page.wantNowhere("3 MiB")
	}
}

func (y tenancy) withCertificate() {
	page := y.browse(y.url, y.issueCredential(y.cluster.Authority(), certs.Order{Role: certs.User, Name: "grace", Namespaces: []string{"acme"}}))
	page.waitFor("#caller", `grace\s*\(user\)`)
	page.waitFor("#tenants td:first-child", `^acme$`)
	page.click("#tenants a", "acme")
	page.waitForRows("#snapshots", 7)
	y.tryToSeeGlobex(page)
}

// A tenant chooses this text, and an admin's browser shows it.
func (y tenancy) withHostileText() {
	const markup = `<img src=x onerror="document.title='owned'">`
	namespace := "\u202e" + markup + "&name=acme#"
	labels := map[string]string{
		markup:      "</a><script>document.title='owned'</script>",
		"__proto__": "javascript:alert(1)",
		"a=b&c":     "line\nbreak\u202ereversed",
		"long":      strings.Repeat("W", 1000),
		"tall":      "Z" + strings.Repeat("\u030d", 200),
	}
	snapshot, err := y.tryPublish(namespace, "", 1, labels)
	y.check(err)
	_, err = y.tryPublish(namespace, "", 1, nil)
	y.check(err)

	page := y.browse(y.url, y.cluster.Admin())
	page.waitFor("#health", "are well")
	harmless := func() {
		y.Helper()
		y.expect(page.MustEval(`() => document.querySelectorAll("main img, main script, a:not([href^='#'])").length`).Int() == 0, "markup")
		y.expect(page.MustEval(`() => document.title`).Str() == "Tidemark", "that a script ran")
		y.expect(page.MustEval(`() => [document.documentElement, ...document.querySelectorAll("section")].every(e => e.scrollWidth <= e.clientWidth)`).Bool(), "a page that is too wide")
		y.expect(!strings.Contains(page.MustHTML(), "\u202e"), "a character that reverses text")
	}
	page.goTo("#/tenants")
	page.waitFor("#tenants", regexp.QuoteMeta(`\u{202e}`+markup))
	harmless()
	page.click("#tenants a", "<img")
	page.waitForRows("#snapshots", 2)
	harmless()
	page.photograph("console-hostile")
	for _, label := range []string{"javascript:", "break", "<script>"} {
		page.click("#snapshots a", label)
		page.waitFor("#snapshots td:first-child", "^"+snapshot.Id+"$")
		harmless()
		page.MustNavigateBack()
		page.waitForRows("#snapshots", 2)
	}
	page.click("#snapshots a", snapshot.Id)
	page.waitFor("#snapshot", regexp.QuoteMeta(`line\u{a}break\u{202e}reversed`))
	harmless()
	page.photograph("console-hostile-snapshot")
	page.goTo("#/snapshot?id=" + url.QueryEscape(markup))
	page.waitFor("#snapshot", "invalid_argument")
	harmless()
}

// The page shows an error in place of usage that it cannot get, and recovers by itself.
func (y tenancy) whileNodesDie() {
	page := y.browse(y.url, "")
	page.signIn(y.cli(0, "api-key", "create", "bob", "--read", "globex"))
	page.waitFor("#tenants", `globex\s+3 MiB`)
	nodes := y.cluster.Nodes()
	nodes[1].Kill()
	_, err := y.sdk.SetQuota(y.ctx, client.NamespaceScope("globex"), &api.Quota{})
	y.check(err)
	page.waitFor("#tenants", `globex\s+3 MiB\s+1`)
	nodes[0].Kill()
	page.waitFor("#tenants .bad", ".")
	y.start(nodes[0])
	y.start(nodes[1])
	page.waitFor("#tenants", `globex\s+3 MiB`)
}
