//go:build large

package realvm

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/testreport"
)

var (
	firecrackerPath = flag.String("firecracker", "", "the absolute `path` of a Firecracker, with its jailer beside it")
	seccompFilter   = flag.String("seccomp-filter", "", "the absolute `path` of a compiled filter, for a Firecracker that was built without one")
)

func needFirecracker(t *testing.T) {
	t.Helper()
	if *firecrackerPath == "" {
		testreport.CannotRun(t, "it needs a Firecracker; run make firecracker FIRECRACKER=PATH")
	}
}

// jailerPath keeps any suffix, since a release's programs have their version in their names.
func jailerPath() string {
	dir, name := filepath.Split(*firecrackerPath)
	return dir + "jailer" + strings.TrimPrefix(name, "firecracker")
}

func newFirecrackerRig(t *testing.T) rig {
	needFirecracker(t)
	needKVM(t)
	return newRig(t)
}

type fields = map[string]any

// A firecracker is a vm under that VMM.
type firecracker struct {
	*vm
	dir    string // its working directory, which has the VM's files
	socket string
	// prefix leads from where it runs to the VM's files. It is empty outside a jail.
	prefix string
}

// launchFirecracker starts one that has no VM yet.
func (h host) launchFirecracker(volume string) firecracker {
	return h.launchFirecrackerIn(h.Path(volume, ""))
}

// launchLocalFirecracker is launchFirecracker for plain files. The VM cannot be checkpointed.
func (r rig) launchLocalFirecracker(dir string) firecracker {
	return host{rig: r}.launchFirecrackerIn(dir)
}

func (h host) launchFirecrackerIn(dir string) firecracker {
	socket := filepath.Join(h.tempDir(), "api")
	cmd := exec.Command(*firecrackerPath, "--api-sock", socket, "--level", "Error")
	if *seccompFilter != "" {
		cmd.Args = append(cmd.Args, "--seccomp-filter", *seccompFilter)
	}
	cmd.Dir = dir
	return h.awaitFirecracker(cmd, dir, &api.Firecracker{Socket: socket})
}

// launchJailedFirecracker does as the guide says, with a mount that ends with the process. The VM cannot boot there.
func (h host) launchJailedFirecracker(volume string) firecracker {
	const script = `root=$1/${2##*/}/vm/root
		mkdir -p $root/volume
		mount --bind $4 $root/volume
		for library in $(ldd $2 | grep -o '/[^ ]*'); do cp -L --parents $library $root; done
		[ -z "$5" ] || cp $5 $root/filter
		exec $3 --id vm --exec-file $2 --uid 1234 --gid 1234 --chroot-base-dir $1 -- --level Error ${5:+--seccomp-filter /filter}`
	jails, dir := h.tempDir(), h.Path(volume, "")
	cmd := exec.Command("unshare", "--mount", "sh", "-ec", script, "-", jails, *firecrackerPath, jailerPath(), dir, *seccompFilter)
	socket := filepath.Join(jails, filepath.Base(*firecrackerPath), "vm/root/run/firecracker.socket")
	f := h.awaitFirecracker(cmd, dir, &api.Firecracker{Socket: socket, Directory: "/volume"})
	f.prefix = "volume/"
	return f
}

func (h host) awaitFirecracker(cmd *exec.Cmd, dir string, where *api.Firecracker) firecracker {
	f := firecracker{vm: h.spawn(filepath.Base(dir), cmd), dir: dir, socket: where.Socket}
	f.request.Vmm = &api.CheckpointVolumeRequest_Firecracker{Firecracker: where}
	f.setPaused = func(paused bool) { f.check(f.trySetPaused(paused)) }
	h.await("Firecracker's API", func() bool {
		_, err := f.tryCall("GET", "/", nil)
		return err == nil
	})
	return f
}

// runFirecracker boots a VM on a volume, or resumes the one that the volume has.
func (h host) runFirecracker(volume string) firecracker {
	h.t.Helper()
	f := h.launchFirecracker(volume)
	f.start()
	return f
}

