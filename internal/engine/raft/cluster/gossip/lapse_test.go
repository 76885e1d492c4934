package gossip

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
)

// A timedNode has a clock that the test sets.
type timedNode struct {
	*Peers
	uptime time.Duration
}

func newTimedNode(t *testing.T, url string) *timedNode {
	n := new(timedNode)
	var err error
	n.Peers, err = Open(Options{
		Self:  Caller{URL: url, Clock: NewClock(func() time.Duration { return n.uptime })},
		Seeds: []string{"self", "near", "cut-off"},
		File:  filepath.Join(t.TempDir(), "members"), Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func (n *timedNode) take(m message) {
	n.compareClocks(m, n.opts.Self.Clock.read(), n.Lapses())
	n.heard(m, time.Now(), true)
}

// hear lets a second pass, and takes a report from a node whose clock is so far ahead.
func (n *timedNode) hear(url string, ahead time.Duration) {
	n.uptime += time.Second
	now := reading{Run: 1, Uptime: n.uptime + ahead}
	m := message{Asked: now, Sent: now}
	m.URL = url
	n.take(m)
}

// The node that is cut off is the one that lags, and so the one with which a reverted node must not vote.
func TestALapseIsFoundAgainstANodeThatWasCutOffDuringAnEarlierOne(t *testing.T) {
	for lost, want := range map[time.Duration]uint64{0: 1, 5 * time.Second: 2} {
		const pause = time.Minute
		self := newTimedNode(t, "self")
		self.hear("near", 0)
		self.hear("cut-off", 0)
		self.hear("near", pause)
		self.hear("near", pause)
		self.hear("cut-off", pause+lost)
		if got := self.Lapses(); got != want {
			t.Errorf("after a pause and the loss of another %v, %d lapses were found, want %d", lost, got, want)
		}
	}
}

func TestALapseIsFoundAgainstANodeThatOnlyOthersHadReached(t *testing.T) {
	for lost, want := range map[time.Duration]uint64{0: 0, 5 * time.Second: 1} {
		self, near := newTimedNode(t, "self"), newTimedNode(t, "near")
		near.hear("cut-off", time.Hour)
		near.uptime += longestRefresh
		answer := httptest.NewRecorder()
		near.opts.Report = func() cluster.Report { return cluster.Report{} }
		near.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, Path, nil))
		var m message
		if err := json.Unmarshal(answer.Body.Bytes(), &m); err != nil {
			t.Fatal(err)
		}
		self.take(m)
		self.hear("cut-off", near.uptime+time.Hour+lost)
		if got := self.Lapses(); got != want {
			t.Errorf("after the loss of %v, %d lapses were found, want %d", lost, got, want)
		}
	}
}
