package localstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sys/unix"

	"github.com/tidemark/tidemark/internal/parts"
)

// An unfinished multipart upload lives only as long as this process. Its parts
// are not synced, and so a restart aborts it, as S3's lifecycle rules may at any
// time. Completing it makes an object by the same rules as a PUT.

// minPartSize is S3's, for all parts but the last.
const minPartSize = 5 << 20

var errNoSuchUpload = s3err.GetAPIError(s3err.ErrNoSuchUpload)

type upload struct {
	key, id string
	begun   time.Time

	mu    sync.Mutex     // held while it is completed
	parts map[int32]part // nil once it has ended
}

// A part is a staged file.
type part struct {
	path string
	size int64
	sum  []byte
}

func (g *gateway) CreateMultipartUpload(_ context.Context, in s3response.CreateMultipartUploadInput) (out s3response.InitiateMultipartUploadResult, err error) {
	if !validKey(*in.Key) {
		return out, s3err.GetAPIError(s3err.ErrInvalidRequest)
	}
	// Requests lend their strings.
	u := &upload{key: strings.Clone(*in.Key), id: rand.Text(), begun: time.Now(), parts: map[int32]part{}}
	g.uploads.Store(u.id, u)
	return s3response.InitiateMultipartUploadResult{Bucket: g.bucket, Key: u.key, UploadId: u.id}, nil
}

