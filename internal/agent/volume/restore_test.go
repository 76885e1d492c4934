package volume_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
	"github.com/tidemark/tidemark/volume/cache"
)

// wordsOf runs a command, and returns the words that it prints.
func (r *repository) wordsOf(t *testing.T, args ...string) []string {
	t.Helper()
	output, err := r.output(t, args...)
	must(t, err)
	return strings.Fields(output)
}

// startManager starts a Manager that registers again when it is asked to, as an agent does.
func startManager(t *testing.T, sdk *client.Client, name string, fault func(step string) error) *volume.Manager {
	register := func(ctx context.Context) (*client.Host, error) { return sdk.Register(ctx, name, "boot") }
	holder, err := register(t.Context())
	must(t, err)
	layers, err := cache.Open(t.TempDir(), cache.Options{})
	must(t, err)
	o := volume.Options{Dir: t.TempDir(), Host: holder, ConfirmHost: register, Cache: layers}
	m, err := volume.NewManager(t.Context(), volume.WithFault(o, fault))
	must(t, err)
	t.Cleanup(func() {
		_ = sdk.Close(t.Context())
		_ = m.Close()
		_ = layers.Close()
		_ = witness.Forget(witness.DefaultBase(), o.Dir)
	})
	return m
}

// A restore takes a checkpoint's snapshot, its hold and the host's holder, between the publish and the request for
// the hold's proof. The volume must keep its writes, confirm no snapshot that is gone, and go on taking checkpoints.
func TestARestoreJustAfterAPublishLosesNoWrite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ secure, grants bool }{
		"Plain": {}, "Certificates": {secure: true}, "Grants": {secure: true, grants: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			localtest.AwaitRoom(t)
			ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
			defer cancel()
			r := &repository{Cluster: localtest.Start(t, local.Options{Nodes: 1, Shards: 1, Secure: c.secure, Configure: func(_ int, n *config.Node) {
				n.Access.Grants = c.grants
				n.Testing.RecordEvery = time.Second
			}})}
			connect := func(credential string) *client.Client {
				sdk, err := client.New(client.Config{Nodes: r.File().URLs(), Credential: credential})
				must(t, err)
				return sdk
			}
			credential := ""
			if c.secure {
				credential = filepath.Join(t.TempDir(), "host.pem")
				must(t, r.command(t, "certs", "issue", "host", "web", "--dir", r.Authority(), "--out", credential))
			}
			grant := func() string { return "" }
			if c.grants {
				created := r.wordsOf(t, "api-key", "create", "scheduler", "--write", "ml", "--sign-grants")
				signer, err := client.NewSigner(created[len(created)-1])
				must(t, err)
				grant = func() string {
					signed, err := signer.Sign(client.Grant{Host: "web", Namespace: "ml", Deadline: time.Now().Add(time.Hour)})
					must(t, err)
					return signed
				}
			}
			backup := r.wordsOf(t, "backup", "take")[0]

			var restored atomic.Bool
			m := startManager(t, connect(credential), "web", func(step string) error {
				if step != "link a snapshot" || restored.Swap(true) {
					return nil
				}
				r.restore(t, backup)
				return nil
			})
			want := files{"disk": noise(4 * block)}
			v, err := m.Create(ctx, "vm", map[string]int64{"disk": 0}, volume.OpenOptions{Grant: grant()})
			must(t, err)
			write(t, v, "disk", want["disk"], 0)
			reader := startManager(t, connect(r.Admin()), "reader", nil)
			save := func(token string) error {
				checkpoint, err := v.Freeze()
				must(t, err)
				snapshot, err := checkpoint.Publish(ctx, volume.PublishOptions{Token: token})
				if err != nil {
					return err
				}
				copied, err := reader.Open(ctx, token, snapshot.Id, volume.OpenOptions{})
				if err != nil {
					t.Errorf("the checkpoint was confirmed, but cannot be opened: %v", err)
					return nil
				}
				expect(t, copied, want)
				return nil
			}

			err = save("first")
			if c.grants {
				if !errors.Is(err, api.NotGranted) {
					t.Errorf("the restore has lost the volume's grant, but its checkpoint ended with %v", err)
				}
				err = v.Grant.Extend(ctx, grant())
			}
			must(t, err)
			expect(t, v, want)
			must(t, save("second"))
		})
	}
}

