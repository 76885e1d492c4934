package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/ids"
)

// A Source is the content of a new layer. Data must not change until it is
// uploaded; the store refuses bytes that do not match Spec.
type Source struct {
	Spec *api.LayerSpec
	Data io.ReaderAt
	// Key is the key with which Data is encrypted, or nil. If it is set, Spec.Kind must end with
	// the key's check value. The key of a chain's last layer must be enough to decrypt all the
	// layers below it.
	Key []byte
}

// Bytes makes a Source of bytes in memory.
func Bytes(kind string, data []byte) Source {
	sum := sha256.Sum256(data)
	return Source{Spec: &api.LayerSpec{Kind: kind, Size: int64(len(data)), Sha256: hex.EncodeToString(sum[:])}, Data: bytes.NewReader(data)}
}

// Scan makes a Source of a file, which it reads once for its size and checksum.
func Scan(kind string, data io.ReaderAt) (Source, error) {
	sum := sha256.New()
	size, err := io.Copy(sum, io.NewSectionReader(data, 0, 1<<62))
	return Source{Spec: &api.LayerSpec{Kind: kind, Size: size, Sha256: hex.EncodeToString(sum.Sum(nil))}, Data: data}, err
}

// A Draft is a stack of new layers under a hold. Releasing it before it is
// published or pinned gives its layers to the collector.
type Draft struct {
	held
	req     *api.AddLayersRequest
	sources []Source
	// successor takes over if the catalog loses the layers.
	successor atomic.Pointer[Draft]

	mu       sync.Mutex
	uploaded []bool
	// uploadedAt is when the store last confirmed an upload.
	uploadedAt time.Time
	publish    *api.PublishRequest
	// refused is a request whose refusal has a cause that can pass. Its token stays refused, so the next try needs another.
	refused *api.PublishRequest
	writer  *SandboxWriter
}

// Layers returns the new layers, in order, as they were granted. The caller
// must not change them.
func (d *Draft) Layers() []*api.Layer { return d.latest().layers }

// Request returns the request that was granted, with its token. The caller
// must not change it.
func (d *Draft) Request() *api.AddLayersRequest { return d.req }

// PublishRequest returns the last Publish request that was sent, or nil if there was none. The
// caller must not change it.
func (d *Draft) PublishRequest() *api.PublishRequest {
	d = d.latest()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.publish
}

const parallelUploads = 4

// Upload stores the layers that are not stored yet. Seal and Publish do this
// by themselves.
func (d *Draft) Upload(ctx context.Context) error {
	return d.outlastLoss(ctx, func(d *Draft) error { return d.uploadAll(ctx) })
}