// withUpload calls f with an upload that has not ended, and is locked.
func (g *gateway) withUpload(key, id string, f func(*upload) error) error {
	found, _ := g.uploads.Load(id)
	u, ok := found.(*upload)
	if !ok || u.key != key {
		return errNoSuchUpload
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.parts == nil {
		return errNoSuchUpload
	}
	return f(u)
}

// end does not wait while the parts are removed, which takes long for large ones.
func (g *gateway) end(u *upload) {
	g.uploads.Delete(u.id)
	go func(staged map[int32]part) {
		for _, p := range staged {
			_ = g.files.takeName(p.path, unix.Unlink) // the next start removes whatever is left
		}
	}(u.parts)
	u.parts = nil
}

func (g *gateway) UploadPart(_ context.Context, in *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	if !g.writes.TryAcquire(1) {
		return nil, s3err.GetAPIError(s3err.ErrSlowDown)
	}
	defer g.writes.Release(1)
	body, err := checked(in.Body, in.ChecksumCRC32, in.ChecksumCRC32C, in.ChecksumCRC64NVME, in.ChecksumSHA1)
	if err != nil {
		return nil, err
	}
	file, err := g.files.create()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	p, unwanted := part{path: file.Name()}, file.Name()
	if p.size, p.sum, err = fill(file, body); err == nil {
		err = asDeclared(p.size, p.sum, *in.ContentLength, in.ChecksumSHA256)
	}
	if err == nil {
		err = g.withUpload(*in.Key, *in.UploadId, func(u *upload) error {
			unwanted, u.parts[*in.PartNumber] = u.parts[*in.PartNumber].path, p
			return nil
		})
	}
	_ = g.files.takeName(unwanted, unix.Unlink) // there may be none
	if err != nil {
		return nil, err
	}
	return &s3.UploadPartOutput{ETag: etag(p.sum), ChecksumSHA256: checksum(p.sum)}, nil
}

func (g *gateway) CompleteMultipartUpload(_ context.Context, in *s3.CompleteMultipartUploadInput) (out s3response.CompleteMultipartUploadResult, _ string, err error) {
	if in.IfMatch != nil || in.IfNoneMatch != nil && *in.IfNoneMatch != "*" {
		return out, "", s3err.GetAPIError(s3err.ErrNotImplemented)
	}
	err = g.withUpload(*in.Key, *in.UploadId, func(u *upload) error {
		chosen, sum, err := u.choose(in.MultipartUpload.Parts)
		if err != nil {
			return err
		}
		switch err := g.files.store(u.key, condition{replace: in.IfNoneMatch == nil}, func(to *os.File) ([]byte, error) { return sum, join(to, chosen) }); err {
		case nil:
			g.end(u)
			out = s3response.CompleteMultipartUploadResult{Bucket: &g.bucket, Key: &u.key, ETag: etag(sum), ChecksumSHA256: checksum(sum)}
			return nil
		case fs.ErrExist:
			return errExists
		default:
			return err
		}
	})
	return out, "", err
}

// choose returns the parts that a request lists, and the object's sum.
func (u *upload) choose(listed []types.CompletedPart) (chosen []part, sum []byte, err error) {
	var sums [][sha256.Size]byte
	for i, l := range listed {
		if l.PartNumber == nil || i > 0 && *l.PartNumber <= *listed[i-1].PartNumber {
			return nil, nil, s3err.GetAPIError(s3err.ErrInvalidPartOrder)
		}
		p, ok := u.parts[*l.PartNumber]
		if !ok || !backend.AreEtagsSame(backend.GetStringFromPtr(l.ETag), *etag(p.sum)) || l.ChecksumSHA256 != nil && *l.ChecksumSHA256 != *checksum(p.sum) {
			return nil, nil, s3err.GetAPIError(s3err.ErrInvalidPart)
		}
		if i < len(listed)-1 && p.size < minPartSize {
			return nil, nil, s3err.GetAPIError(s3err.ErrEntityTooSmall)
		}
		chosen, sums = append(chosen, p), append(sums, [sha256.Size]byte(p.sum))
	}
	joined := parts.Join(sums)
	return chosen, binary.BigEndian.AppendUint16(joined[:], uint16(len(sums))), nil
}

// join copies within the kernel, and has the disk write one part while it copies the next.
func join(to *os.File, chosen []part) error {
	var offset int64
	for _, p := range chosen {
		from, err := openFile(p.path, unix.O_RDONLY)
		if err != nil {
			return err
		}
		_, err = io.CopyN(to, from, p.size)
		from.Close()
		if err != nil {
			return err
		}
		_ = unix.SyncFileRange(int(to.Fd()), offset, p.size, unix.SYNC_FILE_RANGE_WRITE) // a hint; the sync follows
		offset += p.size
	}
	return nil
}

func (g *gateway) AbortMultipartUpload(_ context.Context, in *s3.AbortMultipartUploadInput) error {
	return g.withUpload(*in.Key, *in.UploadId, func(u *upload) error {
		g.end(u)
		return nil
	})
}

func (g *gateway) ListMultipartUploads(_ context.Context, in *s3.ListMultipartUploadsInput) (s3response.ListMultipartUploadsResult, error) {
	text := backend.GetStringFromPtr
	out := s3response.ListMultipartUploadsResult{Bucket: g.bucket, Prefix: text(in.Prefix), MaxUploads: int(*in.MaxUploads)}
	order := func(a, b s3response.Upload) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), strings.Compare(a.UploadID, b.UploadID))
	}
	after := s3response.Upload{Key: text(in.KeyMarker), UploadID: cmp.Or(text(in.UploadIdMarker), "\xff")}
	for _, found := range g.uploads.Range {
		u := found.(*upload)
		listed := s3response.Upload{Key: u.key, UploadID: u.id, Initiated: u.begun, StorageClass: types.StorageClassStandard}
		if strings.HasPrefix(u.key, out.Prefix) && order(listed, after) > 0 {
			out.Uploads = append(out.Uploads, listed)
		}
	}
	slices.SortFunc(out.Uploads, order)
	if n := max(out.MaxUploads, 1); len(out.Uploads) > n {
		out.Uploads, out.IsTruncated = out.Uploads[:n], true
		out.NextKeyMarker, out.NextUploadIDMarker = out.Uploads[n-1].Key, out.Uploads[n-1].UploadID
	}
	return out, nil
}
