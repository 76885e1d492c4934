package volume_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	localfiles "github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// displaced returns the snapshots that a rule would delete which keeps the last one.
func (h *host) displaced() (ids []string) {
	h.t.Helper()
	due, err := h.life.sdk.Prune(h.ctx(), &api.PruneRequest{Rule: &api.RetentionRule{KeepLast: 1}, DryRun: true})
	must(h.t, err)
	for _, s := range due {
		ids = append(ids, s.Snapshot.Id)
	}
	return ids
}

// Whatever happens to its host, a sandbox's latest checkpoint counts as newer than all before it, so
// a rule that keeps the last one leaves one.
func TestASandboxsLatestCheckpointDisplacesAllBeforeIt(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 2))
	l, v := newLineage(t, h)
	l.keepsAll = true
	all := []*api.Snapshot{l.newest}
	step := func(after string) {
		t.Helper()
		v = h.Volume("sandbox")
		l.step(h, v, volume.PublishOptions{Last: v.Status().Depth > 30})
		all = append(all, l.newest)
		if due := h.displaced(); len(due) != len(all)-1 {
			t.Fatalf("after %s, only %d of these are due: %v", after, len(due), all)
		}
	}

	h.restart()
	step("a restart")

	for depth := -1; v.Status().Depth > depth; {
		depth = v.Status().Depth
		step("a checkpoint or a merge")
	}

	h.register()
	h.ChangeHost(h.life.sdk.Host(h.holder))
	step("a change of holder")

	must(t, v.Close(h.ctx()))
	open(t, h, "sandbox", l.newest)
	step("another opening")

	// Only the volume's own record now says from what it descends.
	must(t, v.Close(h.ctx()))
	opened := l.newest
	open(t, h, "sandbox", opened)
	must(t, h.life.sdk.DeleteSnapshot(h.ctx(), opened.Id))
	all = all[:len(all)-1]
	h.restart()
	step("the deletion of what was opened")
	if !proto.Equal(l.newest.Marks[1], opened.Marks[0]) {
		t.Fatalf("the marks are %v after opening %v", l.newest.Marks, opened.Marks)
	}
}

func TestARollbackAndAForkDisplaceNoLastCheckpoint(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	first := publish(t, h, v)
	publish(t, h, v)
	fork, err := h.Open(h.ctx(), "fork", publish(t, h, open(t, h, "rollback", first)).Id, volume.OpenOptions{ForkOf: h.Volume("rollback")})
	must(t, err)
	must(t, v.Close(h.ctx()))
	publish(t, h, fork)
	if due := h.displaced(); !slices.Equal(due, []string{first.Id}) {
		t.Fatalf("%v are due, want only %s", due, first.Id)
	}
}

// A second host opens a sandbox. The first one's checkpoint stays if, and only if, the second did not start from it.
func TestAnOpenVolumeKeepsItsCheckpointFromAnotherHost(t *testing.T) {
	t.Parallel()
	for event, wantKept := range map[string]bool{
		"StaysOpen": true, "ClosesLater": true, "ClosesBefore": true, "IsFenced": true, "IsResumed": false,
	} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			r := startRepository(t, 1, 2)
			b, a := newHost(t, r), newHost(t, r)
			v := create(t, b, "sandbox", map[string]int64{"disk": block})
			from := publish(t, b, v)
			last := publish(t, b, v)
			switch event {
			case "ClosesBefore":
				must(t, v.Close(b.ctx()))
				b.awaitNoHolds()
			case "IsResumed":
				from = last
			}
			time.Sleep(50 * time.Millisecond) // dates are in milliseconds
			publish(t, a, open(t, a, "sandbox", from))
			switch event {
			case "ClosesLater":
				must(t, v.Close(b.ctx()))
				b.awaitNoHolds()
			case "IsFenced":
				must(t, a.life.sdk.Fence(a.ctx(), b.holder, "it is dead"))
				b.awaitNoHolds()
			}
			if kept := !slices.Contains(a.displaced(), last.Id); kept != wantKept {
				t.Fatalf("whether %s is kept is %v", last.Id, kept)
			}
		})
	}
}

func (h *host) awaitNoHolds() {
	h.t.Helper()
	eventually(h.t, func() error {
		if held := h.held(); len(held) > 0 {
			return fmt.Errorf("holds are left on %v", held)
		}
		return nil
	})
}

// A sandbox has moved, and its old host goes on under a new holder. Its checkpoints never displace the new host's.
func TestAStaleVolumeNeverBeginsAgain(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 2)
	stale, successor := newHost(t, r), newHost(t, r)
	v := create(t, stale, "sandbox", map[string]int64{"disk": block})
	first := publish(t, stale, v)
	publish(t, successor, open(t, successor, "sandbox", first))
	second := publish(t, stale, v)
	stale.register()
	stale.ChangeHost(stale.life.sdk.Host(stale.holder))
	publish(t, stale, v)
	if due := stale.displaced(); !slices.Equal(due, []string{first.Id, second.Id}) {
		t.Fatalf("%v are due, want %s and %s", due, first.Id, second.Id)
	}
}

// earlierNodes is the network of a host whose clock is a minute fast, and is put right before it makes a token.
// A test cannot set this process's clock, so the nodes' answers about the time are a minute earlier instead.
type earlierNodes struct{ http.Transport }

func (n *earlierNodes) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.Header.Get("Upgrade") != "" { // calls that share a connection cannot be changed here
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: req}, nil
	}
	req = req.Clone(req.Context())
	req.Header.Set("Accept-Encoding", "identity")
	resp, err := n.Transport.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusOK || req.URL.Path != api.RepositoryServiceGetTopologyProcedure {
		return resp, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	var topology api.GetTopologyResponse
	if err := proto.Unmarshal(body, &topology); err != nil {
		return nil, err
	}
	topology.NowUnixMs -= time.Minute.Milliseconds()
	body, err = proto.Marshal(&topology)
	changed := *resp
	changed.Body = io.NopCloser(bytes.NewReader(body))
	return &changed, err
}

// By its own clock, a host begins after another host's checkpoint. By the nodes' clocks it begins before,
// and no token shows that. Its snapshot must not count as newer.
func TestAFastClockThatNoTokenShowsDisplacesNothing(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 1)
	stale, successor := newHost(t, r), newHost(t, r)
	sdk, err := client.New(client.Config{Nodes: r.File().URLs(), NodeHTTP: &http.Client{Transport: &earlierNodes{}}})
	must(t, err)
	t.Cleanup(func() { _ = sdk.Close(t.Context()) })

	path := filepath.Join(t.TempDir(), "disk")
	must(t, os.WriteFile(path, []byte("data"), 0o600))
	for _, host := range []*client.Host{successor.life.sdk.Host(successor.holder), sdk.Host(stale.holder)} {
		_, err := localfiles.Push(stale.ctx(), host, localfiles.PushOptions{Files: []localfiles.File{{Name: "disk", Path: path}}})
		must(t, err)
		time.Sleep(50 * time.Millisecond) // dates are in milliseconds
	}
	if due := successor.displaced(); len(due) != 0 {
		t.Errorf("the stale push displaces %v", due)
	}
}
