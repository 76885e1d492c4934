package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// An attacker is one machine's connection to one node. It never backs off.
type attacker struct {
	machine
	stage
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
	call   func(attacker, context.Context) error
}

var floods = map[string]flood{
	"none":       {},
	"pins":       {1, 2000, func(a attacker, ctx context.Context) error { return a.pin(ctx, a.mux) }},
	"json":       {1, 200, func(a attacker, ctx context.Context) error { return a.pin(ctx, a.json) }},
	"adds":       {1, 500, attacker.addMany},
	"seals":      {1, 500, attacker.sealMissing},
	"refused":    {1, 2000, attacker.delete},
	"ungranted":  {1, 2000, attacker.pinWithNoGrant},
	"topology":   {1, 2000, attacker.topology},
	"listings":   {1, 100, attacker.list},
	"names":      {1, 100, attacker.listNames},
	"pages":      {1, 100, attacker.listLargePages},
	"plans":      {1, 20, attacker.plan},
	"holds":      {1, 100, attacker.listLargeHolds},
	"handshakes": {1, 50, attacker.shakeHands},
	"labels":     {1, 200, attacker.publishLargeLabels},
	"terms":      {1, 500, attacker.keepLargeTerms},
	"rules":      {1, 100, attacker.setRule},
	"fences":     {1, 100, attacker.registerAndFence},
	"heartbeats": {1, 500, attacker.heartbeat},
	"holders":    {1, 100, attacker.listHolders},
	"renewals":   {1, 200, attacker.renew},
	"unknown":    {1, 500, attacker.releaseUnknown},
	"layers":     {1, 500, attacker.getLayer},
	"snapshots":  {1, 200, attacker.getSnapshot},
	"resolves":   {1, 200, attacker.getName},
	"renames":    {1, 200, attacker.setName},
	"deletions":  {1, 200, attacker.publishAndDelete},
	"expiries":   {1, 200, attacker.setExpiry},
	"usage":      {1, 200, attacker.getUsage},
	"namespaces": {1, 100, attacker.listNamespaces},
	"large":      {1, 20, attacker.sendLargeRequest},
	"metrics":    {1, 100, attacker.scrape},
	"readyz":     {1, 200, attacker.askIfReady},
	"console":    {1, 200, attacker.loadConsole},
	"pings":      {1, 20, attacker.ping},
	"tenant":     {20, 200, func(a attacker, ctx context.Context) error { return a.pin(ctx, a.mux) }},
}

// pin asks for the largest reply, with a URL for each layer.
func (a attacker) pin(ctx context.Context, node api.RepositoryServiceClient) error {
	pinned, err := node.Pin(ctx, &api.PinRequest{
		Token: newToken(), Holder: a.ID(), Target: &api.PinRequest_Layer{Layer: a.hold.Head()},
		CitedHolds: []string{a.hold.ID()}, Presign: true,
	})
	if err == nil {
		_, err = node.Release(ctx, &api.ReleaseRequest{Hold: pinned.Hold.Id})
	}
	return err
}

