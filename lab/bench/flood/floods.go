package flood

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/lab/bench/worker"
)

// A caller is one machine's connection to one node. It never backs off.
type caller struct {
	machine
	Stage
	node  string
	hold  *client.Hold
	draft *client.Draft
	mux   *mux.Client
	json  api.RepositoryServiceClient
	user  api.RepositoryServiceClient
	rules api.TenantServiceClient
	// large is a hold whose terms are as large as a grant allows.
	large              *client.Hold
	asHost, asStranger *http.Client
}

type flood struct {
	machines int
	// atOnce is how many calls each machine keeps in progress on each node.
	atOnce int
	call   func(caller, context.Context) error
}

var floods = map[string]flood{
	"none":       {},
	"pins":       {1, 2000, func(a caller, ctx context.Context) error { return a.pin(ctx, a.mux) }},
	"json":       {1, 200, func(a caller, ctx context.Context) error { return a.pin(ctx, a.json) }},
	"adds":       {1, 500, caller.addMany},
	"seals":      {1, 500, caller.sealMissing},
	"refused":    {1, 2000, caller.delete},
	"ungranted":  {1, 2000, caller.pinWithNoGrant},
	"topology":   {1, 2000, caller.topology},
	"listings":   {1, 100, caller.list},
	"names":      {1, 100, caller.listNames},
	"pages":      {1, 100, caller.listLargePages},
	"plans":      {1, 20, caller.plan},
	"holds":      {1, 100, caller.listLargeHolds},
	"handshakes": {1, 50, caller.shakeHands},
	"labels":     {1, 200, caller.publishLargeLabels},
	"terms":      {1, 500, caller.keepLargeTerms},
	"rules":      {1, 100, caller.setRule},
	"fences":     {1, 100, caller.registerAndFence},
	"heartbeats": {1, 500, caller.heartbeat},
	"holders":    {1, 100, caller.listHolders},
	"renewals":   {1, 200, caller.renew},
	"unknown":    {1, 500, caller.releaseUnknown},
	"layers":     {1, 500, caller.getLayer},
	"snapshots":  {1, 200, caller.getSnapshot},
	"resolves":   {1, 200, caller.getName},
	"renames":    {1, 200, caller.setName},
	"deletions":  {1, 200, caller.publishAndDelete},
	"expiries":   {1, 200, caller.setExpiry},
	"usage":      {1, 200, caller.getUsage},
	"namespaces": {1, 100, caller.listNamespaces},
	"large":      {1, 20, caller.sendLargeRequest},
	"metrics":    {1, 100, caller.scrape},
	"readyz":     {1, 200, caller.askIfReady},
	"console":    {1, 200, caller.loadConsole},
	"pings":      {1, 20, caller.ping},
	"tenant":     {20, 200, func(a caller, ctx context.Context) error { return a.pin(ctx, a.mux) }},
}

// pin asks for the largest reply, with a URL for each layer.
func (a caller) pin(ctx context.Context, node api.RepositoryServiceClient) error {
	pinned, err := node.Pin(ctx, &api.PinRequest{
		Token: newToken(), Holder: a.ID(), Target: &api.PinRequest_Layer{Layer: a.hold.Head()},
		CitedHolds: []string{a.hold.ID()}, Presign: true,
	})
	if err == nil {
		_, err = node.Release(ctx, &api.ReleaseRequest{Hold: pinned.Hold.Id})
	}
	return err
}

func (a caller) addMany(ctx context.Context) error {
	req := &api.AddLayersRequest{Token: newToken(), Holder: a.ID(), CitedHolds: []string{a.hold.ID()}, Presign: true}
	for _, source := range layers(60) {
		req.Layers = append(req.Layers, source.Spec)
	}
	added, err := a.mux.AddLayers(ctx, req)
	if err == nil {
		_, err = a.mux.Release(ctx, &api.ReleaseRequest{Hold: added.Hold.Id})
	}
	return err
}

// sealMissing has a node ask the store about 60 layers that were never uploaded.
func (a caller) sealMissing(ctx context.Context) error {
	_, err := a.mux.Seal(ctx, &api.SealRequest{Layer: a.draft.Head(), CitedHolds: []string{a.draft.ID()}})
	return err
}

func (a caller) delete(ctx context.Context) error {
	_, err := a.mux.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: a.Snapshot})
	return err
}

func (a caller) pinWithNoGrant(ctx context.Context) error {
	_, err := a.mux.Pin(ctx, &api.PinRequest{Token: newToken(), Holder: a.ID(), Target: &api.PinRequest_Snapshot{Snapshot: a.Snapshot}})
	return err
}

func (a caller) topology(ctx context.Context) error {
	_, err := a.mux.GetTopology(ctx, &api.GetTopologyRequest{})
	return err
}

func (a caller) list(ctx context.Context) error {
	_, err := a.user.ListSnapshots(ctx, &api.ListSnapshotsRequest{Namespace: a.Namespace, PageSize: 1000, Sizes: true})
	return err
}

func (a caller) listLargePages(ctx context.Context) error {
	_, err := a.user.ListSnapshots(ctx, &api.ListSnapshotsRequest{Namespace: a.Namespace, PageSize: 1000, Labels: map[string]string{"large": "yes"}})
	return err
}

