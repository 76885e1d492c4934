package gossip

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/transport/socket"
)

const repositoryHeader = "Tidemark-Repository"

// A Caller identifies who is calling a node: another node, or an operator, who has no URL.
type Caller struct {
	URL        string
	Repository ids.Repository
	HTTP       *http.Client `json:"-"` // nil for one with no credential
	Clock      *Clock       `json:"-"` // nil for an operator
}

// Header returns the headers that name the caller.
func (c Caller) Header() http.Header {
	header := http.Header{repositoryHeader: {string(c.Repository)}}
	api.StateProtocol(header)
	if c.URL != "" {
		api.StateNodeProtocol(header, c.URL)
	}
	c.Clock.stamp(header)
	return header
}

// CallerOf returns who sent a request.
func CallerOf(r *http.Request) Caller {
	return Caller{URL: r.Header.Get(api.FromHeader), Repository: ids.Repository(r.Header.Get(repositoryHeader))}
}

// NewHTTP returns a client that speaks HTTP/1.1, so that when a call times out, its stalled
// connection is closed too.
func NewHTTP(c *tls.Config) *http.Client {
	return &http.Client{Transport: socket.Verifying(&http.Transport{MaxIdleConnsPerHost: 8, TLSClientConfig: c, TLSHandshakeTimeout: 3 * time.Second})}
}

var anonymous = NewHTTP(nil)

// Call makes a request with no body, and decodes the JSON answer.
func (c Caller) Call(ctx context.Context, method, url string, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	request.Header = c.Header()
	response, err := cmp.Or(c.HTTP, anonymous).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<20))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.2000s", url, strings.TrimSpace(string(body)))
	}
	return json.Unmarshal(body, answer)
}

// Answer writes the answer to a Call.
func Answer(w http.ResponseWriter, answer any, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(answer) // the caller notices a broken connection
}
