package auth

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/proof"
)

// outside is shard 0 and the bucket.
type outside struct {
	Catalog
	Bucket
	hosts, revoked []string
	err            error
}

func (o *outside) ListHosts(_ context.Context, req *api.ListHostsRequest) (*api.ListHostsResponse, error) {
	rest := o.hosts[req.AfterHolder:]
	return &api.ListHostsResponse{Hosts: rest[:min(2, len(rest))], More: len(rest) > 2}, o.err
}

func (o *outside) Revoke(_ context.Context, id, _ string) error {
	if o.err == nil {
		o.revoked = append(o.revoked, id)
	}
	return o.err
}

func (*outside) ReadAPIKey(context.Context, string) ([]byte, error) { return nil, nil }

func (o *outside) Revoked(context.Context) ([]string, error) { return o.revoked, o.err }

// start returns a guard whose tasks have each had one turn.
func start(t *testing.T, o *outside, dir string) *Guard {
	g := New(Options{Catalog: o, Bucket: o, Dir: dir, Grants: true, Log: slog.Default()})
	_, _ = g.revoked.refresh(t.Context())
	_, _ = g.revoked.askPeers(t.Context())
	_, _ = g.hosts.follow(t.Context())
	return g
}

func caller(role certs.Role, name string) *certs.Identity {
	return &certs.Identity{ID: name, Role: role, Name: name, Expires: time.Now().Add(time.Hour)}
}

func wantReason(t *testing.T, what string, err error, want api.Reason) {
	t.Helper()
	if api.ReasonOf(err) != want {
		t.Errorf("%s: got %v, want %q", what, err, want)
	}
}

func TestGrantsNeedNeitherShard0NorTheBucket(t *testing.T) {
	o := &outside{hosts: []string{"b", "b", "b", "b", "a"}}
	g := start(t, o, t.TempDir())
	pin := func(holder uint32) error {
		return g.check(t.Context(), caller(certs.Host, "a"), api.RepositoryServicePinProcedure, &api.PinRequest{Holder: ids.Holder{Number: holder}.String()})
	}
	o.hosts = append(o.hosts, "a")
	o.err = errors.New("down")
	wantReason(t, "its own holder, never used here before", pin(5), "")
	wantReason(t, "another's", pin(4), api.PermissionDenied)
	wantReason(t, "that of links", pin(0), api.PermissionDenied)
	wantReason(t, "one that is newer than the copy", pin(6), api.Unavailable)
	o.err = nil
	wantReason(t, "the same, with shard 0 back", pin(6), "")
	wantReason(t, "one that does not exist", pin(7), api.NotFound)
}

// A restore leaves holders with no host. Their holds must neither fail a call nor allow anything.
func TestTheHoldsOfAForgottenHolderAllowNothing(t *testing.T) {
	g := start(t, &outside{hosts: []string{"a", "", "b"}}, t.TempDir())
	who := caller(certs.Host, "a")
	holdOf := func(holder uint32) string { return ids.Hold{Holder: holder, Serial: 1}.String() }
	pin := &api.PinRequest{Holder: ids.Holder{Number: 1}.String(), CitedHolds: []string{holdOf(2), holdOf(1), holdOf(9)}}
	wantReason(t, "citing them", g.check(t.Context(), who, api.RepositoryServicePinProcedure, pin), "")
	if len(pin.CitedHolds) != 1 || pin.CitedHolds[0] != holdOf(1) {
		t.Errorf("the request still cites %v", pin.CitedHolds)
	}
	pin.CitedHolds = []string{holdOf(2), holdOf(3)}
	wantReason(t, "citing another's too", g.check(t.Context(), who, api.RepositoryServicePinProcedure, pin), api.PermissionDenied)
	wantReason(t, "releasing one", g.check(t.Context(), who, api.RepositoryServiceReleaseProcedure, &api.ReleaseRequest{Hold: holdOf(2)}), api.PermissionDenied)
	wantReason(t, "reading one", g.check(t.Context(), who, api.RepositoryServiceGetHoldProcedure, &api.GetHoldRequest{Hold: holdOf(2)}), api.NotFound)
}

