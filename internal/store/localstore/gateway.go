package localstore

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/backend/posix"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// gateway is the backend that versitygw calls. Every call that it does not implement gets the
// answer "not implemented", so all writes go through the type files.
type gateway struct {
	backend.BackendUnsupported
	bucket string
	policy []byte // if hosts have a key
	files  *files
	quota  *quota
	posix  *posix.Posix
	writes *semaphore.Weighted
}

var (
	errNoSuchKey = s3err.GetAPIError(s3err.ErrNoSuchKey)
	errQuota     = s3err.GetAPIError(s3err.ErrQuotaExceeded)
	errExists    = s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
)

// validKey reports whether a key is the name of a file inside the bucket.
func validKey(key string) bool { return fs.ValidPath(key) && key != "." && len(key) < unix.PathMax }

// etag has the form of a multipart upload's, so that no client takes it for an MD5.
func etag(sum []byte) *string { return new(fmt.Sprintf(`"%.16x-1"`, sum)) }

// GetBucketAcl is called first for every request, so it checks the bucket for all.
func (g *gateway) GetBucketAcl(_ context.Context, in *s3.GetBucketAclInput) ([]byte, error) {
	_, err := os.Stat(g.files.bucket)
	if *in.Bucket != g.bucket || errors.Is(err, fs.ErrNotExist) {
		return nil, s3err.GetBucketErr(s3err.ErrNoSuchBucket, *in.Bucket)
	}
	return nil, err
}

func (g *gateway) HeadBucket(context.Context, *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	return &s3.HeadBucketOutput{}, nil
}

func (g *gateway) GetBucketPolicy(context.Context, string) ([]byte, error) {
	if g.policy == nil {
		return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
	}
	return g.policy, nil
}

func (g *gateway) GetBucketCors(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
}

func (g *gateway) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}

func (g *gateway) GetBucketVersioning(context.Context, string) (s3response.GetBucketVersioningOutput, error) {
	return s3response.GetBucketVersioningOutput{}, nil
}

func (g *gateway) PutObject(_ context.Context, in s3response.PutObjectInput) (out s3response.PutObjectOutput, err error) {
	if !validKey(*in.Key) {
		return out, s3err.GetAPIError(s3err.ErrInvalidRequest)
	}
	if in.IfNoneMatch != nil && (*in.IfNoneMatch != "*" || in.IfMatch != nil) {
		return out, s3err.GetAPIError(s3err.ErrNotImplemented)
	}
	if !g.writes.TryAcquire(1) {
		return out, s3err.GetAPIError(s3err.ErrSlowDown)
	}
	defer g.writes.Release(1)
	body, err := checked(in.Body, in.ChecksumCRC32, in.ChecksumCRC32C, in.ChecksumCRC64NVME, in.ChecksumSHA1)
	if err != nil {
		return out, err
	}
	when := condition{replace: in.IfNoneMatch == nil, etag: backend.GetStringFromPtr(in.IfMatch)}
	accept := func(size int64, sum []byte) error {
		out = s3response.PutObjectOutput{ETag: *etag(sum), Size: &size, ChecksumSHA256: checksum(sum)}
		return asDeclared(size, sum, *in.ContentLength, in.ChecksumSHA256)
	}
	err = g.quota.write(*in.Key, *in.ContentLength, func() error { return g.files.put(*in.Key, body, *in.ContentLength, when, accept) })
	switch {
	case err == errQuota:
		// A client that is still sending may never read the reply.
		_, _ = io.Copy(io.Discard, body)
	case diskFull(err):
		err = s3err.GetAPIError(s3err.ErrNoSpaceLeftOnDevice)
	case err == fs.ErrExist:
		err = errExists
	case err == fs.ErrNotExist:
		err = errNoSuchKey
	case err == errStale:
		err = s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	}
	if err != nil {
		return s3response.PutObjectOutput{}, err
	}
	return out, nil
}

// checked makes a body fail at its end if it does not have the checksums that are set.
func checked(body io.Reader, crc32, crc32c, crc64, sha1 *string) (_ io.Reader, err error) {
	for kind, sum := range map[utils.HashType]*string{
		utils.HashTypeCRC32: crc32, utils.HashTypeCRC32C: crc32c, utils.HashTypeCRC64NVME: crc64, utils.HashTypeSha1: sha1,
	} {
		if sum != nil {
			body, err = utils.NewHashReader(body, *sum, kind)
			if err != nil {
				return nil, err
			}
		}
	}
	return body, nil
}

func asDeclared(size int64, sum []byte, wantSize int64, wantSum *string) error {
	if size != wantSize {
		return s3err.GetAPIError(s3err.ErrContentLengthMismatch)
	}
	if wantSum != nil && *wantSum != *checksum(sum) {
		return s3err.GetChecksumBadDigestErr(types.ChecksumAlgorithmSha256)
	}
	return nil
}

