package test

import (
	"encoding/base64"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/lab/knownbug"
)

func TestAPageOfTheLastReleaseDeletesANamedSnapshot(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "old-page-leaves-named-snapshots")
	w := enter(t, startCluster(t, 1, 1, time.Hour))
	w.cli(0, "name", "set", "acme/app:1", w.saveIn("acme", "", 10).Id)

	// asInLastRelease keeps only the fields of a page that cb26539d writes.
	asInLastRelease := func(token string) string {
		encoded, err := base64.RawURLEncoding.DecodeString(token)
		w.check(err)
		var page api.NamespaceDeletionPage
		w.check(proto.Unmarshal(encoded, &page))
		encoded, err = proto.Marshal(&api.NamespaceDeletionPage{
			Namespace: page.Namespace, SkipTrash: page.SkipTrash, Stage: page.Stage, ListingToken: page.ListingToken,
			Sandboxes: page.Sandboxes, Snapshots: page.Snapshots,
		})
		w.check(err)
		return base64.RawURLEncoding.EncodeToString(encoded)
	}
	req := &api.DeleteNamespaceRequest{Namespace: "acme"}
	for more := true; more; more = req.PageToken != "" {
		reply := ask(w, w.sdk.Raw().DeleteNamespace, req)
		if len(reply.Left) > 0 {
			bug.Errorf("nobody has changed anything, and the deletion leaves %v", reply.Left)
			break
		}
		req.PageToken = asInLastRelease(reply.NextPageToken)
	}
	done, err := w.sdk.DeleteNamespace(w.ctx, "acme", client.NamespaceDeletion{})
	w.check(err)
	w.expect(len(done.Left) == 0, "a second deletion that leaves something")
}
