package shard

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/names"
)

// keepersAt have copies of some versions, where 0 is none.
type keepersAt struct {
	api.PeerServiceClient
	first, second uint64
}

func (k keepersAt) ReadNameCopy(_ context.Context, req *api.ReadNameCopyRequest) (*api.ReadNameCopyResponse, error) {
	if req.Shard == uint32(names.Keepers[0]) {
		return &api.ReadNameCopyResponse{Version: k.first}, nil
	}
	return &api.ReadNameCopyResponse{Version: k.second}, nil
}

// A name may move as soon as either keeper has dropped its copy.
func TestANameIsReadOnlyFromTwoCopiesOfOneVersion(t *testing.T) {
	for first := range uint64(3) {
		for second := range uint64(3) {
			_, err := ResolveFromCopies(t.Context(), keepersAt{first: first, second: second}, nil, "base:1")
			if agree := first != 0 && first == second; agree != (err == nil) {
				t.Errorf("the versions %d and %d gave the error %v", first, second, err)
			}
		}
	}
}
