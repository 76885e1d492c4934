package volume_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/agent/volume"
)

// publishLater leaves an attempt to its volume. One that the volume has refused may still be published after a restart.
func (m *model) publishLater(a *attempt, checkpoint *volume.Checkpoint) {
	number := strconv.Itoa(a.number)
	o := volume.PublishOptions{Token: number, Namespace: m.namespace, Labels: map[string]string{"attempt": number}}
	if err := checkpoint.PublishLater(o, nil); err != nil {
		m.excuse(a.sandbox.host, "capturing", err)
		return
	}
	a.sandbox.captured = append(a.sandbox.captured, a)
}

// awaitCaptures requires a snapshot of each. Only a full disk excuses a failure, and a death does not.
func (m *model) awaitCaptures(s *sandbox) {
	m.t.Helper()
	for _, a := range s.captured {
		m.retry(s.host, "waiting for a capture", func() (err error) {
			m.emptyDisk(s.host)
			a.snapshot, err = s.volume().Captures.Await(s.host.ctx(), strconv.Itoa(a.number))
			// A full disk may not have taken the note of its own failure.
			wasFull := err != nil && strings.Contains(err.Error(), syscall.ENOSPC.Error()) || errors.Is(err, volume.ErrUnknownCapture) && s.hasMetFullDisk
			if wasFull {
				m.counts["failed captures"]++
				return nil
			}
			return err
		})
		m.counts["captures"]++
	}
	s.captured, s.hasMetFullDisk = nil, false
}

func TestCaptures(t *testing.T) {
	t.Parallel()
	r := startRepository(t, 1, 2)
	for name, test := range map[string]func(*testing.T, *host){
		"OutlastAnOutageAndADeath":  capturesOutlastAnOutageAndADeath,
		"AFailureIsReportedAndKept": aCapturesFailureIsReportedAndKept,
		"AFullBacklogMakesOneWait":  aFullBacklogMakesACaptureWait,
		"AForkHasTheLatest":         aForkHasTheLatestCapture,
		"ARebootEndsThem":           aRebootEndsCaptures,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newHost(t, r))
		})
	}
}

func tryCapture(ctx context.Context, v *volume.Volume, o volume.PublishOptions) error {
	if isRepeat, err := v.Captures.Prepare(ctx, o); isRepeat || err != nil {
		return err
	}
	checkpoint, err := v.Freeze()
	if err != nil {
		return err
	}
	return checkpoint.PublishLater(o, nil)
}

func (h *host) refuseUploads() {
	h.onPut(func(*http.Request) error { return errors.New("the store is away") })
}

func capturesOutlastAnOutageAndADeath(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": 4 * block})
	h.refuseUploads()
	now := files{"disk": make([]byte, 4*block)}
	var want []files
	for i := range 6 {
		if i%3 != 2 { // One with no changes leaves no generation on the disk.
			now = now.written("disk", noise(block), i%2*block)
			write(t, v, "disk", now["disk"], 0)
		}
		must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: fmt.Sprint(i)}))
		want = append(want, now)
	}
	h.restart()
	v = h.Volume("sandbox")
	write(t, v, "disk", noise(block), 0)
	must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: "5"}))
	if err := tryCapture(h.ctx(), v, volume.PublishOptions{Token: "5", TTL: time.Hour}); !errors.Is(err, api.TokenMismatch) {
		t.Errorf("another request with the same token ended with %v", err)
	}
	if status := v.Status(); status.WaitingCaptures != len(want) || status.Snapshot != "" {
		t.Fatalf("during the outage, the status is %+v", status)
	}
	h.intercept.Store(nil)
	var created int64
	for i := range want {
		snapshot, err := v.Captures.Await(h.ctx(), fmt.Sprint(i))
		must(t, err)
		if snapshot.CreatedUnixMs <= created {
			t.Errorf("capture %d is no younger than the one before", i)
		}
		created = snapshot.CreatedUnixMs
		expectSnapshot(t, h.repository, snapshot, want[i])
	}
	must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: "0"}))
	if status := v.Status(); status.WaitingCaptures != 0 || status.DirtyBytes != block {
		t.Errorf("after the repeat of a durable capture, the status is %+v", status)
	}
}

