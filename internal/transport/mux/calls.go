package mux

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// Pin asks the node for the chain in its compact, packed form. It then unpacks the chain, unless
// the caller itself asked for the packed form.
func (c *Client) Pin(ctx context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	if req.GetPacked() || req.GetPresign() && !req.GetPackUrls() || req == nil {
		return call(ctx, c, pin, req, c.RepositoryServiceClient.Pin)
	}
	req = proto.CloneOf(req)
	req.Packed = true
	reply, err := c.Pin(ctx, req)
	if packed := reply.GetPackedChain(); packed != nil {
		reply.PackedChain = nil
		reply.Chain, err = unpack(packed)
		if err != nil {
			return nil, err
		}
	}
	return reply, err
}

func (c *Client) Release(ctx context.Context, req *api.ReleaseRequest) (*api.ReleaseResponse, error) {
	if Rides(ctx) {
		reply, err := c.ride(ctx, req, nil, longestRelayedRide)
		if err != errNoRide {
			return reply, err
		}
	}
	return call(ctx, c, release, req, c.RepositoryServiceClient.Release)
}

func (c *Client) AddLayers(ctx context.Context, req *api.AddLayersRequest) (*api.AddLayersResponse, error) {
	return call(ctx, c, addLayers, req, c.RepositoryServiceClient.AddLayers)
}

func (c *Client) Publish(ctx context.Context, req *api.PublishRequest) (*api.PublishResponse, error) {
	return call(ctx, c, publish, req, c.RepositoryServiceClient.Publish)
}

func (c *Client) DeleteSnapshot(ctx context.Context, req *api.DeleteSnapshotRequest) (*api.DeleteSnapshotResponse, error) {
	return call(ctx, c, deleteSnapshot, req, c.RepositoryServiceClient.DeleteSnapshot)
}

func (c *Client) Seal(ctx context.Context, req *api.SealRequest) (*api.SealResponse, error) {
	return call(ctx, c, seal, req, c.RepositoryServiceClient.Seal)
}

func (c *Client) GetLayer(ctx context.Context, req *api.GetLayerRequest) (*api.GetLayerResponse, error) {
	return call(ctx, c, getLayer, req, c.RepositoryServiceClient.GetLayer)
}

func (c *Client) GetHold(ctx context.Context, req *api.GetHoldRequest) (*api.GetHoldResponse, error) {
	return call(ctx, c, getHold, req, c.RepositoryServiceClient.GetHold)
}

func (c *Client) GetSnapshot(ctx context.Context, req *api.GetSnapshotRequest) (*api.GetSnapshotResponse, error) {
	return call(ctx, c, getSnapshot, req, c.RepositoryServiceClient.GetSnapshot)
}

func (c *Client) Heartbeat(ctx context.Context, req *api.HeartbeatRequest) (*api.HeartbeatResponse, error) {
	return call(ctx, c, heartbeat, req, c.RepositoryServiceClient.Heartbeat)
}

func (c *Client) AddForwarded(ctx context.Context, req *api.AddForwardedRequest) (*api.AddLayersResponse, error) {
	return call(ctx, c, addForwarded, req, c.PeerServiceClient.AddForwarded)
}

func (c *Client) PinForLink(ctx context.Context, req *api.PinForLinkRequest) (*api.PinResponse, error) {
	return call(ctx, c, pinForLink, req, c.PeerServiceClient.PinForLink)
}

func (c *Client) ReleaseLink(ctx context.Context, req *api.ReleaseLinkRequest) (*api.ReleaseResponse, error) {
	return call(ctx, c, releaseLink, req, c.PeerServiceClient.ReleaseLink)
}

func (c *Client) GetName(ctx context.Context, req *api.GetNameRequest) (*api.GetNameResponse, error) {
	return call(ctx, c, getName, req, c.RepositoryServiceClient.GetName)
}

func (c *Client) GetTopology(ctx context.Context, req *api.GetTopologyRequest) (*api.GetTopologyResponse, error) {
	return call(ctx, c, getTopology, req, c.RepositoryServiceClient.GetTopology)
}

func (c *Client) Witness(ctx context.Context, req *api.WitnessRequest) (*api.WitnessResponse, error) {
	return call(ctx, c, witness, req, c.PeerServiceClient.Witness)
}

func (c *Client) ConfirmLosses(ctx context.Context, req *api.ConfirmLossesRequest) (*api.ConfirmLossesResponse, error) {
	return call(ctx, c, confirmLosses, req, c.PeerServiceClient.ConfirmLosses)
}

func (c *Client) AnswerRollCall(ctx context.Context, req *api.AnswerRollCallRequest) (*api.AnswerRollCallResponse, error) {
	return call(ctx, c, answerRollCall, req, c.RepositoryServiceClient.AnswerRollCall)
}
