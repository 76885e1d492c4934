package test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// TestTheft has the attacks that once worked for somebody with one host's credential and one tenant's key.
func TestTheft(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithGrants(t, 2)
	for name, run := range map[string]func(*world){
		"a proof with a short deadline": proofWithAShortDeadline,
		"names in page tokens":          namesInPageTokens,
		"pages of large labels":         pagesOfLargeLabels,
		"pages of large terms":          pagesOfLargeTerms,
		"the built-in quotas":           builtInQuotas,
		"holds without end":             holdsWithoutEnd,
	} {
		t.Run(name, func(t *testing.T) { run(enter(t, cluster)) })
	}
}

// proofWithAShortDeadline has a fenced host make a healthy shard seem not to answer.
func proofWithAShortDeadline(w *world) {
	victim := w.newTenant()
	stolen := w.newMachine()
	hold, _ := w.schedule(victim, stolen, w.publishAs(victim))
	proof := ask(w, stolen.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: hold.ID()}).Renewal.Proof
	w.check(w.sdk.Fence(w.ctx, stolen.Host.ID(), "stolen"))
	eventually(w, "the hold has ended", func() bool {
		return ask(w, stolen.sdk.Raw().GetHold, &api.GetHoldRequest{Hold: hold.ID()}).Hold.Released
	})

	over, err := client.Config{Credential: stolen.path}.HTTP()
	w.check(err)
	body, err := protojson.Marshal(&api.GetHoldRequest{Hold: hold.ID(), Proof: proof})
	w.check(err)
	for _, node := range w.cluster.Nodes() {
		for _, timeoutMs := range []string{"0", "1", "1", "1", "2"} {
			req, err := http.NewRequestWithContext(w.ctx, http.MethodPost, node.URL+api.RepositoryServiceGetHoldProcedure, strings.NewReader(string(body)))
			w.check(err)
			req.Header.Set("Content-Type", "application/json")
			req.Header.Set("Connect-Timeout-Ms", timeoutMs)
			began := time.Now()
			resp, err := over.Do(req)
			w.check(err)
			text, err := io.ReadAll(resp.Body)
			resp.Body.Close()
			w.check(err)
			var reply struct{ Unconfirmed bool }
			w.check(json.Unmarshal(text, &reply))
			// On a busy machine the shard may really be slow. Then the node has waited for it.
			if reply.Unconfirmed && time.Since(began) < time.Second {
				w.Fatalf("with a deadline of %s ms, a fenced host got new URLs from %s", timeoutMs, node.URL)
			}
		}
	}
}

func namesInPageTokens(w *world) {
	templates := w.newTenant()
	ada := w.newTenant("--read", templates.namespace)
	template := w.publishAs(templates)
	own := ada.namespace + "/base:1"
	for _, name := range []string{"a-secret/app:1", "a-secret/app:2", own, "z-secret/app:1", "z-secret/app:2"} {
		w.check(failure(w.sdk.SetName(w.ctx, name, template.Id)))
	}
	req := &api.ListNamesRequest{Snapshot: template.Id, PageSize: 1}
	var listed []string
	for {
		page := ask(w, ada.sdk.Raw().ListNames, req)
		if strings.Contains(page.String(), "secret") {
			w.Fatalf("a page shows another tenant's name: %v", page)
		}
		for _, name := range page.Names {
			listed = append(listed, name.Name)
		}
		if page.NextPageToken == "" {
			break
		}
		req.PageToken = page.NextPageToken
	}
	if len(listed) != 1 || listed[0] != own {
		w.Errorf("the listing has %q, want only %q", listed, own)
	}
}

func pagesOfLargeLabels(w *world) {
	const snapshots = 70
	mallory := w.newTenant()
	labels := map[string]string{}
	for i := range 32 {
		labels[strconv.Itoa(i)] = strings.Repeat("x", 1024)
	}
	draft, err := mallory.host.AddLayers(w.ctx, "", randomLayers(1)...)
	w.check(err)
	w.check(draft.Seal(w.ctx))
	for range snapshots {
		ask(w, mallory.sdk.Raw().Publish, &api.PublishRequest{
			Token: token(), Holder: mallory.host.ID(), Head: draft.Head(), Labels: labels, CitedHolds: []string{draft.ID()},
		})
	}
	req := &api.ListSnapshotsRequest{Namespace: mallory.namespace, PageSize: 1000}
	var listed []string
	for {
		page := ask(w, mallory.sdk.Raw().ListSnapshots, req)
		if size := proto.Size(page); size > 1<<20 {
			w.Fatalf("a page has %d bytes", size)
		}
		for _, s := range page.Snapshots {
			listed = append(listed, s.Id)
		}
		if page.NextPageToken == "" {
			break
		}
		req.PageToken = page.NextPageToken
	}
	if len(listed) != snapshots || len(slices.Compact(listed)) != snapshots {
		w.Errorf("the pages have %q, want %d different snapshots", listed, snapshots)
	}
}

