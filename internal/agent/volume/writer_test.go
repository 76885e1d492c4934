package volume_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	localfiles "github.com/tidemark/tidemark/files"
	"github.com/tidemark/tidemark/internal/agent/volume"
	"github.com/tidemark/tidemark/internal/tenancy/retention"
)

// Whatever happens to its host, a sandbox's latest checkpoint counts as newer than all before it, so
// a rule that keeps the last one leaves one.
func TestASandboxsLatestCheckpointDisplacesAllBeforeIt(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 2))
	l, v := newLineage(t, h)
	all := []*api.Snapshot{l.newest}
	step := func(after string) {
		t.Helper()
		v = h.Volume("sandbox")
		l.step(h, v, volume.PublishOptions{Last: v.Status().Depth > 30})
		all = append(all, l.newest)
		if due, _ := retention.Prunable(&api.RetentionRule{KeepLast: 1}, 0, all); len(due) != len(all)-1 {
			t.Fatalf("after %s, only %d of these are due: %v", after, len(due), all)
		}
	}

	must(t, v.ForgetWriter())
	h.restart()
	step("an upgrade")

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
}

// A sandbox that is rolled back ends with one snapshot too.
func TestARollbackDisplacesTheCheckpointsThatItUndoes(t *testing.T) {
	t.Parallel()
	h := newHost(t, startRepository(t, 1, 1))
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	first := publish(t, h, v)
	must(t, v.Close(h.ctx()))
	time.Sleep(50 * time.Millisecond) // dates are in milliseconds
	v = open(t, h, "sandbox", first)
	undone := publish(t, h, v)
	must(t, v.Close(h.ctx()))
	time.Sleep(50 * time.Millisecond)
	all := []*api.Snapshot{first, undone, publish(t, h, open(t, h, "sandbox", first))}
	if due, _ := retention.Prunable(&api.RetentionRule{KeepLast: 1}, 0, all); len(due) != 2 {
		t.Fatalf("only %d of these are due: %v", len(due), all)
	}
}

// A second host opens a sandbox. The first one's checkpoint stays if, and only if, their
// volumes overlap, the second did not start from it, and nobody has fenced the first.
func TestAnOpenVolumeKeepsItsCheckpointFromAnotherHost(t *testing.T) {
	t.Parallel()
	for event, wantKept := range map[string]bool{
		"StaysOpen": true, "ClosesLater": true, "ClosesBefore": false, "IsFenced": false, "IsResumed": false,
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
			page, err := a.life.sdk.Raw().ListSnapshots(a.ctx(), &api.ListSnapshotsRequest{Namespace: last.Namespace, KnowsWriters: true})
			must(t, err)
			_, newer := retention.Prunable(&api.RetentionRule{KeepLast: 1}, 0, page.Snapshots)
			if kept := newer[last.Id] == nil; kept != wantKept {
				t.Fatalf("whether %s is kept is %v, of %v", last.Id, kept, page.Snapshots)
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

// A sandbox has moved, and its old host goes on. Whatever then happens to that host, its checkpoints
// never count as newer than the one that the new host has confirmed.
func TestAStaleVolumeNeverBeginsAgain(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(t *testing.T, h *host, move func()){
		"ANewHolder": func(t *testing.T, h *host, move func()) {
			move()
			publish(t, h, h.Volume("sandbox"))
			h.register()
			h.ChangeHost(h.life.sdk.Host(h.holder))
		},
		"AnUpgrade": func(t *testing.T, h *host, move func()) {
			must(t, h.Volume("sandbox").ForgetWriter())
			time.Sleep(100 * time.Millisecond) // a file's time is not exact
			move()
			h.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startRepository(t, 1, 2)
			stale, successor := newHost(t, r), newHost(t, r)
			first := publish(t, stale, create(t, stale, "sandbox", map[string]int64{"disk": block}))
			var confirmed *api.Snapshot
			event(t, stale, func() { confirmed = publish(t, successor, open(t, successor, "sandbox", first)) })

			late := publish(t, stale, stale.Volume("sandbox"))
			if due, _ := retention.Prunable(&api.RetentionRule{KeepLast: 1}, 0, []*api.Snapshot{confirmed, late}); len(due) != 0 {
				t.Fatalf("%v is due, of the new host's %v and the stale host's %v", due[0].Id, confirmed, late)
			}
		})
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
	stale.ChangeHost(sdk.Host(stale.holder))
	sizes := map[string]int64{"disk": block}
	confirmed := publish(t, successor, create(t, successor, "sandbox", sizes))

	path := filepath.Join(t.TempDir(), "disk")
	must(t, os.WriteFile(path, []byte("old data"), 0o600))
	pushed, err := localfiles.Push(stale.ctx(), sdk.Host(stale.holder), localfiles.PushOptions{Files: []localfiles.File{{Name: "disk", Path: path}}})
	must(t, err)
	for writer, late := range map[string]*api.Snapshot{
		"a push":             pushed,
		"a new volume":       publish(t, stale, create(t, stale, "created", sizes)),
		"a volume it opened": publish(t, stale, open(t, stale, "opened", confirmed)),
	} {
		if due, _ := retention.Prunable(&api.RetentionRule{KeepLast: 1}, 0, []*api.Snapshot{confirmed, late}); len(due) != 0 {
			t.Errorf("%s displaces %v", writer, due)
		}
	}
}
