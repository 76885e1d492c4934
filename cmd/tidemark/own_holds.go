package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/certs"
)

// A run's holds are its own until it releases them, or hands them over to the
// user. Each run has a journal of them, and keeps it locked. So a journal that
// can be locked is that of a run which died, and its holds can be released.

// tidyingTime bounds how long a run works for the dead ones.
const tidyingTime = 5 * time.Second

// holdsWhileRunning gives cmd the flag that r.ownHost needs.
func (r *remote) holdsWhileRunning(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.holder, "holder", "", "take holds as this `ID` (default $TIDEMARK_HOLDER, or one for this machine's command line)")
}

// ownHost returns a registered Host whose holds a later run releases if this
// one is killed. Call it once. Releasing with a context that has ended is fine.
func (r *remote) ownHost(ctx context.Context) (*client.Host, error) {
	machine, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	// A command with no time limit must still say when it cannot reach the cluster.
	reach, cancel := context.WithTimeout(ctx, max(r.timeout, briefly))
	defer cancel()
	host := r.Host(cmp.Or(r.holder, os.Getenv("TIDEMARK_HOLDER")))
	if host.ID() == "" {
		// Without a boot ID all boots share a holder, which the journals can bear.
		boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
		name := machine
		if r.credential != nil && r.credential.Role == certs.Host {
			name = r.credential.Name
		}
		if host, err = r.Register(reach, name+"/cli", cmp.Or(strings.TrimSpace(string(boot)), "unknown")); err != nil {
			return nil, err
		}
	}
	dir, err := r.journalDir(reach, machine)
	if err != nil {
		return nil, err
	}
	if err := r.releaseLeftovers(ctx, dir); err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "tidemark: an earlier run left holds, and the next will try again to release them:", err)
	}
	for {
		// Another run may take a new journal for a dead one's before it is locked.
		r.journal, err = r.OpenJournal(ctx, filepath.Join(dir, rand.Text()+".journal"))
		if !errors.Is(err, client.ErrJournalInUse) {
			return host.Journalled(r.journal, ""), err
		}
	}
}

// journalDir is one for each machine, because a home directory may be shared
// by machines that do not see each other's locks.
func (r *remote) journalDir(ctx context.Context, machine string) (string, error) {
	topology, err := r.Raw().GetTopology(ctx, &api.GetTopologyRequest{})
	if err != nil {
		return "", err
	}
	state := os.Getenv("TIDEMARK_STATE")
	if state == "" {
		home, err := os.UserHomeDir()
		if err != nil {
			home = filepath.Join(os.TempDir(), fmt.Sprint("tidemark-", os.Getuid()))
		}
		state = filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state")), "tidemark")
	}
	dir := filepath.Join(state, machine, filepath.Base(topology.Repository))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", fmt.Errorf("%w; set TIDEMARK_STATE to a directory for the journal of holds", err)
	}
	return dir, nil
}

func (r *remote) releaseLeftovers(ctx context.Context, dir string) error {
	ctx, cancel := context.WithTimeout(ctx, tidyingTime)
	defer cancel()
	files, failed := os.ReadDir(dir)
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".journal" {
			continue
		}
		journal, err := r.OpenJournal(ctx, filepath.Join(dir, file.Name()))
		if err == nil {
			_, err = journal.Recover(ctx, nil)
			err = errors.Join(err, journal.Close())
		}
		if !errors.Is(err, client.ErrJournalInUse) {
			failed = cmp.Or(failed, err)
		}
	}
	return failed
}
