package volume_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

func TestAVolumeChargesItsNamespaceAndOutlivesARefusal(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 2))
	sdk := h.repository.sdk
	storedBytes := func(namespace string) int64 {
		resp, err := sdk.Raw().GetNamespace(t.Context(), &api.GetNamespaceRequest{Namespace: namespace, Fresh: true})
		must(t, err)
		return resp.Namespace.Usage.StoredBytes
	}
	l, v := newLineage(t, h)
	ofRoot := storedBytes("default")
	o := volume.PublishOptions{Namespace: "team", TTL: time.Hour}
	for depth := -1; v.Status().Depth > depth; { // until a merge has been used
		depth = v.Status().Depth
		o.Last = depth > 30
		l.step(h, v, o)
	}
	if l.newest.ExpiresUnixMs < l.newest.CreatedUnixMs+time.Hour.Milliseconds() {
		t.Errorf("the checkpoint %v does not expire in an hour", l.newest)
	}
	if team, others := storedBytes("team"), storedBytes("default"); team == 0 || others > ofRoot {
		t.Errorf("the namespace pays for %d bytes, and the default one for %d more", team, others-ofRoot)
	}

	// One limit refuses the layer, and the other its snapshot.
	for _, quota := range []*api.Quota{{Bytes: new(int64(0))}, {Snapshots: new(int64(0))}} {
		_, err := sdk.SetQuota(t.Context(), client.NamespaceScope("team"), quota)
		must(t, err)
		l.files = l.files.written("memory", noise(block), 199*block)
		write(t, v, "memory", l.files["memory"][199*block:], 199*block)
		checkpoint, err := v.Freeze()
		must(t, err)
		if _, err := checkpoint.Publish(h.ctx(), o); !errors.Is(err, api.QuotaExceeded) {
			t.Fatalf("under the quota %v, a checkpoint ended with %v", quota, err)
		}
	}
	_, err := sdk.SetQuota(t.Context(), client.NamespaceScope("team"), nil)
	must(t, err)
	l.step(h, v, o)
	h.restartCold()
	expect(t, open(t, h, "fork", l.newest), l.files)
}

func TestAVolumeWhoseOwnLayersFillItsQuotaIsStillSaved(t *testing.T) {
	t.Parallel()
	const size = 64 * block
	r := startRepository(t, 1, 1)
	h := newHost(t, r)
	v := create(t, h, "sandbox", map[string]int64{"disk": 4 * size})
	want := files{"disk": make([]byte, 4*size)}
	rewrite := func(offset, length int) {
		want = want.written("disk", noise(length), offset)
		write(t, v, "disk", want["disk"][offset:][:length], int64(offset))
	}
	for i := range 2 { // These are too few layers for a merge, and the second cannot take the place of the first.
		rewrite(i*size, size)
		must(t, r.sdk.DeleteSnapshot(t.Context(), publish(t, h, v).Id))
	}
	_, err := r.sdk.SetQuota(t.Context(), client.NamespaceScope("default"), &api.Quota{Bytes: new(int64(size * 11 / 4))})
	must(t, err)

	rewrite(0, size*5/2)
	if err := tryCheckpoint(h, v); !errors.Is(err, api.QuotaExceeded) {
		t.Fatalf("a checkpoint that makes the chain larger ended with %v", err)
	}
	must(t, v.File("disk").PunchHole(h.ctx(), 0, 4*size))
	clear(want["disk"])
	rewrite(0, size)
	expectSnapshot(t, r, publish(t, h, v), want)
	if stored := v.Status().StoredBytes; stored > size*5/4 {
		t.Errorf("the volume holds %d bytes for %d", stored, size)
	}
}
