package files

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/ids"
)

// CopyOptions describe the copy of a snapshot in another repository.
type CopyOptions struct {
	// Namespace is by default the original's.
	Namespace string
	// Base is a snapshot of the destination that has some of the layers. The default is the best earlier copy in the namespace.
	Base string
	// These are as in PushOptions. TempDir gets all the layers that are sent.
	TTL      time.Duration
	TempDir  string
	Progress Progress
}

// Copied is the result of Copy.
type Copied struct {
	Snapshot *api.Snapshot
	// Layers and Bytes say how much was sent.
	Layers int
	Bytes  int64
}

// A copyJob is the state of one call of Copy. Its host is the destination's.
type copyJob struct {
	*job
	original *client.Hold
	options  client.PublishOptions
}

// Copy publishes a snapshot, or a sandbox's head, of one repository in another, with the same layers, byte for byte, and the same labels.
// It sends only the layers that its base lacks, and reads the others back. A repeat returns the same copy, unless that has an expiry.
//
// It returns both a snapshot and an error only if it could not yet release a hold of its own.
func Copy(ctx context.Context, from, to *client.Host, snapshot string, o CopyOptions) (_ Copied, err error) {
	hold, original, err := pinOriginal(ctx, from, snapshot)
	if err != nil {
		return Copied{}, err
	}
	defer func() { err = hold.ReleaseAfter(ctx, err) }()
	j := &copyJob{job: &job{host: to, tempDir: o.TempDir, progress: o.Progress}, original: hold}
	defer j.close()
	j.options = client.PublishOptions{
		Namespace: cmp.Or(o.Namespace, original.Namespace), Labels: labelsOfCopy(original, hold.Chain()), TTL: o.TTL,
		// An old snapshot may be copied after a newer one, and retention must not then keep it in that one's place.
		Writer: "copy-" + ids.NewToken().String(), Step: 1, Fork: true,
	}
	base, shared, err := j.holdBase(ctx, o.Base)
	if err != nil {
		return Copied{}, fmt.Errorf("looking for layers that the destination has: %w", err)
	}
	if base == nil {
		return j.send(ctx, nil)
	}
	defer func() { err = base.ReleaseAfter(ctx, err) }()
	j.host = to.Citing(base.ID())
	if len(shared) < len(hold.Chain()) {
		return j.send(ctx, shared)
	}
	copied, err := j.publishAgain(ctx, base, shared[len(shared)-1].Id)
	return Copied{Snapshot: copied}, err
}

// publishAgain makes a snapshot of a layer that the base has, unless the base is that snapshot already.
func (j *copyJob) publishAgain(ctx context.Context, base *client.Hold, head string) (*api.Snapshot, error) {
	o := j.options
	earlier, _, err := j.host.Snapshot(ctx, base.Snapshot())
	if err != nil && !isGone(err) {
		return nil, err
	}
	if err == nil && j.isFinished(earlier, head) {
		return earlier, nil
	}
	reply, err := j.host.Client().Raw().Publish(ctx, &api.PublishRequest{
		Token: ids.NewToken().String(), Holder: j.host.ID(), Head: head, EncryptionKey: j.original.EncryptionKey(), CitedHolds: []string{base.ID()},
		Namespace: o.Namespace, Labels: o.Labels, TtlMs: (o.TTL + time.Millisecond - 1).Milliseconds(), Writer: o.Writer, Step: o.Step, Fork: o.Fork,
	})
	if reply.GetSnapshot().GetDeleted() {
		return nil, fmt.Errorf("%s: %w", reply.Snapshot.Id, client.ErrDeleted)
	}
	return reply.GetSnapshot(), err
}

// isFinished reports whether a snapshot is all that the job would make.
func (j *copyJob) isFinished(s *api.Snapshot, head string) bool {
	same := s.Head == head && s.Namespace == j.options.Namespace && maps.Equal(s.Labels, j.options.Labels)
	lasts := s.ExpiresUnixMs == 0 && j.options.TTL == 0 && s.Sandbox == ""
	return same && lasts && !s.Missing
}

// send uploads the layers above those that the destination has, and publishes them.
func (j *copyJob) send(ctx context.Context, shared []*api.Layer) (copied Copied, err error) {
	missing := j.original.Chain()[len(shared):]
	copied.Layers = len(missing)
	for _, l := range missing {
		copied.Bytes += l.Spec.Size
	}
	downloaded := j.progress.begin("download", copied.Bytes)
	sources := make([]client.Source, len(missing))
	for i := range sources {
		sources[i], err = j.download(ctx, len(shared)+i, downloaded)
		if err != nil {
			return Copied{}, err
		}
	}
	sources[len(sources)-1].Key = j.original.EncryptionKey()
	uploaded := j.progress.begin("upload", copied.Bytes)
	for i := range sources {
		sources[i].Data = counted{sources[i].Data, uploaded}
	}
	var parent string
	if len(shared) > 0 {
		parent = shared[len(shared)-1].Id
	}
	draft, err := j.host.AddLayersIn(ctx, j.options.Namespace, parent, sources...)
	if err != nil {
		return Copied{}, fmt.Errorf("adding layers to the destination: %w", err)
	}
	copied.Snapshot, err = draft.PublishWith(ctx, j.options)
	return copied, draft.ReleaseAfter(ctx, err)
}

// download fetches a layer of the original into a scratch file, and checks it against the catalog's checksum.
func (j *copyJob) download(ctx context.Context, index int, advance func(int64)) (client.Source, error) {
	l := j.original.Chain()[index]
	file, err := j.scratch()
	if err == nil {
		err = j.fetch(ctx, index, file, advance)
	}
	if err != nil {
		return client.Source{}, err
	}
	source, err := client.SplitAbove(ctx, l.Spec.Kind, file, l.Spec.Size, cmp.Or(l.Spec.PartSize, l.Spec.Size, 1))
	if err != nil {
		return client.Source{}, err
	}
	if source.Spec.Sha256 != l.Spec.Sha256 {
		j.original.ReportDamage(ctx, index)
		return client.Source{}, fmt.Errorf("reading layer %s: %w", l.Id, client.ErrCorrupt)
	}
	source.Spec.Spread = true
	return source, nil
}

func (j *copyJob) fetch(ctx context.Context, index int, file *os.File, advance func(int64)) error {
	const pieceSize, piecesAtOnce = 8 << 20, 16
	size := j.original.Chain()[index].Spec.Size
	group, fetching := errgroup.WithContext(ctx)
	group.SetLimit(piecesAtOnce)
	for offset := int64(0); offset < size && fetching.Err() == nil; offset += pieceSize {
		group.Go(func() error {
			piece := make([]byte, min(pieceSize, size-offset))
			if err := j.original.ReadRange(fetching, index, piece, offset); err != nil {
				return err
			}
			_, err := file.WriteAt(piece, offset)
			advance(int64(len(piece)))
			return err
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
