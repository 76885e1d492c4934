package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/tidemark/tidemark/internal/agent/fusedev"
	"github.com/tidemark/tidemark/internal/base/clock"
)

// keeperInterval is how often a keeper looks for a new mount, or for the end of the one that it keeps.
const keeperInterval = 100 * time.Millisecond

// Keep holds a copy of the descriptor of a state directory's mount until ctx ends, as systemd's
// descriptor store would. VMs then outlive the death of both of the agent's processes.
func Keep(ctx context.Context, state string, log *slog.Logger) error {
	roles, err := openRoles(state)
	if err != nil {
		return err
	}
	defer roles.Close()
	for going := true; going; going = clock.Sleep(ctx, keeperInterval) {
		device, err := copyDevice(func() (pid, fd int) { return runningServer(state), deviceFD })
		if errors.Is(err, errNoDevice) {
			continue
		}
		if err == nil {
			err = keepUntilItEnds(ctx, roles, device, log)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func keepUntilItEnds(ctx context.Context, roles roles, device *os.File, log *slog.Logger) error {
	defer device.Close()
	release, err := roles.keep(device)
	if err != nil {
		return err
	}
	defer release()
	log.Info("keeping the mount")
	for fusedev.Connected(device) && ctx.Err() == nil {
		clock.Sleep(ctx, keeperInterval)
	}
	return nil
}
