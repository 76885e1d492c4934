package memstore

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
	"github.com/tidemark/tidemark/internal/store/storetest"
	"github.com/tidemark/tidemark/lab/bench/forest"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t testing.TB, dir string, settings Settings) (_ config.Store, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error)
	go func() {
		ended <- Serve(ctx, listener, config.LocalStore{Dir: dir, Bucket: "bucket", AccessKey: "access", SecretKey: "secret"}, settings)
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		check(t, <-ended)
	})
	t.Cleanup(stop)
	return config.Store{URL: "http://" + listener.Addr().String(), Bucket: "bucket", AccessKey: "access", SecretKey: "secret"}, stop
}

func connect(t testing.TB, c config.Store) s3.Bucket {
	b, err := s3.New(c)
	check(t, err)
	return b
}

func TestConformance(t *testing.T) {
	store, _ := start(t, t.TempDir(), Settings{})
	storetest.Run(t, connect(t, store))
	noBucket, noRight := store, store
	noBucket.Bucket = "absent"
	noRight.SecretKey = "wrong"
	storetest.WantUndecided(t.Context(), t, connect(t, noBucket))
	storetest.WantUndecided(t.Context(), t, connect(t, noRight))
}

func TestOnlyBytesThatFollowFromTheSeedAreDropped(t *testing.T) {
	data := make([]byte, 29)
	forest.Fill(data, 7)
	if o := newObject(data); o.Data != nil || !bytes.Equal(o.bytes(new([]byte)), data) {
		t.Errorf("a layer of the benchmark is kept as %+v", o)
	}
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 1
		if !bytes.Equal(newObject(changed).bytes(new([]byte)), changed) {
			t.Errorf("a change of byte %d was lost", i)
		}
	}
}

func TestEachRequestIsDelayed(t *testing.T) {
	const delay = 50 * time.Millisecond
	store, _ := start(t, t.TempDir(), Settings{Delay: delay})
	bucket := connect(t, store)
	began := time.Now()
	check(t, bucket.Create(t.Context(), "key", nil))
	if took := time.Since(began); took < delay {
		t.Errorf("a request took %v", took)
	}
}

func TestFillerIsListedAndDeletedLikeOtherObjectsThroughARestart(t *testing.T) {
	const repository = ids.Repository("repo")
	ctx := t.Context()
	dir := t.TempDir()
	store, stop := start(t, dir, Settings{})
	other, _ := start(t, t.TempDir(), Settings{})
	bucket := connect(t, store)
	filler := Filler{
		Repository: repository, BatchSize: 1500,
		Batches: []ids.Layer{{Shard: 10, Serial: 1}, {Shard: 2, Serial: 9000}, {Shard: 2, Serial: 100}},
	}
	check(t, AddFiller(ctx, []s3.Bucket{bucket, connect(t, other)}, filler))
	var want []string
	for _, l := range filler.Batches {
		for end := l.Serial + filler.BatchSize; l.Serial < end; l.Serial++ {
			if l.Bucket(2) == 0 {
				want = append(want, repository.Key(l))
			}
		}
	}
	deleted := want[0]
	check(t, bucket.Delete(ctx, []string{deleted})[0])
	uploaded := repository.Key(ids.Layer{Shard: 2, Serial: 5000})
	data := make([]byte, 1001)
	forest.Fill(data, 7)
	check(t, bucket.Create(ctx, uploaded, data))
	want[0] = uploaded

	stop()
	store, _ = start(t, dir, Settings{})
	bucket = connect(t, store)
	if _, err := bucket.Head(ctx, deleted); !errors.Is(err, s3.ErrMissing) {
		t.Errorf("a HEAD of deleted filler: %v", err)
	}
	if err := bucket.Create(ctx, want[1], nil); !errors.Is(err, s3.ErrExists) {
		t.Errorf("an upload over filler: %v", err)
	}
	if got, _, err := bucket.Read(ctx, uploaded); !bytes.Equal(got, data) {
		t.Errorf("read %d other bytes (%v)", len(got), err)
	}
	got, err := s3.NamesUnder(ctx, bucket, "")
	check(t, err)
	slices.Sort(want)
	if !slices.Equal(got, append(want, fillerKey)) {
		t.Errorf("listed %d keys, which are not the %d expected ones in order", len(got), len(want)+1)
	}
}

func TestTheLogIsKeptOnDiskThroughRestarts(t *testing.T) {
	dir := t.TempDir()
	var keys []string
	for _, name := range []string{"first", "second"} {
		store, stop := start(t, dir, Settings{})
		bucket := connect(t, store)
		keys = append(keys, s3.OwnPrefix+"r/log/0/"+name)
		check(t, bucket.Create(t.Context(), keys[len(keys)-1], []byte(keys[len(keys)-1])))
		for _, key := range keys {
			if data, _, err := bucket.Read(t.Context(), key); string(data) != key {
				t.Errorf("%s has %q (%v)", key, data, err)
			}
		}
		stop()
	}
	if spilled, err := os.ReadFile(filepath.Join(dir, spillName)); string(spilled) != keys[0]+keys[1] {
		t.Errorf("the file has %q (%v)", spilled, err)
	}
}
