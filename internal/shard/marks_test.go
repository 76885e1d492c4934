package shard

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/arbiter"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/engine/memory"
)

var errUnreadable = errors.New("the disk failed a read")

type unreadableSnapshots struct{ *memory.Shard }

func (u unreadableSnapshots) Get(key []byte) ([]byte, bool, error) {
	if key[0] == schema.TableSnapshot {
		return nil, false, errUnreadable
	}
	return u.Shard.Get(key)
}

// With no marks, the caller's snapshots would never displace the one that it has pinned.
func TestAPinFailsIfItsMarksCannotBeRead(t *testing.T) {
	s := &Shard{Arbiter: inline{must(arbiter.Begin(t.Context(), unreadableSnapshots{memory.New()}, arbiter.Settings{Clock: &stopped{}}))}}
	if _, err := s.pinReply(t.Context(), &api.PinRequest{}, schema.Hold{Snapshot: 1}, nil); !errors.Is(err, errUnreadable) {
		t.Errorf("the pin got %v", err)
	}
}
