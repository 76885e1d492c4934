package wire

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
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
		Allow: func(*pb.Message) bool { return true }, Leader: func() (uint64, uint64) { return 0, 0 },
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
