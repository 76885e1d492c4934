package test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/internal/security/certs"
)

func startClusterWithGrants(t *testing.T, shards int) *local.Cluster {
	return localtest.Start(t, local.Options{Nodes: 3, Shards: shards, Secure: true, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.MarkRest = 200 * time.Millisecond
	}})
}

// A tenant has an API key that may sign grants.
type tenant struct {
	*client.Signer
	id, secret string
	namespace  string
	sdk        *client.Client
	host       *client.Host // the holder of its own pins
}

func (w *world) authorityFile() string { return filepath.Join(w.cluster.Authority(), certs.PublicFile) }

// newTenant makes a key for a new namespace. The flags are those of `api-key create`.
func (w *world) newTenant(flags ...string) *tenant {
	w.Helper()
	return w.newTenantWith(client.New, flags...)
}

func (w *world) newTenantWith(connect func(client.Config) (*client.Client, error), flags ...string) *tenant {
	w.Helper()
	t := &tenant{namespace: "tenant-" + token()}
	t.secret = w.cli(0, append([]string{"api-key", "create", "ada", "--write", t.namespace, "--sign-grants"}, flags...)...)
	var err error
	t.Signer, err = client.NewSigner(t.secret)
	w.check(err)
	t.sdk, err = connect(client.Config{Nodes: w.cluster.File().URLs(), APIKey: t.secret, Authority: w.authorityFile()})
	w.check(err)
	w.Cleanup(func() { w.check(t.sdk.Close(w.within(timeout))) })
	t.host, err = t.sdk.Register(w.ctx, "laptop", "1")
	w.check(err)
	for holder, err := range t.sdk.Holders(w.ctx, "laptop") {
		w.check(err)
		t.id, _, _ = strings.Cut(holder.Host, "/")
	}
	return t
}

// A machine is a host with a certificate of its own.
type machine struct {
	*client.Host
	*bearer
}

func (w *world) newMachine() machine {
	w.Helper()
	b := w.issue(certs.Order{Role: certs.Host, Name: "vm-" + token()})
	host, err := b.sdk.Register(w.ctx, b.Name, "1")
	w.check(err)
	return machine{host, b}
}

// grant lets a machine pin a snapshot, if one is given, and write to the tenant's namespace for an hour.
func (w *world) grant(t *tenant, m machine, snapshot string, changes ...func(*client.Grant)) string {
	w.Helper()
	g := client.Grant{Host: m.Name, Snapshot: snapshot, Namespace: t.namespace, Deadline: time.Now().Add(time.Hour)}
	for _, change := range changes {
		change(&g)
	}
	text, err := t.Sign(g)
	w.check(err)
	return text
}

func readOnly(g *client.Grant) {
	g.Namespace = ""
	g.Deadline = time.Time{}
}

// checkpoint publishes one more layer, with whatever authority the host has been given.
func (w *world) checkpoint(host *client.Host, parent string, o client.PublishOptions) (saved, error) {
	draft, err := host.AddLayers(w.ctx, parent, randomLayers(1)...)
	if err != nil {
		return saved{}, err
	}
	snapshot, err := draft.PublishWith(w.ctx, o)
	return saved{snapshot, draft.Layers()}, errors.Join(err, draft.Release(w.ctx))
}

func (w *world) publishAs(t *tenant) saved {
	w.Helper()
	s, err := w.checkpoint(t.host, "", client.PublishOptions{})
	w.check(err)
	return s
}

// schedule pins a tenant's snapshot on a machine, and returns the machine as it cites that hold.
func (w *world) schedule(t *tenant, m machine, s saved, changes ...func(*client.Grant)) (*client.Hold, *client.Host) {
	w.Helper()
	hold, err := m.WithGrant(w.grant(t, m, s.Id, changes...)).Pin(w.ctx, s.Id)
	w.check(err)
	return hold, m.Citing(hold.ID())
}

func (w *world) revokeID(id string) { w.cli(0, "api-key", "revoke", id, "--yes") }

// failure drops the result of a call that should have none.
func failure[T any](_ T, err error) error { return err }

// wantErrors checks several calls, and goes on after one that is wrong.
func (w *world) wantErrors(want error, got map[string]error) {
	w.Helper()
	for what, err := range got {
		if !errors.Is(err, want) {
			w.Errorf("%s: got error %v, want %v", what, err, want)
		}
	}
}

