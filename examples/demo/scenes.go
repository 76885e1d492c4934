package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/local"
)

var scenes = []struct {
	title string
	play  func(*demo, context.Context) error
}{
	{"A host publishes a template: a disk layer and a memory layer.", (*demo).publishTemplate},
	{"Three sandboxes are forked from it, and checkpointed. They share its layers.", (*demo).fork},
	{"Another host resumes sandbox 1 by its name. The user deletes the other two.", (*demo).resume},
	{"A node is killed. The job goes on.", (*demo).killNode},
	{"The user deletes sandbox 1 while it runs. Then it stops, and its host releases the hold.", (*demo).release},
	{"A host crashes with a hold on the template, which the user then deletes.", (*demo).crashHost},
}

type demo struct {
	out     io.Writer
	cluster *local.Cluster
	sdk     *client.Client

	builder, runner *client.Host
	template        string
	running         *client.Hold
	groups          []group
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.out, "   "+format+"\n", args...) }

func sandbox(number int) string { return fmt.Sprint("demo/sandbox-", number) }

// checkpoint publishes two new layers. Given the hold of an open, they are its sandbox's next checkpoint.
func (d *demo) checkpoint(ctx context.Context, host *client.Host, name string, opened *client.Hold, size int) (id string, err error) {
	options := client.PublishOptions{Namespace: "demo"}
	var parent string
	if opened != nil {
		parent = opened.Head()
		host = host.Beside(opened.Writer().ID)
		options.Checkpoint = opened.Writer().NextCheckpoint()
	}
	data := make([]byte, 2*size)
	rand.Read(data)
	draft, err := host.AddLayers(ctx, parent, client.Bytes("disk", data[:size]), client.Bytes("memory", data[size:]))
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, draft.Release(ctx)) }()
	snapshot, err := draft.PublishWith(ctx, options)
	if err != nil {
		return "", err
	}
	d.groups = append(d.groups, group{name, draft.Layers()})
	d.say("published %s as %s", name, snapshot.Id)
	return snapshot.Id, nil
}

func (d *demo) publishTemplate(ctx context.Context) (err error) {
	d.builder, err = d.sdk.Register(ctx, "builder", "boot-1")
	if err != nil {
		return err
	}
	d.template, err = d.checkpoint(ctx, d.builder, "template", nil, 8<<20)
	if err != nil {
		return err
	}
	return d.watch(ctx, "template")
}

func (d *demo) fork(ctx context.Context) error {
	for number := 1; number <= 3; number++ {
		if _, err := d.sdk.CreateSandbox(ctx, sandbox(number), client.SandboxOptions{Source: d.template}); err != nil {
			return err
		}
		hold, err := d.builder.OpenSandbox(ctx, sandbox(number), 0)
		if err != nil {
			return err
		}
		_, err = d.checkpoint(ctx, d.builder, fmt.Sprint("sandbox ", number), hold, 1<<20)
		if err := errors.Join(err, d.builder.CloseSandbox(ctx, *hold.Writer()), hold.Release(ctx)); err != nil {
			return err
		}
	}
	return d.watch(ctx, "template", "sandbox 1", "sandbox 2", "sandbox 3")
}

func (d *demo) resume(ctx context.Context) (err error) {
	d.runner, err = d.sdk.Register(ctx, "runner", "boot-1")
	if err != nil {
		return err
	}
	d.running, err = d.runner.OpenSandbox(ctx, sandbox(1), 0)
	if err != nil {
		return err
	}
	d.say("opened %s at its last checkpoint, %s", sandbox(1), d.running.Snapshot())
	_, err = d.builder.OpenSandbox(ctx, sandbox(1), 0)
	if !errors.Is(err, api.SandboxTaken) {
		return fmt.Errorf("a second writer got %v", err)
	}
	d.say("a second writer is refused (%s)", api.ReasonOf(err))
	return errors.Join(d.delete(ctx, sandbox(2)), d.delete(ctx, sandbox(3)), d.watch(ctx, "template", "sandbox 1"))
}

func (d *demo) delete(ctx context.Context, name string) error {
	box, err := d.sdk.Sandbox(ctx, name)
	if err == nil {
		_, err = d.sdk.DeleteSandbox(ctx, box, client.SandboxDeletion{})
	}
	return err
}

func (d *demo) verify(ctx context.Context, hold *client.Hold) error {
	for i := range hold.Chain() {
		if err := hold.Copy(ctx, io.Discard, i); err != nil {
			return err
		}
	}
	d.say("read all %d layers under hold %s; every SHA-256 matches", len(hold.Chain()), hold.ID())
	return nil
}

func (d *demo) killNode(ctx context.Context) error {
	topology, err := d.sdk.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return err
	}
	shard, _ := ids.ShardOf(d.running.Head())
	nodes := d.cluster.Nodes()
	victim := nodes[max(0, slices.IndexFunc(nodes, func(p *local.Process) bool { return p.URL == topology.Leaders[shard] }))]
	victim.Kill()
	d.say("kill -9 %d (%s, which leads the shard of sandbox 1)", victim.PID(), victim.Name)
	id, err := d.checkpoint(ctx, d.runner, "sandbox 1 later", d.running, 1<<20)
	if err != nil {
		return err
	}
	hold, err := d.runner.Pin(ctx, id)
	if err != nil {
		return err
	}
	return errors.Join(d.verify(ctx, hold), hold.Release(ctx), d.watch(ctx, "template", "sandbox 1", "sandbox 1 later"))
}

func (d *demo) release(ctx context.Context) error {
	if err := errors.Join(d.delete(ctx, sandbox(1)), d.watch(ctx, "template", "sandbox 1")); err != nil {
		return err
	}
	_, err := d.runner.Pin(ctx, d.running.Snapshot())
	if !errors.Is(err, api.SnapshotDeleted) {
		return fmt.Errorf("a pin of a deleted checkpoint got %v", err)
	}
	d.say("a new pin of its checkpoint is refused (%s), but the hold stands", api.ReasonOf(err))
	if err := d.verify(ctx, d.running); err != nil {
		return err
	}
	if err := d.running.Release(ctx); err != nil {
		return err
	}
	return d.watch(ctx, "template")
}

func (d *demo) crashHost(ctx context.Context) error {
	doomed, err := d.sdk.Register(ctx, "doomed", "boot-1")
	if err != nil {
		return err
	}
	hold, err := doomed.Pin(ctx, d.template)
	if err != nil {
		return err
	}
	if err := errors.Join(d.sdk.DeleteSnapshot(ctx, d.template), d.verify(ctx, hold)); err != nil {
		return err
	}
	d.say("holds never expire, so the bytes stay until an operator fences %s", doomed.ID())
	if err := d.sdk.Fence(ctx, doomed.ID(), "powered off"); err != nil {
		return err
	}
	return d.watch(ctx)
}