// checksum encodes a stored checksum in the way that S3 does.
func checksum(sum []byte) *string {
	if sum == nil {
		return nil
	}
	return new(base64.StdEncoding.EncodeToString(sum))
}

func (g *gateway) GetObject(_ context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	if !validKey(*in.Key) {
		return nil, errNoSuchKey
	}
	o, err := g.files.open(*in.Key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errNoSuchKey
	} else if err != nil {
		return nil, err
	}
	tag := etag(o.sum)
	size := o.info.Size()
	start, length, partial, err := backend.ParseObjectRange(size, *in.Range)
	if err == nil {
		err = backend.EvaluatePreconditions(*tag, o.info.ModTime(), backend.PreConditions{
			IfMatch: in.IfMatch, IfNoneMatch: in.IfNoneMatch, IfModSince: in.IfModifiedSince, IfUnmodeSince: in.IfUnmodifiedSince,
		})
	}
	if err != nil {
		o.Close()
		return nil, err
	}
	out := &s3.GetObjectOutput{
		Body:          &backend.FileSectionReadCloser{R: io.NewSectionReader(o, start, length), F: o.File},
		ContentLength: &length,
		ContentType:   new("application/octet-stream"),
		AcceptRanges:  new("bytes"),
		ETag:          tag,
		LastModified:  new(o.info.ModTime()),
	}
	if partial {
		out.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", start, start+length-1, size))
	} else if in.ChecksumMode == types.ChecksumModeEnabled {
		out.ChecksumSHA256 = checksum(o.sum)
	}
	return out, nil
}

func (g *gateway) HeadObject(ctx context.Context, in *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	got, err := g.GetObject(ctx, &s3.GetObjectInput{
		Key: in.Key, Range: in.Range, ChecksumMode: in.ChecksumMode,
		IfMatch: in.IfMatch, IfNoneMatch: in.IfNoneMatch, IfModifiedSince: in.IfModifiedSince, IfUnmodifiedSince: in.IfUnmodifiedSince,
	})
	if err != nil {
		return nil, err
	}
	defer got.Body.Close()
	return &s3.HeadObjectOutput{
		ContentLength: got.ContentLength, ContentType: got.ContentType, ContentRange: got.ContentRange, AcceptRanges: got.AcceptRanges,
		ETag: got.ETag, LastModified: got.LastModified, ChecksumSHA256: got.ChecksumSHA256,
	}, nil
}

func (g *gateway) DeleteObject(_ context.Context, in *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	if in.IfMatch != nil {
		return nil, s3err.GetAPIError(s3err.ErrNotImplemented)
	}
	return &s3.DeleteObjectOutput{}, g.remove(*in.Key)[0]
}

func (g *gateway) remove(keys ...string) []error {
	errs := g.files.remove(keys...)
	for i, err := range errs {
		if err == nil {
			g.quota.removed(keys[i])
		}
	}
	return errs
}

func (g *gateway) DeleteObjects(_ context.Context, in *s3.DeleteObjectsInput) (s3response.DeleteResult, error) {
	var result s3response.DeleteResult
	keys := make([]string, len(in.Delete.Objects))
	for i, o := range in.Delete.Objects {
		keys[i] = backend.GetStringFromPtr(o.Key)
	}
	for i, err := range g.remove(keys...) {
		if o := in.Delete.Objects[i]; err != nil {
			result.Error = append(result.Error, s3err.ObjectDeleteError(o.Key, nil, err))
		} else {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: o.Key})
		}
	}
	return result, nil
}

func (g *gateway) ListObjectsV2(ctx context.Context, in *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	return g.posix.ListObjectsV2Parametrized(ctx, in, g.describer)
}

func (g *gateway) ListObjects(ctx context.Context, in *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	return g.posix.ListObjectsParametrized(ctx, in, g.describer)
}

// describer returns a function that turns a directory entry into an entry of a listing.
func (g *gateway) describer(string, bool) backend.GetObjFunc {
	return func(key string, entry fs.DirEntry) (s3response.Object, error) {
		if entry.IsDir() {
			return s3response.Object{}, backend.ErrSkipObj
		}
		o, err := g.files.open(key)
		if errors.Is(err, fs.ErrNotExist) {
			return s3response.Object{}, backend.ErrSkipObj
		} else if err != nil {
			return s3response.Object{}, err
		}
		defer o.Close()
		return s3response.Object{
			Key: &key, Size: new(o.info.Size()), ETag: etag(o.sum), LastModified: new(o.info.ModTime()),
			StorageClass: types.ObjectStorageClassStandard,
		}, nil
	}
}