func TestGrants(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithGrants(t, 2)
	for name, run := range map[string]func(*world){
		"a sandbox's life":                  sandboxUnderAGrant,
		"a host reaches nothing else":       hostReachesNothingElse,
		"a grant is for one use":            grantIsForOneUse,
		"a host publishes only as granted":  hostPublishesOnlyAsGranted,
		"lapsing stops only writing":        lapsingStopsOnlyWriting,
		"failed seals are paid for":         failedSealsArePaidFor,
		"a fenced host is told so":          fencedHostIsToldSo,
		"retries":                           retriesNeedNoGrant,
		"forwarded requests":                forwardedRequestsAreChecked,
		"a user stays within a key's scope": userStaysInScope,
		"usage is a tenant's own":           usageIsATenantsOwn,
		"the command line and the audit":    grantsOnTheCommandLine,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(enter(t, cluster))
		})
	}
}

func sandboxUnderAGrant(w *world) {
	templates := w.newTenant()
	ada := w.newTenant("--read", templates.namespace)
	m := w.newMachine()
	template := w.publishAs(templates)
	hold, host := w.schedule(ada, m, template, func(g *client.Grant) {
		g.Labels = map[string]string{"sandbox": "42"}
		g.HostLabels = []string{"step"}
	})
	w.check(readAll(w.ctx, hold))
	w.check(failure(host.PinLayer(w.ctx, hold.Head())))
	_, _, err := host.Snapshot(w.ctx, template.Id)
	w.check(err)

	s, err := w.checkpoint(host, hold.Head(), client.PublishOptions{Labels: map[string]string{"step": "1"}})
	w.check(err)
	publisher := &api.Actor{Credential: m.bearer.ID, Name: m.Name, Holder: m.Host.ID(), GrantedBy: ada.id}
	if s.Namespace != ada.namespace || !maps.Equal(s.Labels, map[string]string{"sandbox": "42", "step": "1"}) || !proto.Equal(s.PublishedBy, publisher) {
		w.Errorf("the checkpoint is %v, and should be by %v", s.Snapshot, publisher)
	}
	w.restore(s)

	// A merge starts a new chain, and follows the old one.
	w.check(failure(w.checkpoint(host, "", client.PublishOptions{Follows: hold.Head()})))

	// Its holds outlive the snapshot and each other, and hand the terms on.
	w.check(templates.sdk.DeleteSnapshot(w.ctx, template.Id))
	transferTarget, err := host.PinLayer(w.ctx, hold.Head())
	w.check(errors.Join(err, hold.Release(w.ctx)))
	w.check(failure(w.checkpoint(m.Citing(transferTarget.ID()), transferTarget.Head(), client.PublishOptions{})))
	w.wantError(failure(w.checkpoint(host, transferTarget.Head(), client.PublishOptions{})), api.NotGranted)
}

