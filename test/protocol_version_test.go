package test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

func TestANodeRefusesOtherProtocolsWithOneError(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 1, time.Minute))
	node := w.cluster.Nodes()[0].URL
	served := map[string]bool{
		"": true, strconv.Itoa(api.OldestProtocol): true, strconv.Itoa(api.Protocol + 1): true,
		"two": false, strconv.Itoa(api.OldestProtocol - 1): false, strconv.Itoa(api.Protocol + 2): false,
	}
	methods := map[string]string{api.RepositoryServiceGetTopologyProcedure: "POST", mux.Path: "GET", "/cluster/status": "GET"}
	for stated, wantServed := range served {
		for path, method := range methods {
			req, err := http.NewRequestWithContext(w.ctx, method, node+path, strings.NewReader("{}"))
			w.check(err)
			req.Header.Set("Content-Type", "application/json")
			req.Header.Set(api.ProtocolHeader, stated)
			resp, err := http.DefaultClient.Do(req)
			w.check(err)
			body, err := io.ReadAll(resp.Body)
			w.check(err)
			resp.Body.Close()
			refused := strings.Contains(string(body), "invalid_argument: "+api.ProtocolHeader)
			if refused == wantServed {
				t.Errorf("%s with protocol %q got %s", path, stated, body)
			}
		}
	}

	// A node of protocol 3 states a bare number, and one of protocol 1 states none.
	for _, stated := range []string{"", strconv.Itoa(api.OldestNodeProtocol - 1)} {
		req, err := http.NewRequestWithContext(w.ctx, "GET", node+"/healthz", nil)
		w.check(err)
		req.Header = http.Header{api.ProtocolHeader: {stated}, api.FromHeader: {"http://127.0.0.1:1"}}
		resp, err := http.DefaultClient.Do(req)
		w.check(err)
		resp.Body.Close()
		w.expect(resp.StatusCode == http.StatusServiceUnavailable, "a node of protocol "+stated+" to be served")
	}

	// This proxy makes the SDK look two releases newer. The SDK must pass the refusal on, and not retry.
	target, err := url.Parse(node)
	w.check(err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		if stated := r.In.Header.Get(api.ProtocolHeader); stated != strconv.Itoa(api.Protocol) {
			t.Errorf("the SDK states protocol %q for %s", stated, r.In.URL)
		}
		r.Out.Header.Set(api.ProtocolHeader, strconv.Itoa(api.Protocol+2))
	}})
	defer proxy.Close()
	newer, err := client.New(client.Config{Nodes: []string{proxy.URL}})
	w.check(err)
	_, err = newer.Register(w.ctx, "newer", "first")
	w.expect(api.UnsupportedProtocol.In(err), err)
	w.check(newer.Close(w.ctx))
}
