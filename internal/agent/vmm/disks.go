package vmm

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// An openFile is a descriptor of a VMM.
type openFile struct {
	name      string // the last element of its path
	id        fileID
	canBeDisk bool // it is a block device, or a file that is not just anonymous memory
	readWrite bool
	inMount   bool
	inVolume  bool
}

// openFiles lists a process's descriptors, apart from those of the memory file.
func openFiles(pid int, files Files) ([]openFile, error) {
	dir := fmt.Sprintf("/proc/%d/fd", pid)
	descriptors, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var open []openFile
	for _, descriptor := range descriptors {
		// An error below means that the file was just closed.
		path := filepath.Join(dir, descriptor.Name())
		target, err := os.Readlink(path)
		if err != nil {
			continue
		}
		link, err := os.Lstat(path)
		if err != nil {
			continue
		}
		id, kind, err := identifyFile(path)
		inMount := id.device == files.Device
		if err != nil || inMount && id.inode == files.Memory {
			continue
		}
		const readWrite fs.FileMode = 0o600 // the link's mode shows how the file was opened
		open = append(open, openFile{
			name:      filepath.Base(strings.TrimSuffix(target, " (deleted)")),
			id:        id,
			canBeDisk: canBeDisk(kind, target),
			readWrite: link.Mode()&readWrite == readWrite,
			inMount:   inMount,
			inVolume:  inMount && slices.Contains(files.Others, id.inode),
		})
	}
	return open, nil
}

// canBeDisk is given the type of a descriptor's file, and the target of its link in /proc.
func canBeDisk(kind uint16, target string) bool {
	return kind == unix.S_IFBLK || kind == unix.S_IFREG && !strings.HasPrefix(target, "/memfd:") && !strings.HasPrefix(target, "anon_inode:")
}

// withSharedMappings adds to a process's open files those that it can write through a mapping alone.
// From 1.16 on, Firecracker keeps no descriptor of its persistent memory.
func withSharedMappings(open []openFile, pid int, files Files) ([]openFile, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	areas, err := process.ProcMaps()
	for _, area := range areas {
		id := fileID{device: area.Dev, inode: area.Inode}
		isListed := slices.ContainsFunc(open, func(f openFile) bool { return f.id == id && f.readWrite })
		if isListed || !writesToFile(area) {
			continue
		}
		inMount := id.device == files.Device
		open = append(open, openFile{
			name:      filepath.Base(strings.TrimSuffix(area.Pathname, " (deleted)")),
			id:        id,
			canBeDisk: true,
			readWrite: true,
			inMount:   inMount,
			inVolume:  inMount && slices.Contains(files.Others, id.inode),
		})
	}
	return open, err
}

// writesToFile reports whether stores to an area reach a file that is not just anonymous memory.
func writesToFile(area *procfs.ProcMap) bool {
	if !area.Perms.Shared || !area.Perms.Write {
		return false
	}
	isAnonymous := strings.HasPrefix(area.Pathname, "/memfd:") || strings.HasPrefix(area.Pathname, "/dev/zero")
	return strings.HasPrefix(area.Pathname, "/") && !isAnonymous
}

// A blockNode is a part of one of QEMU's disks.
type blockNode struct {
	Driver   string `json:"drv"`
	File     string `json:"file"`
	ReadOnly bool   `json:"ro"`

	// These say where its path now leads. With neither, that is unknown, or a file that the VMM cannot write.
	leadsIn, leadsOut bool
}

// followPaths finds out where the paths of a process's nodes lead.
func followPaths(nodes []blockNode, pid int, files Files, open []openFile) {
	for i, node := range nodes {
		id, name := locate(pid, node.File, files.Device)
		inMount := id.device == files.Device
		nodes[i].leadsIn = inMount
		nodes[i].leadsOut = slices.ContainsFunc(open, func(f openFile) bool {
			mayBeIt := f.id == id || inMount && f.inMount && f.name == name
			return mayBeIt && f.readWrite && !f.inVolume
		})
	}
}

// storingNothing are QEMU's block drivers that keep no data themselves. Most are formats and
// filters, which pass it on to other nodes.
var storingNothing = []string{
	"blkdebug", "blklogwrites", "blkreplay", "blkverify", "compress", "copy-before-write", "copy-on-read",
	"luks", "null-aio", "null-co", "parallels", "preallocate", "qcow", "qcow2", "qed", "quorum", "raw",
	"throttle", "vdi", "vhdx", "vmdk", "vpc",
}