func hostReachesNothingElse(w *world) {
	victim := w.newTenant()
	mallory := w.newTenant()
	honest := w.newMachine()
	stolen := w.newMachine()
	secret := w.publishAs(victim)
	w.check(failure(victim.sdk.SetName(w.ctx, victim.namespace+"/app:1", secret.Id)))
	theirs, _ := w.schedule(victim, honest, secret)
	own, citing := w.schedule(mallory, stolen, w.publishAs(mallory))
	raw := stolen.sdk.Raw()

	for how, cited := range map[string][]string{"citing nothing": nil, "citing its own hold": {own.ID()}} {
		host := stolen.Citing(cited...)
		publish := func(req *api.PublishRequest) error {
			req.Token = token()
			req.Holder = host.ID()
			req.CitedHolds = cited
			req.Caller = &api.Caller{Role: "admin"}
			return failure(raw.Publish(w.ctx, req))
		}
		w.wantErrors(api.NotGranted, map[string]error{
			"Pin, " + how:             failure(host.Pin(w.ctx, secret.Id)),
			"Pin of a layer, " + how:  failure(host.PinLayer(w.ctx, secret.Head)),
			"AddLayers, " + how:       failure(host.AddLayers(w.ctx, secret.Head, randomLayers(1)...)),
			"Publish, " + how:         publish(&api.PublishRequest{Head: secret.Head}),
			"follows a layer, " + how: publish(&api.PublishRequest{Head: own.Head(), Follows: secret.Head}),
			"copy_of, " + how:         publish(&api.PublishRequest{Head: own.Head(), CopyOf: secret.Id}),
			"Seal, " + how:            failure(raw.Seal(w.ctx, &api.SealRequest{Layer: secret.Head, CitedHolds: cited})),
			"GetLayer, " + how:        failure(raw.GetLayer(w.ctx, &api.GetLayerRequest{Layer: secret.Head, CitedHolds: cited})),
			"GetSnapshot, " + how:     failure(raw.GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: secret.Id, CitedHolds: cited})),
			"GetName, " + how:         failure(raw.GetName(w.ctx, &api.GetNameRequest{Name: victim.namespace + "/app:1", CitedHolds: cited})),
			"an unknown name, " + how: failure(raw.GetName(w.ctx, &api.GetNameRequest{Name: victim.namespace + "/app:2", CitedHolds: cited})),
		})
	}
	w.wantErrors(api.NotGranted, map[string]error{
		"a grant of another tenant's": failure(stolen.WithGrant(w.grant(mallory, stolen, secret.Id)).Pin(w.ctx, "")),
		"a grant for another host":    failure(stolen.WithGrant(w.grant(victim, honest, secret.Id)).Pin(w.ctx, "")),
		"a grant with a parent":       failure(stolen.WithGrant(w.grant(mallory, stolen, "")).AddLayers(w.ctx, secret.Head, randomLayers(1)...)),
	})
	w.wantErrors(api.PermissionDenied, map[string]error{
		"a pin that cites another's hold":  failure(stolen.Citing(own.ID(), theirs.ID()).PinLayer(w.ctx, secret.Head)),
		"a read that cites another's hold": failure(raw.GetLayer(w.ctx, &api.GetLayerRequest{Layer: secret.Head, CitedHolds: []string{theirs.ID()}})),
	})

	// Even what is scheduled onto it, it cannot keep under another tenant's terms.
	scheduled, _ := w.schedule(victim, stolen, secret)
	w.wantError(failure(stolen.Citing(own.ID(), scheduled.ID()).PinLayer(w.ctx, secret.Head)), api.NotGranted)
	w.check(failure(citing.PinLayer(w.ctx, own.Head())))
	w.check(failure(stolen.Citing(scheduled.ID()).Pin(w.ctx, victim.namespace+"/app:1")))
}

func grantIsForOneUse(w *world) {
	ada := w.newTenant()
	m := w.newMachine()
	s := w.publishAs(ada)
	grant := w.grant(ada, m, s.Id)
	hold, err := m.WithGrant(grant).Pin(w.ctx, "")
	w.check(err)
	other := proto.CloneOf(hold.Request())
	other.Token = token()
	w.wantError(failure(m.sdk.Raw().Pin(w.ctx, other)), api.NotGranted)
	w.check(hold.Release(w.ctx))
	w.wantError(failure(m.WithGrant(grant).Pin(w.ctx, "")), client.ErrGrantUsed)
	w.wantError(failure(m.WithGrant(w.grant(ada, m, s.Id)).Begin(w.ctx)), api.NotGranted)

	// More holders give the host no more shards on which to use it.
	grant = w.grant(ada, m, "")
	w.check(failure(m.WithGrant(grant).Begin(w.ctx)))
	for range 8 {
		life, err := m.sdk.Register(w.ctx, m.Name+"/"+token(), "1")
		w.check(err)
		w.wantError(failure(life.WithGrant(grant).Begin(w.ctx)), api.TokenMismatch)
		// Idle shards forward a new chain by its token, which hides a second home. Busy ones do not.
		if shardOf(life.ID()) != shardOf(m.Host.ID()) {
			w.Fatalf("%s and %s have different homes", life.ID(), m.Host.ID())
		}
	}

	old := w.grant(ada, m, s.Id, func(g *client.Grant) { g.Token = "00000001" + token()[8:] })
	w.wantError(failure(m.WithGrant(old).Pin(w.ctx, "")), api.TokenExpired)
}

