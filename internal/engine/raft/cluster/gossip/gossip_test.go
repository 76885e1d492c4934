package gossip

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/engine/raft/cluster"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestNodesThatShareNoShardSendTenReportsASecondBetweenThem(t *testing.T) {
	for _, others := range []int{10, 60, 100} {
		opts := Options{Self: Caller{URL: "self"}, File: filepath.Join(t.TempDir(), "members")}
		for i := range others {
			opts.Seeds = append(opts.Seeds, fmt.Sprint("node", i))
		}
		p, err := Open(opts)
		if err != nil {
			t.Fatal(err)
		}
		p.Learn(0, cluster.BootstrapConfig([]string{"self", "node0"}))
		p.Learn(1, cluster.BootstrapConfig([]string{"node0", "node1"}))
		if got := p.refreshOf(map[ids.Shard]cluster.Replica{0: {}, 1: {}}); got != refresh {
			t.Errorf("a node that shares a shard reports every %v", got)
		}
		if got := p.refreshOf(map[ids.Shard]cluster.Replica{1: {}}); got != time.Duration(others)*time.Second/10 {
			t.Errorf("each of %d others reports every %v", others, got)
		}
	}
}

func TestOnlyTheListsThatHaveChangedAreSent(t *testing.T) {
	p, err := Open(Options{Self: Caller{URL: "self"}, File: filepath.Join(t.TempDir(), "members")})
	if err != nil {
		t.Fatal(err)
	}
	for shard := range ids.Shard(100) {
		p.Learn(shard, cluster.BootstrapConfig([]string{"a"}))
	}
	known, roster := p.Members(), p.roster
	p.Learn(7, cluster.Members{Version: 5, Voters: map[uint64]string{101: "b"}})
	// The last three are from another run of the sender, and from a version that names no roster.
	for since, want := range map[any]int{p.roster: 0, roster: 1, p.firstRoster - 1: 100, p.roster + 1: 100, "": 100} {
		m := message{Live: []string{"self"}}
		m.Members, m.OnlyChanges = p.listsSince(fmt.Sprint(since))
		if len(m.Members) != want {
			t.Errorf("%d lists were sent, want %d", len(m.Members), want)
		}
		if want > 0 && !reflect.DeepEqual(m.allLists(known), p.Members()) {
			t.Errorf("after %d lists, the caller lacks the sender's", want)
		}
	}
}

// A freezingNode answers one request, with a replica that sleeps.
type freezingNode struct{ answered atomic.Bool }

func (n *freezingNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host != "node0" || n.answered.Swap(true) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	reply := httptest.NewRecorder()
	Answer(reply, message{Report: cluster.Report{URL: "http://node0", Hosted: map[ids.Shard]cluster.Replica{1: {Asleep: true}}}}, nil)
	return reply.Result(), nil
}

func TestAFrozenNodeIsSoonMissedOnceItsShardWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opts := Options{
			Self: Caller{URL: "self", HTTP: &http.Client{Transport: new(freezingNode)}}, File: filepath.Join(t.TempDir(), "members"),
			Report: func() cluster.Report { return cluster.Report{} }, Log: slog.New(slog.DiscardHandler),
		}
		for i := range 47 {
			opts.Seeds = append(opts.Seeds, fmt.Sprint("http://node", i))
		}
		p, err := Open(opts)
		if err != nil {
			t.Fatal(err)
		}
		go p.Run(t.Context())
		time.Sleep(refresh + 2*timeout)
		members := cluster.BootstrapConfig([]string{"self", "http://node0"})
		p.Attend(members)
		synctest.Wait()
		if !p.View().Nodes["http://node0"].Live {
			t.Fatal("a request that was given up has made the node silent")
		}
		woke := time.Now()
		for ; p.View().Nodes["http://node0"].Live; time.Sleep(100 * time.Millisecond) {
			p.Attend(members)
		}
		if took := time.Since(woke); took > 2*refresh+timeout {
			t.Errorf("it counted as live for %v", took)
		}
	})
}