// checkDisks returns an error if the VM can write to a disk that the checkpoint would not have.
// Such a checkpoint would pair the VM's memory with a disk of another moment, or of another fork.
func checkDisks(monitor *qmp.Monitor, pid int, files Files) error {
	open, err := openFiles(pid, files)
	if err != nil {
		return err
	}
	// Forks map the same memory file, so the mapping does not identify the volume.
	writesToMount := slices.ContainsFunc(open, func(f openFile) bool { return f.inMount && f.readWrite })
	usesVolume := slices.ContainsFunc(open, func(f openFile) bool { return f.inVolume })
	if writesToMount && !usesVolume {
		return fmt.Errorf("process %d has the disks of another volume, and none of this one", pid)
	}
	var nodes []blockNode
	err = monitor.Run("query-named-block-nodes", qmp.Arguments{"flat": true}, &nodes)
	if err != nil {
		return err
	}
	followPaths(nodes, pid, files, open)
	outside := findOutside(nodes, open)
	if outside != nil {
		return fmt.Errorf("QEMU can write to %q (%s), which is not a file of the volume, so a checkpoint would lack those writes; "+
			"keep that disk in the volume and without snapshot=on, or make it read-only", outside.File, outside.Driver)
	}
	return nil
}

// A Drive is a file that a VMM has been told to use as a disk.
type Drive struct {
	Path     string
	ReadOnly bool
}

// CheckDrives is checkDisks for a VMM that lists its drives by their paths.
func CheckDrives(pid int, files Files, drives []Drive) error {
	open, err := openFiles(pid, files)
	if err == nil {
		open, err = withSharedMappings(open, pid, files)
	}
	if err != nil {
		return fmt.Errorf("the VMM's drives cannot be checked; run the agent as root, in the host's PID namespace: %w", err)
	}
	var nodes []blockNode
	for _, drive := range drives {
		nodes = append(nodes, blockNode{Driver: "file", File: drive.Path, ReadOnly: drive.ReadOnly})
	}
	followPaths(nodes, pid, files, open)
	outside := findOutside(nodes, open)
	if outside != nil {
		return fmt.Errorf("the VM can write to %q, which is not a file of the volume, so a checkpoint would lack those writes; "+
			"keep that drive in the volume, or make it read-only", outside.File)
	}
	return nil
}

// findOutside returns a writable node that keeps its data outside the volume, or nil.
//
// It matches nodes to descriptors by name. A node's path proves little, because the VMM may have
// another root or working directory than it had when it opened the file.
func findOutside(nodes []blockNode, open []openFile) *blockNode {
	// A node that was opened through a symbolic link, or was passed as a descriptor, has another
	// name than its file. Each such node needs one of the volume's files that no other node names.
	unnamed := map[string]bool{}
	for _, f := range open {
		if f.inVolume && f.readWrite {
			unnamed[f.name] = true
		}
	}
	for _, node := range nodes {
		delete(unnamed, filepath.Base(node.File))
	}
	spare := len(unnamed)
	writesElsewhere := slices.ContainsFunc(open, func(f openFile) bool { return f.canBeDisk && f.readWrite && !f.inVolume })

	// Each node has a descriptor of its own, so a link to another file cannot pass for its namesake.
	// QEMU keeps a writable disk open only for reading while no device uses it.
	open = slices.Clone(open)
	claim := func(node blockNode, inVolume bool) bool {
		name := filepath.Base(node.File)
		i := slices.IndexFunc(open, func(f openFile) bool {
			return f.name == name && f.inVolume == inVolume && !(node.ReadOnly && f.readWrite)
		})
		if i >= 0 {
			open = slices.Delete(open, i, i+1)
		}
		return i >= 0
	}
	var writable []blockNode
	for _, node := range nodes {
		switch {
		case slices.Contains(storingNothing, node.Driver):
		case node.ReadOnly:
			claimed := claim(node, false)
			if !claimed {
				claim(node, true)
			}
		default:
			writable = append(writable, node)
		}
	}
	for _, node := range writable {
		isInside := claim(node, true)
		isOutside := slices.ContainsFunc(open, func(f openFile) bool {
			return f.name == filepath.Base(node.File) && !f.inVolume && (f.readWrite || !isInside)
		})
		switch {
		case node.Driver != "file" || isOutside || node.leadsOut:
			return &node
		case isInside:
		case spare > 0 && (node.leadsIn || !writesElsewhere):
			spare--
		default:
			return &node
		}
	}
	return nil
}