// After a rollback of catalog and bucket, a host must learn that it has to register again.
func TestAHolderWhoseNumberHasGoneToAnotherHostIsNotFound(t *testing.T) {
	g := start(t, &outside{hosts: []string{"b"}}, t.TempDir())
	pinAs := func(host string) error {
		holder := ids.SignTaggedHolder([]byte("secret"), 0, 1, ids.TagOfBoot(host, "first"))
		return g.check(t.Context(), caller(certs.Host, "a"), api.RepositoryServicePinProcedure, &api.PinRequest{Holder: holder.String()})
	}
	wantReason(t, "its own lost holder", pinAs("a/cli"), api.NotFound)
	wantReason(t, "the other host's", pinAs("b"), api.PermissionDenied)
}

func TestCallWithNoRuleIsDenied(t *testing.T) {
	g := start(t, &outside{}, t.TempDir())
	for _, role := range []certs.Role{certs.Host, certs.User, certs.Admin, "wizard"} {
		err := g.check(t.Context(), caller(role, "a"), "/tidemark.v1.NewService/GetTopology", &api.GetTopologyRequest{})
		wantReason(t, "a new service by a "+string(role), err, api.PermissionDenied)
		if role != certs.Admin {
			err = g.check(t.Context(), caller(role, "a"), repositoryCalls+"NewCall", &api.CheckRequest{})
			wantReason(t, "a new call by a "+string(role), err, api.PermissionDenied)
		}
	}
}

func TestExpiryOnAnOpenConnection(t *testing.T) {
	who := caller(certs.Admin, "a")
	who.Expires = time.Now().Add(-time.Second)
	wantReason(t, "an expired credential", start(t, &outside{}, t.TempDir()).authenticate(who), api.Unauthenticated)
}

func TestRevocationsWhileTheStoreIsDown(t *testing.T) {
	dir := t.TempDir()
	down := &outside{err: errors.New("down")}
	good := caller(certs.Admin, "good")
	bad := caller(certs.Admin, "bad")
	wantReason(t, "a new node", start(t, down, dir).authenticate(good), api.Unavailable)
	start(t, &outside{}, dir)
	wantReason(t, "one that has seen an empty list", start(t, down, dir).authenticate(good), "")
	start(t, &outside{revoked: []string{"bad"}}, dir)
	wantReason(t, "one that has seen the revocation", start(t, down, dir).authenticate(bad), api.Unauthenticated)

	path := filepath.Join(dir, "revoked")
	text, err := os.ReadFile(path)
	if err := errors.Join(err, os.WriteFile(path, text[:len(text)-1], 0o600)); err != nil {
		t.Fatal(err)
	}
	wantReason(t, "one whose file is damaged", start(t, down, dir).authenticate(bad), api.Unavailable)
}

// A node that shows a credential as revoked sees to it that all others refuse it too, even if the store was down when it was told.
func TestARevocationReachesTheStoreOnceThatIsBack(t *testing.T) {
	o := &outside{}
	dir := t.TempDir()
	g := start(t, o, dir)
	o.err = errors.New("down")
	if g.revoked.add(t.Context(), "bad", "admin") == nil {
		t.Fatal("a revocation was confirmed without the store")
	}
	o.err = nil
	start(t, o, dir)
	wantReason(t, "on another node", start(t, o, t.TempDir()).authenticate(caller(certs.Host, "bad")), api.Unauthenticated)
}

// peerList is another node, which is down if it has no list.
type peerList struct{ list *api.ListRevokedResponse }

func (p peerList) ListRevoked(context.Context, *api.ListRevokedRequest) (*api.ListRevokedResponse, error) {
	if p.list == nil {
		return nil, errors.New("down")
	}
	return p.list, nil
}

func (p peerList) Revoke(_ context.Context, req *api.RevokeRequest) (*api.RevokeResponse, error) {
	if p.list == nil {
		return nil, errors.New("down")
	}
	p.list.Credentials = append(p.list.Credentials, req.Credential)
	return &api.RevokeResponse{}, nil
}

