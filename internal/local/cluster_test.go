package local_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestTheLifeOfAProcess(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	c, err := local.Start(ctx, local.Options{Binary: localtest.Binary(t), Dir: t.TempDir(), StoresOnly: true})
	must(t, err)
	defer c.Close()
	p := c.Stores()[0]

	p.Freeze()
	time.Sleep(100 * time.Millisecond) // for the signal to reach every thread
	brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	if p.Ready(brief) == nil || !p.Running() {
		t.Error("a frozen process must exist and not answer")
	}
	p.Thaw()
	must(t, p.Ready(ctx))

	for _, end := range []func(){p.Kill, p.Stop, func() { p.Freeze(); p.Stop() }} {
		pid := p.PID()
		end()
		if p.Running() || syscall.Kill(pid, 0) == nil {
			t.Fatal("the process is still there")
		}
		must(t, p.Start(), p.Ready(ctx))
	}
	must(t, p.Crashes()...)

	must(t, syscall.Kill(p.PID(), syscall.SIGKILL))
	<-p.Done()
	if len(p.Crashes()) != 1 {
		t.Errorf("got %v, want one crash", p.Crashes())
	}
}

func TestStartSaysWhyANodeEnded(t *testing.T) {
	t.Parallel()
	_, err := local.Start(t.Context(), local.Options{
		Binary: localtest.Binary(t), Dir: t.TempDir(), Nodes: 1,
		Configure: func(_ int, c *config.Node) { c.Replicas = 2 },
	})
	if err == nil || !strings.Contains(err.Error(), "replicas: use 1, 3 or 5") {
		t.Errorf("got %v, want the node's own complaint", err)
	}
}

func TestANodeJoinsBehindAProxy(t *testing.T) {
	t.Parallel()
	var fronts []string
	c := localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Front: func(_, listen string) (string, error) {
		proxy := httptest.NewUnstartedServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen}))
		proxy.Config.Protocols = new(http.Protocols)
		proxy.Config.Protocols.SetHTTP1(true)
		proxy.Config.Protocols.SetUnencryptedHTTP2(true) // which nodes speak to each other
		proxy.Start()
		t.Cleanup(proxy.Close)
		fronts = append(fronts, proxy.URL)
		return proxy.URL, nil
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	added, err := c.AddNode()
	must(t, err)
	must(t, added.Ready(ctx))

	settings, err := config.Load(added.Config)
	must(t, err)
	if got := slices.Concat([]string{settings.Stores[0].URL}, settings.Founders, []string{settings.URL}); !slices.Equal(got, fronts) {
		t.Errorf("the node knows the store, the founders and itself as %v, want %v", got, fronts)
	}
	file, err := clusterfile.Load(c.Path())
	must(t, err)
	if !slices.Equal(file.URLs(), fronts[1:]) || file.Nodes[1].PID != added.PID() {
		t.Errorf("%s lists %+v", clusterfile.Name, file.Nodes)
	}
	must(t, c.Close()) // before the proxies, which wait for open requests
}
