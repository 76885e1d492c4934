package test

import (
	"net/http"

	"github.com/tidemark/tidemark/client"
)

// clientWithUnboundKey sends the API key itself, as the previous versions' clients do. Their nodes accept nothing else.
func clientWithUnboundKey(config client.Config) (*client.Client, error) {
	nodes, err := client.Config{Authority: config.Authority}.HTTP()
	if err != nil {
		return nil, err
	}
	nodes.Transport = unboundKey{nodes.Transport.(*http.Transport), config.APIKey}
	return client.New(client.Config{Nodes: config.Nodes, NodeHTTP: nodes})
}

type unboundKey struct {
	*http.Transport
	key string
}

func (u unboundKey) RoundTrip(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.Header.Set("Authorization", "Bearer "+u.key)
	return u.Transport.RoundTrip(req)
}