// A majority of the nodes may serve without the store, so a revocation is confirmed only once each majority has a node that knows it.
func TestARevocationIsConfirmedOnlyOnceNoMajorityLacksIt(t *testing.T) {
	const stolen = "key-5d0c9a7e41b2f3860c17"
	for _, c := range []struct {
		reached, cutOff int // of the other nodes
		want            api.Reason
	}{{0, 0, ""}, {0, 1, ""}, {0, 2, api.Unavailable}, {1, 1, ""}, {1, 2, ""}, {1, 3, api.Unavailable}, {2, 2, ""}} {
		peers := slices.Repeat([]Peer{peerList{}}, c.cutOff)
		for range c.reached {
			peers = append(peers, peerList{&api.ListRevokedResponse{}})
		}
		o := &outside{}
		g := New(Options{Catalog: o, Bucket: o, Dir: t.TempDir(), Log: slog.Default(), Peers: func() ([]Peer, error) { return peers, nil }})
		g.Start(t.Context())
		ctx := context.WithValue(t.Context(), visitKey{}, visit{who: caller(certs.Admin, "admin")})
		_, err := g.Revoke(ctx, &api.RevokeRequest{Credential: stolen})
		wantReason(t, fmt.Sprintf("%+v", c), err, c.want)
		if !g.IsRevoked(stolen) || len(o.revoked) != 1 {
			t.Errorf("%+v: the node or the store lacks the revocation", c)
		}
	}
}

// The terms of an old hold do not say which root key its grant came from, so it may be the revoked one.
func TestAHoldThatDoesNotKnowItsRootKeyLapsesWithAny(t *testing.T) {
	old := &api.Terms{Namespace: "a", DeadlineUnixMs: time.Now().Add(time.Hour).UnixMilli()}
	g := start(t, &outside{revoked: []string{"key-5d0c9a7e41b2f3860c17"}}, t.TempDir())
	wantReason(t, "while no root key is revoked", g.Grants.CheckWriting(old), "")
	g = start(t, &outside{revoked: []string{"root-2"}}, t.TempDir())
	wantReason(t, "once one is", g.Grants.CheckWriting(old), api.GrantLapsed)
	old.RootVersion = 3
	wantReason(t, "a hold of a later root key", g.Grants.CheckWriting(old), "")
}

func TestANodeWithoutTheStoreServesOnlyWithAMajority(t *testing.T) {
	dir := t.TempDir()
	start(t, &outside{}, dir)
	withPeers := func(peers ...Peer) *Guard {
		down := &outside{err: errors.New("down")}
		g := New(Options{Catalog: down, Bucket: down, Dir: dir, Log: slog.Default(), Peers: func() ([]Peer, error) { return peers, nil }})
		g.Start(t.Context())
		_, _ = g.revoked.askPeers(t.Context())
		return g
	}
	good := caller(certs.Host, "good")
	alone := withPeers(peerList{}, peerList{})
	wantReason(t, "a pin on a node that is alone", alone.allow(good, api.RepositoryServicePinProcedure), api.Unavailable)
	wantReason(t, "a renewal there", alone.allow(good, api.RepositoryServiceGetHoldProcedure), "")

	// The node's last listing is too old to serve on, but it has run ever since.
	running := func(peers ...Peer) *Guard {
		g := withPeers(peers...)
		g.revoked.listed.Store(new(time.Now().Add(-time.Hour)))
		_, _ = g.revoked.askPeers(t.Context())
		return g
	}
	wantReason(t, "a pin on a running node that is alone", running(peerList{}, peerList{}).allow(good, api.RepositoryServicePinProcedure), api.Unavailable)
	restarted, err := alone.ListRevoked(t.Context(), &api.ListRevokedRequest{})
	wantReason(t, "listing", err, "")
	wantReason(t, "a pin beside a node that has only its disk", running(peerList{}, peerList{restarted}).allow(good, api.RepositoryServicePinProcedure), api.Unavailable)
	wantReason(t, "a pin once all have restarted", withPeers(peerList{restarted}, peerList{restarted}).allow(good, api.RepositoryServicePinProcedure), api.Unavailable)
	up := peerList{&api.ListRevokedResponse{}}
	wantReason(t, "a pin on a restarted node that a majority answers", withPeers(up, up, up, peerList{}).allow(good, api.RepositoryServicePinProcedure), "")

	g := running(peerList{}, peerList{&api.ListRevokedResponse{Credentials: []string{"bad"}}})
	wantReason(t, "a pin on one of a majority", g.allow(good, api.RepositoryServicePinProcedure), "")
	wantReason(t, "one that only a peer knows to be revoked", g.allow(caller(certs.Host, "bad"), api.RepositoryServicePinProcedure), api.Unauthenticated)
}

