package shard

import (
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/api"
)

func TestFloodingTenantsLeaveRoomInAShard(t *testing.T) {
	const serversLimit = 16384 / 3
	for _, flooders := range []int{3, 8} {
		present := NewAdmission(nil).present
		var all []turns
		for tenant := range flooders {
			for range serversLimit {
				turn, err := present.Enter(t.Context(), strconv.Itoa(tenant), 1)
				if api.ReasonOf(err) == api.Overloaded {
					break
				}
				all = append(all, turns{present: turn})
			}
		}
		if _, err := present.Enter(t.Context(), "honest", 1); err != nil || len(all) >= serversLimit {
			t.Errorf("%d tenants have %d calls in the shard, and another's got %v", flooders, len(all), err)
		}
		for _, turn := range all {
			turn.end()
		}
		for i := range 2000 {
			if _, err := present.Enter(t.Context(), "honest", 1); err != nil {
				t.Fatalf("after the flood, call %d got %v", i, err)
			}
		}
	}
}
