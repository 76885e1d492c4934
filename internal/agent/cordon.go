package agent

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/base/dirs"
)

// cordonPath returns the path of a file that exists while the host is cordoned.
func (a *agent) cordonPath() string { return filepath.Join(a.State, "cordoned") }

func (a *agent) isCordoned() bool {
	_, err := os.Stat(a.cordonPath())
	return err == nil
}

func (a *agent) SetCordon(ctx context.Context, req *api.SetCordonRequest) (*api.SetCordonResponse, error) {
	if err := a.recordCordon(ctx, req.Cordoned); err != nil || !req.Cordoned {
		return &api.SetCordonResponse{}, err
	}
	// An open looks for the cordon while it has its name's lock.
	return &api.SetCordonResponse{}, a.locks.awaitHeld(ctx, nameLockPrefix)
}

func (a *agent) recordCordon(ctx context.Context, cordoned bool) error {
	unlock, err := a.locks.lock(ctx, "cordon")
	if err != nil {
		return err
	}
	defer unlock()
	if cordoned {
		return dirs.WriteFile(a.cordonPath(), nil)
	}
	return errors.Join(os.RemoveAll(a.cordonPath()), dirs.Sync(a.State))
}
