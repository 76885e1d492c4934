package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/receipt"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/layer"
)

// maxForks bounds the children of one call.
const maxForks = 256

func (a *agent) ForkVolume(ctx context.Context, req *api.ForkVolumeRequest) (*api.ForkVolumeResponse, error) {
	if err := checkFork(req); err != nil {
		return nil, err
	}
	names := make([]string, len(req.Children))
	for i, child := range req.Children {
		names[i] = child.Name
	}
	for _, name := range slices.Sorted(slices.Values(names)) { // In this order, two calls cannot wait for each other.
		unlock, err := a.lockName(ctx, name)
		if err != nil {
			return nil, err
		}
		defer unlock()
	}
	existing, lacking, err := a.sortChildren(req)
	if err != nil {
		return nil, err
	}
	if err := a.manager.GrantForks(ctx, existing); err != nil {
		return nil, err
	}
	reply := &api.ForkVolumeResponse{Capture: &api.CaptureVolumeResponse{Id: req.Checkpoint.Id, Token: cmp.Or(req.Capture, req.Checkpoint.Token)}}
	if len(lacking) > 0 {
		if err := a.fork(ctx, req, lacking, reply); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		reply.Children = append(reply.Children, a.describe(a.manager.Volume(name)))
	}
	return reply, nil
}

func checkFork(req *api.ForkVolumeRequest) error {
	if err := checkCaptureToken(req.Checkpoint.GetToken()); err != nil {
		return err
	}
	if len(req.Children) == 0 || len(req.Children) > maxForks {
		return api.Errorf(api.InvalidArgument, "name from 1 to %d children", maxForks)
	}
	if req.Grant != "" && req.Capture == "" {
		return api.Errorf(api.InvalidArgument, "the call's grant is for an earlier capture's snapshot; give each child its own grant")
	}
	volumes, sandboxes, grants := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, child := range req.Children {
		if err := layer.CheckNewName(child.Name); err != nil {
			return api.Errorf(api.InvalidArgument, "a child's name: %v", err)
		}
		if _, err := ids.ParseSandboxName(child.Sandbox); err != nil && child.Sandbox != "" {
			return api.Errorf(api.InvalidArgument, "the sandbox of %s: %v", child.Name, err)
		}
		if _, err := client.ParseGrant(child.Grant); err != nil && child.Grant != "" {
			return fmt.Errorf("the grant of %s: %w", child.Name, err)
		}
		if volumes[child.Name] || sandboxes[child.Sandbox] || grants[child.Grant] {
			return api.Errorf(api.InvalidArgument, "%s has the name, the sandbox or the grant of another child", child.Name)
		}
		volumes[child.Name], sandboxes[child.Sandbox], grants[child.Grant] = true, child.Sandbox != "", child.Grant != ""
	}
	return nil
}

// sortChildren returns those that an earlier try of the request has made, and the others. It refuses a name that cannot be used, before a VM is paused.
func (a *agent) sortChildren(req *api.ForkVolumeRequest) (existing, lacking []volume.Child, _ error) {
	if err := a.checkLife(); err != nil {
		return nil, nil, err
	}
	for _, child := range req.Children {
		essence := &api.Fork{Name: child.Name, Sandbox: child.Sandbox, Grant: essenceOfGrant(child.Grant)}
		parent := &api.CheckpointVolumeRequest{Name: req.Checkpoint.Name, Token: req.Checkpoint.Token}
		own := &api.ForkVolumeRequest{Checkpoint: parent, Children: []*api.Fork{essence}, Capture: req.Capture}
		if v := a.manager.Volume(child.Name); v != nil {
			if v.Broken() != nil || !proto.Equal(v.Receipts.Opening().Asked(), own) {
				return nil, nil, api.Errorf(api.AlreadyExists, "volume %s is open from another request; close it, or choose another name", child.Name)
			}
			existing = append(existing, volume.Child{Name: child.Name, Grant: child.Grant})
			continue
		}
		opening, err := receipt.OfCall(parent.Token, own)
		if err != nil {
			return nil, nil, err
		}
		if err := a.manager.CheckTokenUnspent(child.Name, opening); err != nil {
			return nil, nil, err
		}
		lacking = append(lacking, volume.Child{Name: child.Name, SaveAs: child.Sandbox, Receipt: opening, Grant: child.Grant})
	}
	if len(lacking) > 0 && a.isCordoned() {
		return nil, nil, errCordoned()
	}
	return existing, lacking, nil
}

// fork makes some children and shows them, and completes the reply's capture.
func (a *agent) fork(ctx context.Context, req *api.ForkVolumeRequest, children []volume.Child, reply *api.ForkVolumeResponse) error {
	parent, err := a.findVolume(req.Checkpoint.Name, req.Checkpoint.Id)
	if err != nil {
		return err
	}
	reply.Capture.Id = parent.ID()
	if req.Capture == "" {
		checkpoint := proto.CloneOf(req.Checkpoint)
		checkpoint.IdIsLookedUp = checkpoint.IdIsLookedUp || checkpoint.Id == 0
		checkpoint.Id = parent.ID()
		reply.Capture, err = a.CaptureVolume(ctx, &api.CaptureVolumeRequest{Checkpoint: checkpoint})
		if err != nil {
			return err
		}
	}
	made, err := a.manager.Fork(ctx, parent, volume.ForkPoint{Token: captureToken(reply.Capture.Token), Grant: req.Grant}, children)
	if errors.Is(err, layer.ErrIndexTooLarge) {
		return adviseAboutIndexes(err)
	}
	for _, v := range made {
		_ = v.Receipts.SpendToken() // its close tries again
		a.fs.Add(v)
		a.prefetcher.Start(v)
	}
	return err
}
