package shard

import (
	"strconv"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/security/certs"
	"github.com/tidemark/tidemark/internal/security/grants"
	"github.com/tidemark/tidemark/internal/transport/fair"
)

func TestFloodingTenantsLeaveRoomInAShard(t *testing.T) {
	const serversLimit = 16384 / 3
	for _, flooders := range []int{3, 8} {
		present := NewAdmission().present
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

// Each flooding tenant has many keys, and none of its seals ends, as when the store stalls.
func TestFloodingTenantsLeaveRoomForAnothersSeals(t *testing.T) {
	const serversLimit = 8192 / 3
	s := &Shard{Admission: NewAdmission()}
	var admitted []Call
	seal := func(tenant string, key int) error {
		caller := &api.Caller{Role: string(certs.User), Credential: tenant + strconv.Itoa(key), Write: []string{tenant}}
		call := s.NewCall(&api.SealRequest{Layer: ids.Layer{Serial: 1}.String(), Caller: caller})
		err := call.Prepare(t.Context())
		if err == nil {
			admitted = append(admitted, call)
		}
		return err
	}
	for _, tenant := range []string{"a", "b", "c", "d"} {
		for key := range serversLimit {
			if seal(tenant, key) != nil {
				break
			}
		}
	}
	if err := seal("honest", 0); err != nil || len(admitted) >= serversLimit {
		t.Errorf("the shard has %d seals, and another tenant's got %v", len(admitted), err)
	}
	publish := func(tenant string) error {
		_, err := s.Admission.admitToStore(t.Context(), &api.Caller{Role: string(certs.User)}, grants.Permit{Namespace: tenant}, nil)
		return err
	}
	if flooders, honest := publish("a"), publish("honest"); api.ReasonOf(flooders) != api.Overloaded || honest != nil {
		t.Errorf("a flooder's publish got %v, and another's %v", flooders, honest)
	}
	for _, call := range admitted {
		call.End()
	}
	for key := range 1024 {
		if err := seal("a", key); err != nil {
			t.Fatalf("after the flood, seal %d got %v", key, err)
		}
	}
}

// Each tenant takes half of what the earlier ones have left.
func TestTenantsThatFloodInTurnLeaveRoomInAShard(t *testing.T) {
	a := NewAdmission()
	for calls, queue := range map[string]*fair.Queue{"pin": a.present, "publish": a.storing} {
		for tenant := range 20 {
			var err error
			for err == nil {
				_, err = queue.Enter(t.Context(), strconv.Itoa(tenant), 1)
			}
		}
		if _, err := queue.Enter(t.Context(), "honest", 1); err != nil {
			t.Errorf("another tenant's only %s got %v", calls, err)
		}
	}
}

func TestHostsThatFloodWithNoGrantsLeaveRoomInAShard(t *testing.T) {
	const serversLimit = 8192 / 3
	a := NewAdmission()
	publish := func(host string) error {
		_, err := a.admitToStore(t.Context(), &api.Caller{Role: string(certs.Host), Name: host}, grants.Permit{}, nil)
		return err
	}
	admitted := 0
	for host := range 100 {
		for publish(strconv.Itoa(host)) == nil {
			admitted++
		}
	}
	if err := publish("honest"); err != nil || admitted >= serversLimit {
		t.Errorf("the shard has %d publishes, and another host's got %v", admitted, err)
	}
}

func TestATenantsAddsAreRefusedBeforeItsPublishes(t *testing.T) {
	a := NewAdmission()
	user := &api.Caller{Role: string(certs.User)}
	add := func(tenant string) error {
		turns, err := a.admitAdd(t.Context(), &api.AddLayersRequest{Caller: user}, grants.Permit{Namespace: tenant}, nil)
		turns.end()
		return err
	}
	var before, after int
	for {
		if add("busy") == nil {
			before++
		} else {
			after++
		}
		if _, err := a.admitToStore(t.Context(), user, grants.Permit{Namespace: "busy"}, nil); err != nil {
			break
		}
	}
	if after < 100 || before < 2*after {
		t.Errorf("adds were admitted beside %d publishes, and %d more publishes after that", before, after)
	}
	if err := add("quiet"); err != nil {
		t.Errorf("another tenant's add got %v", err)
	}
}
