package client_test

import (
	"context"
	"errors"
	"io"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func wantHolds(t *testing.T, f *fake, granted, active int) {
	t.Helper()
	if g, a := f.countHolds(); g != granted || a != active {
		t.Fatalf("%d holds were granted and %d are active, want %d and %d", g, a, granted, active)
	}
}

func TestRelayedReplyTeachesTheLeader(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, f *fake, _ *client.Client, host *client.Host) {
		f.inject(func(r request) bool { return r.name == "GetTopology" && r.refuse(api.Unavailable) })
		time.Sleep(100 * time.Millisecond) // for the reply to the first probe
		f.with(func() { f.leader = 2 })
		for range 3 {
			_, err := host.Pin(patient(t), snapshot)
			check(t, err)
		}
		if got := f.where("Pin"); !slices.Equal(got, []int{0, 2, 2}) {
			t.Fatalf("pins went to nodes %v", got)
		}
	})
}

func TestOpenOutcomesAreRetriedUnderOneToken(t *testing.T) {
	for name, fault := range map[string]fault{
		"lost reply":  request.loseReply,
		"unavailable": func(r request) bool { return r.refuse(api.Unavailable) },
		"overloaded":  func(r request) bool { return r.refuse(api.Overloaded) },
		"bad gateway": func(r request) bool { r.w.WriteHeader(502); return true },
	} {
		t.Run(name, func(t *testing.T) {
			f, _, host := start(t)
			f.injectFirst(3, "Pin", fault)
			_, err := host.Pin(patient(t), snapshot)
			check(t, err)
			wantHolds(t, f, 1, 1)
		})
	}
}

func TestFinalErrorsAreNotRetried(t *testing.T) {
	f, c, host := start(t)
	f.injectFirst(1, "Pin", func(r request) bool { return r.refuse(api.LayerCondemned) })
	_, err := host.Pin(patient(t), snapshot)
	wantError(t, err, api.LayerCondemned)
	if errors.Is(err, api.Unavailable) || api.ReasonOf(err) != api.LayerCondemned || err.Error() != "layer_condemned: injected" {
		t.Fatalf("got %v", err)
	}
	for _, unfit := range []string{strings.Repeat("x", 2<<20), "\xff"} {
		_, err = host.Pin(patient(t), unfit)
		wantError(t, err, api.InvalidArgument)
	}
	check(t, c.Close(patient(t)))
	wantHolds(t, f, 0, 0)
}

// wantCut makes a pin whose first try hangs. It gives up during the second, to
// read in the error why the first was cut short.
func wantCut(t *testing.T, f *fake, c *client.Client, why string, hangs func(request) bool) {
	t.Helper()
	ctx, giveUp := context.WithCancel(patient(t))
	defer giveUp()
	f.inject(func(r request) bool {
		if r.name == "Pin" && f.count("Pin") == 2 {
			giveUp()
			return r.hang()
		}
		return hangs(r) && r.hang()
	})
	began := time.Now()
	_, err := c.Raw().Pin(ctx, &api.PinRequest{Target: &api.PinRequest_Snapshot{Snapshot: snapshot}})
	t.Logf("moved on after %v", time.Since(began))
	if got := f.where("Pin"); err == nil || !strings.Contains(err.Error(), why) || got[0] != 0 || got[1] == 0 {
		t.Fatalf("pins went to nodes %v, and the error is %v", got, err)
	}
}

// frozenByPin freezes node 0 as the first pin arrives. If a probe met the freeze first, the pin might never be sent there.
func frozenByPin(f *fake, r request) bool { return r.node == 0 && f.count("Pin") > 0 }