// While the store is down, restarts stop no pins as long as most nodes have stayed up. They stop no pause if all are up.
func TestNodesServeThroughRestartsWithoutTheStore(t *testing.T) {
	// Each letter is a node: it is up, has restarted, is down, or is up and of an older version.
	for nodes, want := range map[string]api.Reason{
		"uur": "", "uud": "", "oor": "", "oud": "", "uuurd": "", "uoord": "", "uuudd": "",
		"r": api.Unavailable, "ur": api.Unavailable, "rr": api.Unavailable, "urr": api.Unavailable, "rrr": api.Unavailable,
		"orr": api.Unavailable, "urrrr": api.Unavailable, "rrrrr": api.Unavailable,
		"ud": api.Unavailable, "urd": api.Unavailable, "ord": api.Unavailable, "uurd": api.Unavailable, "uurrd": api.Unavailable,
	} {
		all := make([]Peer, len(nodes))
		var guards []*Guard
		for i, state := range nodes {
			switch state {
			case 'd':
				all[i] = peerList{}
			case 'o':
				all[i] = peerList{&api.ListRevokedResponse{}}
			default:
				dir := t.TempDir()
				start(t, &outside{}, dir)
				down := &outside{err: errors.New("down")}
				peers := func() ([]Peer, error) { return slices.Concat(all[:i], all[i+1:]), nil }
				g := New(Options{Catalog: down, Bucket: down, Dir: dir, Log: slog.Default(), Peers: peers})
				_, _ = g.revoked.refresh(t.Context())
				if state == 'u' {
					g.revoked.listed.Store(new(time.Now().Add(-time.Hour)))
				}
				all[i] = g
				guards = append(guards, g)
			}
		}
		for _, g := range slices.Concat(guards, guards) {
			_, _ = g.revoked.askPeers(t.Context())
			wantReason(t, "a pin on the nodes "+nodes, g.allow(caller(certs.Host, "good"), api.RepositoryServicePinProcedure), want)
			if !strings.Contains(nodes, "d") {
				wantReason(t, "a pause on the nodes "+nodes, g.allow(caller(certs.Admin, "good"), api.AdminServicePauseCollectorProcedure), "")
			}
		}
	}
}

