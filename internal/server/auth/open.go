package auth

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/transport/limit"
)

// ProtectOpen wraps everything that a node with no credential serves. Such a
// node believes whoever can reach it, and a web page can reach it through its
// visitor's browser: from another origin, or by pointing the page's own name at
// the node's address. So the node answers only under the names that it is given.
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
		if req.Header.Get(FromHeader) != "" || strings.HasPrefix(req.URL.Path, "/cluster/") {
			who.Rank = limit.Peer
		}
		who.Name, _, _ = net.SplitHostPort(req.RemoteAddr) // without it, all callers count as one
		limit.Identify(req.Context(), who, nil)
		next.ServeHTTP(w, req)
	})
}

// isOwnName also accepts what nobody can register in the public DNS: an
// address, and a name with no dot, such as localhost.
func isOwnName(host string, names []string) bool {
	if _, err := netip.ParseAddr(host); err == nil || !strings.Contains(host, ".") {
		return true
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, host) })
}
