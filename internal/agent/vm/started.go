package vm

import (
	"sync"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/base/kvfile"
)

// Started describes a VMM that the agent has started itself. The zero value is none.
type Started struct {
	Machine string
	Process vmm.Process
	// Boot is the machine's at the time. A volume can outlast a reboot, after which another process may look the same.
	Boot string
	// Resumes says that the volume had a saved VM, and Forced that the caller has waived the check of its fit.
	Resumes, Forced bool
	// HasRun says that its VM has run, and Stopped that a caller has ended it. After either, the volume starts no other.
	HasRun, Stopped bool
}

var thisBoot = sync.OnceValue(kvfile.BootID)

// IsAlive reports whether there is such a VMM, and it has yet to exit.
func (s Started) IsAlive() bool { return s.Boot == thisBoot() && s.Process.HasThreads() }

// AddStarted records a new VMM, unless Admit refuses it.
func (r *Records) AddStarted(v *volume.Volume, started Started, admit func(running int) error) error {
	r.attaching.Lock()
	defer r.attaching.Unlock()
	if err := r.Admit(started.Machine, admit); err != nil {
		return err
	}
	started.Boot = thisBoot()
	return r.Update(v, func(record *Record) { record.Started = started })
}

// Admit returns what admit says to the number of a machine's VMMs that are alive. It must refuse no number below one that it allows.
func (r *Records) Admit(machine string, admit func(running int) error) error {
	var alike []Started
	r.mu.Lock()
	for _, record := range r.all {
		if record.Started.Machine == machine {
			alike = append(alike, record.Started)
		}
	}
	r.mu.Unlock()
	if admit(len(alike)) == nil { // This spares most starts a look at each process.
		return nil
	}
	running := 0
	for _, other := range alike {
		if other.IsAlive() {
			running++
		}
	}
	return admit(running)
}

// DefaultSocket returns the socket of the VMM that a checkpoint captures if it names none.
// That is any QEMU, and only a Firecracker that the agent has started.
func (r Record) DefaultSocket() Socket {
	if r.Started.Process != (vmm.Process{}) && r.Started.Process == r.VMM.Process {
		return r.VMM.Socket
	}
	return Socket{QMP: r.VMM.Socket.QMP}
}