// The probe hangs first, and may keep the one turn that plain calls have. The node never thaws, and is still named as the leader.
func TestAPinDoesNotWaitBehindAProbeOfAFrozenNode(t *testing.T) {
	t.Parallel()
	f, _, _ := start(t)
	var probed atomic.Bool
	f.inject(func(r request) bool {
		if r.node == 0 && r.name == "GetTopology" {
			probed.Store(true)
		}
		if r.node != 0 && !probed.Load() {
			return r.refuse(api.Unavailable)
		}
		return r.node == 0 && r.hang()
	})
	c, err := client.New(client.Config{Nodes: []string{f.nodes[0].URL, f.nodes[1].URL}})
	check(t, err)
	defer c.Close(patient(t))
	// Only a call that waits keeps the probes going.
	_, err = c.Register(patient(t), "host", "boot")
	check(t, err)
	all := patient(t)
	for range 5 {
		_, err := c.Host("h0-fake").Pin(all, snapshot)
		check(t, err)
	}
	if got := f.where("Pin"); slices.Contains(got[1:], 0) {
		t.Fatalf("pins went to nodes %v", got)
	}
}

// The frozen node is still named as the leader, so only its silence can move the call.
func TestFrozenNodeIsLeft(t *testing.T) {
	t.Parallel()
	f, c, host := start(t)
	wantCut(t, f, c, "silent", func(r request) bool { return frozenByPin(f, r) })
	for range 5 {
		_, err := host.Pin(patient(t), snapshot)
		check(t, err)
	}
	if got := f.where("Pin"); slices.Contains(got[1:], 0) {
		t.Fatalf("pins went to nodes %v", got)
	}
	f.inject(nil)
	eventually(t, "the thawed leader is used again", func() bool {
		_, err := host.Pin(patient(t), snapshot)
		return err == nil && slices.Contains(f.where("Pin")[1:], 0)
	})
}

func TestCallStuckAtDeposedLeaderMovesOn(t *testing.T) {
	t.Parallel()
	f, c, _ := start(t)
	wantCut(t, f, c, "new leader", func(r request) bool {
		if r.name == "Pin" {
			f.with(func() { f.leader = 2 })
		}
		return r.name == "Pin"
	})
}

func TestSwallowedRequestIsSentAgain(t *testing.T) {
	t.Parallel()
	f, c, _ := start(t)
	wantCut(t, f, c, "no reply in time", func(r request) bool { return r.name == "Pin" })
}

// The tests above give up during the second try. Here it must succeed, and at the right node.
func TestACallThatWasCutShortIsFinished(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hangs  func(*fake, request) bool
		second []int // the nodes that may get the second try
	}{
		"frozen":    {frozenByPin, []int{1, 2}},
		"swallowed": {func(f *fake, r request) bool { return r.name == "Pin" && f.count("Pin") == 1 }, []int{1, 2}},
		"deposed": {func(f *fake, r request) bool {
			if r.name == "Pin" {
				f.with(func() { f.leader = 2 })
			}
			return r.name == "Pin" && f.count("Pin") == 1
		}, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _, host := start(t)
			f.inject(func(r request) bool { return c.hangs(f, r) && r.hang() })
			_, err := host.Pin(patient(t), snapshot)
			check(t, err)
			if got := f.where("Pin"); len(got) != 2 || got[0] != 0 || !slices.Contains(c.second, got[1]) {
				t.Fatalf("pins went to nodes %v", got)
			}
		})
	}
}

func TestSlowClusterGetsNoRepeats(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(request) bool{
		"slow commits": func(r request) bool { return r.name == "Pin" },
		"all slow":     func(request) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inVirtualTime(t, func(t *testing.T, f *fake, _ *client.Client, host *client.Host) {
				thaw := time.Now().Add(2 * time.Second)
				f.inject(func(r request) bool {
					if slow(r) {
						time.Sleep(time.Until(thaw))
					}
					return false
				})
				_, err := host.Pin(patient(t), snapshot)
				check(t, err)
				if n := f.count("Pin"); n != 1 {
					t.Fatalf("the pin was sent %d times", n)
				}
			})
		})
	}
}

