package local

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/local/localpg"
)

// prepareDatabases describes the PostgreSQL servers, if the plan has any.
func (c *Cluster) prepareDatabases() error {
	for i, port := range c.plan.DatabasePorts {
		p := c.newProcess(fmt.Sprint("postgres", i+1), "postgres", port)
		settings := config.LocalPostgres{Name: p.Name, Listen: p.Listen, Dir: p.Dir, Password: c.plan.Password}
		if i > 0 {
			settings.Primary = c.databases[0].Listen
		}
		p.URL = "postgres://" + p.Listen
		p.forks = true
		p.probe = func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			return localpg.Probe(ctx, settings)
		}
		if err := settings.Save(p.Config); err != nil {
			return err
		}
		c.databases = append(c.databases, p)
	}
	return nil
}

// Databases returns the PostgreSQL servers, the primary first. A Raft cluster has none.
func (c *Cluster) Databases() []*Process { return slices.Clone(c.databases) }

// DatabaseURL returns the connection string of one of Databases. It has the password in it.
func (c *Cluster) DatabaseURL(server *Process) string {
	return localpg.URL(server.Listen, c.plan.Password)
}

// signalFamily signals a server and its children, as if to a whole machine.
// PostgreSQL puts each child in a session of its own, so no group has them all.
func (r *run) signalFamily(s syscall.Signal) {
	err := r.Signal(syscall.SIGSTOP) // so that it starts no more children
	if err != nil {
		return
	}
	children := r.children()
	for _, child := range children {
		_ = syscall.Kill(child.PID, s) // its stopped parent cannot reap it, so the ID is still the child's
	}
	if s == syscall.SIGKILL {
		// A new server refuses to start while a child of the previous one still uses its shared
		// memory.
		for _, child := range children {
			for stat, err := child.Stat(); err == nil && stat.State != "Z"; stat, err = child.Stat() {
				time.Sleep(time.Millisecond)
			}
		}
	}
	_ = r.Signal(s)
}

func (r *run) children() []procfs.Proc {
	all, _ := procfs.AllProcs()
	return slices.DeleteFunc(all, func(p procfs.Proc) bool {
		stat, err := p.Stat()
		return err != nil || stat.PPID != r.Pid
	})
}
