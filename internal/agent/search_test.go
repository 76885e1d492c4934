package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// Each fork is a sandbox with a grant of its own, on either shard, and may use the copy that another's grant has made.
func TestSandboxesUnderGrantsShareTheMergeOfTheirAncestors(t *testing.T) {
	s := newSchedulerIn(startWorld(t, 1, withGrants, withSandboxes))
	w, h := s.w, s.host
	fork := func(name, source string) {
		box, err := w.sdk.CreateSandbox(w.ctx, nameAwayFrom(source), client.SandboxOptions{Source: source})
		w.check(err)
		grant, err := s.signer.Sign(client.Grant{Host: "web-17", Sandbox: box.Id, Namespace: "ml", Deadline: time.Now().Add(time.Hour)})
		w.check(err)
		_, err = h.OpenVolume(w.ctx, &api.OpenVolumeRequest{Name: name, Grant: grant})
		w.check(err)
	}
	step := func(name string, content files, place int) (snapshot string, chain []*api.Layer) {
		w.writeAt(h.Path(name, "disk"), content["disk"], noise(page), place*page)
		snapshot = h.checkpoint(name)
		_, chain, err := w.sdk.Snapshot(w.ctx, snapshot)
		w.check(err)
		return snapshot, chain
	}

	content := files{"disk": noise(mib)}
	parent := w.push(content)
	for depth := 1; depth < 40; depth++ {
		if depth%10 == 1 { // A volume merges only once it has more layers of its own.
			h.close("trunk")
			fork("trunk", parent)
		}
		parent, _ = step("trunk", content, depth)
	}
	copies := map[string]bool{}
	for i := range 3 {
		name, own := fmt.Sprint("fork", i), content.clone()
		fork(name, parent)
		w.eventually("the fork lies on a merge", func() bool {
			snapshot, chain := step(name, own, 100)
			if len(chain) >= 40 {
				return false
			}
			w.wantSnapshot(snapshot, own)
			copies[chain[len(chain)-2].Id] = true
			return true
		})
	}
	if len(copies) != 1 {
		t.Errorf("the forks lie on the layers %v", copies)
	}
}