func TestStalledCallsAreBoundedAndHoldUpNoOthers(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, host *client.Host) {
		thaw := make(chan struct{})
		f.inject(func(r request) bool {
			if r.name == "Publish" {
				<-thaw
			}
			return false
		})
		const calls, bound = 600, 512
		var group errgroup.Group
		for range calls {
			group.Go(func() error {
				_, err := c.Raw().Publish(patient(t), &api.PublishRequest{Head: "l0-fake"})
				return err
			})
		}
		eventually(t, "the lane is full", func() bool { return f.count("Publish") >= bound })
		_, err := host.Pin(patient(t), snapshot)
		stalled := f.count("Publish")
		close(thaw)
		check(t, errors.Join(err, group.Wait()))
		if stalled != bound {
			t.Fatalf("%d calls were under way at once", stalled)
		}
	})
}

func TestCallsThatMeetOverloadAreNotPassedByNewerOnes(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, _ *client.Host) {
		tried := map[string]bool{}
		f.inject(func(r request) bool {
			if r.name != "Publish" {
				return false
			}
			body, _ := io.ReadAll(r.r.Body)
			f.with(func() { tried[string(body)] = true })
			return r.refuse(api.Overloaded)
		})
		const calls, bound = 600, 512
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		for i := range calls {
			group.Go(func() { _, _ = c.Raw().Publish(ctx, &api.PublishRequest{Head: "l0-fake", Token: strconv.Itoa(i)}) })
		}
		eventually(t, "refused calls have been retried for some seconds", func() bool { return f.count("Publish") >= bound+someRetries })
		f.with(func() {
			if len(tried) > bound {
				t.Errorf("%d calls have had a turn", len(tried))
			}
		})
	})
}

func TestAbandonedPinsAreRepeatedOneAtATime(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T, f *fake, _ *client.Client, host *client.Host) {
		thaw := make(chan struct{})
		defer close(thaw)
		f.inject(func(r request) bool {
			if r.name == "Pin" {
				<-thaw
			}
			return false
		})
		const calls = 20
		ctx, giveUp := context.WithCancel(t.Context())
		var group sync.WaitGroup
		for range calls {
			group.Go(func() { _, _ = host.Pin(ctx, snapshot) })
		}
		eventually(t, "all are sent", func() bool { return f.count("Pin") >= calls })
		giveUp()
		group.Wait()
		eventually(t, "one is repeated", func() bool { return f.count("Pin") > calls })
		time.Sleep(300 * time.Millisecond)
		if repeats := f.count("Pin") - calls; repeats > calls/4 {
			t.Errorf("%d of %d abandoned pins were repeated while none was answered", repeats, calls)
		}
	})
}

func TestOverloadHoldsUpNoHeartbeatOrFence(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, _ *client.Host) {
		f.inject(func(r request) bool { return r.name == "Pin" && r.refuse(api.Overloaded) })
		const calls = 600
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		for range calls {
			group.Go(func() {
				_, _ = c.Raw().Pin(ctx, &api.PinRequest{Target: &api.PinRequest_Snapshot{Snapshot: "s0-fake"}})
			})
		}
		eventually(t, "the lane is full", func() bool { return f.count("Pin") >= 512+someRetries })
		group.Go(func() { _, _ = c.Raw().Heartbeat(ctx, &api.HeartbeatRequest{}) })
		group.Go(func() { _, _ = c.Raw().FenceHost(ctx, &api.FenceHostRequest{}) })
		eventually(t, "both are sent", func() bool { return f.count("Heartbeat") > 0 && f.count("FenceHost") > 0 })
	})
}

func TestCheckIsNeverCutShort(t *testing.T) {
	t.Parallel()
	f, c, _ := start(t)
	f.inject(func(r request) bool { return r.node == 0 && r.hang() })
	_, err := c.Raw().Check(within(t, 5*time.Second), &api.CheckRequest{})
	wantError(t, err, context.DeadlineExceeded)
	if n := f.count("Check"); n != 1 {
		t.Fatalf("the check was sent %d times", n)
	}
}

func TestCheckLeavesANodeThatStaysSilent(t *testing.T) {
	t.Parallel()
	f, c, _ := start(t)
	f.inject(func(r request) bool { return r.node == 0 && r.hang() || r.name == "Check" && r.refuse(api.NotFound) })
	_, err := c.Raw().Check(within(t, time.Minute), &api.CheckRequest{})
	wantError(t, err, api.NotFound)
	if n := f.count("Check"); n != 2 {
		t.Fatalf("the check was sent %d times", n)
	}
}

