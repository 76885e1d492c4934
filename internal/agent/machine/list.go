// Package machine starts the VMMs that a host's operator has listed, and talks to their guests.
// A caller names a machine, and never a program or a path. docs/how-to/machines.md is the guide.
package machine

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/BurntSushi/toml"
	"github.com/dustin/go-humanize"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/firecracker"
	"github.com/tidemark/tidemark/internal/base/textfile"
	"github.com/tidemark/tidemark/layer"
)

// The VMMs that a Machine can name.
const (
	QEMU        = "qemu"
	Firecracker = "firecracker"
)

const (
	defaultMaxMemory = "8GiB"
	defaultMaxVMs    = 100
)

// A Machine is a kind of VM that may be started on a host.
type Machine struct {
	Name string `toml:"-"`
	VMM  string `toml:"vmm"`
	// Command is the VMM's program and its arguments, without those that the agent adds.
	Command []string `toml:"command"`
	// Files are those of the volume that the VMM finds in its working directory. No others are
	// put there, because a snapshot's author chooses their names, and a program may load what it finds.
	Files []string `toml:"files"`
	// Config describes a Firecracker's VM.
	Config    firecracker.Config `toml:"config"`
	MaxMemory string             `toml:"max_memory"`
	MaxVMs    int                `toml:"max_vms"`
	// Writable has more paths beneath which a Firecracker may write; see Confine.
	Writable []string `toml:"writable"`
	// Unconfined lets a Firecracker write anywhere.
	//
	// It can then run without Landlock, or under a script that mounts. It is off because a saved VM names the files
	// that are opened for it. Turn it on if that script confines it, or all snapshots are trusted. See journal/starting-vms.md.
	Unconfined bool `toml:"unconfined"`

	maxMemoryBytes uint64
}

// A List has a host's machines, by name.
type List map[string]*Machine

// ReadList reads an operator's file. With no path, the list is empty.
func ReadList(path string) (List, error) {
	if path == "" {
		return nil, nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	var list List
	meta, err := toml.Decode(string(text), &list)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, key := range meta.Undecoded() {
		if len(key) < 2 || key[1] != "config" { // Firecracker checks those itself
			return nil, fmt.Errorf("%s: %s: no such key; docs/how-to/machines.md lists them", path, key)
		}
	}
	for name, m := range list {
		m.Name = name
		if !meta.IsDefined(name, "files") {
			m.Files = []string{"disk"}
		}
		if !meta.IsDefined(name, "max_memory") {
			m.MaxMemory = defaultMaxMemory
		}
		if !meta.IsDefined(name, "max_vms") {
			m.MaxVMs = defaultMaxVMs
		}
		if err := m.complete(); err != nil {
			return nil, fmt.Errorf("%s: machine %s: %w", path, name, err)
		}
	}
	return list, nil
}

func (m *Machine) complete() (err error) {
	switch {
	case m.VMM != QEMU && m.VMM != Firecracker:
		return fmt.Errorf("vmm: give %q or %q", QEMU, Firecracker)
	case len(m.Command) == 0:
		return errors.New("command: give the VMM's program and its arguments, as a list")
	case (m.VMM == Firecracker) != (m.Config != nil):
		return errors.New("config: give one for a Firecracker, and none for a QEMU")
	case m.VMM == QEMU && (m.Unconfined || m.Writable != nil):
		return errors.New("writable and unconfined are only for a Firecracker, since a saved QEMU names no paths")
	case m.MaxVMs < 0:
		return errors.New("max_vms: give 0 or more")
	}
	m.maxMemoryBytes, err = humanize.ParseBytes(m.MaxMemory)
	if err != nil {
		return fmt.Errorf("max_memory: %q is not a size like 512MiB", m.MaxMemory)
	}
	if slices.ContainsFunc(m.Writable, func(path string) bool { return !filepath.IsAbs(path) }) {
		return errors.New("writable: give absolute paths")
	}
	for _, file := range m.Files {
		if err := layer.CheckNewName(file); err != nil {
			return fmt.Errorf("files: %w", err)
		}
	}
	return m.Config.Check()
}

// Find returns the machine with a name.
func (l List) Find(name string) (*Machine, error) {
	if m := l[name]; m != nil {
		return m, nil
	}
	if len(l) == 0 {
		return nil, api.Errorf(api.InvalidArgument, "this agent starts no VMs; its operator lists what it may start with --machines")
	}
	return nil, api.Errorf(api.InvalidArgument, "this host has no machine %.100q; it has %q", name, slices.Sorted(maps.Keys(l)))
}

// Admit refuses a VM that is too large, or one too many.
func (m *Machine) Admit(memoryBytes int64, running int) error {
	if uint64(memoryBytes) > m.maxMemoryBytes {
		return api.Errorf(api.DoesNotFit, "the VM has %s of memory, and the max_memory of machine %s is %s", humanize.IBytes(uint64(memoryBytes)), m.Name, m.MaxMemory)
	}
	if running >= m.MaxVMs {
		return api.Errorf(api.QuotaExceeded, "this host runs %d VMs of machine %s, which is its max_vms; stop one, or use another host", running, m.Name)
	}
	return nil
}
