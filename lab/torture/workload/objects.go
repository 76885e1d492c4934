package workload

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/ids"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// A bucket is reached with a stock S3 client, and not with the product's.
type bucket struct {
	*minio.Core
	name string
}

func openBucket(s config.Store) (bucket, error) {
	u, err := url.Parse(s.URL)
	if err != nil {
		return bucket{}, err
	}
	core, err := minio.NewCore(u.Host, &minio.Options{Creds: credentials.NewStaticV4(s.AccessKey, s.SecretKey, ""),
		Secure: u.Scheme == "https", Region: cmp.Or(s.Region, "us-east-1"), BucketLookup: minio.BucketLookupPath, MaxRetries: 1})
	return bucket{core, s.Bucket}, err
}

func (w *Workload) bucketOf(l *Layer) bucket {
	id, _ := ids.ParseLayer(l.ID)
	return w.buckets[id.Bucket(len(w.buckets))]
}

// transfer makes one presigned request. Its status is 0 if no whole reply came.
func (w *Workload) transfer(ctx context.Context, method string, t *api.Transfer, body []byte) (int, []byte) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, t.GetUrl(), bytes.NewReader(body))
	if err != nil {
		return http.StatusBadRequest, []byte(err.Error())
	}
	for name, value := range t.GetHeaders() {
		request.Header.Set(name, value)
	}
	response, err := w.transports[0].Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

// inDoubt reports whether a store's status says "try again". S3 answers 409
// to one of two create-only PUTs that race.
func inDoubt(status int) bool {
	return status == 0 || status == http.StatusConflict || status >= http.StatusInternalServerError
}

// put makes one attempt to upload a layer's bytes, or if altered, other bytes.
// It sends the parts of a layer in order, and stops at the first that fails.
func (w *Workload) put(ctx context.Context, l *Layer, t *api.Transfer, data []byte, altered bool) string {
	e := history.Event{Op: history.Upload, Start: w.record.Now(), Layer: l.ID, Altered: altered, Result: history.OK}
	pieces := split(data)
	for i, object := range objectsOf(t) {
		status, body := w.transfer(ctx, http.MethodPut, object, pieces[i])
		if status == http.StatusOK || status == http.StatusPreconditionFailed && !altered {
			continue
		}
		e.Result = history.Unavailable
		if !inDoubt(status) {
			e.Result = history.Refused
			e.Detail = fmt.Sprintf("%d %.200s", status, body)
		}
		break
	}
	w.record.Add(e)
	return e.Result
}

// partSize is the smallest that nodes allow. A larger layer has two parts.
const partSize = 64 << 10

// split returns the bytes of each of a layer's objects.
func split(data []byte) [][]byte {
	if len(data) <= partSize {
		return [][]byte{data}
	}
	return [][]byte{data[:partSize], data[partSize:]}
}

// objectsOf returns the request for each of a layer's objects.
func objectsOf(t *api.Transfer) []*api.Transfer {
	if len(t.GetParts()) > 0 {
		return t.Parts
	}
	return []*api.Transfer{t}
}

// partSums has the checksums of each layer's parts, by its own. They are in no
// reply, so they are kept here and not in the record.
var partSums sync.Map

// describe returns the spec of a new layer.
func describe(kind string, data []byte) history.Spec {
	pieces := split(data)
	spec := history.Spec{Kind: kind, Size: int64(len(data)), SHA256: layerChecksum(pieces)}
	if len(pieces) > 1 {
		partSums.Store(spec.SHA256, []string{checksum(pieces[0]), checksum(pieces[1])})
	}
	return spec
}

// declare is the inverse of describe, for a request.
func declare(s history.Spec) *api.LayerSpec {
	spec := &api.LayerSpec{Kind: s.Kind, Size: s.Size, Sha256: s.SHA256}
	if sums, inParts := partSums.Load(s.SHA256); inParts {
		spec.PartSize = partSize
		spec.PartSha256 = sums.([]string)
	}
	return spec
}

func layerChecksum(pieces [][]byte) string {
	if len(pieces) == 1 {
		return checksum(pieces[0])
	}
	var sums []byte
	for _, piece := range pieces {
		sum := sha256.Sum256(piece)
		sums = append(sums, sum[:]...)
	}
	return checksum(sums)
}

