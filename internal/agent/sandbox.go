package agent

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/ids"
)

// openPatience is how long the opening of a sandbox goes on after its caller has hung up. If it were undone
// at once, the caller's repeat could find its grant used up, or the place still taken by its own first try.
const openPatience = 30 * time.Second

// opensSandbox reports whether a request, or its grant, names a sandbox.
func opensSandbox(req *api.OpenVolumeRequest) bool {
	grant, _ := client.ParseGrant(req.Grant) // an invalid grant is reported when it is used
	return req.Sandbox != "" || grant.Sandbox != "" || grant.NewSandbox != ""
}

func checkSandboxFields(req *api.OpenVolumeRequest) error {
	switch {
	case !opensSandbox(req) && req.Source != "":
		return api.Errorf(api.InvalidArgument, "give the name of the sandbox to create from the source")
	case req.Source == "" && req.TtlMs != 0:
		return api.Errorf(api.InvalidArgument, "a lifetime is only for a new sandbox, so give its source")
	case req.Source != "" && req.TakeOver != 0:
		return api.Errorf(api.InvalidArgument, "a new sandbox has no writer to take over from")
	case !opensSandbox(req) && req.TakeOver != 0:
		return api.Errorf(api.InvalidArgument, "give the sandbox to take over")
	case !opensSandbox(req) && req.Durable:
		return api.Errorf(api.InvalidArgument, "durable: it is only for a sandbox; the agent gets a lost hold back by itself")
	case !opensSandbox(req):
		return nil
	case req.Snapshot != "" || req.ForkOf != "":
		return api.Errorf(api.InvalidArgument, "a sandbox is always opened at its head, so give no snapshot and no volume to fork")
	case req.Token == "":
		return api.Errorf(api.InvalidArgument, "give a token, so that a repeat of this call can be told from a second writer")
	}
	return nil
}

func (a *agent) openSandbox(ctx context.Context, req *api.OpenVolumeRequest, o volume.OpenOptions) (*volume.Volume, error) {
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(openPatience, cancel) })
	defer stop()
	if grant, _ := client.ParseGrant(req.Grant); req.Source != "" || grant.NewSandbox != "" {
		ttl := time.Duration(min(req.TtlMs, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
		return a.manager.OpenNewSandbox(lasting, req.Name, req.Sandbox, client.SandboxOptions{Source: req.Source, TTL: ttl}, o)
	}
	return a.manager.OpenSandbox(lasting, req.Name, req.Sandbox, req.TakeOver, o)
}

// checkSaveAs refuses a wrong name before a VM is paused for it.
func checkSaveAs(name string) error {
	if _, err := ids.ParseSandboxName(name); err != nil && name != "" {
		return api.Errorf(api.InvalidArgument, "save_as: %v", err)
	}
	return nil
}

// modeOfSaveAs completes a checkpoint's mode, so that a token is never answered with the checkpoint of another sandbox.
func modeOfSaveAs(name string) string {
	if name == "" {
		return ""
	}
	return ", saved as " + name
}

func describeSandbox(status volume.Status) *api.OpenedSandbox {
	place := status.Sandbox
	if place == nil {
		return nil
	}
	isOfEarlierBoot := errors.Is(status.Err, volume.ErrRebooted) // The catalog names that boot as the writer until it is fenced.
	return &api.OpenedSandbox{
		Id: place.ID, Name: place.Name, Generation: place.Generation, Sequence: place.Sequence, Head: status.Snapshot,
		Provisional: status.Standing == volume.Provisional, Deposed: status.Standing == volume.Deposed || isOfEarlierBoot,
	}
}
