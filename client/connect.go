package client

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptrace"

	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// HTTP returns the HTTP client with which New would reach nodes. It presents the
// credential or the API key, so it also serves for the services that the SDK does not wrap.
func (cfg Config) HTTP() (*http.Client, error) {
	if cfg.NodeHTTP != nil {
		if cfg.Credential != "" || cfg.APIKey != "" || cfg.Authority != "" {
			return nil, errors.New("NodeHTTP cannot be combined with Credential, APIKey or Authority")
		}
		return cfg.NodeHTTP, nil
	}
	settings, err := cfg.tls()
	if err != nil {
		return nil, err
	}
	nodes := route.DefaultHTTP(settings)
	if cfg.APIKey == "" {
		return nodes, nil
	}
	key, err := apikey.ParseKey(cfg.APIKey)
	if err != nil {
		return nil, err
	}
	nodes.Transport = bearer{Transport: nodes.Transport.(*http.Transport), key: key}
	nodes.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return nodes, nil
}

func (cfg Config) tls() (*tls.Config, error) {
	if cfg.Credential != "" {
		credential, err := certs.Load(cfg.Credential)
		return credential.ClientTLS(), err
	}
	if cfg.Authority == "" {
		return nil, nil
	}
	roots, err := certs.ReadAuthority(cfg.Authority)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots}, nil
}

// A bearer is an HTTP transport that adds an API key to each request, bound to the server's certificate.
// It adds nothing without TLS. A node that runs without TLS does not ask for a key.
type bearer struct {
	*http.Transport
	key *apikey.Key
}

func (b bearer) RoundTrip(req *http.Request) (*http.Response, error) {
	var sent *http.Request
	// The transport calls this for each connection that it tries, before it writes the request there.
	bind := func(chosen httptrace.GotConnInfo) {
		if conn, isSecure := chosen.Conn.(*tls.Conn); isSecure {
			sent.Header.Set("Authorization", "Bearer "+b.key.BoundTo(conn.ConnectionState().PeerCertificates[0].SerialNumber))
		}
	}
	sent = req.Clone(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{GotConn: bind}))
	return b.Transport.RoundTrip(sent)
}
