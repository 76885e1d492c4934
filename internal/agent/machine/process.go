package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/agent/vmm"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// Processes has the VMMs that an agent has started, by the IDs of their volumes. They outlive its servers.
type Processes struct {
	// Dir has a directory for each.
	Dir string
	// Launcher is "", or the socket of the Launcher whose children they are to be.
	Launcher string

	consoles sync.Map
}

func (p *Processes) dir(id uint64) string { return filepath.Join(p.Dir, strconv.FormatUint(id, 10)) }

// Socket returns the path at which a volume's Firecracker is to listen.
func (p *Processes) Socket(id uint64) string { return filepath.Join(p.dir(id), "api") }

// Places returns the paths beneath which a volume's VMM must be able to write.
func (p *Processes) Places(id uint64, volume string) []string { return []string{p.dir(id), volume} }

// Prepare makes a new working directory for a volume's VMM, with links to some files of the volume at a path.
// Any earlier VMM of the volume must have exited.
func (p *Processes) Prepare(id uint64, volume string, files []string) error {
	if err := p.Forget(id); err != nil {
		return err
	}
	// Unlike the volume's directory, this one can have sockets and logs. Nor can a child of the server
	// enter the mount before it has run its program, since the server may have to answer.
	work := filepath.Join(p.dir(id), workDir)
	if err := os.MkdirAll(work, 0o700); err != nil {
		return err
	}
	for _, file := range files {
		if err := os.Symlink(filepath.Join(volume, file), filepath.Join(work, file)); err != nil {
			return err
		}
	}
	return nil
}

const workDir = "work"

// CacheDir returns a directory that outlasts all VMMs.
func (p *Processes) CacheDir() string { return p.Dir + ".cache" }

func (p *Processes) orderFor(id uint64) order {
	return order{Dir: p.dir(id), Cache: p.CacheDir(), ID: id}
}

// Place gives a command the directory and the variables of a volume's VMM, and returns it.
func (p *Processes) Place(id uint64, cmd *exec.Cmd) *exec.Cmd { return p.orderFor(id).place(cmd) }

// A Launch says how to start one VMM.
type Launch struct {
	// ID is the volume's.
	ID uint64
	// Command is the VMM's. With a Wrapper, it follows those as the arguments of Tidemark's own program.
	Wrapper, Command []string
	// Direct does a Wrapper's work with no further process. It cannot be passed to a Launcher.
	Direct Direct
	// Record must store which process it is. The command runs only after that has succeeded.
	Record func(vmm.Process) error
}

// Direct is what a VMM inherits from the process that starts it. Each field is optional.
type Direct struct {
	// Restrict is given the command, and returns the one to run. It is called on a thread that only
	// starts the VMM and then ends, so it may give that thread the restrictions that the VMM is to have.
	Restrict func(command []string) ([]string, error)
	// Input is the path of a file that the VMM gets as the descriptor InputFD.
	Input string
	// Lock stays open for as long as the VMM runs.
	Lock *os.File
}

// InputFD is the VMM's descriptor of Direct.Input.
const InputFD = 3

// gate returns the first arguments of a shell that runs its others once a line has come on descriptor 3. If the server dies
// first, no VMM runs that no record names. The shell opens the input, because that may wait for the server's mount.
func (d Direct) gate() []string {
	if d.Input == "" {
		return []string{"-c", `read -r _ <&3 && exec "$@" 3<&-`, "vmm"}
	}
	return []string{"-c", `read -r _ <&3 && exec "$@" 3<"$0"`, d.Input}
}

// Start starts a VMM after Prepare. Its standard input and output are its Console.
func (p *Processes) Start(l Launch) error {
	o := p.orderFor(l.ID)
	o.Wrapper, o.Command, o.direct = l.Wrapper, l.Command, l.Direct
	start := o.startHere
	if p.Launcher != "" {
		start = func() (child, error) { return o.sendTo(p.Launcher) }
	}
	c, err := start()
	if err != nil {
		return err
	}
	defer c.gate.Close()
	if err := p.openConsole(l.ID, c.reap); err != nil {
		go c.reap()
		return err
	}
	process, err := vmm.Identify(c.pid)
	if err == nil {
		err = l.Record(process)
	}
	if err == nil {
		_, err = io.WriteString(c.gate, "\n")
	}
	return err
}

// An order is what it takes to start a VMM, in this process or in a Launcher.
type order struct {
	Dir, Cache       string
	ID               uint64
	Wrapper, Command []string

	direct Direct
}