// builtInQuotas has one host and one key ask for holders, uploads and names until they are refused.
func builtInQuotas(w *world) {
	mallory := w.newTenant()
	stolen := w.newMachine()
	snapshot := w.publishAs(mallory)
	hold, _ := w.schedule(mallory, stolen, snapshot)
	raw := stolen.sdk.Raw()
	var chain []*api.LayerSpec
	for _, source := range randomLayers(60) {
		chain = append(chain, source.Spec)
	}
	for _, c := range []struct {
		what    string
		most    int64 // requests, allowing for the overshoot of uploads
		request func() error
	}{
		{"holders", 1000, func() error {
			return failure(raw.RegisterHost(w.ctx, &api.RegisterHostRequest{Host: stolen.Name + "/" + token(), BootId: "1"}))
		}},
		{"chains of uploads", 22_000 / 60, func() error {
			return failure(raw.AddLayers(w.ctx, &api.AddLayersRequest{Token: token(), Holder: stolen.Host.ID(), Layers: chain, CitedHolds: []string{hold.ID()}}))
		}},
		{"names", 10_000, func() error {
			return failure(mallory.sdk.SetName(w.ctx, mallory.namespace+"/"+token()+":1", snapshot.Id))
		}},
	} {
		var granted atomic.Int64
		var flood sync.WaitGroup
		for range 64 {
			flood.Go(func() {
				for granted.Load() <= c.most {
					if err := c.request(); err != nil {
						w.wantErrors(api.QuotaExceeded, map[string]error{c.what: err})
						return
					}
					granted.Add(1)
				}
			})
		}
		flood.Wait()
		if granted.Load() > c.most || granted.Load() < c.most/2 {
			w.Errorf("the thief got %d %s, and the limit is about %d", granted.Load(), c.what, c.most)
		}
	}
}

// largeTerms gives a grant 5 KiB of labels, which every hold under it carries.
func largeTerms(g *client.Grant) {
	g.Labels = map[string]string{}
	for i := range 5 {
		g.Labels[strconv.Itoa(i)] = strings.Repeat("x", 1024)
	}
}

// holdsWithoutEnd has a host make holds from one grant, under two holders, and release none.
func holdsWithoutEnd(w *world) {
	const most = (16 << 20) / (5 << 10)
	mallory := w.newTenant()
	stolen := w.newMachine()
	snapshot := w.publishAs(mallory)
	hold, _ := w.schedule(mallory, stolen, snapshot, largeTerms)
	second, err := stolen.sdk.Register(w.ctx, stolen.Name+"/second", "1")
	w.check(err)
	holders := []string{stolen.Host.ID(), second.ID()}
	newPin := func(i int) *api.PinRequest {
		return &api.PinRequest{Token: token(), Holder: holders[i%2], Target: &api.PinRequest_Layer{Layer: hold.Head()}, CitedHolds: []string{hold.ID()}}
	}
	node := api.NewRepositoryServiceClient(stolen.http, w.cluster.Nodes()[0].URL) // unlike the SDK, it does not retry
	isOverLimit := func(err error) bool {
		return api.ReasonOf(err) == api.Overloaded && strings.Contains(err.Error(), "too many holds")
	}

	first := newPin(0)
	firstHold := ask(w, node.Pin, first).Hold
	var made atomic.Int64
	var flood sync.WaitGroup
	for i := range 8 {
		flood.Go(func() {
			for made.Load() < 2*most && w.ctx.Err() == nil {
				_, err := node.Pin(w.ctx, newPin(i))
				if isOverLimit(err) {
					return
				}
				if err == nil {
					made.Add(1)
				}
			}
		})
	}
	flood.Wait()
	if made.Load() < most*8/10 || made.Load() > most {
		w.Fatalf("the host made %d holds, and its limit is about %d", made.Load(), most)
	}

	// Nothing else is refused: a retry, the same tenant on another host, or a release, which makes room again.
	w.expect(ask(w, node.Pin, first).Hold.Id == firstHold.Id, "a retry to get its first answer")
	w.schedule(mallory, w.newMachine(), snapshot)
	var waiting *api.PinRequest
	eventually(w, "the host is at its limit", func() bool {
		waiting = newPin(0)
		return isOverLimit(failure(node.Pin(w.ctx, waiting)))
	})
	ask(w, node.Release, &api.ReleaseRequest{Hold: firstHold.Id})
	eventually(w, "the pin is granted under the same token", func() bool { return failure(node.Pin(w.ctx, waiting)) == nil })
}

