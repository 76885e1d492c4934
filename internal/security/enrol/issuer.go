// Package enrol gives the pods of a Kubernetes cluster their credentials, so that none of them needs the authority's key.
//
// A pod shows a short-lived token of its service account. Kubernetes says which pod and machine that token is
// bound to, and the issuer takes the credential's role and name from that alone. See journal/kubernetes.md.
package enrol

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/netutil"

	"github.com/tidemark/tidemark/internal/security/certs"
)

const (
	path           = "/enrol"
	requestTimeout = 15 * time.Second
	maxConnections = 256
)

// ErrRefused says that a token is not one for which the issuer makes a credential.
var ErrRefused = errors.New("the token is refused")

// An Enrolment is the issuer's answer.
type Enrolment struct {
	// Credential is the text of the credential's file.
	Credential string `json:"credential"`
	// Zone is that of a node's machine, if it has one.
	Zone string `json:"zone,omitempty"`
}

// An Issuer makes credentials for the pods of some service accounts.
type Issuer struct {
	// Authority is the directory from certs.Init.
	Authority  string
	Kubernetes *Kubernetes
	// These accounts are written as NAMESPACE:NAME. A host's credential is for the name of its pod's machine.
	// A node's is for its pod's name, a dot and NodeDomain. MirrorAccount may be "".
	HostAccount, NodeAccount, MirrorAccount, NodeDomain string
	// Log gets the only record of each credential's ID.
	Log *slog.Logger
}

// Serve answers on a listener, under a host name or address, until ctx ends.
func (i *Issuer) Serve(ctx context.Context, listener net.Listener, name string) error {
	_, own, err := certs.Make(i.Authority, certs.Order{Role: certs.Node, Name: name})
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(own, own)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+path, i.answer)
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	server := &http.Server{
		Handler: mux, TLSConfig: &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair}},
		ReadTimeout: requestTimeout, WriteTimeout: 2 * requestTimeout, MaxHeaderBytes: 16 << 10,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	err = server.ServeTLS(netutil.LimitListener(listener, maxConnections), "", "")
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (i *Issuer) answer(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	enrolment, err := i.enrol(ctx, strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	if err == nil {
		_ = json.NewEncoder(w).Encode(enrolment) // the pod asks again
		return
	}
	i.Log.Warn("issued no credential", "to", r.RemoteAddr, "error", err)
	status := http.StatusServiceUnavailable
	if errors.Is(err, ErrRefused) {
		status = http.StatusForbidden
	}
	http.Error(w, err.Error(), status)
}

func (i *Issuer) enrol(ctx context.Context, token string) (enrolment Enrolment, _ error) {
	pod, err := i.Kubernetes.podOf(ctx, token)
	if err != nil {
		return Enrolment{}, err
	}
	var order certs.Order
	switch pod.account {
	case i.HostAccount:
		order = certs.Order{Role: certs.Host, Name: pod.machine}
	case i.NodeAccount:
		order = certs.Order{Role: certs.Node, Name: pod.name + "." + i.NodeDomain}
		enrolment.Zone, err = i.Kubernetes.zoneOf(ctx, pod.machine)
	case i.MirrorAccount: // No pod's account is "".
		order = certs.Order{Role: certs.Mirror, Name: pod.name}
	default:
		err = fmt.Errorf("%w: the service account %s is not the hosts', the nodes' or the mirror's", ErrRefused, pod.account)
	}
	if err != nil {
		return Enrolment{}, err
	}
	who, credential, err := certs.Make(i.Authority, order)
	if err != nil {
		return Enrolment{}, err
	}
	i.Log.Info("issued a credential", "id", who.ID, "name", who.Name, "pod", pod.name, "expires", who.Expires.UTC().Format(time.DateOnly))
	enrolment.Credential = string(credential)
	return enrolment, nil
}
