//go:build large

package realvm

import (
	"bufio"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/testreport"
	"github.com/tidemark/tidemark/lab/testbed"
)

// guestsOwnBytes is the memory that has the small guest's program. Its requests count from there.
const guestsOwnBytes = 16 * mib

var errWrongBytes = errors.New("the guest has found wrong bytes")

func needKVM(t *testing.T) {
	t.Helper()
	if runtime.GOARCH != "amd64" {
		testreport.CannotRun(t, "the small guest needs x86-64")
	}
	device, err := os.OpenFile("/dev/kvm", os.O_RDWR, 0)
	if err != nil {
		testreport.CannotRun(t, "KVM cannot be used here: ", err)
	}
	device.Close()
}

var compileGuest = sync.OnceValues(func() (string, error) {
	path, err := filepath.Abs("../../bin/smallguest")
	if err != nil {
		return "", err
	}
	// Another run may be booting the last copy.
	fresh := fmt.Sprint(path, os.Getpid())
	_, err = testbed.Output(exec.Command("gcc", "-O2", "-Wall", "-Werror", "-ffreestanding", "-fno-pic", "-no-pie",
		"-fno-stack-protector", "-fcf-protection=none", "-nostdlib", "-static", "-Wl,-N,-Ttext=0x100000,-e,start,--build-id=none",
		"-o", fresh, "smallguest/start.S", "smallguest/guest.c"))
	if err != nil {
		return "", err
	}
	return path, os.Rename(fresh, path)
})

// smallGuest returns the path of a kernel that both VMMs can boot.
func (r rig) smallGuest() string {
	path, err := compileGuest()
	r.check(err)
	return path
}

// savedWrites returns how many pages a guest had written when a memory file was saved.
func (r rig) savedWrites(memory string) uint64 {
	program, err := elf.Open(r.smallGuest())
	r.check(err)
	defer program.Close()
	symbols, err := program.Symbols()
	r.check(err)
	symbol := symbols[slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "status" })]
	file, err := os.Open(memory)
	r.check(err)
	defer file.Close()
	var status [2][8]uint64
	r.check(binary.Read(io.NewSectionReader(file, int64(symbol.Value), int64(symbol.Size)), binary.LittleEndian, &status))
	return status[0][0] + status[1][0]
}

// A vm is a VMM that runs smallguest/guest.c.
type vm struct {
	host
	pid int
	// checked is how many bytes of its memory the guest may write and verify.
	checked int64
	// request checkpoints the VM. Its Name is that of the VM's volume.
	request   *api.CheckpointVolumeRequest
	setPaused func(bool)
	kill      func()

	input   io.Writer
	console *os.File
	lines   *bufio.Reader
}

// A starter boots a VM on a volume, or resumes the one that the volume has.
type starter func(h host, volume string) *vm

// spawn starts a VMM whose standard input and output are the guest's serial port.
func (h host) spawn(volume string, cmd *exec.Cmd) *vm {
	input, err := cmd.StdinPipe()
	h.check(err)
	console, output, err := os.Pipe()
	h.check(err)
	defer output.Close()
	cmd.Stdout = output
	cmd.Stderr = output
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	h.check(cmd.Start())
	v := &vm{
		host: h, pid: cmd.Process.Pid, request: &api.CheckpointVolumeRequest{Name: volume},
		input: input, console: console, lines: bufio.NewReader(console),
	}
	v.kill = sync.OnceFunc(func() {
		_ = cmd.Process.Kill() // it may be gone already
		_ = cmd.Wait()
		console.Close()
	})
	h.t.Cleanup(v.kill)
	return v
}

// awaitLine returns what follows a marker in the next line that has it.
func (v *vm) awaitLine(marker string) string {
	v.t.Helper()
	v.check(v.console.SetReadDeadline(time.Now().Add(timeout)))
	var others strings.Builder
	for {
		line, err := v.lines.ReadString('\n')
		if err != nil {
			v.t.Fatalf("the guest does not answer (%v), after printing:\n%s%s", err, &others, line)
		}
		if rest, found := strings.CutPrefix(line, marker); found {
			return rest
		}
		others.WriteString(line)
	}
}