func TestAbandonedGrantLeavesNoHold(t *testing.T) {
	for name, call := range map[string]func(context.Context, *client.Host) error{
		"Pin": func(ctx context.Context, h *client.Host) error { _, err := h.Pin(ctx, snapshot); return err },
		"AddLayers": func(ctx context.Context, h *client.Host) error {
			_, err := h.AddLayers(ctx, "", client.Bytes("disk", content))
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, c, host := start(t)
			ctx, abandon := context.WithCancel(t.Context())
			f.injectFirst(3, name, func(r request) bool {
				r.serve.ServeHTTP(httptest.NewRecorder(), r.r)
				abandon()
				return r.refuse(api.Unavailable)
			})
			err := call(ctx, host)
			wantError(t, err, context.Canceled)
			wantError(t, err, api.Unavailable)
			check(t, c.Close(patient(t)))
			wantHolds(t, f, 1, 0)
		})
	}
}

func TestFailedReleaseIsSettled(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, host *client.Host) {
		hold, err := host.Pin(patient(t), snapshot)
		check(t, err)
		f.inject(func(r request) bool { return r.refuse(api.Unavailable) })
		wantError(t, hold.Release(within(t, 50*time.Millisecond)), api.Unavailable)
		_, err = hold.Read(patient(t), 0)
		wantError(t, err, client.ErrReleased)
		time.AfterFunc(100*time.Millisecond, func() { f.inject(nil) })
		check(t, c.Close(patient(t)))
		wantHolds(t, f, 1, 0)
	})
}

func TestCloseIsBoundedAndKeepsCallersHolds(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, f *fake, c *client.Client, host *client.Host) {
		_, err := host.Pin(patient(t), snapshot)
		check(t, err)
		f.inject(func(r request) bool { return r.name == "Pin" && r.hang() })
		_, err = host.Pin(within(t, 50*time.Millisecond), snapshot)
		wantError(t, err, api.Unavailable)
		wantError(t, c.Close(within(t, 50*time.Millisecond)), context.DeadlineExceeded)
		_, err = host.Pin(patient(t), snapshot)
		wantError(t, err, client.ErrClosed)
		wantHolds(t, f, 1, 1)
	})
}

func TestRetryThatComesBackReleased(t *testing.T) {
	f, _, host := start(t)
	f.injectFirst(1, "Pin", func(r request) bool {
		r.serve.ServeHTTP(httptest.NewRecorder(), r.r)
		f.releaseAll()
		return r.refuse(api.Unavailable)
	})
	_, err := host.Pin(patient(t), snapshot)
	wantError(t, err, client.ErrReleased)
}

func TestPublishAgainRepeatsItsToken(t *testing.T) {
	f, _, host := start(t)
	draft, err := host.AddLayers(patient(t), "", client.Bytes("disk", content))
	check(t, err)
	first, err := draft.Publish(patient(t), "", map[string]string{"a": "b"})
	check(t, err)
	second, err := draft.Publish(patient(t), "", map[string]string{"a": "b"})
	check(t, err)
	if first.Id != second.Id {
		t.Fatalf("published %s and then %s", first.Id, second.Id)
	}
	f.with(func() { f.snapshots[draft.PublishRequest().Token].Deleted = true })
	_, err = draft.Publish(patient(t), "", map[string]string{"a": "b"})
	wantError(t, err, client.ErrDeleted)
	_, err = draft.Publish(patient(t), "other", nil)
	check(t, err)
}

func TestListingGoesPastEmptyPages(t *testing.T) {
	_, c, _ := start(t)
	var got []string
	for s, err := range c.Snapshots(patient(t), "") {
		check(t, err)
		got = append(got, s.Id)
	}
	if !slices.Equal(got, []string{"1", "3"}) {
		t.Fatalf("listed %v", got)
	}
}
