package agent_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

func (s scheduler) sign(g client.Grant, validFor time.Duration) string {
	g.Host = "web-17"
	g.Namespace = "ml"
	g.Deadline = time.Now().Add(validFor)
	grant, err := s.signer.Sign(g)
	s.w.check(err)
	return grant
}

func TestARenewalDropsNoLabelUnasked(t *testing.T) {
	s := newScheduler(t)
	h := s.host
	content := files{"disk": noise(mib)}
	h.volume("open", "vm", "--grant", s.grant(s.w.push(content), "1"))
	h.wantRefusal(2, "sandbox=1", "extend", "vm", s.sign(client.Grant{}, time.Hour))
	renewal := client.Grant{Labels: map[string]string{"sandbox": "2"}}
	h.wantRefusal(2, "session=1", "extend", "vm", s.sign(renewal, time.Hour))
	s.checkpoint("vm", "1", content)

	renewal.HostLabels = []string{"session"}
	h.volume("extend", "vm", s.sign(renewal, time.Hour))
	s.checkpoint("vm", "2", content)
}

func TestTheAgentWarnsBeforeAGrantLapses(t *testing.T) {
	s := newScheduler(t)
	h := s.host
	const left = 20 * time.Second
	signed := time.Now().Add(-20 * left)
	h.volume("create", "vm", "disk=1MiB", "--grant", s.sign(client.Grant{Token: ids.TokenAt(signed.UnixMilli(), 0, 1).String()}, left))
	if problems := h.Status().Problems; len(problems) != 1 || problems[0].Kind != "agent_grant_lapsing" {
		t.Fatalf("near the end of a grant, the problems are %v", problems)
	}
	h.volume("extend", "vm", s.sign(client.Grant{}, 30*time.Minute))
	if problems := h.Status().Problems; len(problems) != 0 {
		t.Fatalf("under a new grant, the problems are %v", problems)
	}
}

func TestAnOpenIsRepeatedWithAGrantThatWasSignedAgain(t *testing.T) {
	s := newScheduler(t)
	h := s.host
	template := s.w.push(files{"disk": noise(page)})
	for command, snapshot := range map[string]string{"open": template, "create": ""} {
		g := client.Grant{Snapshot: snapshot, Token: ids.NewToken().String()}
		h.volume(command, "vm", "--token", "once", "--grant", s.sign(g, time.Hour))
		h.volume(command, "vm", "--token", "once", "--grant", s.sign(g, 2*time.Hour))
		g.Token = ""
		h.volume(command, "vm", "--token", "once", "--grant", s.sign(g, time.Hour))
		h.wantRefusal(4, "another request", command, "vm", "--token", "other", "--grant", s.sign(g, time.Hour))
		g.Labels = map[string]string{"sandbox": "other"}
		h.wantRefusal(4, "another request", command, "vm", "--token", "once", "--grant", s.sign(g, time.Hour))
		h.volume("close", "vm")
	}
	s.w.eventually("all holds are released", func() bool { return s.w.holds(h.Status().Holder) == 0 })
}

func TestACheckpointIsRepeatedAfterItsVolumeWasClosed(t *testing.T) {
	s := newScheduler(t)
	w := s.w
	h := s.host
	created, err := h.CreateVolume(w.ctx, &api.CreateVolumeRequest{Name: "vm", Files: map[string]int64{"disk": page}, Grant: s.grant("", "1")})
	w.check(err)
	snapshot := h.volume("checkpoint", "vm", "--token", "pause")
	h.volume("close", "vm")
	h.KillServer()
	if again := h.volume("checkpoint", "vm", "--token", "pause"); again != snapshot {
		t.Fatalf("the token made %s, and its repeat got %s", snapshot, again)
	}
	h.wantRefusal(3, "no volume", "checkpoint", "vm", "--token", "other")
	h.wantRefusal(2, "token_mismatch", "checkpoint", "vm", "--token", "pause", "--ttl", "1h")

	// That snapshot must not pass for a checkpoint of the next volume of the name.
	h.volume("create", "vm", "--grant", s.grant("", "2"))
	h.close("vm")
	h.wantRefusal(3, "no volume", "checkpoint", "vm", "--token", "pause")
	byID := &api.CheckpointVolumeRequest{Name: "vm", Id: created.Volume.Id, Token: "pause"}
	again, err := h.CheckpointVolume(w.ctx, byID)
	if again.GetSnapshot().GetId() != snapshot {
		t.Fatalf("with the volume's ID, the repeat got %v, %v", again, err)
	}
	w.check(w.sdk.DeleteSnapshot(w.ctx, snapshot))
	_, err = h.CheckpointVolume(w.ctx, byID)
	w.wantError("a repeat after the snapshot's deletion", err, api.SnapshotDeleted)
}
