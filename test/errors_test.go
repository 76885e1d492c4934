package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// refused makes a call twice, and wants the reason both times: as the typed
// detail, as the start of the message and as the code. It returns the message.
func refused[Req, Resp any](w *world, want api.Reason, call func(context.Context, *Req) (*Resp, error), req *Req) (message string) {
	w.Helper()
	for range 2 {
		_, err := call(w.ctx, req)
		reason, _ := api.StatedReason(err)
		code := connect.CodeOf(api.Errorf(want, ""))
		if reason != want || !strings.HasPrefix(err.Error(), fmt.Sprintf("%v: %s: ", code, want)) {
			w.Errorf("%T %.200v: got %.300v, want %s", req, fmt.Sprint(req), err, want)
			return ""
		}
		message = err.Error()
	}
	return message
}

func pinOf(holder, id string) *api.PinRequest {
	if id[0] == 'l' {
		return &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Layer{Layer: id}}
	}
	return &api.PinRequest{Token: token(), Holder: holder, Target: &api.PinRequest_Snapshot{Snapshot: id}}
}

func addOf(holder, parent string, n int) *api.AddLayersRequest {
	return &api.AddLayersRequest{Token: token(), Holder: holder, Parent: parent, Layers: slices.Repeat([]*api.LayerSpec{client.Bytes("disk", []byte("x")).Spec}, n)}
}

func errorReasons(w *world) {
	me := w.host.ID()
	fenced := w.register(w.Name(), "fenced").ID()
	w.check(w.sdk.Fence(w.ctx, fenced, "test"))
	full := w.publish("", 60)
	gone := w.publish("", 1)
	open := w.add("", randomLayers(1)...)
	w.delete(gone)
	w.waitUntilGone(gone.layers...)
	used := w.pin(full.Id).Request()
	forged := ids.SignHolder([]byte("another repository"), 0, 1).String()

	for _, l := range w.lines() {
		reused := pinOf(me, full.Head)
		ancient := pinOf(me, full.Id)
		reused.Token, ancient.Token = used.Token, ids.TokenAt(time.Now().Add(-2*time.Hour).UnixMilli(), 0, 1).String()
		refused(w, api.TokenMismatch, l.Pin, reused)
		refused(w, api.TokenExpired, l.Pin, ancient)

		refused(w, api.SnapshotDeleted, l.Pin, pinOf(me, gone.Id))
		refused(w, api.SnapshotDeleted, l.GetSnapshot, &api.GetSnapshotRequest{Snapshot: gone.Id})
		refused(w, api.LayerCondemned, l.Pin, pinOf(me, gone.Head))
		refused(w, api.LayerCondemned, l.AddLayers, addOf(me, gone.Head, 1))
		refused(w, api.LayerCondemned, l.Seal, &api.SealRequest{Layer: gone.Head})
		refused(w, api.LayerCondemned, l.Publish, &api.PublishRequest{Token: token(), Holder: me, Head: gone.Head})

		refused(w, api.LayerNotSealed, l.Pin, pinOf(me, open.Head()))
		refused(w, api.LayerNotSealed, l.Seal, &api.SealRequest{Layer: open.Head()})
		refused(w, api.LayerNotSealed, l.Publish, &api.PublishRequest{Token: token(), Holder: me, Head: open.Head()})

		refused(w, api.ChainTooDeep, l.AddLayers, addOf(me, full.Head, 1))
		refused(w, api.ChainTooDeep, l.AddLayers, addOf(me, "", 61))
		refused(w, api.HolderFenced, l.Pin, pinOf(fenced, full.Id))
		refused(w, api.HolderFenced, l.AddLayers, addOf(fenced, "", 1))

		for _, shard := range []ids.Shard{1, 99} {
			refused(w, api.NotFound, l.Pin, pinOf(me, ids.Snapshot{Shard: shard, Serial: 7}.String()))
			refused(w, api.NotFound, l.GetLayer, &api.GetLayerRequest{Layer: ids.Layer{Shard: shard, Serial: 7}.String()})
		}
		refused(w, api.NotFound, l.Pin, pinOf(forged, full.Id))
		refused(w, api.NotFound, l.FenceHost, &api.FenceHostRequest{Holder: forged, Reason: "test"})
		refused(w, api.PermissionDenied, l.LoadFiller, &api.LoadFillerRequest{Token: token(), Layers: []*api.Filler{{Sha256: make([]byte, 32)}}})
	}

	// A refusal stays one for its token, even when a new token would succeed.
	early := pinOf(me, open.Head())
	refused(w, api.LayerNotSealed, w.lines()["node1 JSON"].Pin, early)
	w.check(open.Seal(w.ctx))
	refused(w, api.LayerNotSealed, w.lines()["node2 JSON"].Pin, early)
	ask(w, w.sdk.Raw().Pin, pinOf(me, open.Head()))

	future := pinOf(me, full.Id)
	future.Token = ids.TokenAt(time.Now().Add(24*time.Hour).UnixMilli(), 0, 1).String()
	_, err := w.sdk.Raw().Pin(w.within(time.Second), future)
	w.wantError(err, api.Unavailable)
	w.restore(full)
}

