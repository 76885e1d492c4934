package node

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/access"
	"github.com/tidemark/tidemark/internal/certs"
)

func (n *node) loadCredential() (err error) {
	if n.config.Credential == "" {
		return nil
	}
	if n.credential, err = certs.Load(n.config.Credential); err != nil {
		return err
	}
	if time.Until(n.credential.Expires) < certs.RenewWithin {
		n.log.Warn("this node's credential will soon expire; issue another and restart the node", "expires", n.credential.Expires)
	}
	return n.credential.Serves(n.config.Host())
}

// secure puts TLS and the guard before s, if the node has a credential, and
// returns the way to run it.
func (n *node) secure(ctx context.Context, s *http.Server) (serve func(net.Listener) error) {
	if n.credential == nil {
		s.Handler = access.ProtectOpen(s.Handler, append(n.config.Aliases, n.config.Host()))
		return s.Serve
	}
	s.Handler = n.guard.Protect(s.Handler)
	s.TLSConfig = n.credential.ServerTLS()
	return func(listener net.Listener) error {
		go n.guard.Run(ctx)
		return s.ServeTLS(listener, "", "")
	}
}
