// Package testbed runs a cluster behind a slow store, hosts with an agent each,
// and the guest on those hosts. Everything is a process of the real program.
package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/slowstore"
)

// Main runs this program again in a mount namespace of its own, so that no mount
// outlives it. There it calls run, with a context that ends at Ctrl-C, and exits.
func Main(run func(context.Context) error) {
	const marker = "TIDEMARK_TESTBED"
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if os.Getenv(marker) != "" {
		err = run(ctx)
	} else {
		cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
		cmd.Env = append(os.Environ(), marker+"=1")
		cmd.Stdout = os.Stdout
		cmd.Stderr = os.Stderr
		cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM}
		err = cmd.Run()
		if errors.Is(err, os.ErrPermission) {
			err = fmt.Errorf("mounting volumes needs root: %w", err)
		}
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "Failed:", err)
		os.Exit(1)
	}
}

// Options describe a Testbed.
type Options struct {
	Binary string // the tidemark program
	// Other, if set, is another version of that program, which runs all but the store.
	Other string
	Image string // the directory that lab/guest/image/build.sh filled
	// Cores, such as "0-3", confines all that runs on hosts. By default nothing is confined.
	Cores      string
	AgentFlags []string
	// KernelFlags is as in guest.Options.
	KernelFlags string
}

// A Testbed is a cluster and a temporary directory.
type Testbed struct {
	Options
	Dir     string
	Cluster *local.Cluster
	Store   *slowstore.Proxy

	names atomic.Int64
}

// Start starts the cluster.
func Start(ctx context.Context, o Options) (_ *Testbed, err error) {
	t := &Testbed{Options: o, Store: slowstore.New()}
	for _, path := range []*string{&t.Binary, &t.Other, &t.Image} {
		if *path == "" {
			continue
		}
		*path, err = filepath.Abs(*path)
		if err != nil {
			return nil, err
		}
	}
	t.Dir, err = os.MkdirTemp("", "tidemark-vm-")
	if err != nil {
		return nil, err
	}
	cluster := local.Options{Binary: t.Binary, Dir: filepath.Join(t.Dir, "cluster"), Front: t.Store.Front}
	if t.Other != "" {
		t.Binary = t.Other
		cluster = WithNodesOf(t.Other, cluster)
	}
	t.Cluster, err = local.Start(ctx, cluster)
	if err != nil {
		t.Store.Close()
		return nil, errors.Join(err, os.RemoveAll(t.Dir))
	}
	return t, nil
}

// Close stops the cluster and removes the directory. Close the hosts first.
func (t *Testbed) Close() error {
	err := t.Cluster.Close()
	t.Store.Close()
	return errors.Join(err, os.RemoveAll(t.Dir))
}

// NewClient returns a client of the cluster, which the caller closes.
func (t *Testbed) NewClient() (*client.Client, error) {
	return client.New(client.Config{Nodes: t.Cluster.File().URLs()})
}

// NewDir makes a directory whose name begins with the prefix.
func (t *Testbed) NewDir(prefix string) (string, error) {
	dir := filepath.Join(t.Dir, fmt.Sprint(prefix, t.names.Add(1)))
	return dir, os.Mkdir(dir, 0o700)
}

// confine returns a command line that runs on the hosts' cores.
func (t *Testbed) confine(line ...string) []string {
	if t.Cores == "" {
		return line
	}
	return slices.Concat([]string{"taskset", "--cpu-list", t.Cores}, line)
}

// Command returns a command that runs on the hosts' cores, and does not outlive this program.
func (t *Testbed) Command(ctx context.Context, line ...string) *exec.Cmd {
	line = t.confine(line...)
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Env = append(os.Environ(), "TIDEMARK_CLUSTER="+t.Cluster.Path())
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// Output runs a command to its end, and returns what it printed.
func Output(cmd *exec.Cmd) (string, error) {
	var complaints strings.Builder
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, &complaints)
	}
	return strings.TrimSpace(string(output)), nil
}

// Tidemark runs a command as a host would that has no agent, and has never run one before.
func (t *Testbed) Tidemark(ctx context.Context, args ...string) (string, error) {
	state, err := t.NewDir("cli")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(state)
	cmd := t.Command(ctx, append([]string{t.Binary}, args...)...)
	cmd.Env = append(cmd.Env, "TIDEMARK_STATE="+state)
	return Output(cmd)
}

// PushImage publishes the guest's disk beside a memory of zeros. A VM boots from that snapshot.
func (t *Testbed) PushImage(ctx context.Context) (string, error) {
	return t.PushImageOfSize(ctx, 1<<30)
}

// PushImageOfSize is PushImage with a memory of another size.
func (t *Testbed) PushImageOfSize(ctx context.Context, memorySize int64) (string, error) {
	memory, err := os.CreateTemp(t.Dir, "memory")
	if err != nil {
		return "", err
	}
	err = errors.Join(memory.Truncate(memorySize), memory.Close())
	if err != nil {
		return "", err
	}
	return t.Tidemark(ctx, "push", "memory="+memory.Name(), "disk="+filepath.Join(t.Image, "disk"))
}

// Restore makes a whole copy of a snapshot's files in a new directory.
func (t *Testbed) Restore(ctx context.Context, snapshot string) (dir string, err error) {
	dir, err = t.NewDir("files")
	if err != nil {
		return "", err
	}
	_, err = t.Tidemark(ctx, "restore", snapshot, dir)
	return dir, err
}

// ResumeFiles resumes a VM from plain files, with no agent. Change may alter its options first.
func (t *Testbed) ResumeFiles(ctx context.Context, dir string, change func(*guest.Options)) (*guest.VM, error) {
	o, err := guest.OnFiles(t.Image, dir)
	if err != nil {
		return nil, err
	}
	defer o.State.Close()
	if change != nil {
		change(&o)
	}
	o.Command = t.confine(o.Command...)
	return guest.Start(ctx, o)
}

// AwaitQuiet waits until no host has asked anything of the store for a second.
func (t *Testbed) AwaitQuiet(ctx context.Context) {
	for before := int64(-1); ctx.Err() == nil; time.Sleep(time.Second) {
		now := t.Store.Counts().Requests
		if now == before {
			return
		}
		before = now
	}
}