// Two of three nodes knew of a revocation. One is now out of reach with the store, and the other's disk was put back.
func TestANodeWithAnOldDiskServesNoCredentialWhoseRevocationItKnew(t *testing.T) {
	const stolen = "key-5d0c9a7e41b2f3860c17"
	dir := t.TempDir()
	g := start(t, &outside{}, dir)
	oldDisk := t.TempDir()
	if err := os.CopyFS(oldDisk, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	ctx := context.WithValue(t.Context(), visitKey{}, visit{who: caller(certs.Node, "peer")})
	_, err := g.Revoke(ctx, &api.RevokeRequest{Credential: stolen, Stored: true})
	wantReason(t, "being told", err, "")

	down := &outside{err: errors.New("down")}
	peers := []Peer{peerList{}, peerList{&api.ListRevokedResponse{}}}
	g = New(Options{Catalog: down, Bucket: down, Dir: oldDisk, Log: slog.Default(), Peers: func() ([]Peer, error) { return peers, nil }})
	g.Start(t.Context())
	_, _ = g.revoked.askPeers(t.Context())
	if g.allow(caller(certs.Host, stolen), api.RepositoryServicePinProcedure) == nil {
		t.Error("the revoked credential is served")
	}
}

// Both nodes that knew of a revocation come back with old disks, while the store is down.
func TestNodesThatAllHaveOldDisksServeNoRevokedCredential(t *testing.T) {
	const stolen = "key-5d0c9a7e41b2f3860c17"
	oldDisk := t.TempDir()
	start(t, &outside{}, oldDisk)
	down := &outside{revoked: []string{stolen}, err: errors.New("down")}
	peers := []Peer{peerList{&api.ListRevokedResponse{Unconfirmed: true}}, peerList{&api.ListRevokedResponse{}}}
	g := New(Options{Catalog: down, Bucket: down, Dir: oldDisk, Log: slog.Default(), Peers: func() ([]Peer, error) { return peers, nil }})
	g.Start(t.Context())
	_, _ = g.revoked.askPeers(t.Context())
	if g.allow(caller(certs.Host, stolen), api.RepositoryServicePinProcedure) == nil {
		t.Errorf("the revoked credential is served")
	}
}

// A host reads only what it was granted, even with another's proof that an earlier version has just signed.
func TestAProofThatNamesNobodyIsOfNoUseToAnotherHost(t *testing.T) {
	o := &outside{hosts: []string{"owner"}, err: errors.New("down")}
	g := start(t, o, t.TempDir())
	g.Proofs = proof.NewSigner("secret", "r", time.Now)
	hold := ids.Hold{Holder: 1, Serial: 1}
	req := &api.GetHoldRequest{Hold: hold.String(), Proof: g.Proofs.Sign(hold, "", nil)}
	if g.getsOwnHold(t.Context(), caller(certs.Host, "thief"), req) == nil {
		t.Errorf("while shard 0 is down, another host may renew the hold's URLs")
	}
	o.err = nil
	wantReason(t, "with shard 0 back", g.getsOwnHold(t.Context(), caller(certs.Host, "thief"), req), api.PermissionDenied)
}

// A node that has started while the store is down has no second clock but those of its peers.
func TestASlowNodeWithoutTheStoreAcceptsNoExpiredKey(t *testing.T) {
	dir := t.TempDir()
	start(t, &outside{}, dir)
	ahead := func(d time.Duration) Peer {
		return peerList{&api.ListRevokedResponse{NowUnixMs: time.Now().Add(d).UnixMilli()}}
	}
	judge := func(left time.Duration, peers ...Peer) error {
		down := &outside{err: errors.New("down")}
		g := New(Options{
			Catalog: down, Bucket: down, Dir: dir, Log: slog.Default(),
			Peers: func() ([]Peer, error) { return peers, nil }, ClockOffset: func() time.Duration { return 0 },
		})
		g.Start(t.Context())
		_, _ = g.revoked.askPeers(t.Context())
		who := caller(certs.User, "a")
		who.Expires = time.Now().Add(left)
		return g.authenticate(who)
	}
	wantReason(t, "an expired key on a slow node", judge(time.Hour, ahead(2*time.Hour), peerList{}), api.Unavailable)
	wantReason(t, "a valid key there", judge(3*time.Hour, ahead(2*time.Hour), ahead(2*time.Hour)), "")
	wantReason(t, "a valid key on a fast node", judge(-time.Hour, ahead(-2*time.Hour), ahead(-2*time.Hour)), api.Unavailable)
	wantReason(t, "a valid key beside one fast peer", judge(time.Hour, ahead(2*time.Hour), ahead(0)), "")
	wantReason(t, "a valid key beside older peers", judge(time.Hour, peerList{&api.ListRevokedResponse{}}), "")
}

func TestADeadlineBetweenTheTwoClocksIsNotJudged(t *testing.T) {
	g := start(t, &outside{}, t.TempDir())
	for _, c := range []struct {
		ahead, left time.Duration // the time that is left is by the node's clock
		lapsed      bool
		doubted     bool
	}{
		{ahead: 10 * time.Minute, left: -5 * time.Minute, doubted: true},
		{ahead: -10 * time.Minute, left: 5 * time.Minute, doubted: true},
		{ahead: 10 * time.Minute, left: -15 * time.Minute, lapsed: true},
		{ahead: -10 * time.Minute, left: -time.Minute, lapsed: true},
		{ahead: 10 * time.Minute, left: time.Minute},
		{ahead: -10 * time.Minute, left: 15 * time.Minute},
	} {
		g.Grants.Clocks.Offset = func() time.Duration { return c.ahead }
		var ofKey, ofGrant api.Reason
		if c.lapsed {
			ofKey = api.Unauthenticated
			ofGrant = api.GrantLapsed
		} else if c.doubted {
			ofKey = api.Unavailable
			ofGrant = api.Unavailable
		}
		who := caller(certs.User, "a")
		who.Expires = time.Now().Add(c.left)
		wantReason(t, fmt.Sprintf("a key with %+v", c), g.authenticate(who), ofKey)
		terms := &api.Terms{Namespace: "a", DeadlineUnixMs: who.Expires.UnixMilli()}
		wantReason(t, fmt.Sprintf("a grant with %+v", c), g.Grants.CheckWriting(terms), ofGrant)
	}
}

// unread is a body that must not be read.
type unread struct{ *testing.T }

func (u unread) Read([]byte) (int, error) {
	u.Error("the request was read")
	return 0, io.EOF
}

func TestACallIsRefusedBeforeItsRequestIsRead(t *testing.T) {
	g := start(t, &outside{}, t.TempDir())
	req := httptest.NewRequest(http.MethodPost, api.RepositoryServiceAddLayersProcedure, unread{t})
	wantReason(t, "a user", g.allowRequest(caller(certs.User, "a"), req), api.PermissionDenied)
	wantReason(t, "a host", g.allowRequest(caller(certs.Host, "a"), req), "")
}

func TestAnOpenNodeRefusesWebPages(t *testing.T) {
	node := ProtectOpen(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), []string{"catalog.example"})
	for _, c := range []struct {
		host, site string
		want       int
	}{
		{"127.0.0.1:7400", "", http.StatusOK},
		{"[::1]:7400", "", http.StatusOK},
		{"localhost:7400", "same-origin", http.StatusOK},
		{"Catalog.example", "", http.StatusOK},
		{"evil.example:7400", "same-origin", http.StatusMisdirectedRequest},
		{"127.0.0.1.evil.example", "same-origin", http.StatusMisdirectedRequest},
		{"127.0.0.1:7400", "cross-site", http.StatusForbidden},
	} {
		req := httptest.NewRequest(http.MethodPost, api.RepositoryServiceDeleteSnapshotProcedure, nil)
		req.Host = c.host
		req.Header.Set("Sec-Fetch-Site", c.site)
		reply := httptest.NewRecorder()
		node.ServeHTTP(reply, req)
		if reply.Code != c.want {
			t.Errorf("%s from a page that is %q got %d", c.host, c.site, reply.Code)
		}
	}
}

