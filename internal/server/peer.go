package server

import (
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
)

// A peer is another node's services.
type peer struct {
	api.RepositoryServiceClient
	api.AdminServiceClient
	api.PeerServiceClient
}

func (r *Router) peer(url string) *peer {
	known, ok := r.peers.Load(url)
	if !ok {
		plain := connect.WithAcceptCompression("gzip", nil, nil)
		known, _ = r.peers.LoadOrStore(url, &peer{
			api.NewRepositoryServiceClient(r.client, url, plain),
			api.NewAdminServiceClient(r.client, url, plain),
			api.NewPeerServiceClient(r.client, url, plain),
		})
	}
	return known.(*peer)
}

func newPeerClient(self string) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: signed{self, &http.Transport{
		Protocols:          &protocols,
		DialContext:        (&net.Dialer{Timeout: time.Second}).DialContext,
		DisableCompression: true,
		// Pings find a connection that a partition has left dead.
		HTTP2: &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second},
	}}}
}

// signed says on each request which node sends it.
type signed struct {
	self string
	next http.RoundTripper
}

func (s signed) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set(fromHeader, s.self)
	return s.next.RoundTrip(req)
}
