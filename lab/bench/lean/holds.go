package lean

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/bench/forest"
)

// receiptsLast is the longest that the SDK keeps the receipt of a hold which the bucket has.
const receiptsLast = 5 * time.Second

// held is what a Hold and a Draft share.
type held struct {
	host         *Host
	id, head     string
	receipt      []byte
	receiptUntil time.Time
}

func (h *Host) held(hold *api.Hold) held {
	return held{host: h, id: hold.GetId(), head: hold.GetLayer(), receipt: hold.GetSettlement().GetReceipt(), receiptUntil: time.Now().Add(rand.N(receiptsLast))}
}

// ID returns the hold's ID.
func (h *held) ID() string { return h.id }

// Head returns the ID of the layer that is held.
func (h *held) Head() string { return h.head }

// Release ends the hold.
func (h *held) Release(ctx context.Context) error {
	req := &api.ReleaseRequest{Hold: h.id, Ticket: h.host.ticket}
	if time.Now().Before(h.receiptUntil) {
		req.Receipt = h.receipt
	}
	_, err := send(ctx, h.host.Client, release, h.id, req, (*route.Router).Release)
	return err
}

// grant is send for a call that makes a hold. If it gets no answer, it releases that hold in the background.
func grant[Req, Reply any](
	ctx context.Context, h *Host, method byte, id string, req *Req, bySDK func(*route.Router, context.Context, *Req) (*Reply, error),
) (*Reply, error) {
	if ctx.Err() != nil { // It is never sent, so no node need hear of its token.
		return nil, ctx.Err()
	}
	holdIn := func(reply *Reply) *api.Hold { return any(reply).(interface{ GetHold() *api.Hold }).GetHold() }
	var reply *Reply
	var err error
	mayHaveActed := true
	if h.meetsOverload() {
		traced, acted := route.Trace(ctx)
		reply, err = bySDK(h.sdk, traced, req)
		mayHaveActed = acted()
	} else {
		reply, err = send(ctx, h.Client, method, id, req, bySDK)
	}
	if holdIn(reply).GetReleased() {
		return nil, client.ErrReleased
	}
	if mayHaveActed && api.ReasonOf(err).Retryable() {
		go func() {
			ctx := route.Abandoned(h.life)
			if late, err := bySDK(h.sdk, ctx, req); err == nil {
				// This fails only if the run is over.
				_, _ = h.sdk.Release(ctx, &api.ReleaseRequest{Hold: holdIn(late).GetId(), Ticket: h.ticket})
			}
		}()
	}
	return reply, err
}

// A Hold is the answer to a pin.
type Hold struct {
	held
	token, snapshot string
	repository      ids.Repository
	chain           *api.PackedChain // until it is checked
	urls            *api.PackedURLs
}

// Pin pins a snapshot by its ID or its name, which must not move.
func (h *Host) Pin(ctx context.Context, snapshot string) (*Hold, error) {
	if ids.IsName(snapshot) {
		named, err := send(ctx, h.Client, getName, "", &api.GetNameRequest{Name: snapshot}, (*route.Router).GetName)
		if err != nil {
			return nil, err
		}
		snapshot = named.Snapshot
	}
	hold := &Hold{held: held{host: h}, token: ids.NewToken().String(), snapshot: snapshot}
	req := hold.Request()
	req.Packed = true
	req.Ticket = h.ticket
	reply, err := grant(ctx, h, pin, snapshot, req, (*route.Router).Pin)
	if err != nil {
		return nil, err
	}
	hold.held = h.held(reply.Hold)
	if reply.Popular {
		h.sdk.NotePopular(hold.head)
	}
	hold.chain = reply.PackedChain
	hold.repository = ids.Repository(reply.PackedChain.GetRepository())
	hold.urls = reply.PackedUrls
	return hold, nil
}

// Request returns a request that repeats the pin.
func (h *Hold) Request() *api.PinRequest {
	return &api.PinRequest{Token: h.token, Holder: h.host.id, Target: &api.PinRequest_Snapshot{Snapshot: h.snapshot}, Presign: true, PackUrls: true}
}

// Check compares the answer with the expected chain, field by field. Call it once.
func (h *Hold) Check(want []forest.Layer) error {
	got := h.chain
	h.chain = nil
	for _, n := range []int{
		len(got.GetShards()), len(got.GetSerials()), len(got.GetKinds()), len(got.GetSizes()), len(got.GetSha256S()) / sha256.Size,
		len(h.urls.GetPlaces()), len(h.urls.GetSignatures()) / sha256.Size,
	} {
		if n != len(want) {
			return fmt.Errorf("the answer has %d layers instead of %d", n, len(want))
		}
	}
	var serial uint64
	for i, w := range want {
		serial += uint64(got.Serials[i])
		l := forest.Layer{
			ID: ids.Layer{Shard: ids.Shard(got.Shards[i]), Serial: serial}, Size: got.Sizes[i],
			Sum: [sha256.Size]byte(got.Sha256S[i*sha256.Size:]), Filler: w.Filler,
		}
		var kind string
		if int(got.Kinds[i]) < len(got.KindNames) {
			kind = got.KindNames[got.Kinds[i]]
		}
		if l != w || kind != w.Kind() {
			return fmt.Errorf("layer %d is %+v of the kind %q instead of %+v", i, l, kind, w)
		}
	}
	if head, _ := ids.ParseLayer(h.head); head != want[len(want)-1].ID {
		return fmt.Errorf("the hold is on %s instead of %s", h.head, want[len(want)-1].ID)
	}
	return nil
}

