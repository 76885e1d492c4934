package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client/agentclient"
	"github.com/tidemark/tidemark/internal/agent/witness"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/slowstore"
)

// A Host is an agent with a mount and a cache of its own, and the VMs on its volumes.
type Host struct {
	Agent *agentclient.Client
	Mount string

	bed   *Testbed
	dir   string
	state string
	agent *exec.Cmd

	mu  sync.Mutex
	vms []*guest.VM
}

// NewHost starts an agent that has nothing cached, and waits until it has registered.
func (t *Testbed) NewHost(ctx context.Context) (*Host, error) {
	dir, err := t.NewDir("host")
	if err != nil {
		return nil, err
	}
	h := &Host{bed: t, dir: dir, Mount: filepath.Join(dir, "mount"), state: filepath.Join(dir, "state")}
	h.Agent = agentclient.New(h.state)
	err = os.Mkdir(h.Mount, 0o700)
	if err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	line := []string{t.Binary, "agent", "--mount", h.Mount, "--state", h.state, "--host", filepath.Base(dir)}
	h.agent = t.Command(context.WithoutCancel(ctx), slices.Concat(line, t.AgentFlags)...)
	h.agent.Stdout = log
	h.agent.Stderr = log
	err = h.agent.Start()
	if err != nil {
		return nil, err
	}
	for {
		status, err := h.Agent.GetAgentStatus(ctx, &api.GetAgentStatusRequest{})
		if err != nil {
			return nil, errors.Join(h.Explain(err), h.Close())
		}
		if status.Holder != "" {
			// A new agent's first pin waits for its ticket, which takes a write to the store. A host in service has one.
			time.Sleep(10 * slowstore.Delay)
			return h, nil
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// Explain adds the end of the agent's log to an error.
func (h *Host) Explain(err error) error {
	if err == nil {
		return nil
	}
	log, _ := os.ReadFile(filepath.Join(h.dir, "log"))
	return fmt.Errorf("%w\nThe agent of %s last said:\n%s", err, filepath.Base(h.dir), log[max(0, len(log)-2000):])
}

// Tidemark runs a command against this host's agent.
func (h *Host) Tidemark(ctx context.Context, args ...string) (string, error) {
	cmd := h.bed.Command(ctx, append([]string{h.bed.Binary}, args...)...)
	cmd.Env = append(cmd.Env, "TIDEMARK_AGENT="+h.state)
	return Output(cmd)
}

// Offers reports whether the help of a command has some word. An older program lacks some commands and flags.
func (h *Host) Offers(ctx context.Context, word string, command ...string) bool {
	help, _ := h.Tidemark(ctx, append(command, "--help")...) // a command that fails offers nothing
	return strings.Contains(help, word)
}

// Run opens a snapshot as a volume, and starts a VM on that.
func (h *Host) Run(ctx context.Context, volume, snapshot string) (*guest.VM, error) {
	_, err := h.Agent.OpenVolume(ctx, &api.OpenVolumeRequest{Name: volume, Snapshot: snapshot})
	if err != nil {
		return nil, err
	}
	return h.StartVM(ctx, volume)
}

// StartVM resumes the VM of an open volume, or boots one if the volume has no state.
func (h *Host) StartVM(ctx context.Context, volume string) (*guest.VM, error) {
	vm, err := guest.Start(ctx, guest.Options{
		Image:       h.bed.Image,
		KernelFlags: h.bed.KernelFlags,
		Command:     h.bed.confine(h.bed.Binary, "volume", "qemu", volume, "--", guest.QEMU),
		Env:         []string{"TIDEMARK_AGENT=" + h.state},
		Disk:        "format=raw,file=" + filepath.Join(h.Mount, volume, "disk"),
	})
	if err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.vms = append(h.vms, vm)
	return vm, nil
}

// Checkpoint checkpoints a volume and the VM that runs on it.
func (h *Host) Checkpoint(ctx context.Context, volume string) (*api.CheckpointVolumeResponse, error) {
	return h.Agent.CheckpointVolume(ctx, &api.CheckpointVolumeRequest{Name: volume})
}

// ServerPID returns the ID of the agent's process that serves the files.
func (h *Host) ServerPID(ctx context.Context) (int, error) {
	status, err := h.Agent.GetAgentStatus(ctx, &api.GetAgentStatusRequest{})
	return int(status.GetServerPid()), err
}

// ServerSeconds returns the processor time that the agent's server has used.
func (h *Host) ServerSeconds(ctx context.Context) (float64, error) {
	pid, err := h.ServerPID(ctx)
	if err != nil {
		return 0, err
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.CPUTime(), err
}

// CloseVolumes kills the host's VMs, and discards its volumes.
func (h *Host) CloseVolumes(ctx context.Context) error {
	for _, vm := range h.vms {
		vm.Kill()
	}
	list, err := h.Agent.ListVolumes(ctx, &api.ListVolumesRequest{})
	for _, volume := range list.GetVolumes() {
		_, closeErr := h.Agent.CloseVolume(ctx, &api.CloseVolumeRequest{Name: volume.Name, Discard: true})
		err = errors.Join(err, closeErr)
	}
	return err
}

// Close ends all that runs on the host, and removes its files.
func (h *Host) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	err := h.CloseVolumes(ctx)
	h.Agent.Close()
	_ = h.agent.Process.Signal(syscall.SIGTERM) // it may be gone already
	defer context.AfterFunc(ctx, func() { _ = h.agent.Process.Kill() })()
	_ = h.agent.Wait()
	_ = syscall.Unmount(h.Mount, syscall.MNT_DETACH) // the agent may have done that
	return errors.Join(err, os.RemoveAll(h.dir), witness.Forget(witness.DefaultBase(), filepath.Join(h.state, "volumes")))
}

// OnNewHost calls run with a host that has nothing cached, and closes that afterwards.
func (t *Testbed) OnNewHost(ctx context.Context, run func(*Host) error) error {
	h, err := t.NewHost(ctx)
	if err != nil {
		return err
	}
	err = h.Explain(run(h))
	return errors.Join(err, h.Close())
}
