package auth

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/limit"
)

// ProtectOpen wraps everything that a node with no credential serves. Such a node trusts whoever
// can reach it. A web page could reach it through its visitor's browser, either with a cross-origin
// request or by DNS rebinding. So the node refuses cross-origin requests, and answers only under
// the host names that it is given.
func ProtectOpen(next http.Handler, names []string) http.Handler {
	next = http.NewCrossOriginProtection().Handler(next)
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		host := (&url.URL{Host: req.Host}).Hostname()
		if !isOwnName(host, names) {
			w.Header().Set("Connection", "close")
			http.Error(w, fmt.Sprintf("a node with no credential does not answer to the name %.100q; add it to aliases in its config", host), http.StatusMisdirectedRequest)
			return
		}
		who := limit.Caller{Rank: limit.Admin}
		if req.Header.Get(api.FromHeader) != "" || strings.HasPrefix(req.URL.Path, "/cluster/") {
			who.Rank = limit.Peer
		}
		who.Name, _, _ = net.SplitHostPort(req.RemoteAddr) // if this fails, all callers count as one
		limit.Identify(req.Context(), who, nil)
		next.ServeHTTP(w, req)
	})
}

// isOwnName reports whether a host name is one of names. It also accepts what nobody can register
// in the public DNS: an IP address, and a name with no dot, such as localhost.
func isOwnName(host string, names []string) bool {
	if _, err := netip.ParseAddr(host); err == nil || !strings.Contains(host, ".") {
		return true
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, host) })
}