func malformedRequests(w *world) {
	s := w.publish("", 1)
	me := w.host.ID()
	typo := s.Id[:len(s.Id)-6] + string(s.Id[len(s.Id)-6]^1) + s.Id[len(s.Id)-5:]
	sum := strings.Repeat("ab", 32)
	labels := make(map[string]string)
	for i := range 33 {
		labels[fmt.Sprint("l", i)] = "v"
	}
	manyLabels, _ := json.Marshal(labels)
	// Each body has one thing wrong, and the error must name it.
	fresh := token()
	grant := fmt.Sprintf(`"token": %q, "holder": %q`, fresh, me)
	add := func(kind string, size int64, sum string) string {
		return fmt.Sprintf(`{%s, "parent": %q, "layers": [{"kind": %q, "size": %d, "sha256": %q}]}`, grant, s.Head, kind, size, sum)
	}
	for _, c := range []struct{ method, body, names string }{
		{"Pin", fmt.Sprintf(`{"holder": %q, "snapshot": %q}`, me, s.Id), "token"},
		{"Pin", fmt.Sprintf(`{"token": "0f8fad5b-d9cb-469f-a165-70867728950e", "holder": %q, "snapshot": %q}`, me, s.Id), "UUIDv7"},
		{"Pin", fmt.Sprintf(`{"token": %q, "holder": "me", "snapshot": %q}`, fresh, s.Id), "holder"},
		{"Pin", fmt.Sprintf(`{%s}`, grant), "snapshot"},
		{"Pin", fmt.Sprintf(`{%s, "snapshot": %q}`, grant, typo), "snapshot"},
		{"Pin", fmt.Sprintf(`{%s, "snapshot": %q}`, grant, s.Head), "snapshot"},
		{"Pin", fmt.Sprintf(`{%s, "layer": "../../etc/passwd"}`, grant), "layer"},
		{"AddLayers", fmt.Sprintf(`{%s}`, grant), "layers"},
		{"AddLayers", add("", 1, sum), "kind"},
		{"AddLayers", add(strings.Repeat("k", 65), 1, sum), "kind"},
		{"AddLayers", add("disk", -1, sum), "size"},
		{"AddLayers", add("disk", 5<<30+1, sum), "size"},
		{"AddLayers", add("disk", 1, sum[2:]), "sha256"},
		{"AddLayers", add("disk", 1, sum+"ab"), "sha256"},
		{"AddLayers", add("disk", 1, strings.Repeat("z", 64)), "sha256"},
		{"Publish", fmt.Sprintf(`{%s}`, grant), "head"},
		{"Publish", fmt.Sprintf(`{%s, "head": %q, "labels": %s}`, grant, s.Head, manyLabels), "labels"},
		{"Release", fmt.Sprintf(`{"hold": %q}`, s.Id), "hold"},
		{"Seal", `{}`, "layer"},
		{"GetLayer", `{"layer": "l0-"}`, "layer"},
		{"GetSnapshot", `{"snapshot": "s99999-0"}`, "snapshot"},
		{"DeleteSnapshot", fmt.Sprintf(`{"snapshot": %q}`, typo), "snapshot"},
		{"RegisterHost", `{"bootId": "1"}`, "host"},
		{"RegisterHost", `{"host": "a"}`, "boot_id"},
		{"FenceHost", `{"reason": "none"}`, "holder"},
		{"ListHolds", `{}`, "holder"},
		{"ListSnapshots", `{"pageToken": "nonsense"}`, "page_token"},
		{"ListHolders", `{"pageToken": "nonsense"}`, "page_token"},
		{"ListSnapshots", `{"pageSize": -1}`, "page_size"},
		{"Pin", `{"token": `, "JSON"},
		{"Pin", `{"token": 7}`, "token"},
		{"AddLayers", strings.Replace(add("disk", 1, sum), "{", fmt.Sprintf(`{"parnet": %q, `, s.Head), 1), `unknown field "parnet"`},
		{"RegisterHost", fmt.Sprintf(`{"host": %q, "bootId": "1"}`, strings.Repeat("h", 1<<20)), "1 MiB"},
	} {
		for _, node := range w.cluster.Nodes() {
			req, err := http.NewRequestWithContext(w.ctx, http.MethodPost, node.URL+"/"+api.RepositoryServiceName+"/"+c.method, strings.NewReader(c.body))
			w.check(err)
			req.Header.Set("Content-Type", "application/json")
			status, reply := w.do(req)
			var e struct{ Message string }
			_ = json.Unmarshal(reply, &e) // the check below shows the reply
			if status != http.StatusBadRequest || !strings.HasPrefix(e.Message, "invalid_argument: ") || !strings.Contains(e.Message, c.names) {
				w.Errorf("%s %.200s: got %d %.300s, want an invalid_argument that names %s", c.method, c.body, status, reply, c.names)
				break
			}
		}
	}
	_, err := w.sdk.Register(w.ctx, strings.Repeat("h", 20<<20), "1")
	w.wantError(err, api.InvalidArgument)

	// None of them used up the token, or did anything else.
	pin := pinOf(me, s.Id)
	pin.Token = fresh
	hold := ask(w, w.sdk.Raw().Pin, pin).Hold
	w.expect(slices.Equal(w.holds(w.host), []string{hold.Id}), w.holds(w.host))
	w.restore(s)
}

