package agent_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

func TestALateRenewalDoesNotShortenTheGrant(t *testing.T) {
	s := newScheduler(t)
	h := s.host
	h.volume("create", "vm", "--grant", s.sign(client.Grant{}, 5*time.Minute))
	older := s.sign(client.Grant{Token: ids.TokenAt(time.Now().UnixMilli()-1, 0, 1).String()}, 10*time.Minute)
	h.volume("extend", "vm", s.sign(client.Grant{}, time.Hour))
	confirmed := h.listed("vm").Terms.DeadlineUnixMs
	_, _ = h.ExtendVolume(s.w.ctx, &api.ExtendVolumeRequest{Name: "vm", Grant: older}) // it may be refused
	if lost := confirmed - h.listed("vm").Terms.DeadlineUnixMs; lost > 0 {
		t.Errorf("the grant ends %d s before its confirmed deadline", lost/1000)
	}
}

func TestRenewalsAreNoOpenUploads(t *testing.T) {
	s := newScheduler(t)
	h, w := s.host, s.w
	w.run("quota", "set", "--namespace", "ml", "--open-uploads", "2")
	for _, name := range []string{"vm", "other"} {
		h.volume("open", name, "--grant", s.sign(client.Grant{Snapshot: w.push(files{"disk": noise(page)})}, time.Hour))
		w.check(os.WriteFile(h.Path(name, "disk"), noise(page), 0o600))
		h.volume("extend", name, s.sign(client.Grant{}, time.Hour))
	}
	if err := h.checkpointPatiently("vm"); err != nil {
		t.Errorf("the tenant's only upload got %v", err)
	}
}

func TestARenewalDoesNotWaitForAnUpload(t *testing.T) {
	s := newScheduler(t)
	h, w := s.host, s.w
	h.volume("create", "vm", "disk=1MiB", "--grant", s.sign(client.Grant{}, 10*time.Minute))
	hasBegun, resume := w.stallNextUpload()
	checkpoint := h.beginCheckpoint("vm")
	w.eventually("the upload has begun", hasBegun)
	renewal := h.beginCommand("extend", "vm", s.sign(client.Grant{}, time.Hour))
	if !renewal.endsWithin(10 * moment) {
		t.Errorf("the renewal waits, so the old grant can lapse during the upload")
	}
	resume()
	w.check(errors.Join(checkpoint.await(), renewal.await()))
}

func TestARenewedVolumeOnAForeignTemplateCanBeForked(t *testing.T) {
	s := newScheduler(t)
	h, w := s.host, s.w
	content := files{"disk": noise(page)}
	h.volume("open", "vm", "--grant", s.sign(client.Grant{Snapshot: w.push(content)}, time.Hour))
	h.volume("extend", "vm", s.sign(client.Grant{}, time.Hour))
	if _, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "fork", ForkOf: "vm"}); err != nil {
		t.Fatalf("the fork got %v", err)
	}
	w.wantFile(h.Path("fork", "disk"), content["disk"])
}

func TestACheckpointOutlastsAGrantThatIsRenewedDuringItsUpload(t *testing.T) {
	s := newScheduler(t)
	h, w := s.host, s.w
	first := s.sign(client.Grant{}, time.Hour)
	h.volume("create", "vm", "disk=4KiB", "--grant", first)
	content := files{"disk": noise(page)}
	w.check(os.WriteFile(h.Path("vm", "disk"), content["disk"], 0o600))
	hasBegun, resume := w.stallNextUpload()
	checkpoint := h.beginCheckpoint("vm")
	w.eventually("the upload has begun", hasBegun)
	for range 2 {
		h.volume("extend", "vm", s.sign(client.Grant{}, time.Hour))
	}
	g, err := client.ParseGrant(first)
	w.check(err)
	w.run("grant", "revoke", "--yes", g.ID()) // this makes it lapse, with no wait for a deadline
	resume()
	w.check(checkpoint.await())
	w.wantSnapshot(string(checkpoint.data), content)

	h.KillServer()
	w.writeAt(h.Path("vm", "disk"), content["disk"], noise(page), 0)
	w.wantSnapshot(h.checkpoint("vm"), content)
	w.eventually("only the last checkpoint is held", func() bool { return w.holds(h.Status().Holder) == 1 })
}

func TestASandboxOnAForeignTemplateCanBeForked(t *testing.T) {
	s := newScheduler(t)
	h, w := s.host, s.w
	content := files{"disk": noise(page)}
	template := w.push(content)
	w.run("sandbox", "create", "ml/box", template)
	h.volume("open", "vm", "--grant", s.sign(client.Grant{Sandbox: w.sandbox("ml/box").Id}, time.Hour))
	h.volume("open", "fork", "--fork-of", "vm")
	h.volume("open", "second", "--fork-of", "fork")
	if listed := h.listed("second").Snapshot; listed != template {
		t.Errorf("the fork of %s lists %q", template, listed)
	}
	_, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "other", ForkOf: "vm", Snapshot: w.push(content)})
	w.wantError("a fork of another snapshot", err, api.NotGranted)
	w.wantSnapshot(h.checkpoint("second"), content)
}
