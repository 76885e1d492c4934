package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/lab/guest"
)

const (
	box              = "demo/box"
	heapMiB, dataMiB = 48, 32
	command          = `git log --oneline | wc -l && python3 -c 'import json; print(json.dumps(6 * 7))'`
)

// The volume of each fork is called like the sandbox, without its namespace.
var forks = []string{"demo/fork-a", "demo/fork-b"}

type snapshot struct {
	id    string
	chain []*api.Layer
	// identity is the guest's secret, which is only in its memory, and the number of its tasks so far.
	identity string
}

func (s snapshot) bytes() (total int64) {
	for _, layer := range s.chain {
		total += layer.Spec.Size
	}
	return total
}

func (d *demo) leaveHost() error {
	host := d.host
	if host == nil {
		return nil
	}
	d.host = nil
	return host.Close()
}

func (d *demo) nextHost(ctx context.Context) error {
	err := d.leaveHost()
	if err == nil {
		d.host, err = d.NewHost(ctx)
	}
	return err
}

// show prints a command, and runs it.
func (d *demo) show(ctx context.Context, args ...string) error {
	say("$ tidemark %s", strings.Join(args, " "))
	_, err := d.Tidemark(ctx, args...)
	return err
}

// start opens a sandbox and runs QEMU on it, as a user would.
func (d *demo) start(ctx context.Context, volume, sandbox string) (*guest.VM, error) {
	say("$ tidemark volume open %s --sandbox %s", volume, sandbox)
	_, err := d.host.Tidemark(ctx, "volume", "open", volume, "--sandbox", sandbox)
	if err != nil {
		return nil, err
	}
	say("$ tidemark volume qemu %s -- %s ...", volume, guest.QEMU)
	return d.host.StartVM(ctx, volume)
}

// checkpoint saves a VM, which goes on running.
func (d *demo) checkpoint(ctx context.Context, volume string, vm *guest.VM) (snapshot, error) {
	identity, err := vm.Ask("ping")
	if err != nil {
		return snapshot{}, err
	}
	say("$ tidemark volume checkpoint %s", volume)
	start := time.Now()
	text, err := d.host.Tidemark(ctx, "volume", "checkpoint", volume, "--json")
	if err != nil {
		return snapshot{}, err
	}
	took := time.Since(start)
	var reply api.CheckpointVolumeResponse
	err = protojson.Unmarshal([]byte(text), &reply)
	if err != nil {
		return snapshot{}, err
	}
	s, err := d.remember(ctx, reply.Snapshot.Id, identity)
	if err != nil {
		return s, err
	}
	say("%s adds %s. The VM stood still for %.1f ms with %s dirty, and the snapshot was durable after %.2f s.",
		s.id, size(s.chain[len(s.chain)-1].Spec.Size), float64(reply.PauseUs)/1000, size(reply.DirtyMemoryBytes), took.Seconds())
	return s, nil
}

func (d *demo) remember(ctx context.Context, id, identity string) (snapshot, error) {
	_, chain, err := d.sdk.Snapshot(ctx, id)
	s := snapshot{id: id, chain: chain, identity: identity}
	d.snapshots = append(d.snapshots, s)
	return s, err
}

func (d *demo) latest() snapshot { return d.snapshots[len(d.snapshots)-1] }

func (d *demo) boot(ctx context.Context) error {
	say("$ tidemark push memory=zeros disk=debian.ext4")
	image, err := d.PushImage(ctx)
	if err != nil {
		return err
	}
	_, err = d.remember(ctx, image, "")
	if err != nil {
		return err
	}
	err = d.nextHost(ctx)
	if err != nil {
		return err
	}
	err = d.show(ctx, "sandbox", "create", box, image)
	if err != nil {
		return err
	}
	d.vm, err = d.start(ctx, "vm", box)
	if err != nil {
		return err
	}
	err = d.vm.AwaitBoot()
	if err != nil {
		return err
	}
	_, err = d.vm.Ask("prepare", 1, heapMiB, dataMiB)
	if err != nil {
		return err
	}
	_, err = d.checkpoint(ctx, "vm", d.vm)
	return err
}

func (d *demo) move(ctx context.Context) error {
	first := d.latest()
	err := d.nextHost(ctx)
	if err != nil {
		return err
	}
	d.vm, err = d.start(ctx, "vm", box)
	if err != nil {
		return err
	}
	err = expect(d.vm, "ping", first.identity)
	if err != nil {
		return err
	}
	for seed := range 3 {
		_, err = d.vm.Ask("run", command)
		if err != nil {
			return err
		}
		_, err = d.vm.Ask("work", seed)
		if err != nil {
			return err
		}
		s, err := d.checkpoint(ctx, "vm", d.vm)
		if err != nil {
			return err
		}
		if s.chain[len(s.chain)-1].Spec.Size >= first.bytes()/2 {
			return errors.New("that is far more than the blocks that changed")
		}
	}
	return nil
}

