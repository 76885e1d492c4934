package test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestCommandsThatHandOverAHoldLeaveRoomForTheAgent(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "commands-fill-holder-quota")
	w, _ := startOwned(t, local.Options{Nodes: 1, Shards: 1})
	w.pushFrom(w.TempDir())
	machine, _, _ := strings.Cut(w.holdersOfCommands()[0].Host, "/")
	w.setQuota(client.HostScope(machine), &api.Quota{Holders: new(int64(4))})
	for range 3 {
		cmd := w.command(localtest.Binary(w), "push", "--hold", "disk="+w.file([]byte("data")))
		cmd.Env = append(cmd.Env, "TIDEMARK_HOLDER=", "TIDEMARK_STATE="+w.TempDir())
		w.run(cmd, 0)
		for _, holder := range w.holdersOfCommands() {
			for hold, err := range w.sdk.Host(holder.Id).Holds(w.ctx) {
				w.check(err)
				w.cli(0, "release", hold.Id)
			}
		}
	}
	_, err := w.sdk.Register(w.ctx, machine, "next-boot")
	if errors.Is(err, api.QuotaExceeded) {
		bug.Fatalf("holders that hold nothing keep the machine's agent from registering: %v", err)
	}
	w.check(err)
}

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
