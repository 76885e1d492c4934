package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
)

// The files of a checkpoint. As with Firecracker, the guest's memory is a flat
// image apart from the devices' state, so a push stores only the changed pages.
var checkpointFiles = []string{"state", "memory", "disk"}

// A vm is one QEMU process, with its files in one directory.
type vm struct {
	*process
	name, dir string
	keys      io.Writer // the console's input
	past      []byte    // what the guest had printed when it was checkpointed

	monitor net.Conn
	replies *json.Decoder
}

type object = map[string]any

// startVM boots the guest, unless args say otherwise.
func (d *demo) startVM(ctx context.Context, name, dir, drive string, args ...string) (_ *vm, err error) {
	v := &vm{name: name, dir: dir}
	cmd := command(ctx, dir, "qemu-system-x86_64", append([]string{
		"-M", "microvm,memory-backend=ram", "-accel", "tcg", "-m", "128",
		"-object", "memory-backend-file,id=ram,size=128M,mem-path=memory,share=on",
		"-nodefaults", "-no-user-config", "-no-reboot", "-display", "none", "-serial", "stdio",
		"-kernel", filepath.Join(d.guest, "kernel"), "-initrd", filepath.Join(d.guest, "initrd"),
		// Under emulation on a busy machine, the kernel must not judge its own clocks.
		"-append", "console=ttyS0 loglevel=1 panic=-1 nowatchdog no_timer_check tsc=reliable tsc_early_khz=" + hostKilohertz(),
		"-drive", "id=disk,if=none," + drive, "-device", "virtio-blk-device,drive=disk",
		"-qmp", "unix:qmp,server=on,wait=off",
	}, args...)...)
	if v.keys, err = cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if v.process, err = d.start(cmd, filepath.Join(dir, "console")); err != nil {
		return nil, err
	}
	err = v.until(ctx, "QEMU's monitor answers", func() (bool, error) {
		v.monitor, _ = net.Dial("unix", filepath.Join(dir, "qmp"))
		return v.monitor != nil, nil
	})
	if err != nil {
		return nil, err
	}
	v.replies = json.NewDecoder(v.monitor)
	if _, err := v.qmp("qmp_capabilities", nil); err != nil {
		return nil, err
	}
	_, err = v.qmp("migrate-set-capabilities", object{"capabilities": []object{{"capability": "x-ignore-shared", "state": true}}})
	return v, err
}

// hostKilohertz only sets the pace of the guest's clock, so a guess does no harm.
func hostKilohertz() string {
	info, _ := os.ReadFile("/proc/cpuinfo")
	if m := regexp.MustCompile(`cpu MHz\s*: (\d+)`).FindSubmatch(info); m != nil {
		return string(m[1]) + "000"
	}
	return "2000000"
}

// qmp sends QEMU a command, and returns the status in its reply, if it has one.
func (v *vm) qmp(name string, arguments object) (status string, err error) {
	request := object{"execute": name}
	if arguments != nil {
		request["arguments"] = arguments
	}
	err = json.NewEncoder(v.monitor).Encode(request)
	for err == nil {
		var reply struct {
			Return *struct{ Status string }
			Error  *struct{ Desc string }
		}
		switch err = v.replies.Decode(&reply); {
		case reply.Return != nil:
			return reply.Return.Status, err
		case reply.Error != nil:
			err = errors.New(reply.Error.Desc)
		} // anything else is the greeting or an event
	}
	return "", fmt.Errorf("%s: QEMU's %s: %w", v.name, name, err)
}

// waitFor repeats a query until it gives the status.
func (v *vm) waitFor(ctx context.Context, query, want string) error {
	return v.until(ctx, query+" says "+want, func() (bool, error) {
		status, err := v.qmp(query, nil)
		if status == "failed" {
			err = fmt.Errorf("%s: %s says that it failed", v.name, query)
		}
		return status == want, err
	})
}

// pause stops the guest, and leaves a checkpoint's files in its directory.
func (v *vm) pause(ctx context.Context) error {
	if _, err := v.qmp("stop", nil); err != nil {
		return err
	}
	// The file gets its name when cat is done, which may be after QEMU is.
	state := filepath.Join(v.dir, "state")
	if err := os.RemoveAll(state); err != nil {
		return err
	}
	if _, err := v.qmp("migrate", object{"uri": "exec:cat > state.new && mv state.new state"}); err != nil {
		return err
	}
	return cmp.Or(v.waitFor(ctx, "query-migrate", "completed"), v.waitFor(ctx, "query-status", "postmigrate"),
		v.until(ctx, "the state is written", func() (bool, error) {
			_, err := os.Stat(state)
			return err == nil, nil
		}))
}

// load gives a VM that was started with "-incoming defer" its state, and leaves it paused.
func (v *vm) load(ctx context.Context) error {
	if _, err := v.qmp("migrate-incoming", object{"uri": "exec:cat state"}); err != nil {
		return err
	}
	return v.waitFor(ctx, "query-status", "paused")
}

func (v *vm) resume() error {
	_, err := v.qmp("cont", nil)
	return err
}

// console returns all that the guest has printed since it booted, on any host.
func (v *vm) console() ([]byte, error) {
	text, err := os.ReadFile(filepath.Join(v.dir, "console"))
	return append(bytes.Clone(v.past), text...), err
}