// oneSnapshot is a catalog in which every ID is that of a snapshot in the namespace "templates".
type oneSnapshot struct{ Catalog }

func (oneSnapshot) LookUpAge(context.Context, *api.LookUpAgeRequest) (*api.Snapshot, error) {
	return &api.Snapshot{Namespace: "templates"}, nil
}

// The check before a deletion has a node read a whole chain, at the expense of the snapshot's namespace.
func TestOnlyWhoMayDeleteCanHaveANodeReadAChain(t *testing.T) {
	g := start(t, &outside{Catalog: oneSnapshot{}}, t.TempDir())
	owner := caller(certs.User, "owner")
	owner.Namespaces = []string{"templates"}
	reader := caller(certs.User, "reader")
	reader.ReadOnly = []string{"templates"}
	get := func(who *certs.Identity, onlyIfIntact bool) error {
		req := &api.GetSnapshotRequest{Snapshot: ids.Snapshot{Serial: 1}.String(), OnlyIfIntact: onlyIfIntact}
		return ruleOf(who, api.RepositoryServiceGetSnapshotProcedure)(g, t.Context(), who, req)
	}
	wantReason(t, "the owner's check", get(owner, true), "")
	wantReason(t, "a reader's look", get(reader, false), "")
	wantReason(t, "a reader's check", get(reader, true), api.PermissionDenied)
	wantReason(t, "a host's check", get(caller(certs.Host, "a"), true), api.PermissionDenied)
}
