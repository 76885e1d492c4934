package test

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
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

// A namespace that is over its quota takes no name back, so a deletion that will be refused must not remove any.
func TestARefusedDeletionLeavesTheNamesOfANamespaceThatIsOverItsQuota(t *testing.T) {
	t.Parallel()
	w := enter(t, startSecureCluster(t, 1))
	secret := w.cli(0, "api-key", "create", "ada", "--write", "ml")
	id := w.cli(0, "push", "--namespace", "ml", "--label", "a=b", "disk="+w.file([]byte("data")))
	for _, name := range []string{"ml/image:1", "secret/image:1"} {
		w.check(w.sdk.MoveName(w.ctx, name, "", id))
	}
	w.setQuota(client.NamespaceScope("ml"), &api.Quota{Names: new(int64(0))})
	run := func(secret string, code int, args ...string) string {
		user := w.command(localtest.Binary(w), args...)
		user.Env = append(user.Env, "TIDEMARK_CREDENTIAL=", "TIDEMARK_HOLDER=", "TIDEMARK_API_KEY="+secret, "TIDEMARK_AUTHORITY="+w.authorityFile())
		return w.run(user, code)
	}
	run(secret, 4, "rm", "--yes", "--named", id)
	w.wantText(run(secret, 0, "prune", "--yes", "--named", "--namespace", "ml", "--label", "a=b"), "spared")
	named, err := w.sdk.Resolve(w.ctx, "ml/image:1")
	w.check(err)
	w.expect(named == id, "the name to have moved")
}

// A refusal that cannot be foreseen must leave the names too.
func TestADeletionThatIsRefusedAtTheLastMomentLeavesTheNames(t *testing.T) {
	t.Parallel()
	var beforeDeletion atomic.Pointer[func()]
	w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/DeleteSnapshot") {
			if f := beforeDeletion.Swap(nil); f != nil {
				(*f)()
			}
		}
		node.ServeHTTP(w, r)
	})
	id := w.cli(0, "push", "--namespace", "ml", "disk="+w.file([]byte("data")))
	w.check(w.sdk.MoveName(w.ctx, "ml/image:1", "", id))
	w.setQuota(client.NamespaceScope("ml"), &api.Quota{Names: new(int64(0))})
	beforeDeletion.Store(new(func() {
		if err := w.sdk.MoveName(w.ctx, "other/image:1", "", id); err != nil {
			t.Errorf("naming the snapshot failed: %v", err)
		}
	}))
	w.cli(4, "rm", "--yes", "ml/image:1")
	named, err := w.sdk.Resolve(w.ctx, "ml/image:1")
	w.check(err)
	w.expect(named == id, "the name to have moved")
}

// A deletion that comes after a squash must leave the names with the copy that has the files by then.
func TestADeletionThatASquashOvertakesLeavesTheNamesOnTheCopy(t *testing.T) {
	t.Parallel()
	names := []string{"image:1", "image:2"}
	for what, c := range map[string]struct {
		call          string // the squashes come before the nth of these
		nth, squashes int
	}{
		"Once":  {"/DeleteSnapshot", 1, 1},
		"Twice": {"/DeleteSnapshot", 1, 2},
	} {
		t.Run(what, func(t *testing.T) {
			var calls atomic.Int32
			var armed atomic.Bool
			reached, resume := make(chan struct{}), make(chan struct{})
			w := startIntercepted(t, func(w http.ResponseWriter, r *http.Request, node http.Handler) {
				if armed.Load() && strings.HasSuffix(r.URL.Path, c.call) && int(calls.Add(1)) == c.nth {
					close(reached)
					select {
					case <-resume:
					case <-t.Context().Done():
					}
				}
				node.ServeHTTP(w, r)
			})
			base := w.cli(0, "push", "disk="+w.file([]byte("base")))
			id := w.cli(0, "push", "--parent", base, "disk="+w.file([]byte("data")))
			for _, name := range names {
				w.check(w.sdk.MoveName(w.ctx, name, "", id))
			}
			armed.Store(true)
			rm := w.command(localtest.Binary(w), "rm", "--yes", "--named", id)
			w.check(rm.Start())
			select {
			case <-reached:
			case <-w.ctx.Done():
				t.Fatal("the command has not sent its deletion")
			}
			for range c.squashes {
				copied := w.cli(0, "squash", id)
				w.expect(copied != id, "a squash to make no copy")
				id = copied
			}
			close(resume)
			w.expect(rm.Wait() != nil, "the deletion of a squashed snapshot to succeed")
			for _, name := range names {
				named, err := w.sdk.Resolve(w.ctx, name)
				w.check(err)
				w.expect(named == id, name+" to point to "+named)
			}
		})
	}
}
