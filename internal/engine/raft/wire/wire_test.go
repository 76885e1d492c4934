package wire

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lni/dragonboat/v4/config"
	pb "github.com/lni/dragonboat/v4/raftpb"

	"github.com/tidemark/tidemark/internal/engine/raft/fuse"
)

func TestAStalledConnectionIsRedialled(t *testing.T) {
	opts := Options{
		Path: "/raft", Header: http.Header{}, Fuse: fuse.New(), Log: slog.New(slog.DiscardHandler),
		Allow: func(*pb.Message) bool { return true }, HangUp: func(uint64) {}, Leader: func() (uint64, uint64) { return 0, 0 },
	}
	from, to := New(opts), New(opts)
	defer from.Close()
	defer to.Close()
	var arrived, stalled atomic.Bool
	to.Create(config.NodeHostConfig{}, func(pb.MessageBatch) { arrived.Store(true) }, nil)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stalled.Swap(true) {
			to.ServeHTTP(w, r)
		} else if in, err := accept(w, r); err == nil {
			// The first connection takes every byte, and delivers none.
			defer in.conn.Close()
			_, _ = io.Copy(io.Discard, in.conn)
		}
	}))
	defer server.Close()
	link, _ := from.GetConnection(t.Context(), server.URL)
	for deadline := time.Now().Add(time.Minute); !arrived.Load(); time.Sleep(50 * time.Millisecond) {
		if err := link.SendMessageBatch(pb.MessageBatch{Requests: []pb.Message{{To: 1}}}); err != nil || time.Now().After(deadline) {
			t.Fatal("no message arrived: ", err)
		}
	}
}

func TestASecondRebuildOfOneReplicaWaitsForTheFirst(t *testing.T) {
	var exports atomic.Int32
	finish := make(chan struct{})
	opts := Options{
		Path: "/raft", Header: http.Header{}, Fuse: fuse.New(), Log: slog.New(slog.DiscardHandler),
		Export: func(_ context.Context, send func([]byte) error) error {
			exports.Add(1)
			<-finish
			return send(nil)
		},
		Install: func(next func() ([]byte, error)) (err error) {
			for err == nil {
				_, err = next()
			}
			return nil
		},
	}
	from, to := New(opts), New(opts)
	defer from.Close()
	defer to.Close()
	to.Create(config.NodeHostConfig{}, nil, func(pb.Chunk) bool { return true })
	server := httptest.NewServer(to)
	defer server.Close()
	var rebuilds sync.WaitGroup
	for range 2 {
		conn, err := from.GetSnapshotConnection(t.Context(), server.URL)
		if err != nil {
			t.Fatal(err)
		}
		rebuilds.Go(func() {
			defer conn.Close()
			if err := conn.SendChunk(pb.Chunk{ChunkCount: 1}); err != nil {
				t.Error(err)
			}
		})
	}
	close(finish)
	if rebuilds.Wait(); exports.Load() != 1 {
		t.Errorf("the rows were sent %d times", exports.Load())
	}
}

func TestNewsOfACommitWaitsForTheNextMessage(t *testing.T) {
	var l link
	news := pb.Message{Type: pb.Replicate, Commit: 1}
	entries, heartbeat := pb.Message{Type: pb.Replicate, Commit: 2, Entries: make([]pb.Entry, 1)}, pb.Message{Type: pb.Heartbeat, Commit: 3}
	for i, step := range []struct{ in, out []pb.Message }{
		{in: []pb.Message{news}},
		{[]pb.Message{entries}, []pb.Message{entries}},
		{[]pb.Message{heartbeat, news}, []pb.Message{heartbeat}},
		{[]pb.Message{heartbeat}, []pb.Message{news, heartbeat}}, // it may be a probe for lost entries
	} {
		if out := l.thin(step.in); !reflect.DeepEqual(out, step.out) {
			t.Errorf("step %d sent %v", i, out)
		}
	}
}
