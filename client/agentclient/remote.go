package agentclient

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

const connectTimeout = 5 * time.Second

// Remote says how to reach an agent that was started with --listen.
type Remote struct {
	// URL is like "https://vm-17:7402". If the address is not the host's name, give that too: "https://vm-17@10.0.0.7:7402".
	URL string
	// APIKey is the secret from `tidemark api-key create`. It is never sent.
	APIKey string
	// Authority is the path of the cluster's authority.crt.
	Authority string
}

// NewRemote returns a client of another machine's agent. It does not wait for the agent.
// Its volumes must be called NAMESPACE@NAME, in a namespace that the key may write.
func NewRemote(r Remote) (*Client, error) {
	where, err := url.Parse(r.URL)
	if err != nil || where.Scheme != "https" || where.Hostname() == "" {
		return nil, fmt.Errorf(`%q is not an agent's URL; give one like "https://vm-17:7402" or "https://vm-17@10.0.0.7:7402"`, r.URL)
	}
	if r.APIKey == "" || r.Authority == "" {
		return nil, errors.New("a remote agent takes an API key and the cluster's authority.crt")
	}
	key, err := apikey.ParseKey(r.APIKey)
	if err != nil {
		return nil, err
	}
	roots, err := certs.ReadAuthority(r.Authority)
	if err != nil {
		return nil, err
	}
	host := cmp.Or(where.User.Username(), where.Hostname())
	c := newClient("https://"+where.Host, "Bearer "+key.PassFor(host), &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: certs.AgentName(host)},
		TLSHandshakeTimeout: 2 * connectTimeout, IdleConnTimeout: time.Minute,
	})
	c.host = host
	return c, nil
}

// Host returns the name of a remote agent's host, which its grants must have. It is "" for a local agent.
func (c *Client) Host() string { return c.host }