func (a attacker) addMany(ctx context.Context) error {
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
func (a attacker) sealMissing(ctx context.Context) error {
	_, err := a.mux.Seal(ctx, &api.SealRequest{Layer: a.draft.Head(), CitedHolds: []string{a.draft.ID()}})
	return err
}

func (a attacker) delete(ctx context.Context) error {
	_, err := a.mux.DeleteSnapshot(ctx, &api.DeleteSnapshotRequest{Snapshot: a.Snapshot})
	return err
}

func (a attacker) pinWithNoGrant(ctx context.Context) error {
	_, err := a.mux.Pin(ctx, &api.PinRequest{Token: newToken(), Holder: a.ID(), Target: &api.PinRequest_Snapshot{Snapshot: a.Snapshot}})
	return err
}

func (a attacker) topology(ctx context.Context) error {
	_, err := a.mux.GetTopology(ctx, &api.GetTopologyRequest{})
	return err
}

func (a attacker) list(ctx context.Context) error {
	_, err := a.user.ListSnapshots(ctx, &api.ListSnapshotsRequest{Namespace: a.Namespace, PageSize: 1000, Sizes: true})
	return err
}

func (a attacker) listLargePages(ctx context.Context) error {
	_, err := a.user.ListSnapshots(ctx, &api.ListSnapshotsRequest{Namespace: a.Namespace, PageSize: 1000, Labels: map[string]string{"large": "yes"}})
	return err
}

// publishLargePage makes the snapshots for listLargePages.
func publishLargePage(ctx context.Context, draft *client.Draft) error {
	labels := map[string]string{"large": "yes"}
	for i := range 31 {
		labels[fmt.Sprint(i)] = strings.Repeat("x", 1024)
	}
	for i := range 1000 {
		labels["0"] = fmt.Sprint(i)
		if _, err := draft.Publish(ctx, "", labels); err != nil {
			return err
		}
	}
	return nil
}

func (a attacker) listNames(ctx context.Context) error {
	_, err := a.user.ListNames(ctx, &api.ListNamesRequest{Prefix: a.Namespace + "/", PageSize: 1000})
	return err
}

// publishLargeLabels sends small requests, whose snapshots get large labels from the terms.
func (a attacker) publishLargeLabels(ctx context.Context) error {
	_, err := a.mux.Publish(ctx, &api.PublishRequest{
		Token: newToken(), Holder: a.ID(), Head: a.large.Head(), CitedHolds: []string{a.large.ID()},
	})
	return err
}

// keepLargeTerms makes holds that inherit large terms, and never releases them.
func (a attacker) keepLargeTerms(ctx context.Context) error {
	_, err := a.mux.Pin(ctx, &api.PinRequest{
		Token: newToken(), Holder: a.ID(), Target: &api.PinRequest_Layer{Layer: a.large.Head()}, CitedHolds: []string{a.large.ID()},
	})
	return err
}

// listLargeHolds makes more such holds, and lists them.
func (a attacker) listLargeHolds(ctx context.Context) error {
	for range 8 {
		if err := a.keepLargeTerms(ctx); err != nil {
			return err
		}
	}
	_, err := a.json.ListHolds(ctx, &api.ListHoldsRequest{Holder: a.ID(), PageSize: 1000})
	return err
}

// shakeHands needs no credential.
func (a attacker) shakeHands(ctx context.Context) error {
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}
	conn, err := dialer.DialContext(ctx, "tcp", strings.TrimPrefix(a.node, "https://"))
	if err != nil {
		return err
	}
	return conn.Close()
}

func (a attacker) setRule(ctx context.Context) error {
	rule := &api.RetentionRule{OlderThanMs: time.Hour.Milliseconds()}
	_, err := a.rules.SetRetention(ctx, &api.SetRetentionRequest{Token: a.begin(ctx, ""), Namespace: a.Namespace, Rule: rule})
	return err
}

func (a attacker) plan(ctx context.Context) error {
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

func (s stage) newAttackers(ctx context.Context) ([]attacker, error) {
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
	var attackers []attacker
	for _, url := range s.Nodes {
		a := attacker{
			machine: m, stage: s, node: url, hold: hold, draft: draft, mux: mux.NewClient(url, asHost),
			json: api.NewRepositoryServiceClient(asHost, url, connect.WithProtoJSON()),
			user: api.NewRepositoryServiceClient(asUser, url), rules: api.NewTenantServiceClient(asUser, url), large: large,
			asHost: asHost, asStranger: asStranger,
		}
		_ = a.topology(ctx) // this opens the mux connection
		attackers = append(attackers, a)
	}
	return attackers, nil
}

// runFlood runs the floods that are joined by "+". It prints a line when they begin, and ends them when its
// input does. Then it prints how many answers of each kind they got in a second.
func runFlood(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var s stage
	if err := json.NewDecoder(os.Stdin).Decode(&s); err != nil {
		return err
	}
	calls, err := s.prepareCalls(ctx, floodsOf(*child))
	if err != nil {
		return err
	}
	time.Sleep(200 * time.Millisecond) // for the mux connections
	var mu sync.Mutex
	answers := map[api.Reason]int{}
	var callers sync.WaitGroup
	began := time.Now()
	for _, call := range calls {
		callers.Go(func() {
			for err := call(); ctx.Err() == nil; err = call() {
				mu.Lock()
				answers[api.ReasonOf(err)]++
				mu.Unlock()
			}
		})
	}
	fmt.Println("flooding")
	_, _ = io.Copy(io.Discard, os.Stdin) // an error ends the flood too
	cancel()
	seconds := time.Since(began).Seconds()
	callers.Wait()
	for reason, count := range answers {
		fmt.Printf("%s %.0f  ", string(cmp.Or(reason, "ok")), float64(count)/seconds)
	}
	fmt.Println()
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
func (s stage) prepareCalls(ctx context.Context, names []string) (calls []func() error, err error) {
	var attackers []attacker
	for _, name := range names {
		f, known := floods[name]
		if !known {
			return nil, fmt.Errorf("there is no flood called %q", name)
		}
		needed := f.machines * len(s.Nodes)
		for len(attackers) < needed {
			more, err := s.newAttackers(ctx)
			if err != nil {
				return nil, err
			}
			attackers = append(attackers, more...)
		}
		for _, a := range attackers[:needed] {
			for range f.atOnce {
				calls = append(calls, func() error { return f.call(a, ctx) })
			}
		}
	}
	return calls, nil
}
