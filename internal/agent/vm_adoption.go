package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/internal/agent/vm"
	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// adoptVMs loads the VMs' records. An agent of 0.3 kept none, so for its volumes they are made from its notes.
func (a *agent) adoptVMs(ctx context.Context) error {
	for _, v := range a.manager.Volumes() {
		found, err := a.vms.Load(v)
		if err != nil {
			return err
		}
		if found {
			continue
		}
		pausePath := filepath.Join(a.State, "suspending", fmt.Sprint(v.ID()))
		record := vm.Record{VMM: a.notedVMM(ctx, v), Leaving: true} // Nothing says whether its last capture was the last.
		text, _ := os.ReadFile(pausePath)
		_ = json.Unmarshal(text, &record.Suspending) // A server that left no whole note had not paused the VM.
		if err := a.vms.Update(v, func(r *vm.Record) { *r = record }); err != nil {
			a.vms.Assume(v, record) // The disk may be full, and the notes stay for the next server.
			continue
		}
		_ = os.Remove(pausePath) // The record comes first from now on.
	}
	return nil
}

// notedVMM returns the VMM that was attached to a volume, prepared for it, or last saved in it.
func (a *agent) notedVMM(ctx context.Context, v *volume.Volume) vm.VMM {
	if process, where := a.firecrackers().Attached(v); where != nil {
		return vm.VMM{Process: process, Socket: vm.Socket{Firecracker: where.Socket}, Directory: where.Directory}
	}
	if a.qemus.hasHad(v) {
		return a.qemus.prepared(v)
	}
	pid, socket := a.fs.LastSocket(v)
	listener, _ := vmm.Listener(ctx, socket)
	process, gone := vmm.Identify(pid)
	if gone != nil || listener != pid {
		return vm.VMM{}
	}
	return vm.VMM{Process: process, Socket: vm.Socket{Firecracker: socket}}
}
