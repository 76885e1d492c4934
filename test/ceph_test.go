//go:build ceph

package test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/lab/localceph"
)

// TestCeph runs against a real Ceph, which `make ceph` installs.
func TestCeph(t *testing.T) {
	starting, cancel := context.WithTimeout(t.Context(), 3*timeout)
	defer cancel()
	ceph, err := localceph.Start(starting, t.TempDir())
	check(t, err)
	t.Cleanup(ceph.Close)

	store := realStore{
		makeBucket:  ceph.NewBucket,
		lacksHeader: http.StatusForbidden,
		restart: func(ctx context.Context) error {
			ceph.KillGateway()
			return ceph.StartGateway(ctx)
		},
		collect: func(ctx context.Context) error {
			_, err := ceph.Admin(ctx, "gc", "process", "--include-all") // Ceph would otherwise wait for two hours.
			return err
		},
	}
	store.runCommonTests(t)
	t.Run("LostTailIsFound", func(t *testing.T) { onCeph{store.enter(t), ceph}.lostTailIsFound() })
	t.Run("FullQuota", func(t *testing.T) { onCeph{store.enter(t), ceph}.fullQuota() })
}

// onCeph has the tests that need Ceph's own tools.
type onCeph struct {
	onStore
	ceph *localceph.Ceph
}

func (w onCeph) admin(args ...string) {
	w.Helper()
	_, err := w.ceph.Admin(w.ctx, args...)
	w.check(err)
}

// lostTailIsFound removes what Ceph keeps of an object beyond its first 4 MiB.
// The gateway still lists that object, and answers a HEAD.
func (w onCeph) lostTailIsFound() {
	tails := func() []string {
		out, err := w.ceph.Rados(w.ctx, "--pool", "default.rgw.buckets.data", "ls")
		w.check(err)
		return strings.Fields(string(out))
	}
	before := strings.Join(tails(), " ")
	snapshot, err := w.pushFile(w.ctx, "", w.file(noise(6<<20)), 0)
	w.check(err)
	for _, name := range tails() {
		if strings.Contains(name, "__shadow_") && !strings.Contains(before, name) {
			_, err := w.ceph.Rados(w.ctx, "--pool", "default.rgw.buckets.data", "rm", name)
			w.check(err)
		}
	}
	w.wantText(w.cli(5, "fsck"), w.chain(snapshot)[0].Id+" is missing or damaged")
}

// fullQuota fills the bucket, and then empties it by deleting snapshots.
func (w onCeph) fullQuota() {
	w.admin("quota", "set", "--uid", localceph.User, "--bucket", w.bucket.Bucket, "--quota-scope", "bucket", "--max-size", "128M")
	w.admin("quota", "enable", "--uid", localceph.User, "--bucket", w.bucket.Bucket, "--quota-scope", "bucket")
	kept := map[string][]byte{}
	// Ever smaller files take up the last of the room.
	for size := 16 << 20; size > 0 && len(kept) < 100; {
		data := noise(size)
		snapshot, err := w.pushFile(w.within(timeout/3), "", w.file(data), partSize)
		if err == nil {
			kept[snapshot] = data
			continue
		}
		if strings.Contains(err.Error(), "takes no uploads: the bucket is full") {
			break
		}
		w.wantText(err.Error(), "QuotaExceeded")
		size /= 8
	}
	w.expect(len(kept) > 0 && len(kept) < 100, fmt.Sprint(len(kept), " snapshots to fit"))
	w.statusSays("the bucket is full")
	w.freeDeleted()
	for snapshot, data := range kept {
		w.wantFiles(snapshot, map[string][]byte{"disk": data})
		w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	}
	w.waitUntilNoLayerIsStored()
	data := noise(16 << 20)
	snapshot, err := w.pushFile(w.ctx, "", w.file(data), partSize)
	w.check(err)
	w.freeDeleted()
	w.wantFiles(snapshot, map[string][]byte{"disk": data})
}
