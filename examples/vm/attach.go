package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// An attachment is a VM whose disk `tidemark attach` serves.
type attachment struct {
	snapshot snapshot
	host     *client.Host
	attach   *exec.Cmd
	vm       *guest.VM
}

func (d *demo) attachDisk(ctx context.Context) (err error) {
	a := &attachment{snapshot: d.snapshots[1]}
	d.attached = a
	a.host, err = d.sdk.Register(ctx, "host-without-fuse", "boot-1")
	if err != nil {
		return err
	}
	dir, err := d.NewDir("attached")
	if err != nil {
		return err
	}
	say("$ tidemark restore %s . state memory", a.snapshot.id)
	_, err = d.Tidemark(ctx, "restore", a.snapshot.id, dir, "state", "memory")
	if err != nil {
		return err
	}

	d.AwaitQuiet(ctx)
	before := d.Store.Counts()
	uri, err := d.startAttach(ctx, dir)
	if err != nil {
		return err
	}
	// The overlay takes the guest's writes, and reads the rest over NBD.
	overlay := filepath.Join(dir, "overlay")
	_, err = testbed.Output(d.Command(ctx, "qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", uri, overlay))
	if err != nil {
		return err
	}
	a.vm, err = d.ResumeFiles(ctx, dir, func(o *guest.Options) { o.Disk = "format=qcow2,file=" + overlay })
	if err != nil {
		return err
	}
	err = expect(a.vm, "ping", a.snapshot.identity)
	if err != nil {
		return err
	}
	fetched := d.Store.Counts().Since(before).Downloaded
	say("It runs after fetching %s for its disk.", size(fetched))
	if fetched > 2<<20 {
		return errors.New("that is not lazy")
	}
	return nil
}

func (d *demo) startAttach(ctx context.Context, dir string) (uri string, err error) {
	a := d.attached
	say("$ tidemark attach %s disk --socket nbd", a.snapshot.id)
	a.attach = d.Command(ctx, d.Binary, "attach", a.snapshot.id, "disk", "--socket", filepath.Join(dir, "nbd"))
	a.attach.Env = append(a.attach.Env, "TIDEMARK_HOLDER="+a.host.ID(), "TIDEMARK_STATE="+dir)
	a.attach.Stderr = os.Stderr
	output, err := a.attach.StdoutPipe()
	if err != nil {
		return "", err
	}
	err = a.attach.Start()
	if err != nil {
		return "", err
	}
	uri, err = bufio.NewReader(output).ReadString('\n')
	if err != nil {
		return "", fmt.Errorf("attach printed no URI: %w", err)
	}
	return strings.TrimSpace(uri), nil
}

func (a *attachment) holds(ctx context.Context) (holds []*api.Hold, err error) {
	for hold, err := range a.host.Holds(ctx) {
		if err != nil {
			return nil, err
		}
		holds = append(holds, hold)
	}
	return holds, nil
}

func (a *attachment) stop(ctx context.Context) error {
	a.vm.Kill()
	err := errors.Join(a.attach.Process.Signal(os.Interrupt), a.attach.Wait())
	if err != nil {
		return fmt.Errorf("attach, after Ctrl-C: %w", err)
	}
	holds, err := a.holds(ctx)
	if err == nil && len(holds) > 0 {
		err = fmt.Errorf("attach has left the holds %v", holds)
	}
	return err
}
