package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// memberObjects names the objects in which the first bucket keeps a shard's member list.
type memberObjects struct {
	prefix string // of all the lists of this cluster
	list   string
	// mark is created once the list is there. It tells a list that is gone from one that was never stored.
	mark string
}

// memberObjects gives each cluster lists of its own, so that the old cluster still has its lists if
// a restore is undone.
func (l *Layers) memberObjects(ctx context.Context, shard ids.Shard) (memberObjects, error) {
	origin, err := l.origin(ctx)
	if err != nil {
		return memberObjects{}, err
	}
	root := origin.root()
	return memberObjects{
		prefix: root + "members/",
		list:   fmt.Sprintf("%smembers/%d.json", root, shard),
		mark:   fmt.Sprintf("%slisted/%d", root, shard),
	}, nil
}

// ReadMembers returns the member list that was last written for a shard, or nil if this cluster has
// never stored one. The version is for WriteMembers. A damaged object is returned as it is, and one
// that is gone as empty, so that the caller can refuse it or replace it.
func (l *Layers) ReadMembers(ctx context.Context, shard ids.Shard) (list []byte, version string, err error) {
	objects, err := l.memberObjects(ctx, shard)
	if err != nil {
		return nil, "", err
	}
	text, version, err := l.buckets[0].Read(ctx, l.ownKey(objects.list))
	if errors.Is(err, s3.ErrMissing) {
		list, err = l.missingMembers(ctx, objects)
		return list, "", err
	}
	if err != nil {
		return nil, "", err
	}
	return append([]byte{}, text...), version, nil
}

// missingMembers returns what a 404 for a list means. Old disks start if there is no list, so that
// answer must be certain.
func (l *Layers) missingMembers(ctx context.Context, objects memberObjects) (list []byte, err error) {
	// The mark is read first. Otherwise a list that is just being stored could seem to be gone.
	_, err = l.ReadOwn(ctx, objects.mark)
	stored := err == nil
	if !stored && !errors.Is(err, s3.ErrMissing) {
		return nil, err
	}
	if err := l.confirmUnlisted(ctx, objects.prefix, objects.list); err != nil {
		return nil, err
	}
	if stored {
		return []byte{}, nil
	}
	// The node may not have checked its buckets yet, and a wrong one has no list either.
	err = l.guards[0].checkMarker(ctx)
	if errors.Is(err, s3.ErrMissing) {
		err = l.guards[0].checkTraces(ctx)
	}
	return nil, err
}

// ReadFirstRecord returns a shard's ownership record from the first bucket. It returns nil if that is
// another cluster's, or a listing agrees that there is none. It stands in for a member list that was never stored.
func (l *Layers) ReadFirstRecord(ctx context.Context, shard ids.Shard) ([]byte, error) {
	text, _, err := l.buckets[0].Read(ctx, l.recordKey(shard))
	if errors.Is(err, s3.ErrMissing) {
		return nil, l.confirmUnlisted(ctx, recordPrefix, recordName(shard))
	}
	if err != nil {
		return nil, err
	}
	origin, err := l.origin(ctx)
	if err != nil {
		return nil, err
	}
	text = RecordIn(text, "").Data
	// A record that is damaged may have been this cluster's.
	if own, err := origin.wrote(shard, string(text)); !own && err == nil {
		return nil, nil
	}
	return append([]byte{}, text...), nil
}

// WriteMembers stores a shard's member list, on the condition that the object still has the version
// that ReadMembers returned. After an error, the list may have been stored all the same.
func (l *Layers) WriteMembers(ctx context.Context, shard ids.Shard, list []byte, version string) error {
	objects, err := l.memberObjects(ctx, shard)
	if err != nil {
		return err
	}
	if version == "" {
		err = l.CreateOwn(ctx, objects.list, list)
	} else {
		_, err = l.buckets[0].Replace(ctx, l.ownKey(objects.list), list, version)
	}
	if err != nil {
		return err
	}
	err = l.CreateOwn(ctx, objects.mark, []byte("listed\n"))
	if errors.Is(err, s3.ErrExists) {
		return nil
	}
	return err
}
