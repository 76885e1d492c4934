package server

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/permit"
	"github.com/tidemark/tidemark/internal/server/readers"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func (c calls) FindPeers(ctx context.Context, req *api.FindPeersRequest) (*api.FindPeersResponse, error) {
	if len(req.Layers) == 0 {
		return nil, api.Errorf(api.InvalidArgument, "layers: give one or more")
	}
	return via((*Local).FindPeers, (*peer).FindPeers).byID(ctx, c, "layers", req.Layers[0], req)
}

// FindPeers reads no row and commits nothing. The hold's proof came with URLs for the same layers,
// and a permit ends no later than URLs of that age do. So it lets its bearer read nothing new.
func (l *Local) FindPeers(_ context.Context, req *api.FindPeersRequest) (*api.FindPeersResponse, error) {
	if err := api.CheckPeer(req.Address, req.Zone); err != nil {
		return nil, api.Errorf(api.InvalidArgument, "%v", err)
	}
	layers, err := l.provenLayers(req)
	if err != nil {
		return nil, err
	}
	signer := l.readers.Signer()
	key, age := signer.Key()
	reply := &api.FindPeersResponse{
		Key: key, KeyAgeMs: age.Milliseconds(),
		Permit: signer.Sign(permit.Permit{Credential: req.Caller.GetCredential(), Address: req.Address, Zone: req.Zone, Layers: req.Layers}),
	}
	caller := readers.Reader{Machine: cmp.Or(req.Caller.GetName(), req.Address), Address: req.Address, Zone: req.Zone}
	places := map[readers.Reader]uint32{}
	for _, layer := range layers {
		listed := &api.LayerReaders{}
		for _, other := range l.readers.Join(layer, caller) {
			if _, isKnown := places[other]; !isKnown {
				places[other] = uint32(len(reply.Peers))
				reply.Peers = append(reply.Peers, &api.HostPeer{Address: other.Address, Zone: other.Zone})
			}
			listed.Peers = append(listed.Peers, places[other])
		}
		reply.Readers = append(reply.Readers, listed)
	}
	return reply, nil
}

// provenLayers returns the layers of a request, if they are this shard's and its proof names them all.
func (l *Local) provenLayers(req *api.FindPeersRequest) ([]ids.Layer, error) {
	hold, err := ids.ParseHold(req.Hold)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "hold: %v", err)
	}
	chain, err := l.Proofs.CheckRecent(hold, req.Proof, s3.TransferLife-permit.Life)
	if err != nil {
		return nil, api.Errorf(api.InvalidArgument, "proof: %v; get a new one from GetHold", err)
	}
	var layers []ids.Layer
	for _, id := range req.Layers {
		layer, err := ids.ParseLayer(id)
		isHeld := err == nil && slices.ContainsFunc(chain, func(e schema.Entry) bool { return e.ID == layer })
		if !isHeld || layer.Shard != l.ID || slices.Contains(layers, layer) {
			return nil, api.Errorf(api.InvalidArgument, "layers: give layers of the hold's chain that are on one shard, each once")
		}
		layers = append(layers, layer)
	}
	return layers, nil
}
