package events

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
)

// numberedShards has how many events each shard has. An event's time is its number, and its host is its shard.
type numberedShards struct {
	counts  []uint64
	padding string
}

func (n *numberedShards) CountShards(context.Context, *api.CountShardsRequest) (*api.CountShardsResponse, error) {
	return &api.CountShardsResponse{Shards: uint32(len(n.counts))}, nil
}

func (*numberedShards) FindEventPlace(context.Context, *api.FindEventPlaceRequest) (*api.EventPlace, error) {
	return &api.EventPlace{Lineage: 1}, nil
}

func (n *numberedShards) ListShardEvents(_ context.Context, req *api.ListShardEventsRequest) (*api.ListShardEventsResponse, error) {
	reply := &api.ListShardEventsResponse{Place: proto.CloneOf(req.After)}
	for ; reply.Place.Index < n.counts[req.Shard]; reply.Place.Index++ {
		if len(reply.Events) >= int(req.MaxEvents) || len(reply.Events)*len(n.padding) >= int(req.MaxBytes) {
			reply.More = true
			break
		}
		reply.Events = append(reply.Events, &api.Event{Host: fmt.Sprint(req.Shard), UnixMs: int64(reply.Place.Index), Cause: n.padding})
	}
	return reply, nil
}

func TestPagesJoinAllShards(t *testing.T) {
	for _, c := range []struct{ size, padding int }{{1, 0}, {7, 0}, {1000, 0}, {1000, 10_000}} {
		shards := &numberedShards{counts: []uint64{300, 0}, padding: strings.Repeat("x", c.padding)}
		reader := Reader{Shards: shards, Namespace: "acme"}
		page, err := reader.Begin(t.Context(), false)
		shards.counts = append(append(shards.counts, make([]uint64, shardsAtOnce)...), 3)
		last := fmt.Sprint(len(shards.counts) - 1)
		got := map[string]int64{}
		for pages := 0; err == nil; pages++ {
			if len(page.Events) > c.size || proto.Size(page) > 2*maxPageBytes {
				t.Fatalf("%+v: a page has %d events and %d bytes", c, len(page.Events), proto.Size(page))
			}
			for _, e := range page.Events {
				if e.UnixMs != got[e.Host] {
					t.Fatalf("%+v: event %d of shard %s came in place of %d", c, e.UnixMs, e.Host, got[e.Host])
				}
				got[e.Host]++
			}
			if pages == 2 && got[last] == 0 {
				t.Errorf("%+v: the busy shard starves the last", c)
			}
			if !page.More {
				break
			}
			page, err = reader.After(t.Context(), page.Cursor, c.size)
		}
		if err != nil || got["0"] != 300 || got[last] != 3 {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}

func TestOnlyAGenuineCursorOpens(t *testing.T) {
	var key [32]byte
	seal := func(key [32]byte, namespace string) string {
		text, err := sealCursor(key, namespace, &api.EventCursor{NextShard: 1})
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	good := seal(key, "acme")
	bad := []string{"nonsense", good + "AAAA", cursorPrefix + "!", seal(key, "acme2"), seal([32]byte{1}, "acme")}
	for length := range len(good) {
		bad = append(bad, good[:length])
	}
	for _, text := range bad {
		if _, err := openCursor(key, "acme", text); api.ReasonOf(err) != api.InvalidArgument {
			t.Errorf("%q got %v", text, err)
		}
	}
}