func (o order) place(cmd *exec.Cmd) *exec.Cmd {
	cmd.Dir = filepath.Join(o.Dir, workDir)
	// The agent's own variables may have secrets.
	cmd.Env = []string{"PATH=" + os.Getenv("PATH"), "XDG_CACHE_HOME=" + o.Cache, fmt.Sprint("TIDEMARK_VOLUME_ID=", o.ID)}
	return cmd
}

// A child is a VMM that waits for a line at its gate.
type child struct {
	pid  int
	gate io.WriteCloser
	reap func()
}

func (o order) startHere() (child, error) {
	waiting, opening, err := os.Pipe()
	if err != nil {
		return child{}, err
	}
	defer waiting.Close()
	c, err := o.start(waiting)
	if err != nil {
		return child{}, errors.Join(err, opening.Close())
	}
	c.gate = opening
	return c, nil
}

// FindProgram returns the absolute path of a machine's program. It is called only as a VM
// starts, so that a missing one keeps no server from serving the others.
func FindProgram(name string) (string, error) {
	program, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf("the machine's command: %w", err)
	}
	return filepath.Abs(program)
}

func (o order) start(waiting *os.File) (child, error) {
	program, err := FindProgram(o.Command[0])
	if err != nil {
		return child{}, err
	}
	command := slices.Concat([]string{program}, o.Command[1:])
	if o.Wrapper != nil {
		tidemark, err := os.Executable()
		if err != nil {
			return child{}, err
		}
		command = slices.Concat([]string{tidemark}, o.Wrapper, command)
	}
	input, output, err := makePipes(o.Dir)
	if err != nil {
		return child{}, err
	}
	defer input.Close()
	defer output.Close()

	cmd := o.place(exec.Command("/bin/sh", o.direct.gate()...))
	cmd.Stdin, cmd.Stdout, cmd.Stderr = input, output, output
	cmd.ExtraFiles = []*os.File{waiting, o.direct.Lock}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	err = onDoomedThread(func() (err error) {
		if o.direct.Restrict != nil {
			if command, err = o.direct.Restrict(command); err != nil {
				return err
			}
		}
		cmd.Args = append(cmd.Args, command...)
		dropPriority()
		return cmd.Start()
	})
	if err != nil {
		return child{}, err
	}
	// This fails only where the agent has no protection from the OOM killer to pass on.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", cmd.Process.Pid), []byte("0"), 0)
	return child{pid: cmd.Process.Pid, reap: func() { _ = cmd.Wait() }}, nil // what the VMM has printed says more
}

// onDoomedThread calls work on a thread that ends afterwards, and so takes its nice value and its restrictions along.
func onDoomedThread(work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			done <- work()
			return
		}
		// The main thread never ends. While it is locked, the next goroutine gets another.
		done <- onDoomedThread(work)
		runtime.UnlockOSThread()
	}()
	return <-done
}

// dropPriority takes the agent's priority from this thread.
func dropPriority() {
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil && priority > normalPriority {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 0) // any thread may lower its own
	}
}

// normalPriority is what the system call getpriority returns for a nice value of 0.
const normalPriority = 20

// Adopt goes on reading the console of a VMM that an earlier server has started.
func (p *Processes) Adopt(id uint64) error { return p.openConsole(id, func() {}) }

// Console returns that of a volume's VMM, or nil. It stays after the VMM has exited.
func (p *Processes) Console(id uint64) *Console {
	stored, _ := p.consoles.Load(id)
	console, _ := stored.(*Console)
	return console
}

// Forget removes what is left of a VMM that has been killed.
func (p *Processes) Forget(id uint64) error {
	p.consoles.Delete(id)
	return os.RemoveAll(p.dir(id))
}

// Kill kills a VMM. If it is ours, from Start, that also kills its group of processes.
func Kill(process vmm.Process, isOurs bool) error {
	if !process.HasThreads() {
		return nil
	}
	target := process.PID
	if isOurs {
		target = -target
	}
	if err := unix.Kill(target, unix.SIGKILL); err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("killing process %d: %w", process.PID, err)
	}
	return nil
}

// AwaitExit waits until a process has exited.
func AwaitExit(ctx context.Context, process vmm.Process) error {
	for delay := time.Millisecond; process.HasThreads(); delay = min(2*delay, 50*time.Millisecond) {
		if !clock.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
	return nil
}
