package agent

import (
	"cmp"
	"context"
	"encoding/json"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/firecracker"
)

func (a *agent) AttachFirecracker(ctx context.Context, req *api.AttachFirecrackerRequest) (*api.AttachFirecrackerResponse, error) {
	var load map[string]any
	if err := json.Unmarshal([]byte(cmp.Or(req.LoadOptions, "{}")), &load); err != nil {
		return nil, api.Errorf(api.InvalidArgument, "the load options must be a JSON object: %v", err)
	}
	v, unlock, err := a.lockVM(ctx, req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if v.Mapped() == nil {
		return nil, api.Errorf(api.InvalidArgument, "volume %s has no memory file", req.Name)
	}
	if err := a.checkReachable(req.Firecracker); err != nil {
		return nil, err
	}
	if a.qemus.isRunning(v) {
		return nil, api.Errorf(api.AlreadyExists, "QEMU is running on volume %s; for another VM, open another volume", req.Name)
	}
	return a.firecrackers().Attach(ctx, v, firecracker.AttachOptions{
		Socket: req.Firecracker.Socket, Directory: cmp.Or(req.Firecracker.Directory, a.path(v)), Paused: req.Paused, Load: load,
		CheckFit: func(version string) error { return checkResumable(ctx, v, "firecracker/"+version, req.Force) },
	})
}