// upload stores a layer's bytes, and reports whether the store has them.
func (w *Workload) upload(ctx context.Context, l *Layer, t *api.Transfer, data []byte) bool {
	result := history.Unavailable
	retry(ctx, func() bool {
		result = w.put(ctx, l, t, data, false)
		return result != history.Unavailable
	})
	if result == history.OK {
		l.uploaded.Store(true)
	}
	return result == history.OK
}

// Read fetches each layer of a chain that should be there, and records what
// it found. It uses the presigned requests that the grant came with, if any.
func (w *Workload) Read(ctx context.Context, head *Layer, grant Answer) string {
	walk := history.Event{Op: history.Read, Start: w.record.Now(), Layer: head.ID, Hold: grant.Live(), Result: history.OK}
	for _, l := range head.Chain() {
		if grant.Op != history.Pin && !l.uploaded.Load() {
			continue
		}
		e := walk
		e.Layer = l.ID
		e.Result = history.Unavailable
		retry(ctx, func() bool {
			e.Start = w.record.Now()
			e.Result, e.Detail = w.get(ctx, l, grant)
			return e.Answered()
		})
		if e.Result != history.OK {
			walk = e
			break
		}
	}
	if walk.Answered() {
		w.record.Add(walk)
	}
	return walk.Result
}

func (w *Workload) get(ctx context.Context, l *Layer, grant Answer) (result, detail string) {
	t := grant.transfers[l.ID]
	if t == nil || grant.Op != history.Pin {
		var err error
		t, err = w.presignGets(ctx, l)
		if err != nil {
			return history.Refused, err.Error()
		}
	}
	var pieces [][]byte
	for _, object := range objectsOf(t) {
		switch status, body := w.transfer(ctx, http.MethodGet, object, nil); {
		case status == http.StatusOK:
			pieces = append(pieces, body)
		case status == http.StatusNotFound:
			return history.Missing, ""
		case inDoubt(status):
			return history.Unavailable, ""
		default:
			return history.Refused, fmt.Sprintf("%d %.200s", status, body)
		}
	}
	if layerChecksum(pieces) != l.sha256 {
		return history.Corrupt, ""
	}
	return history.OK, ""
}

func (w *Workload) presignGets(ctx context.Context, l *Layer) (*api.Transfer, error) {
	keys := []string{l.key}
	if _, inParts := partSums.Load(l.sha256); inParts {
		keys = append(keys, l.key+history.SecondPart)
	}
	b := w.bucketOf(l)
	t := &api.Transfer{}
	for _, key := range keys {
		u, err := b.PresignedGetObject(ctx, b.name, key, time.Hour, nil)
		if err != nil {
			return nil, err
		}
		t.Parts = append(t.Parts, &api.Transfer{Url: u.String()})
	}
	return t, nil
}

func checksum(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// plantDecoys stores objects that look much like a layer's, and must be left alone.
func (w *Workload) plantDecoys(ctx context.Context, like *Layer) {
	keys := []string{"backups/" + like.key, strings.Replace(like.key, w.repository, "another", 1), like.key + ".copy"}
	b := w.bucketOf(like)
	for _, key := range keys {
		retry(ctx, func() bool {
			_, err := b.Client.PutObject(ctx, b.name, key, strings.NewReader(key), int64(len(key)), minio.PutObjectOptions{})
			return err == nil
		})
	}
	w.decoys = keys
	w.record.Add(history.Event{Op: history.Decoy, Start: w.record.Now(), Keys: keys})
}

// listBuckets returns the keys of all objects.
func (w *Workload) listBuckets(ctx context.Context) (objects []string, err error) {
	for _, b := range w.buckets {
		for object := range b.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Recursive: true}) {
			if object.Err != nil {
				return nil, object.Err
			}
			objects = append(objects, object.Key)
		}
	}
	return objects, ctx.Err()
}

// isChainUploaded reports whether the store has confirmed the uploads of a layer and of its ancestors.
func (l *Layer) isChainUploaded() bool {
	for _, each := range l.Chain() {
		if !each.uploaded.Load() {
			return false
		}
	}
	return l != nil
}
