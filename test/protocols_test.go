package test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/backoff"
)

// A line is a client of one node, with no routing, and one protocol.
type line struct {
	api.RepositoryServiceClient
	api.AdminServiceClient
}

// lines returns a line to each node as gRPC, and as JSON over HTTP/1.1.
func (w *world) lines() map[string]line {
	var h2c http.Protocols
	h2c.SetUnencryptedHTTP2(true)
	plain := &http.Client{Transport: &http.Transport{}}
	grpc := &http.Client{Transport: &http.Transport{Protocols: &h2c}}
	w.Cleanup(func() { plain.CloseIdleConnections(); grpc.CloseIdleConnections() })
	dial := func(over *http.Client, url string, protocol connect.ClientOption) line {
		retry := connect.WithInterceptors(connect.UnaryInterceptorFunc(outlastElections))
		return line{api.NewRepositoryServiceClient(over, url, protocol, retry), api.NewAdminServiceClient(over, url, protocol, retry)}
	}
	lines := map[string]line{}
	for _, node := range w.cluster.Nodes() {
		lines[node.Name+" gRPC"] = dial(grpc, node.URL, connect.WithGRPC())
		lines[node.Name+" JSON"] = dial(plain, node.URL, connect.WithProtoJSON())
	}
	return lines
}

// outlastElections repeats a call on the same node while that says to, as the
// contract asks of every client. A busy machine can cause an election at any time.
func outlastElections(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		var pause backoff.Backoff
		for {
			resp, err := next(ctx, req)
			if reason, _ := api.StatedReason(err); !reason.Retryable() || pause.Wait(ctx) != nil {
				return resp, err
			}
		}
	}
}

// ask makes a call that must succeed.
func ask[Req, Resp any](w *world, call func(context.Context, *Req) (*Resp, error), req *Req) *Resp {
	w.Helper()
	resp, err := call(w.ctx, req)
	if err != nil {
		w.Fatalf("%T: %v", req, err)
	}
	return resp
}

// askTwice also checks that a retry gets the first answer.
func askTwice[Req, Resp any](w *world, call func(context.Context, *Req) (*Resp, error), req *Req) *Resp {
	w.Helper()
	first := ask(w, call, req)
	second := ask(w, call, req)
	if !proto.Equal(any(first).(proto.Message), any(second).(proto.Message)) {
		w.Fatalf("%T got %v, and then %v", req, first, second)
	}
	return first
}

func (w *world) expect(ok bool, got any) {
	w.Helper()
	if !ok {
		w.Fatalf("did not expect %v", got)
	}
}

// transfer uses a presigned URL, and returns the status and the reply.
func (w *world) transfer(method string, t *api.Transfer, body []byte) (int, []byte) {
	w.Helper()
	req, err := http.NewRequestWithContext(w.ctx, method, t.GetUrl(), bytes.NewReader(body))
	w.check(err)
	for name, value := range t.Headers {
		req.Header.Set(name, value)
	}
	return w.do(req)
}

func (w *world) do(req *http.Request) (int, []byte) {
	w.Helper()
	req.Close = true // the process may be restarted before the next request
	resp, err := http.DefaultClient.Do(req)
	w.check(err)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	w.check(err)
	return resp.StatusCode, reply
}

func everyCallOnEveryNode(w *world) {
	roots := w.publishOnEveryShard()
	for name, l := range w.lines() {
		w.Log(name)
		holder := askTwice(w, l.RegisterHost, &api.RegisterHostRequest{Host: w.Name() + name, BootId: "1"}).Holder
		// A node leads some shards and relays for the others, so try them all.
		for shard, root := range roots {
			chainCalls(w, l, holder, root.Head)
			adminCalls(w, l, uint32(shard))
		}
		ask(w, l.FenceHost, &api.FenceHostRequest{Holder: holder, Reason: "test"})
		holders := ask(w, l.ListHolders, &api.ListHoldersRequest{Host: w.Name() + name}).Holders
		w.expect(len(holders) == 1 && holders[0].Id == holder && holders[0].Fenced, holders)
		topology := ask(w, l.GetTopology, &api.GetTopologyRequest{})
		w.expect(topology.Repository != "" && len(topology.Nodes) == len(w.cluster.Nodes()) && len(topology.Leaders) == len(roots), topology)
	}
}

