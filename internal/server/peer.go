package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/gather"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/server/auth"
	"github.com/tidemark/tidemark/internal/transport/door"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/internal/transport/socket"
)

const handshakeTimeout = 3 * time.Second

// A peer is another node's services.
type peer struct {
	*mux.Client
	names     sharedReads[string, api.GetNameResponse]
	presences gather.Batcher[*presence]
}

func (r *Router) peer(url string) *peer {
	known, ok := r.peers.Load(url)
	if !ok {
		p := &peer{Client: mux.NewClient(url, r.client)}
		p.presences.Run, p.presences.Every = p.relayPresences, presenceSpacing(r.config.Hosts.SuspectAfter)
		known, _ = r.peers.LoadOrStore(url, p)
	}
	return known.(*peer)
}

// OtherNodes returns a client of each node but this one, for the guard.
func (r *Router) OtherNodes() ([]auth.Peer, error) {
	nodes := r.engine.Nodes()
	if len(nodes) == 0 {
		return nil, errors.New("this node does not yet know which nodes there are")
	}
	var others []auth.Peer
	for _, url := range nodes {
		if url != r.config.URL {
			others = append(others, api.NewAccessServiceClient(r.client, url))
		}
	}
	return others, nil
}

// A peerClient says on each request which node sends it. Plain calls share an
// HTTP/2 connection, whose pings notice when a partition has left it dead.
type peerClient struct {
	self           string
	calls, upgrade http.Client
}

func newPeerClient(self string, own *certs.Credential) *peerClient {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	dial := socket.Dialer(time.Second).DialContext
	return &peerClient{
		self: self,
		upgrade: http.Client{Transport: socket.Verifying(&http.Transport{
			DialContext: dial, TLSClientConfig: own.ClientTLS(), TLSHandshakeTimeout: handshakeTimeout, DisableKeepAlives: true,
		})},
		calls: http.Client{Transport: socket.Verifying(&http.Transport{
			Protocols: &protocols, DialContext: dial, DisableCompression: true,
			TLSClientConfig: own.ClientTLS(), TLSHandshakeTimeout: handshakeTimeout,
			HTTP2: &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second},
			// Without this, every node would ping every other each second, for ever.
			IdleConnTimeout: 20 * time.Second,
		})},
	}
}

func (p *peerClient) Do(req *http.Request) (*http.Response, error) {
	api.StateNodeProtocol(req.Header, p.self)
	if req.URL.Path == mux.Path {
		return p.upgrade.Do(req)
	}
	if door.IsRetrying(req.Context()) {
		req.Header.Set(api.RetryHeader, "1")
	}
	reply, err := p.calls.Do(req)
	if err != nil {
		return nil, err
	}
	if api.IsRefusalByOlderNode(reply) {
		reply.Body.Close()
		return nil, fmt.Errorf("%s runs a release that cannot share a cluster with this one; upgrade it", req.URL.Host)
	}
	noteGroups(req.Context(), reply.Header.Get(api.GroupHeader))
	return reply, nil
}

// Ping returns an error unless another node answers.
func (r *Router) Ping(ctx context.Context, url string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/healthz", nil)
	if err != nil {
		return err
	}
	reply, err := r.client.Do(req)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return api.Errorf(api.Unavailable, "%s answers %s", url, reply.Status)
	}
	return nil
}
