package store

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// The question is one object of random bytes for all shards. Whoever is about to claim a shard's
// head changes it first, and every leader that sees a change ships an entry (G3).
// Each bucket has a question, because a copy of the cluster may share only some of its original's buckets.
const questionName = "question"

// PollQuestion returns one bucket's question, or "" if it finds none. A 404 may be false, and so never shows that
// nobody has asked (G22). It therefore gives a bucket its first question, which the next poll will find.
func (l *Layers) PollQuestion(ctx context.Context, bucket int) (string, error) {
	question, _, err := l.readQuestion(ctx, bucket)
	if err == nil && question == "" {
		_ = l.buckets[bucket].Create(ctx, l.ownKey(questionName), []byte(rand.Text())) // The next poll tries again.
	}
	return question, err
}

func (l *Layers) readQuestion(ctx context.Context, bucket int) (question, version string, err error) {
	text, version, err := l.guards[bucket].Bucket.Read(ctx, l.ownKey(questionName))
	if errors.Is(err, s3.ErrMissing) {
		return "", "", nil
	}
	return string(text), version, err
}

// AskQuestion returns nil once every bucket's question has changed since the call began, whoever has changed it.
func (l *Layers) AskQuestion(ctx context.Context) error {
	errs := make([]error, len(l.buckets))
	inParallel(len(l.buckets), func(i int) { errs[i] = l.askQuestion(ctx, i) })
	return errors.Join(errs...)
}

func (l *Layers) askQuestion(ctx context.Context, bucket int) error {
	old, version, err := l.readQuestion(ctx, bucket)
	if err != nil {
		return err
	}
	key, question := l.ownKey(questionName), []byte(rand.Text())
	if version == "" {
		err := l.buckets[bucket].Create(ctx, key, question)
		if !errors.Is(err, s3.ErrExists) {
			return err
		}
		// The 404 may have been false, so that shows no change.
		if old, version, err = l.readQuestion(ctx, bucket); err != nil || version == "" {
			return errors.Join(s3.ErrExists, err)
		}
	}
	if _, err = l.buckets[bucket].Replace(ctx, key, question, version); err == nil {
		return nil
	}
	if now, _, _ := l.readQuestion(ctx, bucket); now != "" && now != old {
		return nil
	}
	return err
}
