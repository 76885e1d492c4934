package test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

const sandboxShards = 2

func startClusterWithSandboxes(t *testing.T, engine string, secure bool) *local.Cluster {
	return localtest.Start(t, local.Options{Engine: engine, Nodes: 3, Shards: sandboxShards, Secure: secure, Configure: func(_ int, c *config.Node) {
		c.CacheMiB = 32
		c.Collector.RetentionRest = 200 * time.Millisecond
	}})
}

// sandboxNameOn returns a new name in a namespace whose sandbox will be on a shard.
func sandboxNameOn(namespace string, shard int) string {
	for {
		name := ids.SandboxName{Namespace: namespace, Own: token()}
		if int(name.Anchor(sandboxShards)) == shard%sandboxShards {
			return name.String()
		}
	}
}

// newSandbox creates a sandbox so many shards after that of its template.
func (w *world) newSandbox(template saved, apart int) *api.Sandbox {
	w.Helper()
	box, err := w.sdk.CreateSandbox(w.ctx, sandboxNameOn(w.namespace(), shardOf(template.Id)+apart), client.SandboxOptions{Source: template.Id})
	w.check(err)
	return box
}

func (w *world) sandbox(name string) *api.Sandbox {
	w.Helper()
	box, err := w.sdk.Sandbox(w.ctx, name)
	w.check(err)
	return box
}

func (w *world) deleteSandbox(name string) {
	w.Helper()
	_, err := w.sdk.DeleteSandbox(w.ctx, w.sandbox(name), client.SandboxDeletion{})
	w.check(err)
}

func listed[T any](w *world, listing iter.Seq2[T, error]) (items []T) {
	w.Helper()
	for item, err := range listing {
		w.check(err)
		items = append(items, item)
	}
	return items
}

func (w *world) sequencesOf(box *api.Sandbox) (sequences []uint64) {
	for _, s := range listed(w, w.sdk.Checkpoints(w.ctx, box.Id)) {
		sequences = append(sequences, s.Sequence)
	}
	return sequences
}

// A boxWriter has a sandbox open. It has released its hold, which does not free its place.
type boxWriter struct {
	client.SandboxWriter
	w         *world
	host      *client.Host
	namespace string
	opened    string // the layer that it started from
}

func (w *world) openSandbox(host *client.Host, name string, takeOver uint64) *boxWriter {
	w.Helper()
	hold, err := host.OpenSandbox(w.ctx, name, takeOver)
	w.check(err)
	w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
	return &boxWriter{SandboxWriter: *hold.Writer(), w: w, host: host, namespace: w.namespace(), opened: hold.Head()}
}

// checkpoint saves a new layer on a parent, which may be empty.
func (b *boxWriter) checkpoint(parent string, ttl time.Duration) (*api.Snapshot, error) {
	b.w.Helper()
	draft, err := b.host.Beside(b.ID).AddLayersIn(b.w.ctx, b.namespace, parent, randomLayers(1)...)
	b.w.check(err)
	defer func() { b.w.check(draft.Release(b.w.ctx)) }()
	s, err := draft.PublishWith(b.w.ctx, client.PublishOptions{Namespace: b.namespace, Checkpoint: b.NextCheckpoint(), TTL: ttl})
	if err == nil {
		b.Sequence = s.Sequence
	}
	return s, err
}

func (b *boxWriter) save(parent string) *api.Snapshot {
	b.w.Helper()
	s, err := b.checkpoint(parent, 0)
	b.w.check(err)
	return s
}

func (b *boxWriter) wantRefusal(reason api.Reason) {
	b.w.Helper()
	_, err := b.checkpoint("", 0)
	b.w.wantError(err, reason)
}

func (b *boxWriter) wantOpened(layer string) {
	b.w.Helper()
	if b.opened != layer {
		b.w.Fatalf("%s was opened at %s, and not at %s", b.Name, b.opened, layer)
	}
}

func (b *boxWriter) close() { b.w.check(b.host.CloseSandbox(b.w.ctx, b.SandboxWriter)) }

