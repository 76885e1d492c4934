package test

import (
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/local/localtest"
)

// A name may be all that keeps a snapshot from retention, so a command that is refused must leave it in place.
func TestARefusedDeletionLeavesTheNames(t *testing.T) {
	t.Parallel()
	w := enter(t, startSecureCluster(t, 1))
	secret := w.cli(0, "api-key", "create", "ada", "--write", "ml", "--read", "templates")
	state := filepath.Join(t.TempDir(), "state")
	cases := []struct {
		what, namespace string
		owners          []string // of the snapshot's names
		command         string
		code            int
	}{
		{"RmOfATemplate", "templates", []string{"ml"}, "rm", 6},
		{"PruneOfATemplate", "templates", []string{"ml"}, "prune", 6},
		{"RmWithAReadOnlyName", "ml", []string{"ml", "templates"}, "rm", 6},
		{"PruneWithAReadOnlyName", "ml", []string{"ml", "templates"}, "prune", 6},
		{"SquashWithAReadOnlyName", "ml", []string{"ml", "templates"}, "squash", 4},
		{"RmWithAHiddenName", "ml", []string{"ml", "secret"}, "rm", 4},
		{"SquashWithAHiddenName", "ml", []string{"ml", "secret"}, "squash", 4},
	}
	for _, c := range cases {
		t.Run(c.what, func(t *testing.T) {
			w := enter(t, w.cluster)
			label := "case=" + token()
			id := w.cli(0, "push", "--namespace", c.namespace, "--label", label, "disk="+w.file([]byte("data")))
			tag := token()
			for _, owner := range c.owners {
				w.check(w.sdk.MoveName(w.ctx, owner+"/image:"+tag, "", id))
			}
			args := map[string][]string{
				"rm":     {"rm", "--yes", "--named", id},
				"prune":  {"prune", "--yes", "--named", "--namespace", c.namespace, "--label", label},
				"squash": {"squash", id},
			}[c.command]
			ada := w.command(localtest.Binary(w), args...)
			ada.Env = append(ada.Env, "TIDEMARK_CREDENTIAL=", "TIDEMARK_HOLDER=", "TIDEMARK_STATE="+state,
				"TIDEMARK_API_KEY="+secret, "TIDEMARK_AUTHORITY="+w.authorityFile())
			w.run(ada, c.code)

			for _, owner := range c.owners {
				named, err := w.sdk.Resolve(w.ctx, owner+"/image:"+tag)
				w.check(err)
				w.expect(named == id, "a name to have moved")
			}
			left := w.jq(".[].id", "ls", "--namespace", c.namespace, "--label", label)
			w.expect(left == id, "the snapshots "+left)
		})
	}
}