func hostPublishesOnlyAsGranted(w *world) {
	ada := w.newTenant()
	m := w.newMachine()
	s := w.publishAs(ada)
	hold, host := w.schedule(ada, m, s, func(g *client.Grant) { g.Labels = map[string]string{"sandbox": "42"} })
	_, reader := w.schedule(ada, m, s, readOnly)
	publish := func(host *client.Host, o client.PublishOptions) error {
		return failure(w.checkpoint(host, hold.Head(), o))
	}
	w.wantErrors(api.NotGranted, map[string]error{
		"a new chain with no grant": failure(m.AddLayers(w.ctx, "", randomLayers(1)...)),
		"a hidden namespace":        publish(host, client.PublishOptions{Namespace: "hidden"}),
		"another payer":             failure(host.AddLayersIn(w.ctx, "other", hold.Head(), randomLayers(1)...)),
		"another label":             publish(host, client.PublishOptions{Labels: map[string]string{"image": "python"}}),
		"another value":             publish(host, client.PublishOptions{Labels: map[string]string{"sandbox": "43"}}),
		"a grant for reading":       publish(reader, client.PublishOptions{}),
	})

	// So once the host is fenced, what the tenant deletes is deleted.
	w.check(errors.Join(w.sdk.Fence(w.ctx, m.Host.ID(), "stolen"), ada.sdk.DeleteSnapshot(w.ctx, s.Id)))
	w.waitUntilGone(s.layers...)
}

func lapsingStopsOnlyWriting(w *world) {
	for how, lapse := range map[string]func(t *tenant, terms *api.Terms){
		"deadline":      func(_ *tenant, terms *api.Terms) { time.Sleep(time.Until(time.UnixMilli(terms.DeadlineUnixMs + 1))) },
		"revoked grant": func(_ *tenant, terms *api.Terms) { w.revokeID("grant-" + terms.Token) },
		"revoked key":   func(t *tenant, _ *api.Terms) { w.revokeID(t.id) },
	} {
		ada := w.newTenant()
		m := w.newMachine()
		hold, host := w.schedule(ada, m, w.publishAs(ada), func(g *client.Grant) {
			if how == "deadline" {
				g.Deadline = time.Now().Add(4 * time.Second)
			}
		})
		draft, err := host.AddLayers(w.ctx, hold.Head(), randomLayers(1)...)
		w.check(err)
		w.check(draft.Upload(w.ctx))
		lapse(ada, hold.Terms())

		renewal := proto.CloneOf(draft.Request())
		renewal.Hold = draft.ID()
		transferTarget, err := host.PinLayer(w.ctx, hold.Head())
		w.check(err)
		w.wantErrors(api.GrantLapsed, map[string]error{
			how + ": AddLayers":   failure(host.AddLayers(w.ctx, hold.Head(), randomLayers(1)...)),
			how + ": a new hold":  failure(m.Citing(transferTarget.ID()).AddLayers(w.ctx, "", randomLayers(1)...)),
			how + ": Seal":        draft.Seal(w.ctx),
			how + ": Publish":     failure(draft.Publish(w.ctx, "", nil)),
			how + ": upload URLs": failure(m.sdk.Raw().AddLayers(w.ctx, renewal)),
		})
		if retry := ask(w, m.sdk.Raw().AddLayers, draft.Request()); retry.Hold.Id != draft.ID() || retry.Layers[0].Transfer != nil {
			w.Errorf("%s: a retry got %v", how, retry)
		}
		reopened, err := m.sdk.OpenHold(w.ctx, hold.ID())
		w.check(err)
		w.check(readAll(w.ctx, reopened))

		// A new grant extends the terms, even one of another key.
		next := w.newTenant("--write", ada.namespace)
		next.namespace = ada.namespace
		extension, err := m.WithGrant(w.grant(next, m, "")).Begin(w.ctx)
		w.check(err)
		w.check(failure(w.checkpoint(m.Citing(extension.ID(), hold.ID()), hold.Head(), client.PublishOptions{})))
	}
}

