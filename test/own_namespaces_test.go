package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/local/localtest"
)

// With a key for a pattern, ls shows the first snapshot of a new namespace as soon as it is confirmed.
func TestListShowsTheFirstSnapshotOfANamespace(t *testing.T) {
	t.Parallel()
	w := enter(t, localtest.Start(t, local.Options{Nodes: 1, Shards: 2, Secure: true}))
	key := w.cli(0, "api-key", "create", "ada", "--write", "team-*")
	asTenant := func(args ...string) string {
		cmd := w.command(localtest.Binary(w), args...)
		cmd.Env = append(cmd.Env, "TIDEMARK_HOLDER=", "TIDEMARK_CREDENTIAL=", "TIDEMARK_API_KEY="+key, "TIDEMARK_AUTHORITY="+w.authorityFile())
		return w.run(cmd, 0)
	}
	const rounds = 10
	missed := 0
	for i := range rounds {
		namespace := fmt.Sprint("team-", i)
		snapshot := asTenant("push", "--namespace", namespace, "disk="+w.file([]byte("data")))
		if !strings.Contains(asTenant("ls"), snapshot) {
			missed++
		}
		w.wantText(asTenant("ls", "--namespace", namespace), snapshot)
	}
	if missed > 0 {
		t.Fatalf("ls exited with 0 and left out a snapshot that had been confirmed before it began, %d times of %d", missed, rounds)
	}

	// Small pages have the same namespaces, and none with another prefix.
	for _, namespace := range []string{"tea", "team", "teamster", "team-1"} {
		w.cli(0, "push", "--namespace", namespace, "disk="+w.file([]byte("data")))
	}
	var listed []string
	req := &api.ListNamespacesRequest{Prefix: "team-", WithSnapshots: true, PageSize: 2}
	for more := true; more; more = req.PageToken != "" {
		page := ask(w, w.sdk.Raw().ListNamespaces, req)
		for _, namespace := range page.Namespaces {
			listed = append(listed, namespace.Name)
		}
		req.PageToken = page.NextPageToken
	}
	slices.Sort(listed)
	listed = slices.Compact(listed)
	w.expect(len(listed) == rounds && listed[0] == "team-0" && listed[rounds-1] == "team-9", listed)
}