// publishLargePage makes the snapshots for listLargePages.
func publishLargePage(ctx context.Context, draft *client.Draft) error {
	labels := map[string]string{"large": "yes"}
	for i := range 31 {
		labels[fmt.Sprint(i)] = strings.Repeat("x", 1024)
	}
	return worker.Each(ctx, fullPage, atOnce, func(ctx context.Context, i int) error {
		own := maps.Clone(labels)
		own["0"] = fmt.Sprint(i)
		_, err := draft.Publish(ctx, "", own)
		return err
	})
}

func (a caller) listNames(ctx context.Context) error {
	_, err := a.user.ListNames(ctx, &api.ListNamesRequest{Prefix: a.Namespace + "/", PageSize: 1000})
	return err
}

// publishLargeLabels sends small requests, whose snapshots get large labels from the terms.
func (a caller) publishLargeLabels(ctx context.Context) error {
	_, err := a.mux.Publish(ctx, &api.PublishRequest{
		Token: newToken(), Holder: a.ID(), Head: a.large.Head(), CitedHolds: []string{a.large.ID()},
	})
	return err
}

// keepLargeTerms makes holds that inherit large terms, and never releases them.
func (a caller) keepLargeTerms(ctx context.Context) error {
	_, err := a.mux.Pin(ctx, &api.PinRequest{
		Token: newToken(), Holder: a.ID(), Target: &api.PinRequest_Layer{Layer: a.large.Head()}, CitedHolds: []string{a.large.ID()},
	})
	return err
}

// listLargeHolds makes more such holds, and lists them.
func (a caller) listLargeHolds(ctx context.Context) error {
	for range 8 {
		if err := a.keepLargeTerms(ctx); err != nil {
			return err
		}
	}
	_, err := a.json.ListHolds(ctx, &api.ListHoldsRequest{Holder: a.ID(), PageSize: 1000})
	return err
}

// shakeHands needs no credential.
func (a caller) shakeHands(ctx context.Context) error {
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}
	conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(a.node, "https://"))
	if err != nil {
		return err
	}
	return conn.Close()
}

func (a caller) setRule(ctx context.Context) error {
	rule := &api.RetentionRule{OlderThanMs: time.Hour.Milliseconds()}
	_, err := a.rules.SetRetention(ctx, &api.SetRetentionRequest{Token: a.begin(ctx, ""), Namespace: a.Namespace, Rule: rule})
	return err
}

func (a caller) plan(ctx context.Context) error {
	_, err := a.rules.PlanRetention(ctx, &api.PlanRetentionRequest{Namespace: a.Namespace, Rule: &api.RetentionRule{KeepLast: 1}})
	return err
}

func largeLabels() map[string]string {
	labels := map[string]string{}
	for i := range 32 {
		labels[fmt.Sprint(i)] = rand.Text() + strings.Repeat("x", 130)
	}
	return labels
}

func (s Stage) newCallers(ctx context.Context) ([]caller, error) {
	m, err := s.newHost(ctx)
	if err != nil {
		return nil, err
	}
	hold, err := s.schedule(ctx, m, nil)
	if err != nil {
		return nil, err
	}
	large, err := s.schedule(ctx, m, largeLabels())
	if err != nil {
		return nil, err
	}
	draft, err := m.Citing(hold.ID()).AddLayers(ctx, "", layers(60)...)
	if err != nil {
		return nil, err
	}
	asHost, err := m.config.HTTP()
	if err != nil {
		return nil, err
	}
	asUser, err := s.asUser().HTTP()
	if err != nil {
		return nil, err
	}
	asStranger := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}}
	var callers []caller
	for _, url := range s.Nodes {
		a := caller{
			machine: m, Stage: s, node: url, hold: hold, draft: draft, mux: mux.NewClient(url, asHost),
			json: api.NewRepositoryServiceClient(asHost, url, connect.WithProtoJSON()),
			user: api.NewRepositoryServiceClient(asUser, url), rules: api.NewTenantServiceClient(asUser, url), large: large,
			asHost: asHost, asStranger: asStranger,
		}
		_ = a.topology(ctx) // this opens the mux connection
		callers = append(callers, a)
	}
	return callers, nil
}

// Names returns the names of all floods.
func Names() []string { return slices.Sorted(maps.Keys(floods)) }

// Check says what is wrong with a name that is meant for Start.
func Check(joined string) error {
	for _, name := range floodsOf(joined) {
		if _, known := floods[name]; !known {
			return fmt.Errorf("there is no flood called %q; use thief or any of %v", name, Names())
		}
	}
	return nil
}

// floodsOf takes names that are joined by "+". The name "thief" stands for all floods that need only one machine.
func floodsOf(joined string) (names []string) {
	if joined != "thief" {
		return strings.Split(joined, "+")
	}
	for name, f := range floods {
		if f.machines == 1 {
			names = append(names, name)
		}
	}
	return names
}

// prepareCalls returns a function for each call that some floods keep in progress. The floods share their machines.
func (s Stage) prepareCalls(ctx context.Context, names []string) (calls []func() error, err error) {
	var callers []caller
	for _, name := range names {
		f := floods[name]
		needed := f.machines * len(s.Nodes)
		for len(callers) < needed {
			more, err := s.newCallers(ctx)
			if err != nil {
				return nil, err
			}
			callers = append(callers, more...)
		}
		for _, a := range callers[:needed] {
			for range f.atOnce {
				calls = append(calls, func() error { return f.call(a, ctx) })
			}
		}
	}
	return calls, nil
}