// Each of these seals sends 60 requests to the store, and would cost its caller nothing.
func failedSealsArePaidFor(w *world) {
	ada := w.newTenant()
	m := w.newMachine()
	draft, err := m.WithGrant(w.grant(ada, m, "")).AddLayers(w.ctx, "", randomLayers(60)...)
	w.check(err)
	began := time.Now()
	for range 5 {
		_, err := m.sdk.Raw().Seal(w.ctx, &api.SealRequest{Layer: draft.Head(), CitedHolds: []string{draft.ID()}})
		w.wantError(err, api.LayerNotSealed)
	}
	if took := time.Since(began); took < time.Second {
		w.Errorf("five failed seals were allowed within %v", took)
	}
	w.check(draft.Seal(w.ctx))
}

func retriesNeedNoGrant(w *world) {
	ada := w.newTenant()
	m := w.newMachine()
	other := w.newMachine()
	s := w.publishAs(ada)
	hold, host := w.schedule(ada, m, s, func(g *client.Grant) { g.Labels = map[string]string{"a": "b"} })
	draft, err := host.AddLayers(w.ctx, hold.Head(), randomLayers(1)...)
	w.check(err)
	snapshot, err := draft.Publish(w.ctx, "", nil)
	w.check(errors.Join(err, draft.Release(w.ctx)))
	w.revokeID("grant-" + hold.Terms().Token)

	pin := proto.CloneOf(hold.Request())
	pin.Grant = ""
	if again := ask(w, m.sdk.Raw().Pin, pin); again.Hold.Id != hold.ID() || len(again.Chain) == 0 {
		w.Errorf("the retry of a pin got %v", again)
	}
	if again := ask(w, m.sdk.Raw().Publish, draft.PublishRequest()); !proto.Equal(again.Snapshot, snapshot) {
		w.Errorf("the retry of a publish got %v, and the first try %v", again, snapshot)
	}
	pin.Holder = other.Host.ID()
	w.wantError(failure(other.sdk.Raw().Pin(w.ctx, pin)), api.TokenMismatch)

	// A refusal is final too, whatever the retry brings.
	refused := &api.PinRequest{Token: token(), Holder: host.ID(), Target: &api.PinRequest_Layer{Layer: hold.Head()}}
	w.wantError(failure(m.sdk.Raw().Pin(w.ctx, refused)), api.NotGranted)
	refused.CitedHolds = []string{hold.ID()}
	w.wantError(failure(m.sdk.Raw().Pin(w.ctx, refused)), api.NotGranted)

	unused := w.grant(ada, m, s.Id)
	w.revokeID(ada.id)
	w.wantError(failure(m.WithGrant(unused).Pin(w.ctx, "")), api.GrantLapsed)
	w.wantError(ada.sdk.DeleteSnapshot(w.ctx, s.Id), api.Unauthenticated)
}

func forwardedRequestsAreChecked(w *world) {
	ada := w.newTenant()
	m := w.newMachine()
	hold, host := w.schedule(ada, m, w.publishAs(ada))
	var draft *client.Draft
	eventually(w, "a child of a popular parent is on another shard", func() bool {
		var err error
		draft, err = host.AddLayers(w.ctx, hold.Head(), randomLayers(1)...)
		w.check(err)
		return shardOf(draft.Head()) != shardOf(hold.Head())
	})
	snapshot, err := draft.Publish(w.ctx, "", nil)
	w.check(err)
	if snapshot.Namespace != ada.namespace || !proto.Equal(draft.Terms(), hold.Terms()) {
		w.Errorf("the forwarded hold has the terms %v, and published %v", draft.Terms(), snapshot)
	}
	// A hold on one shard reaches its ancestors on another.
	w.check(hold.Release(w.ctx))
	w.check(failure(m.Citing(draft.ID()).PinLayer(w.ctx, hold.Head())))
	if again := ask(w, m.sdk.Raw().AddLayers, draft.Request()); again.Hold.Id != draft.ID() {
		w.Errorf("a retry whose cited hold has ended got %v", again)
	}
}

// A fence ends the holds that a host cites, but a new grant would not help it.
func fencedHostIsToldSo(w *world) {
	ada := w.newTenant()
	m := w.newMachine()
	hold, host := w.schedule(ada, m, w.publishAs(ada))
	w.check(m.sdk.Fence(w.ctx, m.Host.ID(), "by mistake"))
	eventually(w, "the fence has ended the hold", func() bool {
		return ask(w, m.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: hold.ID()}).Hold.Released
	})
	w.wantErrors(api.HolderFenced, map[string]error{
		"Pin":       failure(host.PinLayer(w.ctx, hold.Head())),
		"AddLayers": failure(host.AddLayers(w.ctx, hold.Head(), randomLayers(1)...)),
	})
}

