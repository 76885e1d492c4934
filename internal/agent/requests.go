package agent

import (
	"encoding/json"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// repeatsOpening reports whether req repeats the request that has made a volume.
func repeatsOpening(v *volume.Volume, req volumeRequest) bool {
	recorded, has := v.Receipts.Opening().Asked().(volumeRequest)
	return has && proto.Equal(essenceOf(recorded), essenceOf(req))
}

// essenceOf leaves out of a request with a token what its caller may work out afresh for a repeat. That is the
// ID of the volume to fork, which may have been closed since, and what differs in a grant that is signed again.
func essenceOf(req volumeRequest) volumeRequest {
	if req.GetToken() == "" {
		return req
	}
	req = proto.CloneOf(req)
	switch req := req.(type) {
	case *api.OpenVolumeRequest:
		req.ForkOfId = 0
		req.Grant = essenceOfGrant(req.Grant)
	case *api.RollBackVolumeRequest:
		req.Id = 0
		req.Grant = essenceOfGrant(req.Grant)
	case *api.CreateVolumeRequest:
		req.Grant = essenceOfGrant(req.Grant)
	}
	return req
}

// essenceOfGrant returns what a grant allows, without its token and its deadline.
func essenceOfGrant(grant string) string {
	g, err := client.ParseGrant(grant)
	if err != nil {
		return grant
	}
	g.Token = ""
	g.Deadline = time.Time{}
	essence, _ := json.Marshal(g) // it has only plain values
	return string(essence)
}
