package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/internal/store/probe"
	"github.com/tidemark/tidemark/internal/store/s3"
)

// A Finding is the outcome of one of Examine's checks.
type Finding struct {
	Check string
	Err   error // nil if it passed
}

// Examine tests everything that Tidemark relies on in a bucket. If hosts is not nil, it has the
// hosts' own credentials for the bucket, and Examine checks that those cannot delete or overwrite.
func Examine(ctx context.Context, c config.Store, hosts *config.Store) []Finding {
	bucket, err := s3.New(c)
	if err != nil {
		return []Finding{{"the store's URL", err}}
	}
	e := s3.NewExamination(bucket.(*s3.Client), "tidemark/doctor/"+rand.Text())
	if err := e.Upload(ctx, e.Key, e.Data, http.StatusOK); err != nil {
		return []Finding{{"a presigned PUT works", e.Explain(err)}}
	}
	trial := probe.New(bucket)
	trial.Key = e.Key + "-probe"
	racer := probe.New(bucket)
	findings := []Finding{
		{"a presigned PUT works", nil},
		{"a presigned GET works", e.Download(ctx)},
		{"a PUT can be create-only", cmp.Or(trial.CreateOnly(ctx), e.CreateOnly(ctx), racer.RaceCreates(ctx))},
		{"a PUT can be conditional on the ETag", cmp.Or(trial.IfMatch(ctx), racer.RaceReplaces(ctx), e.ProbeMissingKey(ctx, e.Key+"-missing"))},
		{"a PUT is bound to its checksum", e.ChecksumBinds(ctx)},
		{"the checksum is kept", e.ChecksumKept(ctx)},
		{"a presigned PUT cannot copy", e.CannotCopy(ctx, e.Key+"-copy")},
		{"nodes can list", e.Lists(ctx)},
		{"versioning is off", e.Unversioned(ctx)},
		{"no lifecycle rule takes objects away", e.CheckRules(ctx)},
		{"the marker is there, if the bucket is in use", checkMarked(ctx, bucket)},
		{"this machine's clock agrees with the store's", wrongClock(bucket, clockWarning)},
		{"strangers and presigned URLs cannot delete", e.Closed(ctx)},
	}
	if hosts != nil {
		findings = append(findings, Finding{"hosts cannot delete or overwrite", e.Harmless(ctx, *hosts)})
	}
	return append(findings, Finding{"nodes can delete", e.Deletes(ctx, trial.Key)})
}

func checkMarked(ctx context.Context, bucket s3.Bucket) error {
	_, err := readMarker(ctx, bucket)
	if !errors.Is(err, s3.ErrMissing) {
		return err
	}
	return checkUnused(ctx, bucket)
}
