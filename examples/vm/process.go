package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// command returns a program that ends with ctx, or with the demo if that is killed.
func command(ctx context.Context, dir, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = dir, new(bytes.Buffer)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// output runs a command to its end, and returns what it printed.
func output(cmd *exec.Cmd) (string, error) {
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, cmd.Stderr)
	}
	return strings.TrimSpace(string(out)), nil
}

// A process is a command that runs in the background.
type process struct {
	cmd    *exec.Cmd
	stdout string // a file
	ended  chan struct{}
}

func (d *demo) start(cmd *exec.Cmd, stdout string) (*process, error) {
	file, err := os.Create(stdout)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	cmd.Stdout = file
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &process{cmd, stdout, make(chan struct{})}
	d.processes = append(d.processes, p)
	go func() {
		_ = cmd.Wait() // ProcessState says the same
		close(p.ended)
	}()
	return p, nil
}

// end sends a signal, and waits until the process is gone.
func (p *process) end(signal os.Signal) *os.ProcessState {
	_ = p.cmd.Process.Signal(signal) // it may be gone already
	<-p.ended
	return p.cmd.ProcessState
}

// lastWords is for a process that has ended.
func (p *process) lastWords() string {
	out, _ := os.ReadFile(p.stdout)
	return fmt.Sprintf("%s (%v) last said:\n%s%s", p.cmd.Args[0], p.cmd.ProcessState, out[max(0, len(out)-1000):], p.cmd.Stderr)
}

// until is the package's until, for something that cannot happen once p has ended.
func (p *process) until(ctx context.Context, what string, done func() (bool, error)) error {
	return until(ctx, what, func() (bool, error) {
		select {
		case <-p.ended:
			return false, fmt.Errorf("%s has ended", p.cmd.Args[0])
		default:
			return done()
		}
	})
}

// until is the demo's only way to wait, so a slow machine only makes it slower.
func until(ctx context.Context, what string, done func() (bool, error)) error {
	for {
		ok, err := done()
		if err == nil && ok {
			return nil
		} else if err == nil {
			err = ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("waiting until %s: %w", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