func aCapturesFailureIsReportedAndKept(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	setQuota := func(quota *api.Quota) {
		_, err := h.repository.sdk.SetQuota(t.Context(), client.NamespaceScope("poor"), quota)
		must(t, err)
	}
	capture := func(token string) error {
		return tryCapture(h.ctx(), v, volume.PublishOptions{Token: token, Namespace: "poor"})
	}
	wantRefusal := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, api.QuotaExceeded) {
			t.Fatalf("%s has %v", what, err)
		}
	}
	setQuota(&api.Quota{Bytes: new(int64(0))})
	want := files{"disk": noise(block)}
	write(t, v, "disk", want["disk"], 0)
	must(t, capture("first"))
	must(t, v.Captures.AwaitAll(h.ctx()))
	setQuota(nil)
	h.restart()
	v = h.Volume("sandbox")
	wantRefusal("the status", v.Status().Err)
	wantRefusal("the next call", capture("second"))
	must(t, capture("second"))
	snapshot, err := v.Captures.Await(h.ctx(), "second")
	must(t, err)
	must(t, v.Status().Err)
	expectSnapshot(t, h.repository, snapshot, want)
	_, err = v.Captures.Await(h.ctx(), "first")
	wantRefusal("the handle", err)
	wantRefusal("the repeat", capture("first"))
}

func aFullBacklogMakesACaptureWait(t *testing.T, h *host) {
	h.options = volume.WithMostWaiting(h.options, 2)
	h.restart()
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	h.refuseUploads()
	for _, token := range []string{"first", "second"} {
		must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: token}))
	}
	soon, cancel := context.WithTimeout(h.ctx(), 100*time.Millisecond)
	defer cancel()
	if err := tryCapture(soon, v, volume.PublishOptions{Token: "third"}); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a capture beyond the bound ended with %v", err)
	}
	if err := v.Unsaved.StopIfNone(soon, ""); err == nil {
		t.Fatal("the volume could be closed with captures waiting")
	}
	h.intercept.Store(nil)
	must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: "third"}))
	must(t, v.Unsaved.StopIfNone(h.ctx(), ""))
	must(t, v.Close(h.ctx()))
	_, err := h.CapturedBeforeClose(h.ctx(), "sandbox", v.ID(), "third")
	must(t, err)
}

func aForkHasTheLatestCapture(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	publish(t, h, v)
	want := files{"disk": noise(block)}
	write(t, v, "disk", want["disk"], 0)
	must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: "step"}))
	fork, err := h.Open(h.ctx(), "fork", "", volume.OpenOptions{ForkOf: v})
	must(t, err)
	expect(t, fork, want)
}

// What a reboot leaves of the files may be from after the capture, so it must not get the capture's name.
func aRebootEndsCaptures(t *testing.T, h *host) {
	v := create(t, h, "sandbox", map[string]int64{"disk": block})
	h.refuseUploads()
	write(t, v, "disk", noise(block), 0)
	must(t, tryCapture(h.ctx(), v, volume.PublishOptions{Token: "lost"}))
	must(t, v.Sync())
	h.kill()
	h.options.BootID = "second"
	h.register()
	h.intercept.Store(nil)
	h.start()
	v = h.Volume("sandbox")
	if _, err := v.Captures.Await(h.ctx(), "lost"); !errors.Is(err, volume.ErrUnknownCapture) {
		t.Errorf("the handle has %v", err)
	}
	if err := tryCapture(h.ctx(), v, volume.PublishOptions{Token: "lost"}); err == nil {
		t.Error("a repeat has captured the recovered files")
	}
}
