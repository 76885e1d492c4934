package localtest

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/local"
	"github.com/tidemark/tidemark/internal/store"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// AskQuestion has every leader try to write its head, which an idle one never does. It goes past any proxy before the stores.
func AskQuestion(t testing.TB, cluster *local.Cluster) {
	t.Helper()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	direct := slices.Clone(cluster.Buckets())
	for i, process := range cluster.Stores() {
		direct[i].URL = "http://" + process.Listen
	}
	buckets, err := s3.OpenAll(direct)
	check(err)
	layers, _, err := store.Find(t.Context(), buckets)
	check(err)
	check(layers.Check(t.Context()))
	check(layers.AskQuestion(t.Context()))
}
