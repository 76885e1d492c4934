package agentclient

import (
	"cmp"
	"context"
	"crypto/rand"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// CaptureVolume sends a token and looks the volume's ID up, as CheckpointVolume does.
func (c *Client) CaptureVolume(ctx context.Context, req *api.CaptureVolumeRequest) (*api.CaptureVolumeResponse, error) {
	req = proto.CloneOf(req)
	if err := c.completeCapture(ctx, req.Checkpoint); err != nil {
		return nil, err
	}
	return c.AgentServiceClient.CaptureVolume(ctx, req)
}

func (c *Client) completeCapture(ctx context.Context, req *api.CheckpointVolumeRequest) error {
	if req != nil {
		req.IdIsLookedUp = req.Id == 0 && req.Token != "" // as in CheckpointVolume
		req.Token = cmp.Or(req.Token, rand.Text())
	}
	return c.identifyIn(ctx, req)
}

// A Capture is a checkpoint that later writes cannot get into. It is not saved until Durable has returned its snapshot.
type Capture struct {
	*api.CaptureVolumeResponse
	client *Client
	volume string
}

// Capture is CaptureVolume, and returns a handle to wait on.
func (c *Client) Capture(ctx context.Context, req *api.CheckpointVolumeRequest) (*Capture, error) {
	resp, err := c.CaptureVolume(ctx, &api.CaptureVolumeRequest{Checkpoint: req})
	if err != nil {
		return nil, err
	}
	return c.CaptureOf(req.Name, resp), nil
}

// CaptureOf returns a handle for the capture in the reply to a fork or a rollback of a volume.
func (c *Client) CaptureOf(volume string, reply *api.CaptureVolumeResponse) *Capture {
	return &Capture{CaptureVolumeResponse: reply, client: c, volume: volume}
}

// Durable waits for the capture's snapshot. It can be called again, also after the volume is closed.
func (c *Capture) Durable(ctx context.Context) (*api.Snapshot, error) {
	resp, err := c.client.AwaitCapture(ctx, &api.AwaitCaptureRequest{Name: c.volume, Id: c.Id, Token: c.Token})
	return resp.GetSnapshot(), err
}
