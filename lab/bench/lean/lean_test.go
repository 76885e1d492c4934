package lean

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/client/route"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/transport/mux"
	"github.com/tidemark/tidemark/lab/bench/forest"
)

var chain = []forest.Layer{
	{ID: ids.Layer{Serial: 5}, Size: 5, Sum: sha256.Sum256([]byte("bytes"))},
	{ID: ids.Layer{Shard: 1, Serial: 3}, Size: 9, Sum: [32]byte{1}, Filler: true},
}

// A puppet is a node that answers every pin with that chain, changed by lie.
type puppet struct {
	api.UnimplementedRepositoryServiceHandler
	api.UnimplementedPeerServiceHandler
	api.UnimplementedSandboxServiceHandler
	lie func(*api.PinRequest, *api.PinResponse) error
}

func (p puppet) Pin(_ context.Context, req *api.PinRequest) (*api.PinResponse, error) {
	answer := &api.PinResponse{
		Hold: &api.Hold{Layer: chain[1].ID.String()},
		PackedChain: &api.PackedChain{
			Shards: []uint32{0, 1}, Serials: []int64{5, -2}, Sizes: []int64{5, 9}, Sha256S: slices.Concat(chain[0].Sum[:], chain[1].Sum[:]),
			KindNames: []string{forest.RealKind, forest.FillerKind}, Kinds: []uint32{0, 1},
		},
		PackedUrls: &api.PackedURLs{Queries: []string{"?"}, Places: []uint32{0, 0}, Signatures: make([]byte, 2*sha256.Size)},
	}
	return answer, p.lie(req, answer)
}

func pinAgainst(t *testing.T, lie func(*api.PinRequest, *api.PinResponse) error) (*Hold, error) {
	node := httptest.NewServer(mux.NewHandler(puppet{lie: lie}, func(ctx context.Context, _ string, _ http.Header, call func(context.Context) error) (string, error) {
		return "", call(ctx)
	}))
	t.Cleanup(node.Close)
	sdk, err := route.New([]string{node.URL}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(sdk.Close)
	c, err := NewCluster(t.Context(), []string{node.URL}).Connect(t.Context(), sdk)
	if err != nil {
		t.Fatal(err)
	}
	return c.Host("holder").Pin(t.Context(), ids.Snapshot{Shard: 1, Serial: 1}.String())
}

func TestWrongChainsAreSeen(t *testing.T) {
	for name, lie := range map[string]func(*api.PinResponse){
		"honest":     func(*api.PinResponse) {},
		"no chain":   func(a *api.PinResponse) { a.PackedChain = nil },
		"no URLs":    func(a *api.PinResponse) { a.PackedUrls = nil },
		"shard":      func(a *api.PinResponse) { a.PackedChain.Shards[0]++ },
		"serial":     func(a *api.PinResponse) { a.PackedChain.Serials[0]++ },
		"size":       func(a *api.PinResponse) { a.PackedChain.Sizes[1]++ },
		"checksum":   func(a *api.PinResponse) { a.PackedChain.Sha256S[63]++ },
		"kind":       func(a *api.PinResponse) { a.PackedChain.Kinds[1] = 0 },
		"held layer": func(a *api.PinResponse) { a.Hold.Layer = chain[0].ID.String() },
		"released":   func(a *api.PinResponse) { a.Hold.Released = true },
	} {
		hold, err := pinAgainst(t, func(_ *api.PinRequest, a *api.PinResponse) error {
			lie(a)
			return nil
		})
		if err == nil {
			err = hold.Check(chain)
		}
		if (err == nil) != (name == "honest") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFailedCallIsRepeatedUnderItsToken(t *testing.T) {
	tokens := make(chan string, 100)
	_, err := pinAgainst(t, func(req *api.PinRequest, _ *api.PinResponse) error {
		tokens <- req.Token
		if len(tokens) == 1 {
			return api.Errorf(api.Unavailable, "not now")
		}
		return api.Errorf(api.SnapshotDeleted, "it is gone")
	})
	if !errors.Is(err, api.SnapshotDeleted) {
		t.Fatalf("got %v", err)
	}
	if first, second := <-tokens, <-tokens; first != second {
		t.Errorf("the tokens were %s and %s", first, second)
	}
}

func TestMissingAndWrongBytesAreSeen(t *testing.T) {
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := strings.Split(r.URL.Path, "/")[1]
		if body == "missing" {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = w.Write([]byte(body))
	}))
	defer store.Close()
	for body, want := range map[string]error{"bytes": nil, "other": client.ErrCorrupt, "missing": client.ErrMissing} {
		hold, err := pinAgainst(t, func(_ *api.PinRequest, a *api.PinResponse) error {
			a.PackedUrls.Prefixes = []string{store.URL + "/" + body + "/"}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		if err := hold.Read(t.Context(), chain); !errors.Is(err, want) {
			t.Errorf("the store sent %q, and the read said %v", body, err)
		}
	}
}
