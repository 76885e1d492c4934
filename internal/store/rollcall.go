package store

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// A salvage must not end a cluster that is running, and that cluster may be writing nothing at the
// moment. So the restore first calls the roll through the bucket: it writes a question into one
// small object, which every node polls, and the first node that sees it overwrites it with its URL.
const (
	rollCallName = "roll-call"
	// Each of these is followed by a random value, so that the same bytes are never written twice.
	rollCallQuestion = "who is running? "
	rollCallAnswer   = " is running; "
)

// CallRoll asks the nodes that use these buckets to answer.
func (l *Layers) CallRoll(ctx context.Context) error {
	key := l.ownKey(rollCallName)
	question := []byte(rollCallQuestion + rand.Text())
	_, version, err := l.buckets[0].Read(ctx, key)
	if errors.Is(err, s3.ErrMissing) {
		return l.buckets[0].Create(ctx, key, question)
	}
	if err != nil {
		return err
	}
	_, err = l.buckets[0].Replace(ctx, key, question, version)
	return err
}

// RollCallAnswer returns the URL of the node that has answered CallRoll, or "" if none has yet.
func (l *Layers) RollCallAnswer(ctx context.Context) (string, error) {
	text, _, err := l.buckets[0].Read(ctx, l.ownKey(rollCallName))
	if err != nil || strings.HasPrefix(string(text), rollCallQuestion) {
		return "", err
	}
	url, _, _ := strings.Cut(string(text), rollCallAnswer)
	return url, nil
}

// AnswerRollCall answers a question of CallRoll, if there is one that no node has answered.
func (l *Layers) AnswerRollCall(ctx context.Context, url string) error {
	g := l.guards[0]
	key := l.ownKey(rollCallName)
	text, version, err := g.Bucket.Read(ctx, key)
	if errors.Is(err, s3.ErrMissing) {
		return nil
	}
	if err != nil || !strings.HasPrefix(string(text), rollCallQuestion) {
		return err
	}
	answer := []byte(url + rollCallAnswer + rand.Text())
	return g.writeScratch(ctx, func() error {
		_, err := g.Bucket.Replace(ctx, key, answer, version)
		return err
	})
}
