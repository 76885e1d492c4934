package firecracker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/vmm/remotecall"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// startTimeout is how long a Firecracker that has just been started may take to listen.
const startTimeout = 5 * time.Second

// An attachment is a note about the Firecracker of a volume, from which any server can track its VM.
type attachment struct {
	Identity string // from identify
	Process  vmm.Process
	// Socket and Directory are as in AttachOptions.
	Socket, Directory string
	// Userfaultfd is the number of Firecracker's descriptor. Its seccomp filter forbids making one once it has a VM,
	// so it keeps this one open for us. That outlasts the agent's supervisor too.
	Userfaultfd int
	// Untracked says why it has no such descriptor, or is "".
	Untracked string
	// Loads says that the VM comes from the volume's snapshot, and IsLoaded that Attach has finished with that.
	Loads, IsLoaded bool
	// Regions are those of the VM's memory, or nil if they are not known yet.
	Regions []vmm.Region
}

func (c Capturer) attachmentNote(v *volume.Volume) string {
	return filepath.Join(c.Dir, fmt.Sprint(v.ID(), ".attached"))
}

// attachmentOf returns a volume's note, or nil unless that is about the Firecracker with some identity.
func (c Capturer) attachmentOf(v *volume.Volume, identity string) *attachment {
	if a := c.lastAttachment(v); a.Identity == identity {
		return &a
	}
	return nil
}

func (c Capturer) lastAttachment(v *volume.Volume) attachment {
	text, _ := os.ReadFile(c.attachmentNote(v)) // what cannot be read does not parse
	var a attachment
	if json.Unmarshal(text, &a) != nil {
		return attachment{}
	}
	return a
}

// Attached returns the process of a volume's attached Firecracker and where it is, or zeros if none is alive.
func (c Capturer) Attached(v *volume.Volume) (vmm.Process, *api.Firecracker) {
	a := c.lastAttachment(v)
	if !a.Process.IsAlive() {
		return vmm.Process{}, nil
	}
	return a.Process, &api.Firecracker{Socket: a.Socket, Directory: a.Directory}
}

func (c Capturer) note(v *volume.Volume, a *attachment) error {
	text, _ := json.Marshal(a) // it has only plain values
	path := c.attachmentNote(v)
	if err := errors.Join(os.MkdirAll(c.Dir, 0o700), os.WriteFile(path+".new", text, 0o600)); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// AttachOptions are those of Attach.
type AttachOptions struct {
	Socket    string
	Directory string // where Firecracker sees the volume
	// Paused leaves a VM paused once it is loaded.
	Paused bool
	// Load has more fields for Firecracker's request to load a snapshot.
	Load map[string]any
	// Config, if set, is the VM to boot if the volume has none. A saved VM may use only what it names on the host.
	Config Config
	// Patience is how long Firecracker may take to listen, if that is not startTimeout.
	Patience time.Duration
	// CheckFit returns an error unless that release of Firecracker may load the volume's VM.
	CheckFit func(version string) error
}

// Attach prepares a Firecracker without a VM for having its writes tracked, and has it load the volume's VM if there is one.
// A repeat finishes what an interrupted call has begun.
func (c Capturer) Attach(ctx context.Context, v *volume.Volume, o AttachOptions) (*api.AttachFirecrackerResponse, error) {
	request, err := loadRequest(v, o)
	if err != nil {
		return nil, err
	}
	p := c.processAt(v, o.Socket)
	pid, err := p.awaitPID(ctx, cmp.Or(o.Patience, startTimeout))
	if err != nil {
		return nil, fmt.Errorf("calling Firecracker: %w", err)
	}
	unlock, err := c.Lock(ctx, lockKey(pid))
	if err != nil {
		return nil, err
	}
	defer unlock()
	var info instance
	if err := p.call(ctx, http.MethodGet, "/", nil, &info); err != nil {
		return nil, err
	}
	a, err := c.attach(ctx, v, pid, info, o)
	if err != nil {
		return nil, err
	}
	err = c.VMs.Begin(v, vm.VMM{Process: a.Process, Socket: vm.Socket{Firecracker: a.Socket}, Directory: a.Directory})
	if err != nil {
		return nil, err
	}
	resp := &api.AttachFirecrackerResponse{Loaded: a.Loads, Untracked: a.Untracked}
	if !a.Loads && o.Config != nil && info.State == notStarted {
		return resp, p.boot(ctx, v, o.Config)
	}
	if !a.Loads || a.IsLoaded {
		return resp, nil
	}
	if info.State == notStarted {
		if err := p.call(ctx, http.MethodPut, "/snapshot/load", request, nil); err != nil {
			return nil, err
		}
	}
	return resp, c.finishLoad(ctx, v, pid, a, o)
}

// notStarted is the state of a Firecracker without a VM.
const notStarted = "Not started"

func loadRequest(v *volume.Volume, o AttachOptions) (map[string]any, error) {
	request := map[string]any{
		"snapshot_path":     path.Join(o.Directory, stateFile),
		"mem_backend":       map[string]string{"backend_type": "File", "backend_path": path.Join(o.Directory, v.Mapped().Name())},
		"track_dirty_pages": true,
		"resume_vm":         false,
	}
	for field := range o.Load {
		if _, isOurs := request[field]; isOurs {
			return nil, api.Errorf(api.InvalidArgument, "the agent sets %s itself; leave it out of the load options", field)
		}
	}
	maps.Copy(request, o.Load)
	return request, nil
}

func (p process) awaitPID(ctx context.Context, patience time.Duration) (int, error) {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		pid, err := p.pid(ctx)
		if !isNotListening(err) || !clock.Sleep(waiting, time.Millisecond) {
			return pid, err
		}
	}
}

