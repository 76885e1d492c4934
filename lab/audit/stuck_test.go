package audit

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/local"
)

// TestStuckKeys frees many chains in one decision, so that their heads share a
// DELETE. The store refuses every other one.
func TestStuckKeys(t *testing.T) {
	t.Parallel()
	a := &audit{}
	var stuck sync.Map // by key
	a.start(t, local.Options{Engine: *engine, Front: func(name, listen string) (string, error) {
		if !strings.HasPrefix(name, "store") {
			return "http://" + listen, nil
		}
		front := httptest.NewServer(a.refusing(&stuck, listen))
		t.Cleanup(front.Close)
		return front.URL, nil
	}})
	holder := a.register("stuck", "1")
	var waiting, free []layer // each parent before its child
	sums := map[string]string{}
	for i := range 20 {
		contents := []string{token(), token()}
		var draft, vm granted
		a.must("AddLayers", fields{"token": token(), "holder": holder, "presign": true, "layers": []fields{spec(contents[0]), spec(contents[1])}}, &draft)
		for depth, l := range draft.Layers {
			a.note(event{Op: "layer", Layer: l.ID, Name: l.Parent, Got: l.Key})
			a.put(l.Transfer, contents[depth])
			sums[l.ID] = digest([]byte(contents[depth]))
		}
		a.must("Seal", fields{"layer": draft.Hold.Layer}, nil)
		a.must("Pin", fields{"token": token(), "holder": holder, "layer": draft.Hold.Layer, "presign": true}, &vm)
		if i%2 == 0 {
			stuck.Store(vm.Chain[1].Key, true)
			waiting = append(waiting, vm.Chain...)
		} else {
			free = append(free, vm.Chain...)
		}
	}
	a.fence(holder)
	for _, l := range free {
		a.await("a chain goes while others are stuck", func() bool { return !a.fetch(l, sums[l.ID]) })
	}
	for _, l := range waiting {
		a.fetch(l, sums[l.ID])
	}
	stuck.Clear()
	a.awaitMatch("the bucket has no layer", a.unlikeBucket(nil))
	a.judge(t, "refused key", "fetch")
}

// refusing stands before a store. It takes each batch of DELETEs apart, since a
// signed one cannot be shortened.
func (a *audit) refusing(stuck *sync.Map, listen string) http.HandlerFunc {
	store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listen})
	return func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("delete") {
			store.ServeHTTP(w, r)
			return
		}
		var batch struct {
			Keys []string `xml:"Object>Key"`
		}
		if err := xml.NewDecoder(r.Body).Decode(&batch); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		s3, err := s3Client(a.file.Store.Store)
		a.local(err)
		results := ""
		for _, key := range batch.Keys {
			if _, refused := stuck.Load(key); refused || s3.RemoveObject(r.Context(), a.file.Store.Bucket, key, minio.RemoveObjectOptions{}) != nil {
				a.note(event{Op: "refused key", Name: key})
				results += fmt.Sprintf("<Error><Key>%s</Key><Code>AccessDenied</Code></Error>", key)
			} else {
				results += fmt.Sprintf("<Deleted><Key>%s</Key></Deleted>", key)
			}
		}
		fmt.Fprintf(w, "<DeleteResult>%s</DeleteResult>", results)
	}
}