// Whatever a recovery has left of a checkpoint that was just published, the snapshot that the caller hears of must exist.
func TestACheckpointThatARecoveryHasLostIsNotConfirmed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ hasHold, hasSeal, resumed bool }{
		"TheHoldIsLeft":            {hasHold: true},
		"TheHoldAndTheSealAreLeft": {hasHold: true, hasSeal: true},
		"DeletionHasResumed":       {resumed: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
			defer cancel()
			r := startRepositoryWith(t, local.Options{Nodes: 1, Shards: 1, Configure: func(_ int, n *config.Node) {
				n.Testing.RecordEvery = time.Second
			}})
			sdk, err := client.New(client.Config{Nodes: r.File().URLs()})
			must(t, err)
			var backup string
			var armed atomic.Bool
			m := startManager(t, sdk, "web", func(step string) error {
				switch {
				case !armed.Load():
				case step == "write a record" && backup == "": // the layer is uploaded, and the publish comes next
					if c.hasSeal {
						sealHeld(ctx, t, sdk, "web")
					}
					backup = r.wordsOf(t, "backup", "take")[0]
				case step == "link a snapshot":
					armed.Store(false)
					r.restore(t, backup)
					if c.resumed {
						must(t, r.command(t, "gc", "accept-loss", "--yes"))
						must(t, r.command(t, "gc", "resume", "--restored", "--yes"))
					}
				}
				return nil
			})
			v, err := m.Create(ctx, "vm", map[string]int64{"disk": block}, volume.OpenOptions{})
			must(t, err)
			if !c.hasHold {
				backup = r.wordsOf(t, "backup", "take")[0]
			}
			want := files{"disk": noise(block)}
			write(t, v, "disk", want["disk"], 0)

			armed.Store(true)
			o := volume.PublishOptions{Namespace: "saved", Token: "once"}
			checkpoint, err := v.Freeze()
			must(t, err)
			confirmed, err := checkpoint.Publish(ctx, o)
			must(t, err)
			var listed []string
			for snapshot, err := range r.sdk.Snapshots(ctx, o.Namespace) {
				must(t, err)
				listed = append(listed, snapshot.Id)
			}
			if !slices.Equal(listed, []string{confirmed.Id}) {
				t.Fatalf("%s was confirmed, and the catalog has %v", confirmed.Id, listed)
			}
			expectSnapshot(t, r, confirmed, want)
			repeated, err := v.Receipts.Published(ctx, o)
			if repeated.GetId() != confirmed.Id || v.Status().Snapshot != confirmed.Id {
				t.Errorf("%s was confirmed, but its token gives %v and %v, and the status names %s", confirmed.Id, repeated, err, v.Status().Snapshot)
			}
		})
	}
}

// sealHeld seals the layers on which a host of startManager has holds.
func sealHeld(ctx context.Context, t *testing.T, sdk *client.Client, name string) {
	holder, err := sdk.Register(ctx, name, "boot")
	must(t, err)
	for hold, err := range holder.Holds(ctx) {
		must(t, err)
		_, err = sdk.Raw().Seal(ctx, &api.SealRequest{Layer: hold.Layer})
		must(t, err)
	}
}

// That a snapshot does not exist has nothing to do with the holder, so an open does not wait for shard 0 to confirm that.
func TestOpeningAMissingSnapshotNeedsNoHeartbeat(t *testing.T) {
	t.Parallel()
	elsewhere := newHost(t, startRepository(t, 1, 1))
	missing := publish(t, elsewhere, create(t, elsewhere, "template", map[string]int64{"disk": block}))
	h := newHost(t, startRepository(t, 1, 1))
	h.options.ConfirmHost = func(context.Context) (*client.Host, error) {
		return nil, api.Errorf(api.Unavailable, "shard 0 is down")
	}
	h.restart()
	_, err := h.Open(h.ctx(), "vm", missing.Id, volume.OpenOptions{})
	if !errors.Is(err, api.NotFound) {
		t.Errorf("the open ended with %v", err)
	}
}
