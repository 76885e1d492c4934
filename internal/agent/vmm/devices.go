package vmm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// devices saves the state of a stopped QEMU, apart from its main memory.
//
// QEMU's normal migration would include privately mapped memory, so we use the command
// xen-save-devices-state, which works without Xen. Its output lacks two things that a resume needs,
// so we add them: the machine's type, and the firmware's memory, which the firmware modifies.
type devices struct {
	monitor *qmp.Monitor
	pid     int
	machine string

	output *os.File // QEMU writes to it through a descriptor that we pass
	fdset  int
	saved  []byte // what saveAround has collected, if that was the last to save

	firmwareAddress int64 // in QEMU's address space
	firmware        []byte
}

const firmwareBlock = "pc.bios"

// These bound what QEMU can make us allocate, since its guest may have taken it over. Real ones are
// far smaller.
const (
	maxFirmwareBytes = 16 << 20
	maxDeviceBytes   = 16 << 20
)

var errHugeDevices = fmt.Errorf("the state of QEMU's devices has more than %d MiB", maxDeviceBytes>>20)

// openDevices prepares to save the devices. It does all the work that does not need the VM to be
// paused.
func openDevices(monitor *qmp.Monitor, pid int, memorySize int64) (*devices, error) {
	d := &devices{monitor: monitor, pid: pid}
	var migration struct {
		BlockedReasons []string `json:"blocked-reasons"`
	}
	err := monitor.Run("query-migrate", nil, &migration)
	if err != nil {
		return nil, err
	}
	if len(migration.BlockedReasons) > 0 {
		return nil, fmt.Errorf("QEMU cannot save this VM: %s", strings.Join(migration.BlockedReasons, "; "))
	}
	err = monitor.Run("qom-get", qmp.Arguments{"path": "/machine", "property": "type"}, &d.machine)
	if err != nil {
		return nil, err
	}
	d.machine = strings.TrimSuffix(d.machine, "-machine")
	err = d.findFirmware(memorySize)
	if err != nil {
		return nil, err
	}
	return d, d.passOutput()
}

// findFirmware locates the firmware in QEMU's address space. It also returns an error if the VM has
// any other memory that a checkpoint would leave out.
func (d *devices) findFirmware(memorySize int64) error {
	table, err := d.monitor.Human("info ramblock")
	if err != nil {
		return err
	}
	size, err := firmwareSize(table, memorySize)
	if err != nil || size == 0 {
		return err
	}
	// The firmware ends at 4 GiB.
	text, err := d.monitor.Human(fmt.Sprintf("gpa2hva %#x", 1<<32-size))
	if err != nil {
		return err
	}
	_, address, _ := strings.Cut(strings.TrimSpace(text), "("+firmwareBlock+") is ")
	parsed, err := strconv.ParseUint(address, 0, 64)
	if err != nil {
		return fmt.Errorf("looking for the firmware, QEMU said %q", text)
	}
	d.firmwareAddress = int64(parsed)
	d.firmware = make([]byte, size)
	return nil
}

// firmwareSize reads the table that "info ramblock" prints.
func firmwareSize(table string, memorySize int64) (int64, error) {
	var firmware int64
	foundMemory := false
	_, rows, _ := strings.Cut(strings.TrimSpace(table), "\n") // the first line has the headings
	for line := range strings.Lines(rows) {
		var name, pageUnit string
		var page, offset, size int64
		_, err := fmt.Sscan(line, &name, &page, &pageUnit, &offset, &size)
		switch {
		case err != nil:
			return 0, fmt.Errorf("listing its memory, QEMU said %q", line)
		case name == firmwareBlock && (size < 0 || size > maxFirmwareBytes || size%pageSize != 0):
			return 0, fmt.Errorf("QEMU says that its firmware has %d bytes, and we can save only whole pages up to %d MiB", size, maxFirmwareBytes>>20)
		case name == firmwareBlock:
			firmware = size
		case strings.HasPrefix(name, "/rom@"), strings.HasSuffix(name, ".rom"):
			// The guest cannot write to these, and QEMU loads them at every start.
		case size == memorySize && !foundMemory:
			foundMemory = true
		default:
			return 0, fmt.Errorf("the VM has memory outside its memory file (%s), which a checkpoint would lose; remove that device", name)
		}
	}
	if !foundMemory {
		return 0, errors.New("QEMU does not use the memory file as the VM's memory")
	}
	return firmware, nil
}

