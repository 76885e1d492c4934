package agentclient

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
)

// A slot is an agent on which somebody opens the volume just after it was found to be closed.
type slot struct {
	api.AgentServiceClient
	id uint64
}

func (s *slot) ListVolumes(context.Context, *api.ListVolumesRequest) (*api.ListVolumesResponse, error) {
	s.id = 7
	return &api.ListVolumesResponse{}, nil
}

func (s *slot) CloseVolume(_ context.Context, req *api.CloseVolumeRequest) (*api.CloseVolumeResponse, error) {
	return &api.CloseVolumeResponse{WasOpen: req.Id == 0 || req.Id == s.id}, nil
}

// A close of a name that is not open may be repeated too, and must not reach a volume that was opened since.
func TestACloseOfAFreeNameClosesNoLaterVolume(t *testing.T) {
	c := &Client{AgentServiceClient: &slot{}}
	reply, err := c.CloseVolume(t.Context(), &api.CloseVolumeRequest{Name: "vm"})
	if err != nil || reply.WasOpen {
		t.Fatalf("it got %v, %v", reply, err)
	}
}
