package proxy

import (
	"crypto/tls"
	"net"
	"net/http"

	"github.com/tidemark/tidemark/internal/security/certs"
)

// A leg is how a proxy reaches the process behind it.
type leg struct {
	tls          *tls.Config // or nil
	http1, http2 *http.Transport
}

func newLeg(c *tls.Config) *leg {
	h2 := new(http.Protocols)
	h2.SetHTTP2(true)
	h2.SetUnencryptedHTTP2(true)
	return &leg{
		tls:   c,
		http1: &http.Transport{MaxIdleConnsPerHost: 512, DisableCompression: true, TLSClientConfig: c.Clone()},
		http2: &http.Transport{Protocols: h2, DisableCompression: true, TLSClientConfig: c.Clone()},
	}
}

func (l *leg) dial(address string) (net.Conn, error) {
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

// Secure comes before the first FrontNode. The proxies must read what they carry,
// so they end TLS, and go on with the credential of the caller's role.
func (n *Network) Secure(node, client *certs.Credential) {
	n.asNode = newLeg(node.ClientTLS())
	n.asClient = newLeg(client.ClientTLS())
	n.serverTLS = node.ServerTLS()
	n.serverTLS.ClientAuth = tls.RequireAndVerifyClientCert
	n.serverTLS.NextProtos = []string{"h2", "http/1.1"}
}

func (n *Network) legFrom(party string) *leg {
	if party == Clients {
		return n.asClient
	}
	return n.asNode
}
