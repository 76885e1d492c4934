package client

import (
	"net/http"

	"github.com/tidemark/tidemark/internal/security/apikey"
)

// UsualNamespace returns where the Client publishes if neither a request nor a grant names a namespace.
func (c *Client) UsualNamespace() string { return c.writes.Usual() }

// writeScopeOf returns the namespaces of the API key that an HTTP client from Config.HTTP presents, if it has one.
func writeScopeOf(nodes *http.Client) apikey.Scope {
	transport, hasKey := nodes.Transport.(bearer)
	if !hasKey {
		return nil
	}
	return transport.key.Write
}
