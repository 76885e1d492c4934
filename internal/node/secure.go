package node

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/clock"
	"github.com/tidemark/tidemark/internal/base/health"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/server/auth"
)

// loadCredential waits while the credential is out of date, because it may be the clock that is wrong.
func (n *node) loadCredential(ctx context.Context) (err error) {
	if n.config.Credential == "" {
		return nil
	}
	for tries := 0; ; tries++ {
		n.credential, err = certs.Load(n.config.Credential)
		invalid, _ := errors.AsType[x509.CertificateInvalidError](err)
		if invalid.Reason != x509.Expired {
			break
		}
		if tries%60 == 0 {
			n.log.Error("the node waits until its credential is renewed, or its clock is set right", "error", err)
		}
		if !clock.Sleep(ctx, time.Second) {
			return err
		}
	}
	if err != nil {
		return err
	}
	n.credential.SetVet(vetByNotesIn(n.config.Dir))
	return n.credential.Serves(n.config.Host())
}

// vetByNotesIn refuses the peers whose revocation a node has noted on its disk. It serves until the
// node has a guard, which needs the engine, although the check of an upgrade calls peers before that.
func vetByNotesIn(dir string) func(*certs.Identity) error {
	revoked := auth.RevokedIn(dir)
	return func(peer *certs.Identity) error {
		if peer == nil || slices.Contains(revoked, peer.ID) {
			return errors.New("the other node's credential is revoked")
		}
		return nil
	}
}

// secure puts TLS and the guard in front of s, if the node has a credential. It returns the
// function that runs the server.
func (n *node) secure(ctx context.Context, s *http.Server) (serve func(net.Listener) error) {
	if n.credential == nil {
		s.Handler = auth.ProtectOpen(s.Handler, append(n.config.Aliases, n.config.Host()))
		return s.Serve
	}
	s.Handler = n.hangUpAfterRenewal(n.guard.Protect(s.Handler))
	connContext := s.ConnContext
	s.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(connContext(ctx, c), acceptedKey{}, time.Now())
	}
	s.TLSConfig = n.credential.ServerTLS()
	s.TLSConfig.GetConfigForClient = n.guard.AdmitHandshake
	return func(listener net.Listener) error {
		go n.guard.Run(ctx)
		go n.watchCredential(ctx)
		return s.ServeTLS(listener, "", "")
	}
}

// acceptedKey is for the time at which a connection was accepted.
type acceptedKey struct{}

// hangUpAfterRenewal ends the connections on which the node presented an earlier certificate, each
// after its next reply. The other nodes would stop trusting those connections once that certificate
// expires or is revoked.
func (n *node) hangUpAfterRenewal(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.Context().Value(acceptedKey{}).(time.Time).Before(n.credential.Renewed()) {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, req)
	})
}

// watchCredential loads a renewed certificate, and reports one that needs renewing.
func (n *node) watchCredential(ctx context.Context) {
	const kind = "credential"
	const advice = "issue another with `tidemark certs issue node`, and move it over the node's file; it needs no restart"
	inUse := n.credential.ID
	for {
		err := n.credential.Reload()
		current := n.credential.Current()
		if current.ID != inUse {
			inUse = current.ID
			n.log.Info("took up a renewed credential", "credential", current.ID, "expires", current.Expires)
		}
		switch {
		case err != nil:
			n.health.Set(kind, health.Problem{Kind: kind, What: "the node goes on with its earlier " + err.Error(), Advice: advice})
		case time.Until(current.Expires) < certs.RenewWithin:
			n.health.Set(kind, health.Problem{Kind: kind, What: "the node's credential expires on " + current.Expires.Format(time.DateOnly), Advice: advice})
		default:
			n.health.Clear(kind)
		}
		if !clock.Sleep(ctx, time.Second) {
			return
		}
	}
}
