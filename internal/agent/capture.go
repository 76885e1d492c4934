package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/security/apikey"
)

// captureToken keeps captures' tokens apart from checkpoints'. A checkpoint may take its files again after a failure, and a capture never does.
func captureToken(token string) string { return "capture:" + token }

func (a *agent) CaptureVolume(ctx context.Context, capture *api.CaptureVolumeRequest) (*api.CaptureVolumeResponse, error) {
	req := capture.GetCheckpoint()
	if err := checkCaptureToken(req.GetToken()); err != nil {
		return nil, err
	}
	if req.Last || req.Template || req.AcceptLoss || req.SaveAs != "" {
		return nil, api.Errorf(api.InvalidArgument, "last, template, accept_loss and save_as are only for a checkpoint that is waited for")
	}
	if err := cmp.Or(checkTTL(req.TtlMs), api.CheckLabels(req.Labels)); err != nil {
		return nil, err
	}
	if err := apikey.CheckNamespace(req.Namespace); err != nil {
		return nil, api.Errorf(api.InvalidArgument, "%v", err)
	}
	if err := a.awaitReady(ctx); err != nil {
		return nil, err
	}
	if err := cmp.Or(a.checkRepository(), a.checkLife()); err != nil {
		return nil, err
	}
	v, err := a.findVolume(req.Name, req.Id)
	if err != nil {
		return nil, err
	}
	options := optionsOf(req)
	options.Token = captureToken(req.Token)
	unlock, err := a.locks.lock(ctx, fmt.Sprint("token/", v.ID(), "/", options.Token))
	if err != nil {
		return nil, err
	}
	defer unlock()
	reply := &api.CaptureVolumeResponse{Id: v.ID(), Token: req.Token}
	if isRepeat, err := v.Captures.Prepare(ctx, options); isRepeat || err != nil {
		return reply, err
	}
	if err := a.checkTokensVolume(v, req, options.Token); err != nil {
		return nil, err
	}
	c, err := a.take(ctx, v, req, &options)
	if err != nil {
		return nil, err
	}
	reply.PauseUs, reply.DirtyMemoryBytes = c.stats.Pause.Microseconds(), c.stats.DirtyBytes
	return reply, c.checkpoint.PublishLater(options, func(ctx context.Context) { a.afterPublish(ctx, c, req) })
}

func checkCaptureToken(token string) error {
	if token == "" || len(token) > maxTokenBytes {
		return api.Errorf(api.InvalidArgument, "a capture needs a token of 1 to %d bytes", maxTokenBytes)
	}
	return nil
}

func (a *agent) AwaitCapture(ctx context.Context, req *api.AwaitCaptureRequest) (*api.AwaitCaptureResponse, error) {
	if err := checkCaptureToken(req.Token); err != nil {
		return nil, err
	}
	if err := a.awaitReady(ctx); err != nil {
		return nil, err
	}
	if err := a.checkRepository(); err != nil {
		return nil, err
	}
	token := captureToken(req.Token)
	v := a.manager.Volume(req.Name)
	if req.Id != 0 {
		v = a.manager.Successor(req.Name, req.Id)
	}
	if v == nil {
		snapshot, err := a.manager.CapturedBeforeClose(ctx, req.Name, closedID(req.Id), token)
		return &api.AwaitCaptureResponse{Snapshot: snapshot}, err
	}
	snapshot, err := v.Captures.Await(ctx, token)
	for errors.Is(err, volume.ErrUnknownCapture) || errors.Is(err, volume.ErrClosed) { // A rollback may just have moved its receipt.
		next := a.manager.Successor(v.Name(), v.ID())
		if next == nil || next == v {
			break
		}
		v = next
		snapshot, err = v.Captures.Await(ctx, token)
	}
	if errors.Is(err, volume.ErrUnknownCapture) { // A close may just have moved its receipt.
		snapshot, err = a.manager.CapturedBeforeClose(ctx, v.Name(), v.ID(), token)
	}
	return &api.AwaitCaptureResponse{Snapshot: snapshot}, err
}
