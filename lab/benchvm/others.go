package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tidemark/tidemark/lab/guest"
	"github.com/tidemark/tidemark/lab/testbed"
)

// A tool saves a stopped VM's files to the store, and restores the last that it saved.
type tool struct {
	name    string
	save    func(dir string) error
	restore func(dir string) error
}

// others saves and restores each generation's files with other tools, through the same slow store.
// A first round, in which they have nothing to build on, is not counted.
func (b *bench) others(ctx context.Context) error {
	restic, err := b.restic(ctx)
	if err != nil {
		return err
	}
	zstd, err := b.zstd(ctx)
	if err != nil {
		return err
	}
	tools := []tool{b.push(ctx), restic, zstd}
	for round := range b.rounds + 1 {
		err := b.othersRound(ctx, tools, round > 0)
		if err == nil && round < b.rounds {
			err = b.advanceAndCount(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// advanceAndCount is advance, and records what the agent's checkpoint cost. The other tools save the same generation next.
func (b *bench) advanceAndCount(ctx context.Context) error {
	before := b.Store.Counts()
	err := b.OnNewHost(ctx, func(h *testbed.Host) error {
		saved, err := live(ctx, h, volume, b.snapshot, b.nextSeed())
		if err != nil {
			return err
		}
		b.snapshot = saved.Snapshot.Id
		b.results.add("agent, pause ms", float64(saved.PauseUs)/1000)
		b.AwaitQuiet(ctx) // a merge counts too
		return nil
	})
	b.results.add("agent, uploaded MiB", mebibytes(b.Store.Counts().Since(before).Uploaded))
	return err
}

func (b *bench) othersRound(ctx context.Context, tools []tool, counted bool) error {
	floor, err := b.newFloor(ctx, b.snapshot)
	if err != nil {
		return err
	}
	defer floor.remove()
	start, err := floor.overlayStarter(ctx)
	if err != nil {
		return err
	}
	want, err := b.resumeOnce(start, seenCommand, false)
	if err != nil {
		return err
	}
	for _, tool := range tools {
		began := time.Now()
		before := b.Store.Counts()
		err := tool.save(floor.dir)
		if err != nil {
			return err
		}
		if !counted {
			continue
		}
		b.results.add(tool.name+", save s", time.Since(began).Seconds())
		b.results.add(tool.name+", uploaded MiB", mebibytes(b.Store.Counts().Since(before).Uploaded))
		got, err := b.restoreAndResume(ctx, tool)
		if err == nil {
			err = requireSame(want.said, got.said)
		}
		if err != nil {
			return err
		}
		b.results.add(tool.name+", first answer s", got.firstAnswer)
		b.results.add(tool.name+", seen command s", got.done)
	}
	return nil
}

func (b *bench) restoreAndResume(ctx context.Context, tool tool) (timing, error) {
	dir, err := b.NewDir(tool.name)
	if err != nil {
		return timing{}, err
	}
	defer os.RemoveAll(dir)
	return b.resumeOnce(func() (*guest.VM, error) {
		err := tool.restore(dir)
		if err != nil {
			return nil, err
		}
		return b.ResumeFiles(ctx, dir, nil)
	}, seenCommand, false)
}

func (b *bench) push(ctx context.Context) tool {
	var last string
	return tool{"push", func(dir string) (err error) {
		args := pushArguments(dir)
		if last != "" {
			args = append(args, "--parent", last)
		}
		last, err = b.Tidemark(ctx, args...)
		return err
	}, func(dir string) error {
		_, err := b.Tidemark(ctx, "restore", last, dir)
		return err
	}}
}

func (b *bench) restic(ctx context.Context) (tool, error) {
	bucket := b.Cluster.Buckets()[0]
	run := func(dir string, args ...string) error {
		cmd := b.Command(ctx, append([]string{"restic", "--quiet", "--option", "s3.connections=32"}, args...)...)
		cmd.Dir = dir
		cmd.Env = append(cmd.Env, "RESTIC_PASSWORD=benchmark", "RESTIC_CACHE_DIR="+filepath.Join(b.Dir, "restic-cache"),
			fmt.Sprintf("RESTIC_REPOSITORY=s3:%s/%s/restic", bucket.URL, bucket.Bucket),
			"AWS_ACCESS_KEY_ID="+bucket.AccessKey, "AWS_SECRET_ACCESS_KEY="+bucket.SecretKey)
		_, err := testbed.Output(cmd)
		return err
	}
	return tool{"restic", func(dir string) error {
		return run(dir, append([]string{"backup"}, vmFiles...)...)
	}, func(dir string) error {
		return run(dir, "restore", "latest", "--no-cache", "--target", dir)
	}}, run(b.Dir, "init")
}

// zstd keeps one compressed archive. That goes to the store, and comes back, as one stream.
func (b *bench) zstd(ctx context.Context) (tool, error) {
	const key = "copy.tar.zst"
	bucket := b.Cluster.Buckets()[0]
	store, err := minio.New(bucket.URL[len("http://"):], &minio.Options{Creds: credentials.NewStaticV4(bucket.AccessKey, bucket.SecretKey, "")})
	return tool{"zstd", func(dir string) error {
		archive := filepath.Join(b.Dir, key)
		_, err := testbed.Output(b.Command(ctx, append([]string{"tar", "-C", dir, "--sparse", "-I", "zstd -T0", "-cf", archive}, vmFiles...)...))
		if err == nil {
			_, err = store.FPutObject(ctx, bucket.Bucket, key, archive, minio.PutObjectOptions{DisableMultipart: true, DisableContentSha256: true})
		}
		return errors.Join(err, os.Remove(archive))
	}, func(dir string) error {
		archive, err := store.GetObject(ctx, bucket.Bucket, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer archive.Close()
		cmd := b.Command(ctx, "tar", "-C", dir, "--zstd", "-xf", "-")
		cmd.Stdin = archive
		_, err = testbed.Output(cmd)
		return err
	}}, err
}
