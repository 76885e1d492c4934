package test

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
)

// A restarted agent reads nothing from the bucket until its journal is recovered.
func TestAHostRecoversItsHoldsWhileOnlyTheNodesLackTheBucket(t *testing.T) {
	t.Parallel()
	w, proxies := startWithProxies(t, config.EngineRaft)
	path := filepath.Join(w.TempDir(), "journal")
	journal, err := w.sdk.OpenJournal(w.ctx, path)
	w.check(err)
	snapshot := w.publishOnEveryShard()[0].Id
	_, err = w.host.Journalled(journal, "vm").Pin(w.ctx, snapshot)
	w.check(errors.Join(err, journal.Close()))
	for i := range proxies {
		proxies[i].down.Store(true)
		defer proxies[i].down.Store(false)
	}
	eventually(w, "the lease has ended", func() bool {
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		_, err := w.sdk.Raw().GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: snapshot})
		return err != nil
	})
	journal, err = w.sdk.OpenJournal(w.ctx, path)
	w.check(err)
	defer journal.Close()
	ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
	defer cancel()
	kept, err := journal.Recover(ctx, func(string) bool { return true })
	if len(kept) != 1 {
		t.Errorf("the running VM's hold was not recovered: %v", err)
	}
}