func wrongBytes(w *world) {
	data := []byte("the declared bytes")
	lie := client.Bytes("disk", data)
	lie.Data = bytes.NewReader(bytes.ToUpper(data))
	draft := w.add("", lie)
	layer := draft.Layers()[0]
	_, err := draft.Publish(w.ctx, "", nil)
	w.wantError(err, client.ErrCorrupt)
	for _, body := range [][]byte{data[1:], append(data, '!')} {
		status, reply := w.transfer(http.MethodPut, layer.Transfer, body)
		w.expect(status/100 == 4 && !w.stored(layer), string(reply))
	}

	// Sealing does not rely on the store's checks of an upload.
	path := objectPath(w.store, layer.Key)
	w.check(os.MkdirAll(filepath.Dir(path), 0o755))
	for _, planted := range [][]byte{data[1:], bytes.ToUpper(data)} {
		w.check(os.WriteFile(path, planted, 0o644))
		_, err = w.sdk.Raw().Seal(w.ctx, &api.SealRequest{Layer: layer.Id})
		w.wantError(err, api.LayerNotSealed)
		_, err = w.sdk.Raw().Seal(w.ctx, &api.SealRequest{Layer: layer.Id, Uploaded: true})
		w.wantError(err, api.LayerNotSealed)
	}
	w.check(draft.Release(w.ctx))
	w.waitUntilGone(layer)

	// An object cannot be replaced, and bytes that rot are not passed on.
	s := w.add("", client.Bytes("disk", data))
	w.check(s.Seal(w.ctx))
	status, _ := w.transfer(http.MethodPut, s.Layers()[0].Transfer, data)
	w.expect(status == http.StatusPreconditionFailed, status)
	hold, err := w.host.PinLayer(w.ctx, s.Head())
	w.check(err)
	w.check(os.WriteFile(objectPath(w.store, s.Layers()[0].Key), bytes.ToUpper(data), 0o644))
	w.wantError(readAll(w.ctx, hold), client.ErrCorrupt)
	w.check(os.WriteFile(objectPath(w.store, s.Layers()[0].Key), data, 0o644))
	w.check(readAll(w.ctx, hold))
}

func TestTokensExpire(t *testing.T) {
	t.Parallel()
	w := enter(t, startCluster(t, 1, 2, 5*time.Second))
	rpc := w.sdk.Raw()
	kept := w.add("", randomLayers(1)...)
	spent := w.add("", randomLayers(1)...)
	keptSnapshot, err := kept.Publish(w.ctx, "", nil)
	w.check(err)
	spentSnapshot, err := spent.Publish(w.ctx, "", nil)
	w.check(err)
	keptHold := w.pin(keptSnapshot.Id)
	spentHold := w.pin(keptSnapshot.Id)
	w.check(errors.Join(spentHold.Release(w.ctx), spent.Release(w.ctx), w.sdk.DeleteSnapshot(w.ctx, spentSnapshot.Id)))

	// Until its token expires a spent request says so, and it never grants again.
	eventually(w, "the spent tokens expire, and the tombstones go", func() bool {
		pin, pinErr := rpc.Pin(w.ctx, spentHold.Request())
		add, addErr := rpc.AddLayers(w.ctx, spent.Request())
		publish, publishErr := rpc.Publish(w.ctx, spent.PublishRequest())
		w.expect(pinErr != nil || pin.Hold.Released && pin.Hold.Id == spentHold.ID(), pin)
		w.expect(addErr != nil || add.Hold.Released && add.Hold.Id == spent.ID(), add)
		w.expect(publishErr != nil || publish.Snapshot.Deleted && publish.Snapshot.Id == spentSnapshot.Id, publish)
		_, layerErr := rpc.GetLayer(w.ctx, &api.GetLayerRequest{Layer: spent.Head()})
		_, _, snapshotErr := w.sdk.Snapshot(w.ctx, spentSnapshot.Id)
		return errors.Is(pinErr, api.TokenExpired) && errors.Is(addErr, api.TokenExpired) && errors.Is(publishErr, api.TokenExpired) &&
			errors.Is(layerErr, api.NotFound) && errors.Is(snapshotErr, api.NotFound)
	})
	w.check(errors.Join(spentHold.Release(w.ctx), w.sdk.DeleteSnapshot(w.ctx, spentSnapshot.Id)))

	// Older tokens still answer for things that live, so URLs can be had at any age.
	w.check(readAll(w.ctx, keptHold))
	w.expect(ask(w, rpc.AddLayers, kept.Request()).Hold.Id == kept.ID(), "another hold")
	w.expect(ask(w, rpc.Publish, kept.PublishRequest()).Snapshot.Id == keptSnapshot.Id, "another snapshot")
	w.check(keptHold.Release(w.ctx))
	_, err = rpc.Pin(w.ctx, keptHold.Request())
	w.wantError(err, api.TokenExpired)
}