func pagesOfLargeTerms(w *world) {
	const holds = 300
	mallory := w.newTenant()
	stolen := w.newMachine()
	hold, _ := w.schedule(mallory, stolen, w.publishAs(mallory), largeTerms)
	for range holds - 1 {
		ask(w, stolen.sdk.Raw().Pin, &api.PinRequest{
			Token: token(), Holder: stolen.Host.ID(), Target: &api.PinRequest_Layer{Layer: hold.Head()}, CitedHolds: []string{hold.ID()},
		})
	}
	req := &api.ListHoldsRequest{Holder: stolen.Host.ID(), PageSize: 1000}
	var listed []string
	for {
		page := ask(w, stolen.sdk.Raw().ListHolds, req)
		if size := proto.Size(page); size > 1<<20 {
			w.Fatalf("a page has %d bytes", size)
		}
		for _, h := range page.Holds {
			listed = append(listed, h.Id)
		}
		if page.NextPageToken == "" {
			break
		}
		req.PageToken = page.NextPageToken
	}
	if len(listed) != holds || len(slices.Compact(listed)) != holds {
		w.Errorf("the pages have %d holds, want %d different ones", len(listed), holds)
	}
}

// A tenant publishes a shared head again, with a time in the future. If other tenants' forks came after
// that time, their retention would take those for the newest, and delete newer snapshots.
func TestATenantCannotAgeATemplate(t *testing.T) {
	t.Parallel()
	clockFile := filepath.Join(t.TempDir(), "clock")
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: true, Configure: func(_ int, c *config.Node) {
		c.Testing.ClockFile = clockFile
	}}))
	setClock := func(offset time.Duration) {
		w.check(os.WriteFile(clockFile, []byte(offset.String()), 0o600))
		time.Sleep(500 * time.Millisecond) // the node reads it ten times a second
	}
	templates := w.newTenant()
	mallory := w.newTenant("--read", templates.namespace)
	victim := w.newTenant("--read", templates.namespace)
	template := w.publishAs(templates)

	// A tenant could get ahead of the clock by itself, a millisecond for each publish, if it published
	// fast enough. Two wrong clocks do the same on a machine of any speed.
	const lead = 2 * time.Minute
	draft, err := mallory.host.AddLayers(w.ctx, "", randomLayers(1)...)
	w.check(err)
	w.check(draft.Seal(w.ctx))
	setClock(lead)
	ahead := ask(w, mallory.sdk.Raw().Publish, &api.PublishRequest{
		Token:  ids.TokenAt(time.Now().Add(lead).UnixMilli(), 0, 1).String(),
		Holder: mallory.host.ID(), Head: draft.Head(), CitedHolds: []string{draft.ID()},
	}).Snapshot
	w.expect(ahead.CreatedUnixMs > time.Now().Add(lead/2).UnixMilli(), "the wrong clocks to have no effect")
	setClock(0)

	hold, err := mallory.host.Pin(w.ctx, template.Id)
	w.check(err)
	ask(w, mallory.sdk.Raw().Publish, &api.PublishRequest{
		Token: token(), Holder: mallory.host.ID(), Head: template.Head, Follows: ahead.Id, CitedHolds: []string{hold.ID()},
	})

	base, err := victim.host.Pin(w.ctx, template.Id)
	w.check(err)
	fork, err := w.checkpoint(victim.host.Citing(base.ID()), base.Head(), client.PublishOptions{})
	w.check(err)
	newer := w.publishAs(victim)
	if newer.CreatedUnixMs < fork.CreatedUnixMs {
		w.Errorf("the victim's newest snapshot seems %d ms older than its fork of the template", fork.CreatedUnixMs-newer.CreatedUnixMs)
	}

	// To follow another tenant's snapshot is to follow nothing, so it does not reveal that one's date.
	_, host := w.schedule(victim, w.newMachine(), fork)
	for _, publisher := range []*client.Host{victim.host.Citing(base.ID()), host} {
		follower, err := w.checkpoint(publisher, base.Head(), client.PublishOptions{Follows: ahead.Id})
		w.check(err)
		w.expect(follower.CreatedUnixMs < ahead.CreatedUnixMs, "a snapshot to be dated after another tenant's")
	}

	// Within a tenant, descent still outranks the clocks.
	child, err := w.checkpoint(mallory.host.Citing(draft.ID()), draft.Head(), client.PublishOptions{})
	w.check(err)
	w.expect(child.CreatedUnixMs > ahead.CreatedUnixMs, "a child to be no younger than its parent")
}
