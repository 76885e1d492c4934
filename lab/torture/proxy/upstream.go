package proxy

import (
	"crypto/tls"
	"net"
	"net/http"

	"github.com/tidemark/tidemark/internal/security/certs"
)

// An upstream is how a proxy reaches the process behind it.
type upstream struct {
	tls          *tls.Config // or nil
	http1, http2 *http.Transport
}

func newUpstream(c *tls.Config) *upstream {
	h2 := new(http.Protocols)
	h2.SetHTTP2(true)
	h2.SetUnencryptedHTTP2(true)
	return &upstream{
		tls:   c,
		http1: &http.Transport{MaxIdleConnsPerHost: 512, DisableCompression: true, TLSClientConfig: c.Clone()},
		http2: &http.Transport{Protocols: h2, DisableCompression: true, TLSClientConfig: c.Clone()},
	}
}

func (l *upstream) dial(address string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: lateTimeout}
	if l.tls == nil {
		return dialer.Dial("tcp", address)
	}
	return tls.DialWithDialer(dialer, "tcp", address, l.tls)
}

func scheme(c *tls.Config) string {
	if c == nil {
		return "http"
	}
	return "https"
}

// Secure turns TLS on, and must be called before the first FrontNode. The proxies have to read what
// they carry, so they terminate TLS, and connect to the node with a credential for the caller's
// role.
func (n *Network) Secure(node, client *certs.Credential) {
	n.asNode = newUpstream(node.ClientTLS())
	n.asClient = newUpstream(client.ClientTLS())
	n.serverTLS = node.ServerTLS()
	n.serverTLS.ClientAuth = tls.RequireAndVerifyClientCert
	n.serverTLS.NextProtos = []string{"h2", "http/1.1"}
}

func (n *Network) upstreamFor(party string) *upstream {
	if party == Clients {
		return n.asClient
	}
	return n.asNode
}