func (v *vm) awaitBoot() {
	v.t.Helper()
	v.awaitLine("verdict: right")
	v.writes() // the first request ends its unattended work
}

// tryAsk sends a request, and returns how many pages the guest has written in its life.
func (v *vm) tryAsk(verb byte, a, b, c int64) (writes uint64, err error) {
	v.t.Helper()
	request, err := binary.Append([]byte{verb}, binary.LittleEndian, []uint32{uint32(a), uint32(b), uint32(c)})
	v.check(err)
	_, _ = v.input.Write(request) // if the VMM has ended, what it has printed explains more
	var failures, wrongPage uint64
	_, err = fmt.Sscanf(v.awaitLine("="), "%x %x %x", &writes, &failures, &wrongPage)
	v.check(err)
	if failures > 0 {
		return writes, fmt.Errorf("%w %d times, last in its page %#x", errWrongBytes, failures, wrongPage)
	}
	return writes, nil
}

func (v *vm) ask(verb byte, a, b, c int64) uint64 {
	v.t.Helper()
	writes, err := v.tryAsk(verb, a, b, c)
	v.check(err)
	return writes
}

func (v *vm) writes() uint64 { return v.ask('p', 0, 0, 0) }

func (v *vm) write(offset, size int64) { v.ask('w', offset/page, size/page, 0) }

// scatter rewrites size bytes among the first span, in runs of one length.
func (v *vm) scatter(span, size, run int64) { v.ask('s', span/page, size/page, run/page) }

// inflate gives whole mebibytes to a Firecracker's balloon. They must lie outside the span of any churn.
func (v *vm) inflate(offset, size int64) { v.ask('b', offset/page, size/page, 0) }

// churn makes the guest keep rewriting and verifying random pages among the first span bytes.
func (v *vm) churn(span int64) {
	const loopsBetweenPages = 200_000
	v.ask('c', span/page, loopsBetweenPages, 0)
}

func (v *vm) tryVerify() error {
	v.t.Helper()
	_, err := v.tryAsk('v', v.checked/page, 0, 0)
	return err
}

func (v *vm) verify() {
	v.t.Helper()
	v.check(v.tryVerify())
}

// tryCheckpoint adds some fields, or nil, to the VM's request.
func (v *vm) tryCheckpoint(more *api.CheckpointVolumeRequest) (*api.CheckpointVolumeResponse, error) {
	request := proto.CloneOf(v.request)
	proto.Merge(request, more)
	return v.CheckpointVolume(v.context(), request)
}

func (v *vm) checkpoint(more *api.CheckpointVolumeRequest) string {
	v.t.Helper()
	resp, err := v.tryCheckpoint(more)
	v.check(err)
	return resp.Snapshot.Id
}

// close ends the VM, and closes its volume.
func (v *vm) close(discard bool) {
	v.t.Helper()
	v.kill()
	_, err := v.CloseVolume(v.context(), &api.CloseVolumeRequest{Name: v.request.Name, Discard: discard})
	v.check(err)
}

// wantMoment requires a volume's guest to have been saved after it had written least pages, and at most most.
func (h host) wantMoment(volume string, least, most uint64) {
	h.t.Helper()
	if writes := h.savedWrites(h.Path(volume, "memory")); writes < least || writes > most {
		h.t.Fatalf("the snapshot has %d writes, but the guest had %d before its checkpoint and %d after it", writes, least, most)
	}
}

func hasState(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, "state"))
	return err == nil
}

func (r rig) memorySize(dir string) int64 {
	info, err := os.Stat(filepath.Join(dir, "memory"))
	r.check(err)
	return info.Size()
}