func TestSandboxes(t *testing.T) {
	t.Parallel()
	for _, engine := range []string{config.EngineRaft, config.EnginePostgres} {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			trySandboxes(t, startClusterWithSandboxes(t, engine, false))
		})
	}
}

func trySandboxes(t *testing.T, cluster *local.Cluster) {
	cases := map[string]func(w *world, template saved, box *api.Sandbox){
		"one writer": oneWriter, "a fence frees the place": fenceFreesThePlace, "rollback": rollBack, "fork": forkSandbox,
		"an undeleted checkpoint": undeleteCheckpoint,
		"trash":                   trashSandbox, "the head stays": headStays, "expiry": sandboxExpires, "repeated calls": repeatSandboxCalls,
		"a crash after the open": crashAfterOpen, "named checkpoints": namedCheckpointOutlivesSandbox, "many checkpoints": manyCheckpoints,
		"checkpoints with no generation": checkpointWithoutOpen, "creating and opening": openNewSandbox,
	}
	t.Run("cases", func(t *testing.T) {
		for name, run := range cases {
			for apart, where := range []string{"beside its template", "on another shard"} {
				t.Run(name+", "+where, func(t *testing.T) {
					t.Parallel()
					w := enter(t, cluster)
					template := w.publish("", 2)
					box := w.newSandbox(template, apart)
					w.delete(template) // The sandbox keeps its layers.
					run(w, template, box)
					for _, left := range listed(w, w.sdk.Sandboxes(w.ctx, w.namespace())) {
						w.deleteSandbox(left.Name)
					}
				})
			}
		}
	})
	w := enter(t, cluster)
	w.waitUntilEmpty()
	w.cli(0, "fsck")
}

func oneWriter(w *world, template saved, box *api.Sandbox) {
	other := w.register("other-"+token(), "1")
	first := w.openSandbox(w.host, box.Name, 0)
	first.wantOpened(template.Head)
	w.cli(0, "fsck")
	saved := first.save(template.Head)
	for _, host := range []*client.Host{w.host, other} {
		_, err := host.OpenSandbox(w.ctx, box.Name, 0)
		w.wantError(err, api.SandboxTaken)
	}

	second := w.openSandbox(other, box.Name, first.Generation)
	second.wantOpened(saved.Head)
	first.wantRefusal(api.SandboxTaken)
	first.close()
	_, err := w.host.OpenSandbox(w.ctx, box.Name, first.Generation)
	w.wantError(err, api.SandboxTaken)

	behind := *second
	last := second.save("")
	behind.wantRefusal(api.SandboxMoved)
	if now := w.sandbox(box.Name); now.Head != last.Id || now.Sequence != 2 || now.Writer != other.ID() {
		w.Errorf("after two checkpoints, the sandbox is %v", now)
	}
	second.close()
	second.wantRefusal(api.SandboxTaken)
	w.openSandbox(w.host, box.Name, 0).wantOpened(last.Head)
}

func fenceFreesThePlace(w *world, _ saved, box *api.Sandbox) {
	dead := w.register("dead-"+token(), "1")
	saved := w.openSandbox(dead, box.Name, 0).save("")
	w.check(w.sdk.Fence(w.ctx, dead.ID(), "powered off"))
	if now := w.sandbox(box.Name); now.Writer != "" {
		w.Errorf("a fenced holder is still the writer: %v", now)
	}
	w.openSandbox(w.host, box.Name, 0).wantOpened(saved.Head)
}

func rollBack(w *world, template saved, box *api.Sandbox) {
	writer := w.openSandbox(w.host, box.Name, 0)
	first := writer.save(template.Head)
	stale := w.sandbox(box.Name)
	writer.save(first.Head)
	_, err := w.sdk.RollBackSandbox(w.ctx, stale, 1)
	w.wantError(err, api.SandboxMoved)
	stale = w.sandbox(box.Name)
	writer = w.openSandbox(w.host, box.Name, writer.Generation)
	_, err = w.sdk.RollBackSandbox(w.ctx, stale, 1)
	w.wantError(err, api.SandboxTaken)
	_, err = w.sdk.RollBackSandbox(w.ctx, w.sandbox(box.Name), 7)
	w.wantError(err, api.NotFound)

	back, err := w.sdk.RollBackSandbox(w.ctx, w.sandbox(box.Name), 1)
	w.check(err)
	if got := w.sequencesOf(box); back.Sequence != 3 || !slices.Equal(got, []uint64{1, 2, 3}) {
		w.Errorf("after a rollback, the sandbox is %v, with the checkpoints %v", back, got)
	}
	writer.Sequence = back.Sequence
	writer.wantRefusal(api.SandboxTaken)
	w.openSandbox(w.host, box.Name, 0).wantOpened(first.Head)
}

