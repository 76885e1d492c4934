package route

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/tidemark/tidemark/api"
)

// A mismatch is a failure caused by a client and a node being configured differently, such as with
// certificates from different authorities. The node did not read the request.
type mismatch struct {
	why   string
	cause api.Cause
}

func (m *mismatch) Error() string { return m.why }

// send is the HTTP client's Do, except that it returns a mismatch where that is the cause.
func (o observer) send(req *http.Request) (*http.Response, error) {
	api.StateProtocol(req.Header)
	resp, err := o.http.Do(req)
	node := req.URL.Scheme + "://" + req.URL.Host
	if err != nil {
		return nil, explainTLS(node, err)
	}
	// Go's TLS server answers a plain request in this way, and a node's handlers never do.
	if req.URL.Scheme == "http" && resp.StatusCode == http.StatusBadRequest && resp.Proto == "HTTP/1.0" && len(resp.Header) == 0 {
		resp.Body.Close()
		return nil, &mismatch{why: fmt.Sprintf("%s speaks TLS; use https://%s and a credential", node, req.URL.Host)}
	}
	return resp, nil
}

func explainTLS(node string, err error) error {
	if errors.Is(err, http.ErrSchemeMismatch) {
		return &mismatch{why: node + " does not speak TLS; use http:// in its URL"}
	}
	if unverified, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return &mismatch{why: fmt.Sprintf("the certificate of %s is not trusted: %v; give a credential of this cluster, and use the URL that the node was given", node, unverified.Err), cause: api.UntrustedNode}
	}
	// A TLS alert from the other side has this operation.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		return &mismatch{why: fmt.Sprintf("%s refused the TLS handshake: %v; check that the credential is of this cluster and in date", node, alert.Err)}
	}
	return err
}

// misconfigured returns an error if trying again is futile: no node has ever answered, all have
// been tried, and most failed with a mismatch. A Router that has once had an answer keeps trying,
// so that it outlasts a mistaken change of certificates.
func (r *Router) misconfigured() *Error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var found []*mismatch
	for _, n := range r.nodes {
		if !n.down || !n.heard.IsZero() {
			return nil
		}
		if n.mismatch != nil {
			found = append(found, n.mismatch)
		}
	}
	if 2*len(found) <= len(r.nodes) {
		return nil
	}
	return refusal(found[0].cause.Errorf(api.Unauthenticated, "%v", found[0]), false)
}