func userStaysInScope(w *world) {
	templates := w.newTenant()
	victim := w.newTenant()
	ada := w.newTenant("--read", templates.namespace)
	template := w.publishAs(templates)
	secret := w.publishAs(victim)
	theirs, err := victim.host.Pin(w.ctx, secret.Id)
	w.check(err)

	hold, err := ada.host.Pin(w.ctx, template.Id)
	w.check(err)
	host := ada.host.Citing(hold.ID())
	fork, err := w.checkpoint(host, hold.Head(), client.PublishOptions{})
	w.check(err)
	if fork.Namespace != ada.namespace || fork.PublishedBy.GetCredential() != ada.id {
		w.Errorf("the fork is %v", fork.Snapshot)
	}
	w.wantErrors(api.NotGranted, map[string]error{
		"Pin of a layer":          failure(host.PinLayer(w.ctx, secret.Head)),
		"AddLayers":               failure(host.AddLayers(w.ctx, secret.Head, randomLayers(1)...)),
		"another payer":           failure(host.AddLayersIn(w.ctx, victim.namespace, "", randomLayers(1)...)),
		"Publish among templates": failure(w.checkpoint(host, hold.Head(), client.PublishOptions{Namespace: templates.namespace})),
		"a grant":                 failure(ada.host.WithGrant(w.grant(ada, w.newMachine(), fork.Id)).Pin(w.ctx, "")),
	})
	w.wantErrors(api.NotFound, map[string]error{
		"Pin":                        failure(ada.host.Pin(w.ctx, secret.Id)),
		"reading another's":          failure(ada.sdk.Raw().GetSnapshot(w.ctx, &api.GetSnapshotRequest{Snapshot: secret.Id})),
		"another's as a replacement": failure(ada.sdk.Raw().DeleteSnapshot(w.ctx, &api.DeleteSnapshotRequest{Snapshot: fork.Id, ReplacedBy: secret.Id})),
	})
	w.check(failure(w.sdk.SetName(w.ctx, victim.namespace+"/base:1", template.Id)))
	for name, err := range ada.sdk.Names(w.ctx, "", template.Id) {
		w.Errorf("a template shows another tenant's name for it: %v (%v)", name, err)
	}
	// Both keys are named ada, and both holders laptop.
	w.wantErrors(api.PermissionDenied, map[string]error{
		"another key's hold":   failure(ada.sdk.OpenHold(w.ctx, theirs.ID())),
		"another key's holder": ada.sdk.Fence(w.ctx, victim.host.ID(), "no reason"),
		"deleting a template":  ada.sdk.DeleteSnapshot(w.ctx, template.Id),
		"naming a template":    failure(ada.sdk.SetName(w.ctx, ada.namespace+"/t:1", template.Id)),
		"status":               failure(ada.sdk.Raw().GetCollector(w.ctx, &api.GetCollectorRequest{})),
	})
}

func usageIsATenantsOwn(w *world) {
	ada := w.newTenant()
	other := w.newTenant()
	m := w.newMachine()
	w.publishAs(other)
	// The request names no namespace, so the grant's pays.
	s, err := w.checkpoint(m.WithGrant(w.grant(ada, m, "")), "", client.PublishOptions{})
	w.check(err)
	eventually(w, "the tenant has paid", func() bool {
		namespace, err := ada.sdk.Namespace(w.ctx, ada.namespace)
		w.check(err)
		return namespace.Usage.GetStoredBytes() == s.layers[0].Spec.Size
	})
	w.wantError(failure(other.sdk.Namespace(w.ctx, ada.namespace)), api.PermissionDenied)
	w.wantError(failure(ada.sdk.SetQuota(w.ctx, client.NamespaceScope(ada.namespace), &api.Quota{})), api.PermissionDenied)
	for namespace, err := range other.sdk.Namespaces(w.ctx, "") {
		if namespace.GetName() != other.namespace {
			w.Errorf("a tenant is shown %v (%v)", namespace, err)
		}
	}

	metrics := func(config client.Config) (all string) {
		config.Authority = w.authorityFile()
		over, err := config.HTTP()
		w.check(err)
		for _, node := range w.cluster.Nodes() {
			_, text := w.ask(over, "GET", node.URL+"/metrics", "")
			all += text
		}
		return all
	}
	prometheus := client.Config{APIKey: w.cli(0, "api-key", "create", "prometheus", "--metrics")}
	eventually(w, "Prometheus sees the tenants", func() bool { return strings.Contains(metrics(prometheus), `namespace="tenant-`) })
	for _, config := range []client.Config{{APIKey: other.secret}, {Credential: m.path}} {
		if text := metrics(config); strings.Contains(text, "tenant-") || !strings.Contains(text, "tidemark_build_info") {
			w.Errorf("a host or a tenant is shown the metrics:\n%.2000s", text)
		}
	}
}