// passOutput gives QEMU an in-memory file to save to, so that QEMU needs no path or permission of
// its own.
func (d *devices) passOutput() error {
	fd, err := unix.MemfdCreate("device-state", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	output := os.NewFile(uintptr(fd), "device-state")
	// QEMU accepts a descriptor only if its access mode is exactly the one that QEMU wants.
	writeOnly, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", fd), os.O_WRONLY, 0)
	if err != nil {
		return errors.Join(err, output.Close())
	}
	defer writeOnly.Close()
	var added struct {
		ID int `json:"fdset-id"`
	}
	err = d.monitor.RunWithFile("add-fd", nil, writeOnly, &added)
	if err != nil {
		return errors.Join(err, output.Close())
	}
	d.output = output
	d.fdset = added.ID
	return nil
}

// save must be called once, while the VM is stopped.
func (d *devices) save() error {
	d.saved = nil
	if err := d.saveTo(fmt.Sprintf("/dev/fdset/%d", d.fdset)); err != nil {
		return err
	}
	return d.readFirmware()
}

func (d *devices) saveTo(path string) error {
	// With "live", QEMU would release its disks, as if the VM had migrated away.
	return d.monitor.Run("xen-save-devices-state", qmp.Arguments{"filename": path, "live": false}, nil)
}

func (d *devices) readFirmware() error {
	if d.firmware == nil {
		return nil
	}
	_, err := processReader{d.pid, d.firmwareAddress}.ReadAt(d.firmware, 0)
	return err
}

// The parts of QEMU's migration stream that we write.
const (
	streamHeader         = "QEVM\x00\x00\x00\x03"
	sectionFull          = 0x04
	sectionDescription   = 0x06
	sectionConfiguration = 0x07
	sectionFooter        = 0x7e
	ramVersion           = 4
	ramPage              = 0x08
	ramEnd               = 0x10
)

// stream returns what was saved, as a migration stream that QEMU's -incoming loads.
func (d *devices) stream() (_ []byte, err error) {
	saved := d.saved
	if saved == nil {
		saved, err = io.ReadAll(io.LimitReader(d.output, maxDeviceBytes+1))
	}
	if err != nil {
		return nil, err
	}
	if len(saved) > maxDeviceBytes {
		return nil, errHugeDevices
	}
	sections, ok := bytes.CutPrefix(saved, []byte(streamHeader))
	if !ok {
		return nil, errors.New("QEMU saved its devices in a format that we do not know")
	}
	stream := append([]byte(streamHeader), sectionConfiguration)
	stream = binary.BigEndian.AppendUint32(stream, uint32(len(d.machine)))
	stream = append(stream, d.machine...)
	stream = appendRAM(stream, firmwareBlock, d.firmware)
	stream = append(stream, sections...)
	// QEMU complains if there is no description of the sections, but never reads it.
	return append(stream, sectionDescription, 0, 0, 0, 2, '{', '}'), nil
}

// appendRAM appends a section that has every page of one block of memory.
func appendRAM(stream []byte, block string, data []byte) []byte {
	const sectionID, instance = 1 << 30, 0
	appendName := func(name string) {
		stream = append(stream, byte(len(name)))
		stream = append(stream, name...)
	}
	stream = append(stream, sectionFull)
	stream = binary.BigEndian.AppendUint32(stream, sectionID)
	appendName("ram")
	stream = binary.BigEndian.AppendUint32(stream, instance)
	stream = binary.BigEndian.AppendUint32(stream, ramVersion)
	for offset := 0; offset < len(data); offset += pageSize {
		stream = binary.BigEndian.AppendUint64(stream, uint64(offset)|ramPage)
		appendName(block)
		stream = append(stream, data[offset:offset+pageSize]...)
	}
	stream = binary.BigEndian.AppendUint64(stream, ramEnd)
	stream = append(stream, sectionFooter)
	return binary.BigEndian.AppendUint32(stream, sectionID)
}

func (d *devices) close() {
	// If this fails, QEMU drops the descriptor when its last monitor is closed.
	_ = d.monitor.Run("remove-fd", qmp.Arguments{"fdset-id": d.fdset}, nil)
	_ = d.output.Close()
}
