package removal

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

func (d *deletion) namesOf(ctx context.Context, snapshot string) (names []string, _ error) {
	for token := ""; ; {
		listed, err := d.cluster.ListNames(ctx, &api.ListNamesRequest{Snapshot: snapshot, PageSize: pageSize, PageToken: token})
		for _, n := range listed.GetNames() {
			names = append(names, n.Name)
		}
		token = listed.GetNextPageToken()
		if token == "" {
			return names, err
		}
	}
}

func sumOf(names []string) uint64 {
	sum := sha256.Sum256([]byte(strings.Join(names, "\n")))
	return binary.BigEndian.Uint64(sum[:])
}

// removeFurtherNames removes a page of the names that one deletion cannot take, and leaves the snapshot to the caller's next request.
func (d *deletion) removeFurtherNames(ctx context.Context, s *api.Snapshot, names []string) error {
	found, err := d.cluster.GetSnapshot(ctx, &api.GetSnapshotRequest{Snapshot: s.Id})
	if reason := api.ReasonOf(err); reason == api.SnapshotDeleted || reason == api.NotFound {
		return nil
	} else if err != nil {
		return err
	}
	if found.Snapshot.Undeletions != 0 { // This request is late (I17).
		d.leave(s.Id, api.LeftChanged)
		return nil
	}
	kept := max(len(names)-pageSize, pageSize)
	err = forEach(names[kept:], func(name string) error { return d.removeName(ctx, name, s.Id) })
	d.mu.Lock()
	defer d.mu.Unlock()
	d.fewerNames[s.Id] = sumOf(names[:kept])
	return err
}

func (d *deletion) removeName(ctx context.Context, name, snapshot string) error {
	token := ids.NewToken().String()
	if _, err := d.cluster.BeginChange(ctx, &api.BeginChangeRequest{Token: token, IgnoreDate: true}); err != nil {
		return err
	}
	_, err := d.cluster.SetName(ctx, &api.SetNameRequest{Token: token, Name: name, Expected: &snapshot})
	if api.ReasonOf(err) == api.NameMoved || api.Overtaken.In(err) { // The next request sees whether the snapshot still has it.
		return nil
	}
	return err
}