func isNotListening(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ECONNREFUSED)
}

// attach returns the note about a Firecracker, which it makes if there is none.
func (c Capturer) attach(ctx context.Context, v *volume.Volume, pid int, info instance, o AttachOptions) (*attachment, error) {
	if pid == 0 {
		return nil, errors.New("the agent cannot see Firecracker's process; run it in the host's PID namespace")
	}
	identity, err := identify(pid, o.Socket)
	if err != nil {
		return nil, err
	}
	process, err := vmm.Identify(pid)
	if err != nil {
		return nil, err
	}
	if a := c.attachmentOf(v, identity); a != nil {
		if a.Socket != "" {
			return a, nil
		}
		a.Process, a.Socket, a.Directory = process, o.Socket, o.Directory // an earlier version did not note these
		return a, c.note(v, a)
	}
	if info.State != notStarted {
		return nil, api.Errorf(api.InvalidArgument, "the Firecracker at %s has a VM already; attach a new one before it boots or loads, or give this one to `tidemark volume attach`", o.Socket)
	}
	a := &attachment{Identity: identity, Process: process, Socket: o.Socket, Directory: o.Directory, Loads: v.File(stateFile) != nil}
	if a.Loads {
		if err := o.CheckFit(info.Version); err != nil {
			return nil, err
		}
	}
	if err := c.FS.ReserveForFirecracker(v, pid); err != nil {
		return nil, err
	}
	a.Userfaultfd, err = lendUserfaultfd(ctx, pid, info.Version)
	if ctx.Err() != nil {
		return nil, ctx.Err() // a repeat may yet track the VM
	}
	if err != nil {
		a.Untracked = err.Error()
	}
	return a, c.note(v, a)
}

// lendUserfaultfd returns the number of a new descriptor in a Firecracker.
func lendUserfaultfd(ctx context.Context, pid int, version string) (int, error) {
	if !trackableReleases[version] {
		return 0, fmt.Errorf("tracking has not been tested with Firecracker %q", version)
	}
	ours, theirs, err := vmm.MakeUserfaultfd(ctx, remotecall.Process{PID: pid, WaitsIn: unix.SYS_FUTEX}, vmm.OnlyProtect)
	if err != nil {
		return 0, err
	}
	ours.Close()
	return theirs, nil
}

// finishLoad notes where a VM's memory is, and only then lets it run, because a balloon could replace all of a region.
func (c Capturer) finishLoad(ctx context.Context, v *volume.Volume, pid int, a *attachment, o AttachOptions) (err error) {
	if a.Regions == nil { // They are noted only once the checks have passed.
		if o.Config != nil {
			if err := c.processAt(v, o.Socket).checkLoaded(ctx, o.Config); err != nil {
				return err
			}
		}
		// The state has the paths of the drives, and an absolute one leads to the volume in which the VM was saved.
		if err := c.checkOwnership(ctx, v, c.processAt(v, o.Socket), pid); err != nil {
			return fmt.Errorf("the VM stays paused: %w", err)
		}
		a.Regions, err = vmm.MappedRegions(pid, c.Files(v))
		if err != nil {
			return fmt.Errorf("the VM stays paused, because for its Firecracker %s may not be volume %s: %w", o.Directory, v.Name(), err)
		}
		if err := c.note(v, a); err != nil {
			return err
		}
	}
	if a.Untracked == "" {
		_ = vmm.RegisterFromStart(pid, a.Userfaultfd, a.Regions) // otherwise its working set is only larger
	}
	if !o.Paused {
		if err := c.processAt(v, o.Socket).setState(ctx, "Resumed"); err != nil {
			return err
		}
	}
	a.IsLoaded = true
	return c.note(v, a)
}
