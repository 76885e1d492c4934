package test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A seal names no namespace, so it must not be checked against the default one.
func TestAKeyWithAPatternCanSealItsOwnLayer(t *testing.T) {
	const scope = "team-*"
	w := enter(t, startClusterWithGrants(t, 1))
	secret := w.cli(0, "api-key", "create", "ada", "--write", scope)
	sdk, err := client.New(client.Config{Nodes: w.cluster.File().URLs(), APIKey: secret, Authority: w.authorityFile()})
	w.check(err)
	defer sdk.Close(w.ctx)
	host, err := sdk.Register(w.ctx, "laptop", "1")
	w.check(err)
	draft, err := host.AddLayersIn(w.ctx, "team-a", "", randomLayers(1)...)
	w.check(err)
	w.check(draft.Upload(w.ctx))
	if err := draft.Seal(w.ctx); err != nil {
		t.Fatalf("a key that may write to %q cannot seal the layer that it has added in team-a: %v", scope, err)
	}
}

// addUnderALongName has a host add one open layer, under a grant for a new namespace. Any answer is fine.
func addUnderALongName(w *world, thief *tenant, stolen machine) {
	const length = 5400
	var name strings.Builder
	for name.WriteString("team-"); name.Len() < length; {
		name.WriteString(rand.Text())
	}
	grant, err := thief.Sign(client.Grant{Host: stolen.Name, Namespace: name.String(), Deadline: time.Now().Add(time.Hour)})
	if err != nil {
		return
	}
	parsed, err := client.ParseGrant(grant)
	if err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, 5*time.Second)
	defer cancel()
	sum := sha256.Sum256([]byte("x"))
	_, _ = stolen.sdk.Raw().AddLayers(ctx, &api.AddLayersRequest{
		Token: parsed.Token, Holder: stolen.Host.ID(), Grant: grant, Layers: []*api.LayerSpec{{Kind: "disk", Size: 1, Sha256: hex.EncodeToString(sum[:])}},
	})
}

// A key with a pattern lets its owner make up names. Long ones must reach neither the reports of usage nor an index of PostgreSQL.
func TestALongNamespaceInAGrantStopsNoOtherTenant(t *testing.T) {
	start := func(t *testing.T, engine string, shards int) *world {
		return enter(t, localtest.Start(t, local.Options{Nodes: 3, Shards: shards, Secure: true, Engine: engine, Configure: func(_ int, c *config.Node) {
			c.CacheMiB = 32
		}}))
	}

	t.Run("Raft", func(t *testing.T) {
		w := start(t, config.EngineRaft, 3)
		victim := w.newTenant()
		thief := w.newTenant("--write", "team-*")
		stolen := w.newMachine()
		w.cli(0, "quota", "set", "--namespace", victim.namespace, "--snapshots", "20")
		var parents []saved
		eventually(w, "the victim has a snapshot on each shard", func() bool {
			s := w.publishAs(victim)
			for _, known := range parents {
				if shardOf(known.Id) == shardOf(s.Id) {
					w.delete(s)
					return false
				}
			}
			parents = append(parents, s)
			return len(parents) == 3
		})

		var callers sync.WaitGroup
		for range 16 {
			callers.Go(func() {
				for range 100 {
					addUnderALongName(w, thief, stolen)
				}
			})
		}
		callers.Wait()
		// The operator does all that the guides say about a thief, and the leaders change.
		w.revokeID(thief.id)
		w.revoke(stolen.bearer)
		w.check(w.sdk.Fence(w.ctx, stolen.Host.ID(), "stolen"))
		for _, node := range w.cluster.Nodes() {
			node.Stop()
			w.restart(node)
		}

		var checks sync.WaitGroup
		for _, parent := range parents {
			checks.Go(func() {
				ctx := w.within(25 * time.Second)
				hold, err := victim.host.Pin(ctx, parent.Id)
				if err != nil {
					t.Error(err)
					return
				}
				defer hold.Release(w.ctx)
				_, err = victim.sdk.Raw().Publish(ctx, &api.PublishRequest{Token: token(), Holder: victim.host.ID(), Head: parent.Head, CitedHolds: []string{hold.ID()}})
				if err != nil {
					t.Errorf("a tenant with 3 of its 20 snapshots cannot publish on shard %d: %.400v", shardOf(parent.Id), err)
				}
			})
		}
		if err := victim.sdk.SetRetention(w.within(25*time.Second), victim.namespace, &api.RetentionRule{KeepLast: 10}); err != nil {
			t.Errorf("another tenant cannot set its retention rule: %.400v", err)
		}
		checks.Wait()
	})

	t.Run("PostgreSQL", func(t *testing.T) {
		w := start(t, config.EnginePostgres, 1)
		addUnderALongName(w, w.newTenant("--write", "team-*"), w.newMachine())
		failed := 0
		for _, node := range w.cluster.Nodes() {
			log, err := os.ReadFile(node.Log)
			w.check(err)
			failed += bytes.Count(log, []byte("after a commit failed: ERROR: index row"))
		}
		if failed > 0 {
			t.Errorf("one call and its retries have failed %d commits of the shard, each with all other callers' requests in it", failed)
		}
	})
}