func (f firecracker) start() {
	f.t.Helper()
	if f.Agent != nil && !f.unattached {
		if isLoaded := f.attach(); isLoaded {
			return
		}
	}
	if hasState(f.dir) {
		f.check(f.tryLoad(true))
	} else {
		f.boot(f.memorySize(f.dir))
		f.attachRunning()
	}
}

// attachRunning is for a VM that has booted with no drive, since nothing else shows whose it is.
func (f firecracker) attachRunning() {
	if f.Agent != nil {
		where := &api.AttachVmRequest_Firecracker{Firecracker: &api.Firecracker{Socket: f.socket}}
		_, err := f.Agent.AttachVm(f.context(), &api.AttachVmRequest{Name: filepath.Base(f.dir), Vmm: where})
		f.check(err)
	}
}

func (f firecracker) tryCall(method, path string, body fields) ([]byte, error) {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // it has only plain values
	}
	req, err := http.NewRequestWithContext(f.context(), method, "http://localhost"+path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", f.socket) }
	transport := &http.Transport{DialContext: dial, DisableCompression: true}
	defer transport.CloseIdleConnections()
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	if resp.StatusCode/100 != 2 {
		return nil, fmt.Errorf("%s %s: %s", method, path, reply)
	}
	return reply, err
}

func (f firecracker) call(method, path string, body fields) []byte {
	f.t.Helper()
	reply, err := f.tryCall(method, path, body)
	f.check(err)
	return reply
}

func (f firecracker) boot(size int64) {
	f.t.Helper()
	f.checked = size - guestsOwnBytes
	f.call("PUT", "/machine-config", fields{"vcpu_count": 2, "mem_size_mib": size / mib, "track_dirty_pages": true})
	f.call("PUT", "/boot-source", fields{"kernel_image_path": f.smallGuest(), "boot_args": "console=ttyS0"})
	f.call("PUT", "/balloon", fields{"amount_mib": 0, "deflate_on_oom": false})
	f.call("PUT", "/actions", fields{"action_type": "InstanceStart"})
	f.awaitBoot()
}

func (f firecracker) tryLoad(resume bool) error {
	f.checked = f.memorySize(f.dir) - guestsOwnBytes
	_, err := f.tryCall("PUT", "/snapshot/load", fields{
		"snapshot_path": f.prefix + "state", "mem_backend": fields{"backend_type": "File", "backend_path": f.prefix + "memory"},
		"track_dirty_pages": true, "resume_vm": resume,
	})
	return err
}

func (f firecracker) trySetPaused(paused bool) error {
	state := "Resumed"
	if paused {
		state = "Paused"
	}
	_, err := f.tryCall("PATCH", "/vm", fields{"state": state})
	return err
}

// describe returns the VM's state, and the second number of Firecracker's release.
func (f firecracker) describe() (state string, minor int) {
	var info struct {
		State   string `json:"state"`
		Version string `json:"vmm_version"`
	}
	f.check(json.Unmarshal(f.call("GET", "/", nil), &info))
	_, err := fmt.Sscanf(info.Version, "1.%d", &minor)
	f.check(err)
	return info.State, minor
}

func (f firecracker) wantState(want string) {
	f.t.Helper()
	if state, _ := f.describe(); state != want {
		f.t.Fatalf("the VM is %s, and should be %s", state, want)
	}
}

// tryOwnSnapshot takes a snapshot of a running VM as its owner would, without the agent.
func (f firecracker) tryOwnSnapshot(request fields) error {
	err := f.trySetPaused(true)
	if err != nil {
		return err
	}
	_, err = f.tryCall("PUT", "/snapshot/create", request)
	return errors.Join(err, f.trySetPaused(false))
}

// snapshotInto asks for a snapshot whose files are in a directory.
func snapshotInto(dir, kind string) fields {
	return fields{"snapshot_type": kind, "snapshot_path": dir + "/state", "mem_file_path": dir + "/memory.diff"}
}
