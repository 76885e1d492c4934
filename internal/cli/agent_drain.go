package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// suspensionsAtOnce bounds how many VMs stand paused while they share the host's link.
const suspensionsAtOnce = 8

func init() {
	cmd := &cobra.Command{
		Use:   "drain",
		Short: "Cordon this host, and suspend all its volumes",
		Long: `Drain does what "volume suspend" does for every volume, and prints each one's name and
snapshot. Its sandboxes can then be opened on other hosts. It outlasts an outage, and
waits for a volume that another process still uses. A volume that cannot be saved stays
open with its VM running, and the command fails once it has saved the others.`,
		Example: "  tidemark agent drain",
		Args:    cobra.NoArgs,
	}
	// This lets the host take volumes again afterwards, which is not a gain that was measured. It is off because a scheduler could
	// fill a host that is about to go. Use it where only the VMs' pod goes, as in its preStop hook. See journal/kubernetes.md.
	noCordon := cmd.Flags().Bool("no-cordon", false, "let the host go on taking new volumes")
	callsAgent(cmd, 10*time.Minute, func(ctx context.Context, a *localAgent, _ []string) error {
		if !*noCordon {
			if _, err := a.SetCordon(ctx, &api.SetCordonRequest{Cordoned: true}); err != nil {
				return err
			}
		}
		return a.suspendAll(ctx, linesTo(cmd.ErrOrStderr()))
	})
	agentCommand.AddCommand(cmd)
}

// suspendAll goes on until a listing has no volume that it has not tried.
func (a *localAgent) suspendAll(ctx context.Context, tell func(string)) (failures error) {
	var mu sync.Mutex
	places := make(chan struct{}, suspensionsAtOnce)
	for tried, found := map[uint64]bool{}, true; found; {
		listed, err := a.ListVolumes(ctx, &api.ListVolumesRequest{})
		if err != nil {
			return errors.Join(failures, err)
		}
		var suspensions errgroup.Group
		found = false
		for _, v := range listed.Volumes {
			if tried[v.Id] {
				continue
			}
			tried[v.Id], found = true, true
			suspensions.Go(func() error {
				resp, err := a.suspendPatiently(ctx, v, places, tell)
				mu.Lock()
				defer mu.Unlock()
				if errors.Is(err, api.NotFound) && !a.stillHas(ctx, v) { // Its owner has closed it meanwhile.
					return nil
				}
				if err != nil {
					failures = errors.Join(failures, fmt.Errorf("volume %s is still open: %w", v.Name, err))
					return nil
				}
				a.row(v.Name, resp.Snapshot)
				return a.object(resp, map[string]any{"volume": v.Name})
			})
		}
		failures = errors.Join(suspensions.Wait(), failures)
	}
	return failures
}

func (a *localAgent) stillHas(ctx context.Context, v *api.Volume) bool {
	listed, err := a.ListVolumes(ctx, &api.ListVolumesRequest{})
	return err != nil || slices.ContainsFunc(listed.Volumes, func(other *api.Volume) bool { return other.Id == v.Id })
}

// suspendPatiently takes a place for each try, so that volumes which must wait keep no others from being saved.
func (a *localAgent) suspendPatiently(ctx context.Context, v *api.Volume, places chan struct{}, tell func(string)) (*api.SuspendVolumeResponse, error) {
	req := &api.SuspendVolumeRequest{Checkpoint: &api.CheckpointVolumeRequest{Name: v.Name, Id: v.Id}}
	var earlier error
	for {
		places <- struct{}{}
		resp, err := a.SuspendVolume(ctx, req)
		<-places
		if err != nil && ctx.Err() != nil {
			return nil, cmp.Or(earlier, err)
		}
		mayPass := errors.Is(err, api.Unavailable) || errors.Is(err, api.VolumeInUse)
		if !mayPass {
			return resp, err
		}
		if earlier == nil {
			tell(fmt.Sprintf("waiting for volume %s: %v", v.Name, err))
		}
		earlier = err
		clock.Sleep(ctx, time.Second)
	}
}