func chainCalls(w *world, l line, holder, parent string) {
	data := []byte(token())
	add := &api.AddLayersRequest{Token: token(), Holder: holder, Parent: parent, Layers: []*api.LayerSpec{client.Bytes("memory", data).Spec}}
	added := askTwice(w, l.AddLayers, add)
	layer := added.Layers[0]
	w.expect(layer.Parent == parent && layer.State == api.LayerState_LAYER_STATE_OPEN && layer.Transfer == nil, added)
	add.Presign = true
	status, _ := w.transfer(http.MethodPut, ask(w, l.AddLayers, add).Layers[0].Transfer, data)
	w.expect(status == http.StatusOK, status)

	askTwice(w, l.Seal, &api.SealRequest{Layer: layer.Id})
	layer.State = api.LayerState_LAYER_STATE_SEALED
	got := ask(w, l.GetLayer, &api.GetLayerRequest{Layer: layer.Id}).Layer
	w.expect(proto.Equal(got, layer), got)

	publish := &api.PublishRequest{Token: token(), Holder: holder, Head: layer.Id, Namespace: holder, Labels: map[string]string{"a": "1", "b": "2"}}
	snapshot := askTwice(w, l.Publish, publish).Snapshot
	whole := ask(w, l.GetSnapshot, &api.GetSnapshotRequest{Snapshot: snapshot.Id})
	w.expect(proto.Equal(whole.Snapshot, snapshot) && len(snapshot.Labels) == 2 && len(whole.Chain) == 2 && proto.Equal(whole.Chain[1], layer), whole)
	listed := ask(w, l.ListSnapshots, &api.ListSnapshotsRequest{Namespace: holder}).Snapshots
	w.expect(len(listed) == 1 && proto.Equal(listed[0], snapshot), listed)

	pin := &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: snapshot.Id}}
	hold := askTwice(w, l.Pin, pin).Hold
	holds := ask(w, l.ListHolds, &api.ListHoldsRequest{Holder: holder}).Holds
	w.expect(slices.EqualFunc(holds, []*api.Hold{added.Hold, hold}, func(a, b *api.Hold) bool { return proto.Equal(a, b) }), holds)
	askTwice(w, l.Release, &api.ReleaseRequest{Hold: added.Hold.Id})
	askTwice(w, l.DeleteSnapshot, &api.DeleteSnapshotRequest{Snapshot: snapshot.Id})
	pin.Presign = true
	_, read := w.transfer(http.MethodGet, ask(w, l.Pin, pin).Chain[1].Transfer, nil)
	w.expect(bytes.Equal(read, data), string(read))
	ask(w, l.Release, &api.ReleaseRequest{Hold: hold.Id})

	late := ask(w, l.Pin, pin)
	w.expect(late.Hold.Id == hold.Id && late.Hold.Released && len(late.Chain) == 0, late)
	again := ask(w, l.Publish, publish).Snapshot
	w.expect(again.Id == snapshot.Id && again.Deleted, again)
	spent := ask(w, l.AddLayers, add)
	w.expect(spent.Hold.Released && spent.Layers[0].Id == layer.Id && spent.Layers[0].Transfer == nil, spent)
}

func adminCalls(w *world, l line, shard uint32) {
	ask(w, l.PauseCollector, &api.PauseCollectorRequest{Shard: shard, Reason: "a test"})
	status := ask(w, l.GetCollector, &api.GetCollectorRequest{Shard: shard})
	w.expect(status.Paused == "a test" && status.Layers > 0, status)
	ask(w, l.ResumeCollector, &api.ResumeCollectorRequest{Shard: shard, PauseVersion: status.PauseVersion})
	mark := ask(w, l.DryRunMark, &api.DryRunMarkRequest{Shard: shard})
	w.expect(mark.Scanned > 0, mark)
	checked := ask(w, l.Check, &api.CheckRequest{Shard: shard})
	w.expect(checked.Objects > 0 && checked.ProblemCount == 0, checked)
}