func (d *Draft) uploadAll(ctx context.Context) error {
	if d.released.Load() {
		return ErrReleased
	}
	var todo []int
	d.mu.Lock()
	for i, done := range d.uploaded {
		if !done {
			todo = append(todo, i)
		}
	}
	d.mu.Unlock()
	switch len(todo) {
	case 0:
		return nil
	case 1:
		return d.upload(ctx, todo[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelUploads)
	for _, i := range todo {
		group.Go(func() error { return d.upload(ctx, i) })
	}
	return group.Wait()
}

func (d *Draft) upload(ctx context.Context, i int) error {
	if err := d.uploadObjects(ctx, i); err != nil {
		return fmt.Errorf("uploading layer %s: %w", d.layers[i].Id, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.uploaded[i] = true
	d.uploadedAt = time.Now()
	return nil
}

func (d *Draft) sign(ctx context.Context) (*api.Hold, *urls, error) {
	req := proto.CloneOf(d.req)
	req.Presign = true
	req.Hold = d.held.ID()
	resp, err := d.c.rpc.AddLayers(ctx, req)
	return resp.GetHold(), &urls{layers: resp.GetLayers()}, err
}

// isKnownUnsealed asks the catalog about the head layer, and is false without an answer.
func (d *Draft) isKnownUnsealed(ctx context.Context) bool {
	_, now, err := d.sign(ctx)
	return err == nil && len(now.layers) > 0 && now.layers[len(now.layers)-1].State == api.LayerState_LAYER_STATE_OPEN
}

// Seal uploads the layers and has them verified, so that Head can be pinned.
func (d *Draft) Seal(ctx context.Context) error {
	return d.outlastLoss(ctx, func(d *Draft) error { return d.uploadAndSeal(ctx) })
}

func (d *Draft) uploadAndSeal(ctx context.Context) error {
	if err := d.uploadAll(ctx); err != nil {
		return err
	}
	return d.outlastDenials(ctx, func(ctx context.Context, uploaded bool) error {
		_, err := d.c.rpc.Seal(ctx, &api.SealRequest{Layer: d.Head(), CitedHolds: []string{d.ID()}, Uploaded: uploaded})
		return err
	})
}

// storeLag is how long a store may deny an object whose upload it has confirmed. After that it has lost the
// object, and the caller needs a final refusal, so that it can store its data again.
const storeLag = 10 * time.Minute

// outlastDenials makes a call that seals the layers. While their upload is recent it tells the node so,
// which then takes no denial by the store for final.
func (d *Draft) outlastDenials(ctx context.Context, call func(ctx context.Context, uploaded bool) error) error {
	d.mu.Lock()
	lagEnds := d.uploadedAt.Add(storeLag)
	d.mu.Unlock()
	if time.Now().Before(lagEnds) {
		lagging, cancel := context.WithDeadline(ctx, lagEnds)
		defer cancel()
		err := call(lagging, true)
		if !api.ReasonOf(err).Retryable() || ctx.Err() != nil || time.Now().Before(lagEnds) {
			return err
		}
	}
	return call(ctx, false)
}

// Open returns the Draft's own hold as a Hold, from which the whole chain can be read once it is
// sealed. After this call, release only the Hold, because the two share one hold.
func (d *Draft) Open(ctx context.Context) (*Hold, error) {
	hold, err := d.c.openHold(ctx, d.note, d.ID())
	if err != nil {
		return nil, err
	}
	hold.signing.Lock()
	defer hold.signing.Unlock()
	hold.holder = d.req.Holder
	return hold, nil
}

// Publish uploads the layers and makes a snapshot of them. The Draft still has
// to be released.
//
// If ctx ends first, the snapshot may or may not exist. Calling Publish again
// with the same arguments repeats the token, and so never makes a second one.
// The same holds for ErrMissing, which it returns once a layer of the chain has been missing or damaged for 30 s.
// api.TokenExpired means that it made none, or that one has been deleted or squashed since.
// The next call takes a new token only if the layers are not sealed, which proves that it made none.
func (d *Draft) Publish(ctx context.Context, namespace string, labels map[string]string) (*api.Snapshot, error) {
	return d.PublishWith(ctx, PublishOptions{Namespace: namespace, Labels: labels})
}

// PublishOptions describe a new snapshot.
type PublishOptions struct {
	Namespace string
	Labels    map[string]string
	// Follows is the ID of the previous checkpoint, or of its head layer, if the
	// new one does not descend from it. The new one then counts as younger.
	Follows string
	// CopyOf is the ID of a snapshot with the same content, namespace and labels.
	// The new one keeps its age, and is refused if it has been deleted.
	CopyOf string
	// Created, if set, is when the snapshot was published in another repository. It keeps that age.
	Created time.Time
	// TTL, if set, has the cluster delete the snapshot after this long, unless it has a name.
	TTL time.Duration
	// Checkpoint, if set, makes the snapshot the head of a sandbox. The layers must have been added with Host.Beside.
	Checkpoint *api.SandboxCheckpoint
	// Began is when the snapshot's writer began, before it chose the parent or read any data. A push
	// displaces the pushes that were published before then. The default is the time of AddLayers.
	Began time.Time
	// BeganConfirmed says that Began is from Client.Begin. Any other time is only as right as this machine's clock.
	BeganConfirmed bool
	// A writer that publishes more than once names itself, and gives each snapshot a higher Step. A
	// snapshot is then no push, and displaces its Writer's earlier steps.
	Writer string
	Step   int64
	// FirstHolder is the holder under which the Writer first published, if that was another.
	FirstHolder string
	// Marks are those of the Hold with which the writer began. The snapshot displaces those from which it descends.
	Marks []*api.Mark
	// Fork says that the Writer displaces nothing from which it descends. It excludes Marks.
	Fork bool
	// Citing, if set, replaces the holds that AddLayers has cited. If the Draft's grant has lapsed during its
	// upload, the hold of a newer grant among the first two allows the publish.
	Citing []string
	// BeforePublish, if set, is given each request before it is sent, and must not change it. A caller
	// that records it can repeat it after a crash, and so learn its outcome. An error stops the request.
	BeforePublish func(*api.PublishRequest) error
}

// describes compares the fields that a node compares when a token is retried.
func (o PublishOptions) describes(req *api.PublishRequest) bool {
	return req.Namespace == o.Namespace && maps.Equal(req.Labels, o.Labels) && proto.Equal(req.Checkpoint, o.Checkpoint) &&
		req.Follows == o.Follows && req.CopyOf == o.CopyOf && req.TtlMs == milliseconds(o.TTL) && req.CreatedUnixMs == o.created()
}

func (o PublishOptions) created() int64 {
	if o.Created.IsZero() {
		return 0
	}
	return o.Created.UnixMilli()
}

// milliseconds converts d to milliseconds. It never rounds a nonzero duration to 0, because the API
// takes 0 to mean "never".
func milliseconds(d time.Duration) int64 {
	if d < 0 {
		return min(d.Milliseconds(), -1)
	}
	if d%time.Millisecond != 0 {
		return d.Milliseconds() + 1
	}
	return d.Milliseconds()
}

// Begin returns the time for PublishOptions.Began. Call it before you choose a parent or read any data. It is
// the earlier of this machine's time and a node's, so one fast clock cannot make old data pass for new.
func (c *Client) Begin(ctx context.Context) (time.Time, error) { return c.BeginAt(ctx, time.Time{}) }

// BeginAt is Begin for work that was asked for earlier, and may have waited for the cluster since. What others
// have saved during that wait is not older. The time started should be from time.Now, and zero means now.
func (c *Client) BeginAt(ctx context.Context, started time.Time) (time.Time, error) {
	asked := time.Now()
	if started.IsZero() || started.After(asked) {
		started = asked
	}
	reply, err := c.rpc.GetTopology(ctx, &api.GetTopologyRequest{Brief: true})
	if err != nil {
		return time.Time{}, fmt.Errorf("asking a node for the time: %w", err)
	}
	// The node has read its clock at some point of the call, so by that clock the work started between two times.
	// Our own time counts if it fits that. A slow call leaves a wide gap, of which we trust only the beginning.
	const trusted = time.Second
	elapsed := time.Since(started)
	earliest := reply.NowUnixMs - elapsed.Milliseconds()
	latest := reply.NowUnixMs - max(asked.Sub(started), elapsed-trusted).Milliseconds()
	if own := started.UnixMilli(); own <= latest {
		return time.UnixMilli(own), nil
	}
	return time.UnixMilli(earliest), nil
}

func (d *Draft) began(o PublishOptions) int64 {
	if !o.Began.IsZero() {
		return max(o.Began.UnixMilli(), 1)
	}
	token, _ := ids.ParseToken(d.req.Token) // a node has accepted it
	return token.UnixMilli()
}

// PublishWith is Publish with all of its options.
func (d *Draft) PublishWith(ctx context.Context, o PublishOptions) (snapshot *api.Snapshot, err error) {
	err = d.outlastLoss(ctx, func(d *Draft) (err error) {
		snapshot, err = d.uploadAndPublish(ctx, o)
		return err
	})
	return snapshot, err
}

func (d *Draft) uploadAndPublish(ctx context.Context, o PublishOptions) (snapshot *api.Snapshot, err error) {
	if err := d.uploadAll(ctx); err != nil {
		return nil, err
	}
	err = d.outlastDenials(ctx, func(ctx context.Context, uploaded bool) (err error) {
		snapshot, err = d.sendPublish(ctx, o, uploaded)
		return err
	})
	return snapshot, err
}

func (d *Draft) sendPublish(ctx context.Context, o PublishOptions, uploaded bool) (*api.Snapshot, error) {
	d.mu.Lock()
	req := d.publish
	if req == nil || req == d.refused || !o.describes(req) {
		req = &api.PublishRequest{
			Token: ids.NewToken().String(), Holder: d.req.Holder, Head: d.Head(), EncryptionKey: d.key, Checkpoint: o.Checkpoint,
			Namespace: o.Namespace, Labels: maps.Clone(o.Labels), Follows: o.Follows, CopyOf: o.CopyOf, TtlMs: milliseconds(o.TTL),
			BeganUnixMs: d.began(o), BeganConfirmed: o.BeganConfirmed, Writer: o.Writer, Step: o.Step, FirstHolder: o.FirstHolder,
			Marks: o.Marks, Fork: o.Fork, CreatedUnixMs: o.created(),
		}
		others := o.Citing
		if others == nil && (o.Follows != "" || o.CopyOf != "") { // the cited holds cover that snapshot's chain
			others = d.req.CitedHolds
		}
		req.CitedHolds = append([]string{d.ID()}, others[:min(len(others), 2)]...)
		d.publish = req
	}
	d.mu.Unlock()
	if o.BeforePublish != nil {
		if err := o.BeforePublish(req); err != nil {
			return nil, err
		}
	}
	if err := d.note.sending(req); err != nil {
		return nil, err
	}
	sent := proto.CloneOf(req)
	sent.Uploaded = uploaded
	resp, err := d.c.rpc.Publish(ctx, sent)
	expiredUnused := errors.Is(err, api.TokenExpired) && d.isKnownUnsealed(ctx)
	if errors.Is(err, api.LayerNotSealed) || errors.Is(err, api.QuotaExceeded) || expiredUnused {
		d.mu.Lock()
		d.refused = req
		d.mu.Unlock()
	}
	if resp.GetOpened() != nil {
		d.mu.Lock()
		d.writer = writerIn(resp.Opened, req.Holder)
		d.mu.Unlock()
	}
	if api.MissingLayer.In(err) {
		return nil, fmt.Errorf("%w (%w)", err, ErrMissing)
	}
	if resp.GetSnapshot().GetDeleted() {
		return nil, fmt.Errorf("%s: %w", resp.Snapshot.Id, ErrDeleted)
	}
	return resp.GetSnapshot(), err
}
