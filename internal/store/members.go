package store

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
)

// A membersObject is how the first bucket keeps a shard's member list. All generations share its
// key, because the number of a restore that was undone is used again.
type membersObject struct {
	Generation int             `json:"generation"`
	List       json.RawMessage `json:"list"`
}

const membersPrefix = "members/"

func membersName(shard ids.Shard) string { return fmt.Sprintf("%s%d.json", membersPrefix, shard) }

// ReadMembers returns the member list that was last written for a shard, or nil if this generation
// has none. The version is for WriteMembers. A damaged object is returned as it is, so that the
// caller can refuse it or replace it.
func (l *Layers) ReadMembers(ctx context.Context, shard ids.Shard) (list []byte, version string, err error) {
	name := membersName(shard)
	text, version, err := l.buckets[0].Read(ctx, l.ownKey(name))
	if errors.Is(err, ErrMissing) {
		return nil, "", l.confirmUnlisted(ctx, membersPrefix, name)
	}
	if err != nil {
		return nil, "", err
	}
	var object membersObject
	err = json.Unmarshal(text, &object)
	if err != nil || object.List == nil {
		return append([]byte{}, text...), version, nil
	}
	if object.Generation != l.generation {
		return nil, version, nil
	}
	return object.List, version, nil
}

// WriteMembers stores a shard's member list, which is JSON, on the condition that the object still
// has the version that ReadMembers returned.
func (l *Layers) WriteMembers(ctx context.Context, shard ids.Shard, list []byte, version string) error {
	text, err := json.Marshal(membersObject{Generation: l.generation, List: list})
	if err != nil {
		return err
	}
	if version == "" {
		return l.CreateOwn(ctx, membersName(shard), text)
	}
	_, err = l.buckets[0].Replace(ctx, l.ownKey(membersName(shard)), text, version)
	return err
}
