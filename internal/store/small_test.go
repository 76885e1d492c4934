package store

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

func TestManySmallLayersTakeOneRequestEachUnlessInDoubt(t *testing.T) {
	const rotten, longer, shorter, denied, firstIntact = 0, 1, 2, 3, 4
	data := strings.Repeat("bytes", 5000)
	stored := map[int]string{rotten: data[1:] + "!", longer: data + "!", shorter: data[1:]}
	layers, _ := meagreLayers()
	var all []schema.Layer
	numbers := map[string]int{}
	for i := range 2 * manySmallLayers {
		id := ids.Layer{Serial: uint64(i + 1)}
		all = append(all, schema.Layer{ID: id, Spec: schema.Spec{Size: int64(len(data)), SHA256: sha256.Sum256([]byte(data))}})
		numbers["/bucket/"+layers.Key(id)] = i
		if i >= firstIntact {
			stored[i] = data
		}
	}
	var mu sync.Mutex
	requests := map[int]int{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		i := numbers[r.URL.Path]
		mu.Lock()
		requests[i]++
		mu.Unlock()
		if i == denied {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(stored[i])))
		w.Header().Set("Last-Modified", "Fri, 08 Jan 2027 12:00:00 GMT")
		fmt.Fprint(w, stored[i])
	}))
	defer server.Close()
	bucket, err := s3.New(config.Store{URL: server.URL, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	layers.guards[0].Bucket = bucket
	defer func(usual time.Duration) { smallReadsTime = usual }(smallReadsTime)
	smallReadsTime = time.Hour

	verdicts, err := layers.ReadAll(t.Context(), all)
	if err == nil {
		t.Error("the denial is not reported")
	}
	mu.Lock()
	defer mu.Unlock()
	for i, layer := range all {
		intact, judged := verdicts[layer.ID]
		if intact != (i >= firstIntact) || judged == (i == denied) {
			t.Errorf("layer %d is intact: %v, and has a verdict: %v", i, intact, judged)
		}
		if intact && requests[i] != 1 {
			t.Errorf("layer %d took %d requests", i, requests[i])
		}
	}
}