func grantsOnTheCommandLine(w *world) {
	ada := w.newTenant()
	m := w.newMachine()
	dir := w.TempDir()
	run := func(code int, env []string, args ...string) string {
		w.Helper()
		cmd := w.command(localtest.Binary(w), args...)
		cmd.Env = append(append(cmd.Env, "TIDEMARK_HOLDER=", "TIDEMARK_CREDENTIAL="), env...)
		return w.run(cmd, code)
	}
	asAda := []string{"TIDEMARK_API_KEY=" + ada.secret, "TIDEMARK_AUTHORITY=" + w.authorityFile()}
	asHost := []string{"TIDEMARK_CREDENTIAL=" + m.path}
	sign := func(args ...string) string {
		return run(0, asAda, append([]string{"grant", "sign", "--host", m.Name}, args...)...)
	}
	file := filepath.Join(dir, "disk")
	w.check(os.WriteFile(file, []byte("low tide"), 0o600))

	base := run(0, asAda, "push", "disk="+file)
	run(6, asHost, "restore", base, dir+"/out")
	run(6, asHost, "push", "disk="+file)
	run(0, asHost, "push", "--grant", sign("--namespace", ada.namespace), "disk="+file)
	w.check(os.WriteFile(file, []byte("high tide"), 0o600))
	first := strings.Fields(run(0, asHost, "push", "--hold", "--grant", sign("--snapshot", base, "--namespace", ada.namespace), "disk="+file))
	second := run(0, asHost, "push", "--parent", first[1], "state="+file)
	grant := sign("--snapshot", second)
	run(0, asHost, "restore", "--grant", grant, second, dir+"/out")
	if data, _ := os.ReadFile(dir + "/out/disk"); string(data) != "high tide" {
		w.Errorf("restored %q", data)
	}
	run(4, asHost, "restore", "--grant", grant, second, dir+"/out")
	squashed := run(0, asAda, "squash", second)
	if out := run(0, asAda, "ls"); !strings.Contains(out, squashed) {
		w.Errorf("the key's listing lacks %s:\n%s", squashed, out)
	}
	if out := run(0, asAda, "snapshot", "get", first[0]); !strings.Contains(out, m.bearer.ID+") under a grant of "+ada.id) {
		w.Errorf("the snapshot does not say who published it:\n%s", out)
	}
	run(6, asAda, "api-key", "create", "more", "--admin")
	run(6, []string{"TIDEMARK_API_KEY=" + ada.secret[:len(ada.secret)-43] + strings.Repeat("A", 43), asAda[1]}, "ls")
	w.check(m.sdk.Fence(w.ctx, m.Host.ID(), "rebooting"))

	audit := strings.Split(w.cli(0, "audit"), "\n")
	for _, want := range [][]string{{"deleted", second, ada.id}, {"fenced", m.Host.ID(), m.bearer.ID}, {"denied", "Pin", m.bearer.ID}, {"denied", "CreateApiKey", ada.id}} {
		if !hasLineWith(audit, want) {
			w.Errorf("the audit has no line with %q:\n%s", want, strings.Join(audit, "\n"))
		}
	}
	if listing := w.cli(0, "api-key", "list"); !strings.Contains(listing, ada.id) || strings.Contains(listing, "tmk1") {
		w.Errorf("the list of keys is:\n%s", listing)
	}
}

func hasLineWith(lines, words []string) bool {
	return slices.ContainsFunc(lines, func(line string) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(line, word) })
	})
}
