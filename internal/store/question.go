package store

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// The question is one object of random bytes for all shards. Whoever is about to claim a shard's
// head changes it first, and every leader that sees a change ships an entry (G3).
const questionName = "question"

// ReadQuestion returns the question, or "" if none has been asked.
func (l *Layers) ReadQuestion(ctx context.Context) (string, error) {
	question, _, err := l.readQuestion(ctx)
	return question, err
}

func (l *Layers) readQuestion(ctx context.Context) (question, version string, err error) {
	text, version, err := l.guards[0].Bucket.Read(ctx, l.ownKey(questionName))
	if errors.Is(err, s3.ErrMissing) {
		return "", "", nil
	}
	return string(text), version, err
}

// AskQuestion returns nil once the question has changed since the call began, whoever has changed it.
func (l *Layers) AskQuestion(ctx context.Context) error {
	old, version, err := l.readQuestion(ctx)
	if err != nil {
		return err
	}
	key, question := l.ownKey(questionName), []byte(rand.Text())
	if version == "" {
		err := l.buckets[0].Create(ctx, key, question)
		if !errors.Is(err, s3.ErrExists) {
			return err
		}
		// The 404 may have been false, so that shows no change.
		if old, version, err = l.readQuestion(ctx); err != nil || version == "" {
			return errors.Join(s3.ErrExists, err)
		}
	}
	if _, err = l.buckets[0].Replace(ctx, key, question, version); err == nil {
		return nil
	}
	if now, _ := l.ReadQuestion(ctx); now != "" && now != old {
		return nil
	}
	return err
}
