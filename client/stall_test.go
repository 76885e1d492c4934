package client

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/store/hedge"
)

// A trickle reads the first body very slowly, and never answers.
type trickle struct {
	read    int
	hasBody atomic.Bool
}

func (t *trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	isFirst := r.Body != nil && !t.hasBody.Swap(true)
	for isFirst && r.Context().Err() == nil {
		time.Sleep(stallTime / 2)
		if _, err := io.CopyN(io.Discard, r.Body, 1); err != nil {
			break
		}
		t.read++
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

func TestAStalledTransferIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &trickle{}
		for _, m := range []mover{&span{make([]byte, 1), 0, 1}, upload{&hedge.Transfers{}, strings.NewReader("slow link"), extent{size: 9}}} {
			err := m.try(t.Context(), &http.Client{Transport: store}, &api.Transfer{Url: "http://store"})
			if _, ok := errors.AsType[again](err); !ok {
				t.Errorf("%T: got %v", m, err)
			}
		}
		if store.read != 9 {
			t.Errorf("an upload that was moving was ended after %d bytes", store.read)
		}
	})
}

// A promptStore counts its requests, and answers each after a millisecond.
type promptStore struct{ requests atomic.Int64 }

func (s *promptStore) RoundTrip(r *http.Request) (*http.Response, error) {
	s.requests.Add(1)
	_, err := io.Copy(io.Discard, r.Body)
	time.Sleep(time.Millisecond)
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

// The volumes' tests count objects, and so would not notice if each were sent twice.
func TestAnUploadThatIsNotLateIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploads = 200
		store := &promptStore{}
		u := upload{&hedge.Transfers{}, strings.NewReader("fast link"), extent{size: 9}}
		for range uploads {
			if err := u.try(t.Context(), &http.Client{Transport: store}, &api.Transfer{Url: "http://store"}); err != nil {
				t.Fatal(err)
			}
		}
		if n := store.requests.Load(); n != uploads {
			t.Errorf("%d uploads took %d requests", uploads, n)
		}
	})
}

// A haltingStore sends one byte of each reply, and then nothing.
type haltingStore struct{ object string }

func (s haltingStore) RoundTrip(r *http.Request) (*http.Response, error) {
	var from int
	_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from) // the first request has none
	body, sender := io.Pipe()
	go func() {
		_, _ = io.WriteString(sender, s.object[from:from+1])
		<-r.Context().Done()
		sender.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusPartialContent, Body: body}, nil
}

func TestAStalledDownloadIsResumedSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const object = "ebb"
		var got strings.Builder
		d := newDownload(&api.LayerSpec{Size: 3, Sha256: fmt.Sprintf("%x", sha256.Sum256([]byte(object)))}, &got)
		began := time.Now()
		var err error
		for range object {
			err = d.try(t.Context(), &http.Client{Transport: haltingStore{object}}, &api.Transfer{Url: "http://store"})
		}
		if err != nil || got.String() != object || time.Since(began) > stallTime {
			t.Errorf("got %q and %v after %v", &got, err, time.Since(began))
		}
	})
}
