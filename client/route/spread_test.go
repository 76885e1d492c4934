package route

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestAHostPutsNewLayersOnTheNodesThatItCallsDirectly(t *testing.T) {
	r := routerOf(60)
	r.leaders = map[int]*node{}
	var all []uint32
	for shard, n := range r.nodes {
		r.leaders[shard] = n
		n.probing = true // so that no probe is really sent
		all = append(all, uint32(shard))
	}
	chosen := func() (shards []uint32) {
		for range 2000 {
			shard, _ := r.chooseShard(all)
			shards = append(shards, shard)
		}
		slices.Sort(shards)
		return slices.Compact(shards)
	}
	r.nodes[0].down = true
	if got := chosen(); !slices.Equal(got, all[1:fewestPreferred]) {
		t.Errorf("it chooses the shards %v", got)
	}
	for _, n := range r.preferred() {
		n.down = true
	}
	if got := chosen(); !slices.Equal(got, all[fewestPreferred:]) {
		t.Errorf("without its own nodes, it chooses the shards %v", got)
	}
}

func TestAHostSeldomAsksWhileItsPublishesSucceed(t *testing.T) {
	now := time.Now()
	s := &spreader{open: []uint32{0, 1, 2}, asked: now.Add(-time.Minute)}
	s.noteSaved(0, now.Add(-provenFor))
	s.noteSaved(1, now)
	s.noteSaved(7, now)
	asks := 0
	for range 10 * askEvery {
		if proven := s.proven(now); proven == nil {
			asks++
		} else if !slices.Equal(proven, []uint32{1}) {
			t.Fatalf("these count as well: %v", proven)
		}
	}
	if asks != 10 {
		t.Errorf("it has asked %d times", asks)
	}
}

func TestALeaderThatIsPassedOverIsProbed(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	r := routerOf(1)
	r.life = t.Context()
	leader := r.node(server.URL)
	leader.down = true
	r.leaders = map[int]*node{0: leader}
	_, found := r.chooseShard([]uint32{0})
	r.mu.Lock()
	defer r.mu.Unlock()
	defer leader.disconnect()
	if found || leader.probed.IsZero() {
		t.Errorf("it was chosen: %v; probed at %v", found, leader.probed)
	}
}

func TestRootsGoToAllShardsAndChildrenToTheShardOfTheirBorrowedHold(t *testing.T) {
	r := routerOf(60)
	r.leaders = map[int]*node{}
	for shard, n := range r.nodes {
		r.leaders[shard] = n
		r.spreader.open = append(r.spreader.open, uint32(shard))
	}
	r.spreader.asked = time.Now().Add(time.Hour) // so that the list stays fresh
	chosen := map[ids.Shard]bool{}
	for range 3000 {
		shard, _ := r.TokenToAdd(t.Context(), "").NamedShard()
		chosen[shard] = true
	}
	if len(chosen) != len(r.nodes) {
		t.Errorf("roots go to only %d shards", len(chosen))
	}

	const home, borrower, unwell = 40, 50, 70
	parent := ids.Layer{Shard: home, Serial: 1}.String()
	r.NotePopular(parent)
	for _, held := range []ids.Shard{home, borrower, unwell} {
		shard, _ := r.TokenToAdd(t.Context(), parent, ids.Hold{Shard: held, Holder: 1, Serial: 1}.String()).NamedShard()
		if (shard == held) != (held == borrower) {
			t.Errorf("with a hold on shard %d, a child goes to shard %d", held, shard)
		}
	}
}
