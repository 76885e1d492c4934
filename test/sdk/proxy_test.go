package sdk

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A fault is asked about each call that has succeeded, and says whether to lose its
// reply. The node is nil for a call to the agent.
type fault func(node *local.Process, method string) (lose bool)

// Proxies stand between an SDK and the nodes and the agent. A kill at a random
// moment would seldom come between a commit and its reply. With these it always does.
type proxies struct {
	nodes []string // URLs
	agent string   // a socket
	fault atomic.Pointer[fault]

	connections connectionCount // to the nodes' proxies
}

type connectionCount struct {
	mu        sync.Mutex
	now, peak int
}

func (c *connectionCount) observe(_ net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateNew:
		c.now++
		c.peak = max(c.peak, c.now)
	case http.StateClosed:
		c.now--
	}
}

func (c *connectionCount) most() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.peak
}

func (p *proxies) inject(f fault) { p.fault.Store(&f) }

func (p *proxies) heal() { p.fault.Store(nil) }

// loseNext loses the next reply to a method, and returns a function that says whether it has.
func (p *proxies) loseNext(method string) (lost func() bool) {
	var done atomic.Bool
	p.inject(func(_ *local.Process, called string) bool {
		return called == method && done.CompareAndSwap(false, true)
	})
	return done.Load
}

func startProxies(t testing.TB, cluster *local.Cluster, agentSocket string) *proxies {
	p := &proxies{}
	for _, node := range cluster.Nodes() {
		p.nodes = append(p.nodes, p.beforeNode(t, cluster, node))
	}
	p.agent = p.beforeAgent(t, agentSocket)
	return p
}

// beforeNode has the node's own certificate, and shows the node none, so the caller's API key decides.
func (p *proxies) beforeNode(t testing.TB, cluster *local.Cluster, node *local.Process) string {
	credential := []byte(read(t, local.Credential(filepath.Dir(cluster.Path()), certs.Node)))
	certificate, err := tls.X509KeyPair(credential, credential)
	check(t, err)
	authority := x509.NewCertPool()
	authority.AppendCertsFromPEM(credential)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authority}, MaxIdleConnsPerHost: 64}
	mux := http.NewServeMux()
	mux.Handle("POST /", p.forward(t, node, node.URL, transport))
	// The Go SDK would otherwise learn the nodes' own addresses.
	topology := func(context.Context, *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
		return &api.GetTopologyResponse{Nodes: p.nodes, Protocol: api.Protocol}, nil
	}
	const procedure = api.RepositoryServiceGetTopologyProcedure
	mux.Handle("POST "+procedure, connect.NewUnaryHandlerSimple(procedure, topology))
	server := httptest.NewUnstartedServer(mux)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Config.ConnState = p.connections.observe
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

func (p *proxies) beforeAgent(t testing.TB, socket string) string {
	dir, err := os.MkdirTemp("", "proxy") // t.TempDir can be too long for a socket
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	listener, err := net.Listen("unix", filepath.Join(dir, "agent.sock"))
	check(t, err)
	transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}}
	server := &http.Server{Handler: p.forward(t, nil, "http://agent", transport)}
	go func() { _ = server.Serve(listener) }() // it ends with the test
	t.Cleanup(func() { server.Close() })
	return dir
}

// forward hangs up on the caller if the reply is to be lost, or if there is none.
func (p *proxies) forward(t testing.TB, node *local.Process, to string, transport *http.Transport) http.Handler {
	target, err := url.Parse(to)
	check(t, err)
	t.Cleanup(transport.CloseIdleConnections)
	return &httputil.ReverseProxy{
		Transport: transport,
		Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(target) },
		ModifyResponse: func(reply *http.Response) error {
			reply.Header.Del(api.LeaderHeader)
			lose := p.fault.Load()
			if lose != nil && reply.StatusCode == http.StatusOK && (*lose)(node, path.Base(reply.Request.URL.Path)) {
				return io.ErrUnexpectedEOF
			}
			return nil
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
}