func forkSandbox(w *world, template saved, box *api.Sandbox) {
	fork := func(shard int) *api.Sandbox {
		forked, err := w.sdk.CreateSandbox(w.ctx, sandboxNameOn(w.namespace(), shard), client.SandboxOptions{Source: box.Name})
		w.check(err)
		return forked
	}
	early := []*api.Sandbox{fork(0), fork(1)}
	saved := w.openSandbox(w.host, box.Name, 0).save("")
	late := []*api.Sandbox{fork(0), fork(1)}
	w.deleteSandbox(box.Name)
	for i := range early {
		w.openSandbox(w.host, early[i].Name, 0).wantOpened(template.Head)
		writer := w.openSandbox(w.host, late[i].Name, 0)
		writer.wantOpened(saved.Head)
		writer.save(saved.Head)
	}
}

func trashSandbox(w *world, template saved, box *api.Sandbox) {
	writer := w.openSandbox(w.host, box.Name, 0)
	_, err := w.sdk.DeleteSandbox(w.ctx, box, client.SandboxDeletion{TrashFor: time.Hour})
	w.wantError(err, api.SandboxTaken)
	saved := writer.save(template.Head)
	deleted, err := w.sdk.DeleteSandbox(w.ctx, w.sandbox(box.Name), client.SandboxDeletion{TrashFor: time.Hour})
	w.check(err)
	writer.wantRefusal(api.NotFound)
	_, err = w.host.OpenSandbox(w.ctx, box.Id, 0)
	w.wantError(err, api.NotFound)
	if trashed := listed(w, w.sdk.DeletedSandboxes(w.ctx, w.namespace())); len(trashed) != 1 || trashed[0].Id != box.Id {
		w.Errorf("the trash has %v", trashed)
	}

	_, err = w.sdk.CreateSandbox(w.ctx, box.Name, client.SandboxOptions{})
	w.check(err)
	_, err = w.sdk.UndeleteSandbox(w.ctx, deleted)
	w.wantError(err, api.AlreadyExists)
	w.cli(0, "fsck")
	w.deleteSandbox(box.Name)
	_, err = w.sdk.UndeleteSandbox(w.ctx, deleted)
	w.check(err)
	writer.wantRefusal(api.SandboxTaken)
	w.openSandbox(w.host, box.Name, 0).wantOpened(saved.Head)

	_, err = w.sdk.DeleteSandbox(w.ctx, w.sandbox(box.Name), client.SandboxDeletion{TrashFor: time.Millisecond})
	w.check(err)
	w.waitUntilSandboxIsGone(box)
}

// A checkpoint that is undeleted after its sandbox was deleted must not go with that sandbox.
func undeleteCheckpoint(w *world, template saved, box *api.Sandbox) {
	writer := w.openSandbox(w.host, box.Name, 0)
	first := writer.save(template.Head)
	writer.save(first.Head)
	w.trash(first.Id, client.Deletion{TrashFor: time.Hour})
	w.check(failure(w.sdk.DeleteSandbox(w.ctx, w.sandbox(box.Name), client.SandboxDeletion{TrashFor: 3 * time.Second})))
	w.check(failure(w.sdk.Undelete(w.ctx, first.Id)))
	eventually(w, "the sandbox is gone", func() bool { return errors.Is(failure(w.sdk.Sandbox(w.ctx, box.Id)), api.NotFound) })
	back, _, err := w.sdk.Snapshot(w.ctx, first.Id)
	w.check(err)
	w.expect(back.Sandbox == "", "a snapshot to belong to a sandbox that is gone")
	w.trash(first.Id, client.Deletion{Undeletions: &back.Undeletions})
}

