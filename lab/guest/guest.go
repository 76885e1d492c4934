// Package guest runs the Debian guest of `make demo-vm` and `make bench-vm`
// under QEMU's emulation, and talks to the service in it, image/server.py.
package guest

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/agent/vmm/qmp"
)

// QEMU is the program that runs the guest.
const QEMU = "qemu-system-x86_64"

// Options say how to start a VM.
type Options struct {
	Image string // the directory that image/build.sh filled
	// Command is QEMU with the arguments for its memory and state, or something that runs it.
	Command []string
	Env     []string // added to this process's environment
	Disk    string   // QEMU's options for the drive, such as "format=raw,file=disk"
	State   *os.File // inherited as StateFD, if it is not nil
	// KernelFlags are added to the kernel's command line, as "init_on_free=0" may be.
	KernelFlags string
}

// StateFD is the descriptor under which QEMU inherits Options.State.
const StateFD = 4

// A VM is one QEMU process.
type VM struct {
	// Monitor is a connection to QEMU for this package only. The agent has its own.
	Monitor *qmp.Monitor

	cmd     *exec.Cmd
	input   io.Writer
	answers chan string // closed when QEMU has ended

	mu   sync.Mutex
	said []string // all else that QEMU and the guest have printed
}

// Machine returns QEMU's arguments for the guest's hardware, apart from its memory.
func Machine(o Options) []string {
	// Under emulation on a busy machine, the kernel must not judge its own clocks.
	clocks := "nowatchdog no_timer_check tsc=reliable tsc_early_khz=" + hostKilohertz()
	return []string{
		"-M", "microvm", "-accel", "tcg", "-nodefaults", "-no-user-config", "-no-reboot", "-display", "none", "-serial", "stdio",
		"-kernel", filepath.Join(o.Image, "kernel"), "-initrd", filepath.Join(o.Image, "initrd"),
		"-append", "console=ttyS0 loglevel=1 panic=-1 init_on_free=1 " + clocks + " " + o.KernelFlags,
		"-drive", "id=disk,if=none," + o.Disk, "-device", "virtio-blk-device,drive=disk",
	}
}

// hostKilohertz is the frequency of the host's processor. It only sets the speed of the guest's
// clock, so a guess does no harm.
var hostKilohertz = sync.OnceValue(func() string {
	info, _ := os.ReadFile("/proc/cpuinfo")
	match := regexp.MustCompile(`cpu MHz\s*: (\d+)`).FindSubmatch(info)
	if match == nil {
		return "2000000"
	}
	return string(match[1]) + "000"
})

// resumed numbers the sockets of VMs on files, many of which may start in one directory at once.
var resumed atomic.Int64

// OnFiles returns the options that resume a VM from a directory into which a
// snapshot was restored. The caller closes their State.
func OnFiles(image, dir string) (Options, error) {
	launch := vmm.Launch{
		Memory: filepath.Join(dir, "memory"),
		State:  filepath.Join(dir, vmm.StateFile),
		QMP:    filepath.Join(dir, fmt.Sprint("qmp", resumed.Add(1))),
	}
	memory, err := os.Stat(launch.Memory)
	if err != nil {
		return Options{}, err
	}
	launch.MemorySize = memory.Size()
	state, err := os.Open(launch.State)
	return Options{
		Image:   image,
		Command: append([]string{QEMU}, launch.Arguments(StateFD)...),
		Disk:    "format=raw,file=" + filepath.Join(dir, "disk"),
		State:   state,
	}, err
}

// Start starts QEMU, and returns once the guest's processor runs. QEMU is killed when ctx ends.
func Start(ctx context.Context, o Options) (*VM, error) {
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	v := &VM{answers: make(chan string, 1)}
	monitor := []string{"-chardev", "socket,id=monitor,fd=3", "-mon", "chardev=monitor,mode=control"}
	v.cmd = exec.CommandContext(ctx, o.Command[0], slices.Concat(o.Command[1:], Machine(o), monitor)...)
	v.cmd.Env = append(os.Environ(), o.Env...)
	v.cmd.ExtraFiles = []*os.File{theirs, o.State}
	v.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	err = v.spawn()
	theirs.Close()
	if err != nil {
		ours.Close()
		return nil, err
	}
	v.Monitor, err = qmp.New(ctx, ours)
	if err == nil {
		err = v.awaitRunning()
	}
	if err != nil {
		v.Kill()
		return nil, v.explain(err)
	}
	return v, nil
}

func socketPair() (*net.UnixConn, *os.File, error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	ours := os.NewFile(uintptr(fds[0]), "monitor")
	defer ours.Close()
	theirs := os.NewFile(uintptr(fds[1]), "monitor")
	conn, err := net.FileConn(ours)
	if err != nil {
		return nil, nil, errors.Join(err, theirs.Close())
	}
	return conn.(*net.UnixConn), theirs, nil
}

func (v *VM) spawn() (err error) {
	v.input, err = v.cmd.StdinPipe()
	if err != nil {
		return err
	}
	output, err := v.cmd.StdoutPipe()
	if err != nil {
		return err
	}
	v.cmd.Stderr = v.cmd.Stdout
	err = v.cmd.Start()
	if err != nil {
		return err
	}
	go func() {
		defer close(v.answers)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			answer, ok := strings.CutPrefix(lines.Text(), "answer ")
			if ok {
				v.answers <- answer
				continue
			}
			v.mu.Lock()
			v.said = append(v.said, lines.Text())
			v.mu.Unlock()
		}
		_ = v.cmd.Wait() // what it said explains more
	}()
	return nil
}

// awaitRunning waits until the guest's processor runs. Nothing may be sent before that, because
// loading the state overwrites whatever the console has received.
func (v *VM) awaitRunning() error {
	for {
		status, err := v.Monitor.Status()
		if err != nil || status == "running" {
			return err
		}
		time.Sleep(time.Millisecond)
	}
}

func (v *VM) explain(err error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return fmt.Errorf("%w\n%s", err, strings.Join(v.said[max(0, len(v.said)-30):], "\n"))
}

// AwaitBoot waits until a guest that was not resumed is ready for requests.
func (v *VM) AwaitBoot() error {
	_, err := v.receive()
	return err
}

// Ask calls a function of image/server.py, such as "ping", "work" or "check", and returns its result.
func (v *VM) Ask(function string, arguments ...any) (string, error) {
	err := json.NewEncoder(v.input).Encode(append([]any{function}, arguments...))
	if err != nil {
		return "", v.explain(err)
	}
	return v.receive()
}

func (v *VM) receive() (string, error) {
	line, ok := <-v.answers
	if !ok {
		return "", v.explain(errors.New("QEMU has ended"))
	}
	var answer struct{ Result, Error string }
	err := json.Unmarshal([]byte(line), &answer)
	if err != nil {
		return "", v.explain(fmt.Errorf("the guest said %q", line))
	}
	if answer.Error != "" {
		return "", v.explain(fmt.Errorf("in the guest: %s", answer.Error))
	}
	return answer.Result, nil
}

// PID returns QEMU's process ID.
func (v *VM) PID() int { return v.cmd.Process.Pid }

// Kill ends QEMU, and returns when it is gone. It may be called again.
func (v *VM) Kill() {
	_ = v.cmd.Process.Kill() // it may be gone already
	for range v.answers {
	}
	if v.Monitor != nil {
		v.Monitor.Close()
	}
}
