package route

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/ids"
)

func TestAHostPinsAHotSnapshotOnAShardThatNeedsNoRelay(t *testing.T) {
	const home, direct, relayed = 5, 6, 7
	snapshot := ids.Snapshot{Shard: home, Serial: 1}.String()
	r, now := routerOf(60), time.Now()
	r.leaders = map[int]*node{home: r.nodes[0], direct: r.nodes[1], relayed: r.nodes[59]}
	for shard := range r.leaders {
		r.hot.notePinned(shard, snapshot, false, now)
	}
	if _, named := r.TokenToPin(t.Context(), snapshot).NamedShard(); named {
		t.Error("it spreads a snapshot that is not hot")
	}
	r.hot.notePinned(home, snapshot, true, now)
	for range 20 {
		if shard, named := r.TokenToPin(t.Context(), snapshot).NamedShard(); !named || shard != direct {
			t.Fatalf("it names shard %d: %v", shard, named)
		}
	}
	if r.hot.isHot(snapshot, now.Add(2*hotFor)) {
		t.Error("it stays hot for ever")
	}
}