func (w *world) waitUntilSandboxIsGone(box *api.Sandbox) {
	w.Helper()
	eventually(w, "the sandbox is gone", func() bool {
		_, err := w.sdk.Sandbox(w.ctx, box.Id)
		return errors.Is(err, api.NotFound)
	})
}

func headStays(w *world, _ saved, box *api.Sandbox) {
	writer := w.openSandbox(w.host, box.Name, 0)
	first := writer.save("")
	head, err := writer.checkpoint("", time.Millisecond)
	w.check(err)
	w.wantError(w.sdk.DeleteSnapshot(w.ctx, head.Id), api.SandboxHead)
	_, err = w.sdk.SetExpiry(w.ctx, first.Id, 2*time.Second) // It expires after the head.
	w.check(err)
	eventually(w, "the older checkpoint has expired", func() bool { return !slices.Contains(w.sequencesOf(box), 1) })
	w.openSandbox(w.host, box.Name, writer.Generation).wantOpened(head.Head)
}

func sandboxExpires(w *world, _ saved, box *api.Sandbox) {
	writer := w.openSandbox(w.host, box.Name, 0)
	_, err := w.sdk.SetSandboxExpiry(w.ctx, box, time.Millisecond)
	w.check(err)
	_, err = w.sdk.SetSandboxExpiry(w.ctx, box, 0)
	w.wantError(err, api.SandboxMoved)
	later, err := w.sdk.CreateSandbox(w.ctx, sandboxNameOn(w.namespace(), shardOf(box.Id)), client.SandboxOptions{TTL: 2 * time.Second})
	w.check(err)
	w.waitUntilSandboxIsGone(later)
	writer.save("")
	writer.close()
	w.waitUntilSandboxIsGone(box)
}

func repeatSandboxCalls(w *world, template saved, box *api.Sandbox) {
	raw := w.sdk.Raw()
	create := &api.CreateSandboxRequest{Token: token(), Name: sandboxNameOn(w.namespace(), 0), Source: box.Id}
	fork, err := raw.CreateSandbox(w.ctx, create)
	w.check(err)
	if again, err := w.sdk.CreateSandbox(w.ctx, create.Name, client.SandboxOptions{Source: box.Name}); again.GetId() != fork.Sandbox.Id {
		w.Errorf("the same fork under a new token gave %v, %v", again, err)
	}

	open := &api.PinRequest{Token: token(), Holder: w.host.ID(), Target: &api.PinRequest_Sandbox{Sandbox: box.Id}}
	first, err := raw.Pin(w.ctx, open)
	w.check(err)
	retry := func(wantPromise bool) {
		retried, err := raw.Pin(w.ctx, open)
		w.check(err)
		first.Opened.Provisional = !wantPromise
		first.Opened.Receipt = nil
		if retried.Opened.String() != first.Opened.String() || retried.Hold.Id != first.Hold.Id || retried.Hold.Layer != template.Head {
			w.Errorf("an open gave %v, and its retry %v", first, retried)
		}
	}
	w.check(w.host.ConfirmSandbox(w.ctx, client.SandboxWriter{ID: box.Id, Holder: w.host.ID(), Generation: first.Opened.Generation}))
	retry(true)
	writer := w.openSandbox(w.host, box.Name, first.Opened.Generation)
	writer.save("")
	retry(false)
	_, err = raw.Release(w.ctx, &api.ReleaseRequest{Hold: first.Hold.Id})
	w.check(err)
	writer.save("") // The retry has deposed nobody.

	_, err = w.sdk.CreateSandbox(w.ctx, create.Name, client.SandboxOptions{Source: box.Name})
	w.wantError(err, api.AlreadyExists)
	back := &api.RollBackSandboxRequest{Token: token(), Sandbox: box.Id, ExpectedGeneration: writer.Generation, ExpectedSequence: 2, ToSequence: 1}
	for range 2 {
		if now, err := raw.RollBackSandbox(w.ctx, back); now.GetSandbox().GetSequence() != 3 {
			w.Errorf("a rollback gave %v, %v", now, err)
		}
	}
	w.deleteSandbox(box.Name)
	w.deleteSandbox(create.Name)
	if late, err := raw.CreateSandbox(w.ctx, create); !late.GetSandbox().GetDeleted() {
		w.Errorf("a creation that was retried after the deletion gave %v, %v", late, err)
	}
}

