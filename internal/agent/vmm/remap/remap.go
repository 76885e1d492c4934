// Package remap has a VMM map parts of its memory file from another file that has the same bytes there.
// docs/internals/sharing-memory.md says why.
//
// It follows the thread that is about to map the memory. When that call returns, no other thread knows the address yet,
// and nothing has been written there. The thread is then made to map each part, before it gets its result.
//
// A thread cannot go on by itself while it has our registers. So the work is done by a process of its own, which outlives
// the agent's server. That is this program, started again, and it ends within a moment.
package remap

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// A Run is a range of whole pages of the memory file.
type Run struct{ Offset, Length int64 }

// A Job says what one thread is to map.
type Job struct {
	// Thread must be waiting for the caller of Start, in a request that comes just before it maps the memory.
	Thread int
	// Memory and Base are inodes on Device. Size is that of both files.
	Device, Memory, Base uint64
	Size                 int64
	// BaseName is the name of the base in the directory from which the thread has opened the memory.
	BaseName string
	Runs     []Run
}

const (
	// variable is set in the environment of the process that does a Job.
	variable = "TIDEMARK_REMAP"
	// patience is how long that process may take to attach, and how long the thread may then take to map its memory.
	patience = 5 * time.Second
)

// This runs before most other packages have been initialised, which halves the time for which the VMM waits.
func init() {
	if os.Getenv(variable) == "" {
		return
	}
	runtime.LockOSThread()
	var job Job
	err := gob.NewDecoder(os.Stdin).Decode(&job)
	if err == nil {
		err = job.do(func() { fmt.Println() })
	}
	if err != nil {
		fmt.Print(err)
		os.Exit(1)
	}
	os.Exit(0)
}

// Start returns once the thread is being followed, or cannot be. The caller must then answer the thread's request, and call
// wait. That says why the thread has not mapped all runs, if it has not. Its memory has the right bytes either way.
func Start(job Job) (wait func() error, err error) {
	if !IsSupported {
		return nil, errors.ErrUnsupported
	}
	cmd := exec.Command("/proc/self/exe")
	cmd.Args, cmd.Env, cmd.Dir = []string{"tidemark-remap"}, []string{variable + "=1", "GOMAXPROCS=1"}, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, inputErr := cmd.StdinPipe()
	output, outputErr := cmd.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	// The thread is still waiting for our caller, so it takes no harm if the process is killed now.
	late := time.AfterFunc(patience, func() { _ = cmd.Process.Kill() })
	_ = gob.NewEncoder(input).Encode(job) // the process says what it has missed
	first := make([]byte, 1)
	said, _ := output.Read(first)
	wait = func() error {
		rest, _ := io.ReadAll(output)
		if err := cmd.Wait(); err != nil {
			return fmt.Errorf("%s (%w)", strings.TrimSpace(string(first[:said])+string(rest)), err)
		}
		return nil
	}
	if isInTime := late.Stop(); !isInTime || first[0] != '\n' {
		return nil, errors.Join(errors.New("cannot follow the VMM"), wait())
	}
	return wait, nil
}
