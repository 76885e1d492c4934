package server

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// FuzzChainsInJSON shows that the short cut writes what protojson would.
func FuzzChainsInJSON(f *testing.F) {
	f.Add("disk", int64(1<<40), int64(0), "http://store/key?a=b&c=%2F", "")
	f.Add("disk", int64(0), int64(0), "", "")
	f.Add("disk", int64(1), int64(8<<20), "url", "")
	f.Add("disk", int64(1), int64(0), "url", "header")
	for _, odd := range []string{`"`, `\`, "\n", "é", "{"} {
		f.Add(odd, int64(1), int64(0), "url", "")
		f.Add("disk", int64(1), int64(0), odd, "")
	}
	f.Fuzz(func(t *testing.T, kind string, size, partSize int64, url, header string) {
		if !utf8.ValidString(kind) || !utf8.ValidString(url) || !utf8.ValidString(header) {
			return
		}
		spec := &api.LayerSpec{Kind: kind, Size: size, PartSize: partSize, Sha256: strings.Repeat("0f", 32)}
		get := &api.Transfer{Url: url}
		if header != "" {
			get.Headers = map[string]string{header: "1"}
		}
		chain := []*api.Layer{
			{Id: "a", Spec: spec, State: api.LayerState_LAYER_STATE_SEALED, Key: "r/a"},
			{Id: "b", Parent: "a", Spec: spec, State: api.LayerState_LAYER_STATE_SEALED, Key: "r/b", Transfer: get},
		}
		for _, reply := range []proto.Message{
			&api.PinResponse{Hold: &api.Hold{Id: "h"}, Chain: chain},
			&api.PinResponse{Hold: &api.Hold{Released: true}},
			&api.PinResponse{PackedChain: &api.PackedChain{Repository: "r"}, PackedUrls: &api.PackedURLs{Places: []uint32{1}}},
			&api.PinResponse{Chain: chain, Renewal: &api.Renewal{Proof: []byte("p")}},
			&api.GetSnapshotResponse{Snapshot: &api.Snapshot{Namespace: kind}, Chain: chain},
			&api.GetSnapshotResponse{Chain: chain[:1], Intact: true},
		} {
			ours, err := jsonCodec{}.Marshal(reply)
			if want := []byte(protojson.Format(reply)); err != nil || !reflect.DeepEqual(parse(t, ours), parse(t, want)) {
				t.Errorf("got %s, %v; want %s", ours, err, want)
			}
		}
	})
}

func parse(t *testing.T, data []byte) (value any) {
	if err := json.Unmarshal(data, &value); err != nil {
		t.Fatalf("%s: %v", data, err)
	}
	return value
}

func TestTheShortCutKnowsEveryField(t *testing.T) {
	for m, known := range map[proto.Message]int{
		&api.PinResponse{}: 11, &api.GetSnapshotResponse{}: 4, &api.Layer{}: 6, &api.LayerSpec{}: 6, &api.Transfer{}: 3,
	} {
		if m.ProtoReflect().Descriptor().Fields().Len() != known {
			t.Errorf("%T has changed; bring json.go up to date, and then this count", m)
		}
	}
}