func crashAfterOpen(w *world, _ saved, box *api.Sandbox) {
	kept, err := w.sdk.CreateSandbox(w.ctx, box.Name+"-kept", client.SandboxOptions{Source: box.Id})
	w.check(err)
	path := filepath.Join(w.TempDir(), "journal")
	inProcess := func(do func(context.Context, *client.Journal) error) {
		journal, err := w.sdk.OpenJournal(w.ctx, path)
		w.check(err)
		w.check(errors.Join(do(w.ctx, journal), journal.Close()))
	}
	inProcess(func(ctx context.Context, journal *client.Journal) error {
		_, err := w.host.Journalled(journal, "vm").OpenSandbox(ctx, box.Name, 0)
		return err
	})
	inProcess(func(ctx context.Context, journal *client.Journal) error {
		_, err := w.host.Journalled(journal, "first hold").OpenSandbox(ctx, kept.Name, 0)
		return err
	})
	for _, stillRuns := range []bool{true, false} {
		inProcess(func(ctx context.Context, journal *client.Journal) error {
			journal.KeepWriters(func(place client.SandboxWriter) bool { return place.ID == kept.Id })
			_, err := journal.Recover(ctx, func(string) bool { return stillRuns })
			return err
		})
		if now := w.sandbox(box.Name); (now.Writer != "") != stillRuns {
			w.Errorf("its VM runs: %v, and the sandbox is %v", stillRuns, now)
		}
	}
	if w.sandbox(kept.Name).Writer == "" {
		w.Error("a place was freed that is still in use")
	}
}

func namedCheckpointOutlivesSandbox(w *world, _ saved, box *api.Sandbox) {
	head := w.openSandbox(w.host, box.Name, 0).save("")
	name := fmt.Sprintf("%s:kept", token())
	_, err := w.sdk.SetName(w.ctx, name, head.Id)
	w.check(err)
	_, err = w.sdk.Delete(w.ctx, head.Id, client.Deletion{Names: []string{name}})
	w.wantError(err, api.SandboxHead)
	w.deleteSandbox(box.Name)
	hold := w.pin(name)
	w.check(errors.Join(readAll(w.ctx, hold), hold.Release(w.ctx)))
	_, err = w.sdk.SetName(w.ctx, name, "")
	w.check(err)
}

// manyCheckpoints leaves more of them than one decision deletes.
func manyCheckpoints(w *world, _ saved, box *api.Sandbox) {
	const many = 40
	writer := w.openSandbox(w.host, box.Name, 0)
	for range many {
		writer.save("")
	}
	req := &api.ListCheckpointsRequest{Sandbox: box.Id, PageSize: many - 1}
	page, err := w.sdk.Raw().ListCheckpoints(w.ctx, req)
	w.check(err)
	req.PageToken = page.NextPageToken
	page, err = w.sdk.Raw().ListCheckpoints(w.ctx, req)
	w.check(err)
	if len(page.Snapshots) != 1 || page.Snapshots[0].Sequence != many || page.NextPageToken != "" {
		w.Errorf("the last page is %v", page)
	}
}

func checkpointWithoutOpen(w *world, _ saved, box *api.Sandbox) {
	push := &boxWriter{SandboxWriter: client.SandboxWriter{ID: box.Id}, w: w, host: w.host, namespace: w.namespace()}
	writer := w.openSandbox(w.host, box.Name, 0)
	push.wantRefusal(api.SandboxTaken)
	writer.close()
	late := *push
	saved := push.save("")
	late.wantRefusal(api.SandboxMoved)
	push.namespace = "another"
	push.wantRefusal(api.NotFound)
	w.openSandbox(w.host, box.Name, 0).wantOpened(saved.Head)
}
