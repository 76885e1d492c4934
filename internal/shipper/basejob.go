package shipper

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/tidemark/tidemark/internal/engine"
	"github.com/tidemark/tidemark/internal/engine/bucketlog"
)

// A baseJob writes one base, a part at a time. It has one part in memory, and repeats an upload that has failed.
type baseJob struct {
	lineage uint64
	point   engine.Point
	view    engine.View
	writer  *bucketlog.BaseWriter
	next    func() (rowBatch, bool)
	stop    func()

	// lastHead is the saved head of the lineage before a hole, if any. No other object has its last entries.
	lastHead []bucketlog.Object

	queue    []bucketlog.Object // made, and not yet uploaded
	uploaded []string
	base     bucketlog.Base // it has a name once all the objects are made
	ended    bool           // it is finished, or cannot be
}

// A rowBatch has the rows of one part.
type rowBatch struct {
	rows  *engine.Batch
	count int
	last  bool
	err   error
}

func (s *Shipper) newBaseJob(lineage uint64) (*baseJob, error) {
	taken := s.Now().UnixMilli()
	view, err := s.Engine.View()
	if err != nil {
		return nil, fmt.Errorf("reading the rows for a base: %w", err)
	}
	s.mu.Lock()
	name, beforeHole := s.newName(), s.draft.beforeHole
	s.mu.Unlock()
	job := &baseJob{lineage: lineage, point: view.Point(), view: view}
	job.writer = s.Archive.NewBase(lineage, name, job.point, taken)
	job.next, job.stop = iter.Pull(batches(view, s.Sizes.Part))
	if beforeHole != nil {
		saved, err := s.Archive.SaveHead(*beforeHole, name)
		if err != nil {
			job.close()
			return nil, err
		}
		job.lastHead = []bucketlog.Object{saved}
	}
	return job, nil
}

var errStopped = errors.New("nobody wants more rows")

// batches divides a view's rows. Each batch is valid until the next is asked for.
func batches(view engine.View, size int) iter.Seq[rowBatch] {
	return func(yield func(rowBatch) bool) {
		batch := rowBatch{rows: new(engine.Batch)}
		err := view.Each(func(key, value []byte) error {
			if len(batch.rows.Bytes()) >= size {
				if !yield(batch) {
					return errStopped
				}
				batch = rowBatch{rows: engine.BatchOf(batch.rows.Bytes()[:0])}
			}
			batch.rows.Add(engine.Put, key, value)
			batch.count++
			return nil
		})
		if !errors.Is(err, errStopped) {
			batch.last, batch.err = true, err
			yield(batch)
		}
	}
}

// step uploads the next part, and after the last one the list of them all.
func (j *baseJob) step(ctx context.Context, s *Shipper, needed bool) (finished bool, _ error) {
	if len(j.queue) == 0 && j.base.Name == "" {
		if err := j.makeObjects(); err != nil {
			j.ended = true
			return false, err
		}
	}
	for len(j.queue) > 0 {
		if err := s.upload(ctx, j.queue[0], needed, &s.puts.Bases); err != nil {
			return false, err
		}
		j.uploaded = append(j.uploaded, j.queue[0].Name)
		j.queue = j.queue[1:]
	}
	if j.base.Name == "" {
		return false, nil
	}
	// A base gets one try. If a part is only in a copy of the bucket, asking again cannot help.
	j.ended = true
	err := s.Store.Confirm(ctx, j.uploaded)
	return err == nil, err
}

func (j *baseJob) makeObjects() error {
	batch, _ := j.next()
	if batch.err != nil {
		return fmt.Errorf("reading the rows for a base: %w", batch.err)
	}
	part, err := j.writer.Part(batch.rows, batch.count)
	j.queue = append(j.queue, part)
	if err != nil || !batch.last {
		return err
	}
	base, list, err := j.writer.Finish()
	j.queue = append(j.queue, j.lastHead...)
	j.base, j.queue = base, append(j.queue, list)
	return err
}

// close does nothing to a nil job.
func (j *baseJob) close() {
	if j == nil {
		return
	}
	j.stop()
	_ = j.view.Close() // nothing more is read from it
}
