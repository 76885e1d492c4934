package auth

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A request whose caller was believed would let any host pass for an admin.
func TestEveryRequestThatNamesItsCallerIsOverwritten(t *testing.T) {
	who := caller(certs.Host, "a")
	protoregistry.GlobalTypes.RangeMessages(func(kind protoreflect.MessageType) bool {
		field := kind.Descriptor().Fields().ByName("caller")
		if field == nil || kind.Descriptor().Name() == "GetCallerResponse" {
			return true
		}
		request := kind.New()
		request.Set(field, protoreflect.ValueOfMessage((&api.Caller{Role: "admin", Write: []string{"*"}}).ProtoReflect()))
		setCaller(request.Interface(), who)
		if got := request.Get(field).Message().Interface(); !proto.Equal(got, callerOf(who)) {
			t.Errorf("%s has the caller %v", kind.Descriptor().Name(), got)
		}
		return true
	})
}

const unlimited = 100_000

// callsInASecond makes one call after another, each with the same outcome, on synctest's clock.
func callsInASecond(t *testing.T, call string, outcome error, callers ...*certs.Identity) (calls int) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Options{Dir: t.TempDir(), Log: slog.Default()})
		for began := time.Now(); time.Since(began) < time.Second && calls <= unlimited; calls++ {
			who := callers[calls%len(callers)]
			v, err := g.admit(t.Context(), visit{guard: g, who: who, call: call}, shareOf(who), muxCallCost, 0)
			if err != nil {
				t.Fatal(err)
			}
			v.leaveToDoor()
			v.end(outcome)
		}
	})
	return calls - 1 // the last waited until the second was over
}

func TestEachCallerHasOneShareForAllItsCalls(t *testing.T) {
	const pin = api.RepositoryServicePinProcedure
	host := caller(certs.Host, "a")
	sameHost := caller(certs.Host, "a")
	sameHost.ID = "renewed"
	key := func(id string) *certs.Identity {
		return &certs.Identity{ID: id, Role: certs.User, IsKey: true, Namespaces: []string{"ml"}}
	}
	for name, c := range map[string]struct{ got, want int }{
		"a host":                         {callsInASecond(t, pin, nil, host), 3200},
		"two hosts":                      {callsInASecond(t, pin, nil, host, caller(certs.Host, "b")), 6400},
		"a host's two credentials":       {callsInASecond(t, pin, nil, host, sameHost), 3200},
		"a tenant's two keys":            {callsInASecond(t, api.RepositoryServiceGetTopologyProcedure, nil, key("1"), key("2")), 6400},
		"a key's calls through the door": {callsInASecond(t, pin, nil, key("1")), unlimited},
		"a key's denied calls":           {callsInASecond(t, pin, api.Errorf(api.PermissionDenied, "no"), key("1")), 640},
		"denied calls":                   {callsInASecond(t, pin, api.Errorf(api.NotGranted, "no"), host), 320},
		"invalid calls":                  {callsInASecond(t, pin, api.Errorf(api.InvalidArgument, "no"), host), 320},
	} {
		if c.got != c.want {
			t.Errorf("%s: %d calls in a second, want %d", name, c.got, c.want)
		}
	}
}

func TestAFloodOfDenialsHidesNobodyAndOutlivesARestart(t *testing.T) {
	dir := t.TempDir()
	d := newDenials(dir, slog.New(slog.DiscardHandler))
	why := api.Errorf(api.PermissionDenied, "no")
	const flood = 10_000
	for i := range flood {
		d.add(visit{who: caller(certs.Host, "noisy"), call: fmt.Sprint("/page-", i)}, why)
		d.add(visit{address: fmt.Sprintf("10.0.%d.%d:1", i>>8, i&255), call: "/\xff"}, why)
	}
	d.add(visit{who: caller(certs.Host, "sly"), call: api.RepositoryServicePinProcedure}, why)
	if _, err := d.flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	entries, err := newDenials(dir, slog.Default()).since(0, 100)
	if err != nil {
		t.Fatal(err)
	}
	counts := map[string]int64{}
	for _, e := range entries {
		counts[e.Who.Credential] += e.Count
	}
	if len(entries) > 20 || counts["noisy"] != flood || counts[""] != flood || counts["sly"] != 1 {
		t.Errorf("%d entries have the counts %v", len(entries), counts)
	}
}

func TestANodeIsNotBlamedForADenialThatItRelays(t *testing.T) {
	g := &Guard{denials: newDenials(t.TempDir(), slog.New(slog.DiscardHandler))}
	node := caller(certs.Node, "node")
	visit{guard: g, who: node, call: api.RepositoryServicePinProcedure}.end(api.Errorf(api.NotGranted, "no"))
	visit{guard: g, who: node, call: api.PeerServiceAddForwardedProcedure}.end(api.Errorf(api.GrantLapsed, "no"))
	visit{guard: g, who: node, call: api.RepositoryServiceDeleteSnapshotProcedure}.end(api.Errorf(api.PermissionDenied, "no"))
	visit{guard: g, who: node, call: api.RepositoryServiceSealProcedure}.end(api.Errorf(api.Unauthenticated, "revoked"))
	if entries := g.denials.pending(false); len(entries) != 1 || entries[0].Call != "Seal" {
		t.Errorf("the record has %v", entries)
	}
}

// remote is a connection of which only the caller's address is asked.
type remote struct {
	net.Conn
	address net.Addr
}

func (r remote) RemoteAddr() net.Addr { return r.address }

func TestStrangersHaveTheShareOfTheirAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Options{Dir: t.TempDir(), Log: slog.Default()})
		request := func(from *net.TCPAddr) error {
			req := httptest.NewRequest(http.MethodGet, "/readyz", nil)
			req.RemoteAddr = from.String()
			_, _, err := g.admitRequest(req, nil)
			return err
		}
		handshake := func(from *net.TCPAddr) error { return g.admitHandshake(t.Context(), remote{address: from}) }
		for name, try := range map[string]func(*net.TCPAddr) error{"requests": request, "handshakes": handshake} {
			began := time.Now()
			for port := range 4 * handshakeLimits().Places {
				if err := try(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: port}); err != nil {
					t.Fatal(err)
				}
			}
			flooded := time.Since(began)
			err := try(&net.TCPAddr{IP: net.IPv4(10, 0, 0, 2)})
			if flooded < 300*time.Millisecond || err != nil || time.Since(began) != flooded {
				t.Errorf("a flood of %s took %v, and another address waited %v and got %v", name, flooded, time.Since(began)-flooded, err)
			}
		}
	})
}
