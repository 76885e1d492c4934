package shard

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
)

type roomyPeers struct{ api.PeerServiceClient }

func (roomyPeers) MakeRoom(ctx context.Context, _ *api.MakeRoomRequest) (*api.MakeRoomResponse, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return &api.MakeRoomResponse{RoomMayCome: true}, nil
}

func TestACallerWhoGivesUpHidesNoRoomFromOthers(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	giveUp()
	s := &Shard{Peers: roomyPeers{}}
	if !s.askForRoom(ctx, "acme") {
		t.Error("the caller's deadline was taken for a lack of room")
	}
}