func (d *demo) fork(ctx context.Context) error {
	vms := []*guest.VM{d.vm}
	for _, name := range forks {
		err := d.show(ctx, "sandbox", "fork", box, name)
		if err != nil {
			return err
		}
		vm, err := d.start(ctx, path.Base(name), name)
		if err != nil {
			return err
		}
		err = expect(vm, "ping", d.latest().identity)
		if err != nil {
			return err
		}
		vms = append(vms, vm)
	}
	say("Both forks know the secret of the guest's memory, and how much it has worked: %s.", d.latest().identity)

	digests := make([]string, len(vms))
	failures := make(chan error, len(vms))
	for i, vm := range vms {
		go func() {
			_, err := vm.Ask("dirty", i, 4)
			if err == nil {
				digests[i], err = vm.Ask("check")
			}
			failures <- err
		}()
	}
	err := d.killAgent(ctx)
	for range vms {
		err = errors.Join(err, <-failures)
	}
	if err != nil {
		return err
	}
	if digests[0] == digests[1] || digests[1] == digests[2] {
		return fmt.Errorf("VMs that did different work have the digests %v", digests)
	}
	say("Meanwhile each VM did other work, and verified all its memory and files: %v.", digests)

	// No VM will need this checkpoint of a fork, so the collector has work while the others run.
	d.resumed = d.latest()
	_, err = d.checkpoint(ctx, path.Base(forks[0]), vms[1])
	return err
}

func (d *demo) killAgent(ctx context.Context) error {
	status, err := d.host.Agent.GetAgentStatus(ctx, &api.GetAgentStatusRequest{})
	if err != nil {
		return err
	}
	for _, lack := range status.Lacks {
		if strings.Contains(lack, "6.9") {
			say("The agent is spared, because of what this kernel lacks: %s", lack)
			return nil
		}
	}
	say("$ kill -9 %d", status.ServerPid)
	return syscall.Kill(int(status.ServerPid), syscall.SIGKILL)
}

// A timing is that of one way to resume, in seconds.
type timing struct {
	way               string
	firstAnswer, done float64
	fetched           int64
	output            string
}

func (d *demo) timeResume(way string, start func() (*guest.VM, error)) (*guest.VM, timing, error) {
	t := timing{way: way}
	before := d.Store.Counts()
	began := time.Now()
	vm, err := start()
	if err != nil {
		return nil, t, err
	}
	err = expect(vm, "ping", d.resumed.identity)
	t.firstAnswer = time.Since(began).Seconds()
	t.fetched = d.Store.Counts().Since(before).Downloaded
	if err == nil {
		t.output, err = vm.Ask("run", command)
	}
	t.done = time.Since(began).Seconds()
	return vm, t, err
}

func (d *demo) resumeCold(ctx context.Context) error {
	err := d.nextHost(ctx)
	if err != nil {
		return err
	}
	var dir string
	// These VMs leave the restored disk as it is, so that the second can use it too.
	fromFiles := func() (*guest.VM, error) {
		return d.ResumeFiles(ctx, dir, func(o *guest.Options) { o.Disk += ",snapshot=on" })
	}
	vm, full, err := d.timeResume("a full restore", func() (*guest.VM, error) {
		say("$ tidemark restore %s .", d.resumed.id)
		dir, err = d.Restore(ctx, d.resumed.id)
		if err != nil {
			return nil, err
		}
		return fromFiles()
	})
	if err != nil {
		return err
	}
	vm.Kill()
	vm, local, err := d.timeResume("files that are already local", fromFiles)
	if err != nil {
		return err
	}
	vm.Kill()
	var lazy timing
	d.vm, lazy, err = d.timeResume("a volume", func() (*guest.VM, error) { return d.start(ctx, "vm", box) })
	if err != nil {
		return err
	}

	say("%-30s %14s %14s %16s", "", "first answer", "fetched by then", "a command done")
	for _, t := range []timing{full, lazy, local} {
		say("%-30s %12.2f s %15s %14.2f s", t.way, t.firstAnswer, size(t.fetched), t.done)
		if t.output != local.output {
			return fmt.Errorf("its command printed %q, and not %q", t.output, local.output)
		}
	}
	return os.RemoveAll(dir)
}
