package local

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/clusterfile"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// stopGrace is how long Stop waits before it kills. It is longer than a node tries to stop cleanly.
const stopGrace = 25 * time.Second

// freezeGrace is the longest that Freeze waits, since somebody may have thawed the process meanwhile.
const freezeGrace = 2 * time.Second

// A Process is a node, a store or a database server, through all its restarts. Its methods are
// safe for concurrent use, and those that signal do nothing while it is down.
type Process struct {
	Name    string // such as "node1" or "store1"
	URL     string // where others reach it
	Listen  string // the address it binds
	Dir     string // its data and nothing else, so it can be wiped or swapped
	Config  string // its configuration file, which is read at each start
	Log     string // the output of all its runs
	Command []string

	environment []string                    // nil to inherit it
	probe       func(context.Context) error // asks whether it serves
	forks       bool                        // it is PostgreSQL, which is many processes
	started     func() error                // tells the cluster of a new PID

	mu      sync.Mutex
	last    *run
	crashes []error
}

// A run is one execution of a process, from its start to its end.
type run struct {
	*os.Process
	done    chan struct{}
	forks   bool
	ordered bool // we told it to end; guarded by Process.mu
}

func (r *run) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.done:
		return false
	default:
		return true
	}
}

// Start starts the process, unless it is running. It does not wait for Ready.
func (p *Process) Start() error {
	if err := p.spawn(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	return p.started()
}

func (p *Process) spawn() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last.alive() {
		return nil
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()

	cmd := exec.Command(p.Command[0], p.Command[1:]...)
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.Env = p.environment
	if cmd.Env == nil {
		// Such variables are meant for another node, and would override the files of these.
		cmd.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, config.EnvironmentPrefix) })
	}
	// In a group of its own, the child does not see Ctrl-C before we stop it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	r := &run{done: make(chan struct{}), forks: p.forks}
	spawned := make(chan error)
	go func() {
		// Pdeathsig fires when the thread that forked ends, so keep the thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		spawned <- err
		if err == nil {
			_ = cmd.Wait() // ProcessState says the same
			p.ended(r, cmd.ProcessState)
		}
	}()
	if err := <-spawned; err != nil {
		return err
	}
	r.Process = cmd.Process
	p.last = r
	return nil
}

func (p *Process) ended(r *run, state *os.ProcessState) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !r.ordered {
		p.crashes = append(p.crashes, fmt.Errorf("%s ended (%v); the end of %s:\n%s", p.Name, state, p.Log, p.LogTail()))
	}
	close(r.done)
}

func (p *Process) current() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last
}

// Running reports whether the process exists. A frozen one does.
func (p *Process) Running() bool { return p.current().alive() }

// PID returns the process ID of the latest run.
func (p *Process) PID() int {
	if r := p.current(); r != nil {
		return r.Pid
	}
	return 0
}

// Done returns a channel that is closed once the latest run has ended.
func (p *Process) Done() <-chan struct{} { return p.current().done }

// Crashes describes each run that ended other than by Kill or Stop.
func (p *Process) Crashes() []error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return append([]error(nil), p.crashes...)
}

// Kill ends the process as a crash would, and returns when it is gone.
func (p *Process) Kill() { p.end(syscall.SIGKILL) }

// Stop asks the process to end, kills it if it does not, and returns when it is gone.
func (p *Process) Stop() { p.end(syscall.SIGTERM) }

// Terminate asks the process to end, and does not wait. A frozen process stays frozen.
func (p *Process) Terminate() { p.order().signal(syscall.SIGTERM) }

// order notes that the present run is told to end, and returns it. It is nil if there has been none.
func (p *Process) order() *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last != nil {
		p.last.ordered = true
	}
	return p.last
}

// Freeze suspends the process. Its sockets stay open and nothing answers. On a busy
// machine its threads run on for a while after the signal, so Freeze waits for them.
func (p *Process) Freeze() {
	r := p.current()
	r.signal(syscall.SIGSTOP)
	for began := time.Now(); r.alive() && r.hasRunningThread() && time.Since(began) < freezeGrace; {
		time.Sleep(time.Millisecond)
	}
}

func (r *run) hasRunningThread() bool {
	threads, _ := procfs.AllThreads(r.Pid) // a process that has ended has none
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		// A thread that waits for a disk stops before it runs any more of the program.
		return err == nil && (stat.State == "R" || stat.State == "S")
	})
}

// Thaw lets a frozen process go on.
func (p *Process) Thaw() { p.current().signal(syscall.SIGCONT) }

func (r *run) signal(s syscall.Signal) {
	switch {
	case r == nil:
	case !r.forks:
		_ = r.Signal(s) // fails only if the process has ended
	case s == syscall.SIGTERM:
		_ = r.Signal(syscall.SIGINT) // after SIGTERM, PostgreSQL would wait for its clients
	default:
		r.signalFamily(s)
	}
}

func (p *Process) end(s syscall.Signal) {
	r := p.order()
	if r == nil {
		return
	}
	r.signal(s)
	r.signal(syscall.SIGCONT)
	select {
	case <-r.done:
	case <-time.After(stopGrace):
		r.signal(syscall.SIGKILL)
		<-r.done
	}
}

// Ready waits until the process says that it serves. It asks the process itself, bypassing any
// proxy, and fails at once if the process ends.
func (p *Process) Ready(ctx context.Context) error {
	r := p.current()
	for {
		err := p.probe(ctx)
		if err == nil && r.alive() {
			return nil
		}
		select {
		case <-r.done:
			return fmt.Errorf("%s ended before it was ready; the end of %s:\n%s", p.Name, p.Log, p.LogTail())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%v); see %s: %w", p.Name, err, p.Log, context.Cause(ctx))
		case <-time.After(25 * time.Millisecond):
		}
	}
}

const probeTimeout = 2 * time.Second

func probe(ctx context.Context, as *certs.Credential, url string) error {
	prober := &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: as.ClientTLS()}}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := prober.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(resp.Body, 200))
		return fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(why))
	}
	return nil
}

// LogTail returns the last few kilobytes of the log.
func (p *Process) LogTail() string {
	f, err := os.Open(p.Log)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	_, _ = f.Seek(-4096, io.SeekEnd) // a shorter file is read from its start
	tail, _ := io.ReadAll(f)
	return string(bytes.TrimSpace(tail))
}

func (p *Process) entry() clusterfile.Process {
	return clusterfile.Process{PID: p.PID(), Dir: p.Dir, Command: p.Command}
}
