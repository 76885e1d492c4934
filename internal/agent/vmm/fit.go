package vmm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/klauspost/cpuid/v2"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// DescriptionFile is the file of a snapshot that says what its VM ran on.
const DescriptionFile = ".tidemark.vmm"

// QEMU is the name of that VMM in a Description.
const QEMU = "qemu"

// ErrMisfit is wrapped by the errors of Check.
var ErrMisfit = errors.New("the snapshot's VM cannot be resumed here")

// A Description says what a VM ran on.
type Description struct {
	VMM     string `json:"vmm"` // such as "qemu" or "firecracker"
	Version string `json:"version"`
	// Emulated says that the VMM emulated the guest's processor, so that the host's does not matter.
	Emulated bool `json:"emulated,omitempty"`
	CPU      CPU  `json:"cpu"`
	// GenerationID says that a QEMU's guest is told of each resume. Firecracker tells every guest.
	GenerationID bool `json:"generation_id,omitempty"`
}

// A CPU describes a host's processor. It comes from CPUID, so it does not depend on the kernel's
// version.
type CPU struct {
	Architecture string   `json:"architecture"`
	Vendor       string   `json:"vendor"`
	Model        string   `json:"model"`
	Features     []string `json:"features"`
}

// Describe returns the description of a VMM on this host. The VMM is given as
// NAME/VERSION, such as "firecracker/1.15.0", or as "" if it is not known.
func Describe(vmm string) (Description, error) {
	name, version, _ := strings.Cut(vmm, "/")
	version = strings.TrimPrefix(version, "v")
	if vmm != "" && (name == "" || release(version) == "") {
		return Description{}, fmt.Errorf("%q is no VMM: give its name and version, such as firecracker/1.15.0", vmm)
	}
	cpu := CPU{
		Architecture: runtime.GOARCH,
		Vendor:       cpuid.CPU.VendorString,
		Model:        cpuid.CPU.BrandName,
		Features:     cpuid.CPU.FeatureSet(),
	}
	return Description{VMM: strings.ToLower(name), Version: version, CPU: cpu}, nil
}

// QEMUVersion asks a QEMU program for its version.
func QEMUVersion(ctx context.Context, program string) (string, error) {
	return askVersion(exec.CommandContext(ctx, program))
}

// askVersion is given a command with no arguments.
func askVersion(qemu *exec.Cmd) (string, error) {
	program := qemu.Args[0]
	qemu.Args = append(qemu.Args, "-version")
	output, err := qemu.Output()
	if err != nil {
		return "", fmt.Errorf("%s -version: %w", program, err)
	}
	match := regexp.MustCompile(`QEMU emulator version ([0-9.]+)`).FindSubmatch(output)
	if match == nil {
		return "", fmt.Errorf("%s does not say that it is QEMU", program)
	}
	return string(match[1]), nil
}

// release returns the first two numbers of a version, or "" if it has none.
func release(version string) string {
	return regexp.MustCompile(`^[0-9]+\.[0-9]+`).FindString(version)
}

// canLoad reports whether a VMM reads the state that another has saved.
func (d Description) canLoad(saved Description) bool {
	if d.VMM != saved.VMM {
		return false
	}
	if format, savedFormat := d.format(), saved.format(); format != 0 && savedFormat != 0 {
		return format == savedFormat
	}
	return release(d.Version) == release(saved.Version)
}

// format returns the number of a Firecracker's snapshot format where that does not follow its releases,
// and otherwise 0. Firecracker's API does not report it, so these are from its source.
func (d Description) format() int {
	var minor, patch int
	_, err := fmt.Sscanf(d.Version, "1.%d.%d", &minor, &patch)
	switch {
	case d.VMM != "firecracker", err != nil:
		return 0
	case minor == 16 && patch < 2:
		return 10
	case minor == 16:
		return 11
	case minor == 17, minor == 18:
		return 12
	}
	return 0
}

// Check returns an error with every reason why a VM that was saved on one host may fail on another.
// It does not compare the VMMs if here does not name one.
func Check(saved, here Description) error {
	var reasons []string
	if here.VMM != "" && !here.canLoad(saved) {
		reasons = append(reasons, fmt.Sprintf("it was saved by %s %s, and this is %s %s", saved.VMM, saved.Version, here.VMM, here.Version))
	}
	if !saved.Emulated {
		reasons = append(reasons, cpuMisfits(saved.CPU, here.CPU)...)
	}
	if len(reasons) > 0 {
		return fmt.Errorf("%w: %s", ErrMisfit, strings.Join(reasons, "; "))
	}
	return nil
}

func cpuMisfits(saved, here CPU) []string {
	if saved.Architecture != here.Architecture || saved.Vendor != here.Vendor {
		return []string{fmt.Sprintf("it ran on %s %s, and this host has %s %s", saved.Vendor, saved.Architecture, here.Vendor, here.Architecture)}
	}
	var missing []string
	for _, feature := range saved.Features {
		if !slices.Contains(here.Features, feature) {
			missing = append(missing, feature)
		}
	}
	if len(missing) > 0 {
		return []string{fmt.Sprintf("it ran on %q, and this host's %q lacks %s", saved.Model, here.Model, strings.Join(missing, ", "))}
	}
	return nil
}

// Record puts the description into a checkpoint.
func (d Description) Record(checkpoint *volume.Checkpoint) error {
	text, err := json.Marshal(d)
	if err != nil {
		return err
	}
	return checkpoint.SetFile(DescriptionFile, text)
}

// maxDescriptionBytes is small because JSON can take many times its size once it is decoded.
const maxDescriptionBytes = 64 << 10

// Recorded returns the description in a volume's last checkpoint or snapshot, or nil if that has none.
func Recorded(ctx context.Context, v *volume.Volume) (*Description, error) {
	file := v.File(DescriptionFile)
	if file == nil {
		return nil, nil
	}
	if file.Size() > maxDescriptionBytes {
		return nil, api.Errorf(api.DoesNotFit, "%s has %d bytes, and may have %d", DescriptionFile, file.Size(), maxDescriptionBytes)
	}
	text, err := readAtMost(ctx, file, maxDescriptionBytes)
	if err != nil {
		return nil, err
	}
	var d Description
	err = json.Unmarshal(text, &d)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", DescriptionFile, err)
	}
	return &d, nil
}

// readAtMost reads one of our own files. A snapshot can come from anyone, so its size is limited.
func readAtMost(ctx context.Context, file *volume.File, limit int64) ([]byte, error) {
	data := make([]byte, min(file.Size(), limit))
	n, err := file.ReadAt(ctx, data, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:n], err
}
