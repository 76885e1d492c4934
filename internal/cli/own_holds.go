package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/life"
	"github.com/tidemark/tidemark/internal/base/kvfile"
)

// A run's holds are its own until it releases them, or hands them over to the user. Each run has a
// journal of them, and keeps it locked. So if a journal can be locked and is not a copy, its run
// has died. Its holds can then be released, except those that have an owner. An owner is a VM,
// which may still be running.

// cleanupTimeout limits how long a run spends on releasing the holds of dead runs.
const cleanupTimeout = 5 * time.Second

// addOwnHolderFlag gives cmd the flags that r.ownHost needs.
func (r *remote) addOwnHolderFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.holder, "holder", "", "take holds as this `ID` (default $TIDEMARK_HOLDER, or one for this machine's command line)")
	r.addGrantFlags(cmd)
}

// ownHost returns a registered Host whose holds a later run releases if this
// one is killed. Call it once. Releasing with a context that has ended is fine.
func (r *remote) ownHost(ctx context.Context) (*client.Host, error) {
	return r.ownHostFor(ctx, "")
}

// ownHostFor is ownHost for the holds of an owner, which no later run releases.
func (r *remote) ownHostFor(ctx context.Context, owner string) (*client.Host, error) {
	// A command with no time limit must still say when it cannot reach the cluster.
	reach, cancel := context.WithTimeout(ctx, max(r.timeout, shortTimeout))
	defer cancel()
	dir, err := r.journalDir(reach)
	if err != nil {
		return nil, err
	}
	host, err := r.ownHolder(reach, dir)
	if err != nil {
		return nil, err
	}
	if err := r.releaseLeftovers(ctx, dir); err != nil && ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, "tidemark: an earlier run left holds, and the next will try again to release them:", escapeLines(err.Error()))
	}
	if err := r.refuseUsedGrant(dir); err != nil {
		return nil, err
	}
	err = r.startJournal(ctx, dir)
	return host.Citing(r.cited...).WithGrant(r.grant).Journalled(r.journal, owner), err
}

// ownHolder returns the holder that the user has named, or else that of this machine's command line.
func (r *remote) ownHolder(ctx context.Context, dir string) (*client.Host, error) {
	if id := cmp.Or(r.holder, os.Getenv("TIDEMARK_HOLDER")); id != "" {
		return r.Host(id), nil
	}
	return r.registerCLI(ctx, dir)
}

// interrupted explains a refusal that is about something of the run's own. It hides the reason, whose exit
// code would say that what the user has named does not exist, or that asking again will not help.
func interrupted(refusal error) error {
	return fmt.Errorf("%v; if a salvage or an outage has interrupted the command, run it again", refusal)
}

// startJournal makes this run's journal.
func (r *remote) startJournal(ctx context.Context, dir string) (err error) {
	for {
		// Retry if the new journal is in use. Another run may mistake it for a dead run's journal
		// and lock it before we do.
		r.journal, err = r.OpenJournal(ctx, filepath.Join(dir, newJournalName(dir)))
		if err == nil && r.takesTickets {
			r.journal.WithoutEarlyGrants()
		} else if err == nil {
			r.journal.WithoutTickets()
		}
		if !errors.Is(err, client.ErrJournalInUse) {
			return err
		}
	}
}

// journalDir returns the directory of this machine's journals. Each machine has its own, because a
// home directory may be shared by machines that do not see each other's locks.
func (r *remote) journalDir(ctx context.Context) (string, error) {
	machine, err := os.Hostname()
	if err != nil {
		return "", err
	}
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

// newJournalName returns a name that says on which hardware, in which boot and in which directory a journal was begun.
func newJournalName(dir string) string {
	name := rand.Text() + ".journal"
	machine := life.MachineFingerprint()
	boot := kvfile.BootID()
	directory, err := directoryTag(dir)
	if machine == "" || boot == "" || err != nil {
		return name
	}
	return machine + "." + boot + "." + directory + "-" + name
}

// isFromEarlierBoot reports whether a journal was begun on this very hardware, in a boot that has
// ended. Its run has then died. A clone may have the same identifiers, so a copy of the file does not count.
func isFromEarlierBoot(path string) bool {
	fields := strings.Split(filepath.Base(path), ".")
	boot := kvfile.BootID()
	if len(fields) != 4 || fields[0] != life.MachineFingerprint() {
		return false
	}
	if begunIn, _, says := strings.Cut(fields[2], "-"); says { // The journals of earlier versions do not say.
		if here, _ := directoryTag(filepath.Dir(path)); here != begunIn {
			return false
		}
	}
	return boot != "" && fields[1] != boot
}

// journalsIn lists the journals whose owner matches. A journal in which no hold has an owner is
// matched as the empty owner.
func journalsIn(dir string, matches func(owner string) bool) ([]string, error) {
	files, failed := os.ReadDir(dir)
	var paths []string
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".journal" {
			continue
		}
		path := filepath.Join(dir, file.Name())
		owners, err := client.JournalOwners(path)
		if errors.Is(err, fs.ErrNotExist) { // its run has just ended
			continue
		}
		failed = cmp.Or(failed, err)
		// A run has one owner at most.
		if err == nil && matches(cmp.Or(owners...)) {
			paths = append(paths, path)
		}
	}
	return paths, failed
}

// recoverJournal returns the holds in a dead run's journal whose owners are still running, and
// releases the others. It returns nothing if the run is alive.
func (r *remote) recoverJournal(ctx context.Context, path string, running func(owner string) bool) ([]client.Kept, error) {
	journal, err := r.OpenJournal(ctx, path)
	if errors.Is(err, client.ErrJournalInUse) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if isFromEarlierBoot(path) {
		journal.TakeOver()
	}
	kept, err := journal.Recover(ctx, running)
	kept = slices.DeleteFunc(kept, func(k client.Kept) bool { return k.Lost })
	return kept, errors.Join(err, journal.ReturnTickets(ctx), journal.Close())
}

func isVM(owner string) bool { return owner != "" }

// releaseLeftovers releases the holds of dead runs. It does not even lock the journal of a VM,
// because a restarted attach may want it at this moment.
func (r *remote) releaseLeftovers(ctx context.Context, dir string) error {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	r.returnTicketsOfEarlierBoots(ctx, dir)
	paths, failed := journalsIn(dir, func(owner string) bool { return !isVM(owner) })
	for _, path := range paths {
		_, err := r.recoverJournal(ctx, path, isVM)
		failed = cmp.Or(failed, err)
	}
	return failed
}