// Read downloads the layers with bytes of a chain that has passed Check, and verifies them.
func (h *Hold) Read(ctx context.Context, chain []forest.Layer) error {
	var gets []*storeRequest
	for i, l := range chain {
		if l.Filler {
			continue
		}
		place := h.urls.Places[i]
		signature := hex.EncodeToString(h.urls.Signatures[i*sha256.Size:][:sha256.Size])
		url := h.urls.Prefixes[place] + h.repository.Key(l.ID) + h.urls.Queries[place] + signature
		gets = append(gets, &storeRequest{method: http.MethodGet, url: url, use: func(status int, body []byte) error { return checkBytes(l, status, body) }})
	}
	h.host.stores.do(ctx, gets)
	return firstError(gets)
}

func checkBytes(l forest.Layer, status int, body []byte) error {
	switch {
	case status == http.StatusNotFound:
		return fmt.Errorf("reading layer %s: %w", l.ID, client.ErrMissing)
	case status != http.StatusOK:
		return fmt.Errorf("reading layer %s: the store said %d %s", l.ID, status, body)
	case sha256.Sum256(body) != l.Sum:
		return fmt.Errorf("reading layer %s: %w", l.ID, client.ErrCorrupt)
	}
	return nil
}

// A Draft is the answer to an AddLayers. It is for one goroutine at a time.
type Draft struct {
	held
	layers  []*api.Layer
	sources []client.Source
	add     *api.AddLayersRequest
	publish *api.PublishRequest
}

// AddLayers adds layers on the head of one of the holder's holds, or starts a chain if both IDs are empty.
func (h *Host) AddLayers(ctx context.Context, namespace, hold, parent string, sources []client.Source) (*Draft, error) {
	token := h.sdk.TokenToAdd(ctx, parent)
	req := &api.AddLayersRequest{Token: token.String(), Holder: h.id, Parent: parent, Presign: true, Namespace: namespace, Ticket: h.ticket}
	if hold != "" {
		req.CitedHolds = []string{hold}
	}
	for _, s := range sources {
		req.Layers = append(req.Layers, s.Spec)
	}
	onItsShard := cmp.Or(parent, h.id)
	if shard, named := token.NamedShard(); named {
		onItsShard = ids.Layer{Shard: shard}.String()
	}
	reply, err := grant(ctx, h, addLayers, onItsShard, req, (*route.Router).AddLayers)
	if err != nil {
		return nil, err
	}
	if reply.PopularParent {
		h.sdk.NotePopular(parent)
	}
	return &Draft{held: h.held(reply.Hold), layers: reply.Layers, sources: sources, add: req}, nil
}

// Layers returns the new layers, as they were granted.
func (d *Draft) Layers() []*api.Layer { return d.layers }

// Request returns the request that was granted.
func (d *Draft) Request() *api.AddLayersRequest { return d.add }

// PublishRequest returns the request of Publish, or nil if none was sent.
func (d *Draft) PublishRequest() *api.PublishRequest { return d.publish }

// Publish uploads the layers and makes a snapshot of them. A second call repeats the request.
func (d *Draft) Publish(ctx context.Context, namespace string, labels map[string]string) (*api.Snapshot, error) {
	if d.publish == nil {
		if err := d.upload(ctx); err != nil {
			return nil, err
		}
		added, _ := ids.ParseToken(d.add.Token) // a node has accepted it
		d.publish = &api.PublishRequest{
			Token: ids.NewToken().String(), Holder: d.host.id, Head: d.head, Namespace: namespace, Labels: labels,
			BeganUnixMs: added.UnixMilli(), CitedHolds: []string{d.id}, Uploaded: true,
		}
	}
	reply, err := send(ctx, d.host.Client, publish, d.head, d.publish, (*route.Router).Publish)
	if reply.GetSnapshot().GetDeleted() {
		return nil, fmt.Errorf("%s: %w", reply.Snapshot.Id, client.ErrDeleted)
	}
	return reply.GetSnapshot(), err
}

func (d *Draft) upload(ctx context.Context) error {
	puts := make([]*storeRequest, len(d.layers))
	for i, l := range d.layers {
		source := d.sources[i]
		puts[i] = &storeRequest{method: http.MethodPut, url: l.Transfer.GetUrl(), headers: l.Transfer.GetHeaders(), body: source.Data, size: int(source.Spec.Size)}
		puts[i].use = func(status int, body []byte) error {
			if status != http.StatusOK {
				return fmt.Errorf("uploading layer %s: the store said %d %s", l.Id, status, body)
			}
			return nil
		}
	}
	return d.host.upload(ctx, puts)
}
