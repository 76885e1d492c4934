// Package vm keeps one record for each volume's VM: which process runs it, and why it stands still.
// The agent pauses, saves and kills a process only if Records.Check ties it to the volume. See journal/the-vms-record.md.
package vm

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/agent/volumefs"
)

// A Socket says where a VMM listens. At most one field is set.
type Socket struct{ Firecracker, QMP string }

// A VMM is a process that runs a VM.
type VMM struct {
	// Process is zero for a QEMU that the agent has prepared. That is whichever process listens at the agent's own socket.
	Process vmm.Process
	Socket  Socket
	// Directory is where a Firecracker sees the volume, or "" for the agent's path.
	Directory string
}

// A Record is what the agent knows about a volume's VM. The zero value is that of a volume with none.
type Record struct {
	// VMM is zero unless the agent has started or attached one.
	VMM VMM
	// Leaving says that the latest capture may have been the last, so the VM may be running on another host by now.
	Leaving bool
	// OwnerPaused says that its owner has paused it through the agent, and has not unpaused it that way.
	OwnerPaused bool
	// Suspending is the VMM that a suspension has paused, and must let go on if it fails. It need not be attached.
	Suspending VMM
	// Started is the process that the agent has run itself. It becomes the VMM once it has been prepared or attached.
	Started Started
}

func (r Record) namesAVMM() bool {
	return r.VMM != VMM{} || r.Suspending != VMM{} || r.Started != Started{}
}

// recordBytes is the size of every record's file. A change overwrites that block in one write, so it
// needs no room on a full disk, and a killed server leaves none half done. It needs no sync, because no VM outlives the machine.
const recordBytes = 4096

// Records has the records of an agent's volumes. It is safe for concurrent use.
type Records struct {
	// Dir has a file for each record that names a VMM, or did once.
	Dir string
	FS  *volumefs.FS
	// Volumes lists those that are open.
	Volumes func() []*volume.Volume

	attaching sync.Mutex

	mu  sync.Mutex
	all map[*volume.Volume]Record
}

func (r *Records) path(v *volume.Volume) string { return filepath.Join(r.Dir, fmt.Sprint(v.ID())) }

// Load reads the record that an earlier server has stored, and reports whether there is one.
func (r *Records) Load(v *volume.Volume) (found bool, _ error) {
	text, err := os.ReadFile(r.path(v))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	var record Record
	if json.Unmarshal(text, &record) != nil { // A file that was never written, or a power cut, leaves no VM to know of.
		return false, nil
	}
	r.Assume(v, record)
	return true, nil
}

// Assume sets a record until the server ends, without storing it.
func (r *Records) Assume(v *volume.Volume, record Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.set(v, record)
}

func (r *Records) set(v *volume.Volume, record Record) {
	if r.all == nil {
		r.all = map[*volume.Volume]Record{}
	}
	r.all[v] = record
	if record == (Record{}) {
		delete(r.all, v)
	}
}

// Of returns a volume's record.
func (r *Records) Of(v *volume.Volume) Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all[v]
}

// Update changes a record, and stores it. After an error it is unchanged.
func (r *Records) Update(v *volume.Volume, change func(*Record)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.all[v]
	after := before
	change(&after)
	if after != before && (before.namesAVMM() || after.namesAVMM()) {
		if err := r.store(v, after); err != nil {
			return fmt.Errorf("recording the VM of volume %s: %w", v.Name(), err)
		}
	}
	r.set(v, after)
	return nil
}

func (r *Records) store(v *volume.Volume, record Record) error {
	text, _ := json.Marshal(record) // it has only plain values
	if len(text) > recordBytes {
		return errors.New("the paths of its socket and its directory are too long")
	}
	if err := os.MkdirAll(r.Dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(r.path(v), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(text, bytes.Repeat([]byte{' '}, recordBytes-len(text))...))
	return errors.Join(err, file.Close())
}

// Forget removes the record of a volume that has been closed.
func (r *Records) Forget(v *volume.Volume) error {
	r.Assume(v, Record{})
	return os.RemoveAll(r.path(v))
}
