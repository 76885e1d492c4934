package agent_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestALateRenewalDoesNotShortenTheGrant(t *testing.T) {
	bug := knownbug.Open(t, "late-extend-shortens-the-grant")
	s := newScheduler(t)
	h := s.host
	h.volume("create", "vm", "--grant", s.sign(client.Grant{}, 5*time.Minute))
	older := s.sign(client.Grant{Token: ids.TokenAt(time.Now().UnixMilli()-1, 0, 1).String()}, 10*time.Minute)
	h.volume("extend", "vm", s.sign(client.Grant{}, time.Hour))
	confirmed := h.listed("vm").Terms.DeadlineUnixMs
	_, _ = h.ExtendVolume(s.w.ctx, &api.ExtendVolumeRequest{Name: "vm", Grant: older}) // it may be refused
	if lost := confirmed - h.listed("vm").Terms.DeadlineUnixMs; lost > 0 {
		bug.Errorf("the grant ends %d s before its confirmed deadline", lost/1000)
	}
}

func TestRenewalsAreNoOpenUploads(t *testing.T) {
	bug := knownbug.Open(t, "renewals-fill-the-upload-quota")
	s := newScheduler(t)
	h, w := s.host, s.w
	w.run("quota", "set", "--namespace", "ml", "--open-uploads", "2")
	for _, name := range []string{"vm", "other"} {
		h.volume("open", name, "--grant", s.sign(client.Grant{Snapshot: w.push(files{"disk": noise(page)})}, time.Hour))
		w.check(os.WriteFile(h.Path(name, "disk"), noise(page), 0o600))
		h.volume("extend", name, s.sign(client.Grant{}, time.Hour))
	}
	if err := h.checkpointPatiently("vm"); err != nil {
		bug.Errorf("the tenant's only upload got %v", err)
	}
}

func TestARenewalDoesNotWaitForAnUpload(t *testing.T) {
	bug := knownbug.Open(t, "renewal-waits-for-an-upload")
	s := newScheduler(t)
	h, w := s.host, s.w
	h.volume("create", "vm", "disk=1MiB", "--grant", s.sign(client.Grant{}, 10*time.Minute))
	hasBegun, resume := w.stallNextUpload()
	checkpoint := h.beginCheckpoint("vm")
	w.eventually("the upload has begun", hasBegun)
	renewal := h.beginCommand("extend", "vm", s.sign(client.Grant{}, time.Hour))
	if !renewal.endsWithin(10 * moment) {
		bug.Errorf("the renewal waits, so the old grant can lapse during the upload")
	}
	resume()
	w.check(errors.Join(checkpoint.await(), renewal.await()))
}

func TestARenewedVolumeOnAForeignTemplateCanBeForked(t *testing.T) {
	bug := knownbug.Open(t, "fork-on-a-foreign-template")
	s := newScheduler(t)
	h, w := s.host, s.w
	content := files{"disk": noise(page)}
	h.volume("open", "vm", "--grant", s.sign(client.Grant{Snapshot: w.push(content)}, time.Hour))
	h.volume("extend", "vm", s.sign(client.Grant{}, time.Hour))
	if _, err := h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: "fork", ForkOf: "vm"}); err != nil {
		bug.Fatalf("the fork got %v", err)
	}
	w.wantFile(h.Path("fork", "disk"), content["disk"])
}
