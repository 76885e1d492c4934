package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/api"
)

// Origins are where images may come from, when their names may be a tenant's: every public address, and
// the networks and directories that an operator has added. It is a flag's value.
type Origins struct {
	networks []netip.Prefix
	dirs     []string
}

// Set adds a network such as 10.0.0.0/8, or a directory.
func (o *Origins) Set(origin string) error {
	if filepath.IsAbs(origin) {
		o.dirs = append(o.dirs, origin)
		return nil
	}
	network, err := netip.ParsePrefix(origin)
	if err != nil {
		return errors.New("give a network such as 10.1.2.3/32, or a directory's absolute path")
	}
	o.networks = append(o.networks, network)
	return nil
}

func (o *Origins) Type() string { return "origin" }
func (o *Origins) String() string {
	origins := slices.Clone(o.dirs)
	for _, network := range o.networks {
		origins = append(origins, network.String())
	}
	return strings.Join(origins, ",")
}

type originsKey struct{}

// Confine returns a context in which Open refuses all other origins.
func (o *Origins) Confine(ctx context.Context) context.Context {
	return context.WithValue(ctx, originsKey{}, o)
}

// originsOf returns nil if all are allowed.
func originsOf(ctx context.Context) *Origins {
	o, _ := ctx.Value(originsKey{}).(*Origins)
	return o
}

func notAllowed(origin string) error {
	return fmt.Errorf("%w: %.200s is not public, and the agent's --import-from does not allow it", api.PermissionDenied, origin)
}

// checkPath follows no links, since those are the operator's. So it refuses "..", which could lead out through one.
func (o *Origins) checkPath(path string) error {
	contains := func(dir string) bool {
		within, err := filepath.Rel(dir, path)
		return err == nil && filepath.IsLocal(within)
	}
	if o != nil && (slices.Contains(strings.Split(path, "/"), "..") || !slices.ContainsFunc(o.dirs, contains)) {
		return notAllowed(path)
	}
	return nil
}

func (o *Origins) checkAddress(address netip.Addr) error {
	address = address.Unmap()
	target := destinationOf(address)
	allows := func(n netip.Prefix) bool { return n.Contains(address) || n.Contains(target) }
	if !isPublic(target) && !slices.ContainsFunc(o.networks, allows) {
		return notAllowed(target.String())
	}
	return nil
}

// transport checks each address as it connects, and so covers names, redirections and servers of tokens.
func (o *Origins) transport() http.RoundTripper {
	if o == nil {
		return http.DefaultTransport
	}
	direct := http.DefaultTransport.(*http.Transport).Clone()
	direct.DialContext = (&net.Dialer{Timeout: 30 * time.Second, Control: func(_, address string, _ syscall.RawConn) error {
		parsed, err := netip.ParseAddrPort(address)
		return cmp.Or(err, o.checkAddress(parsed.Addr()))
	}}).DialContext
	return unlessProxied{direct}
}

// unlessProxied leaves it to the operator's proxy, if there is one, to say what may be reached.
type unlessProxied struct{ direct *http.Transport }

func (u unlessProxied) RoundTrip(req *http.Request) (*http.Response, error) {
	if proxy, _ := u.direct.Proxy(req); proxy != nil { // the direct transport reports an error
		return http.DefaultTransport.RoundTrip(req)
	}
	return u.direct.RoundTrip(req)
}
