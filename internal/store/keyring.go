package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/store/s3"
)

// keyringName is the object that has the repository's wrapped root keys. It names no
// generation, so a cluster that is restored from a backup has the same keys.
const keyringName = "keyring.json"

// ReadKeyring returns the keyring and its version, or fails with ErrMissing. If it is
// missing because the bucket is another repository's, the error is ErrForeign, so that
// the caller neither waits for it nor writes it there.
func (l *Layers) ReadKeyring(ctx context.Context) (data []byte, version string, err error) {
	data, version, err = l.buckets[0].Read(ctx, l.ownKey(keyringName))
	if errors.Is(err, s3.ErrMissing) {
		markerErr := l.guards[0].checkMarker(ctx)
		if errors.Is(markerErr, ErrForeign) {
			return nil, "", markerErr
		}
	}
	return data, version, err
}

// WriteKeyring replaces a version of the keyring. With no version, it creates the
// keyring or fails with ErrExists.
func (l *Layers) WriteKeyring(ctx context.Context, data []byte, version string) error {
	if version == "" {
		return l.CreateOwn(ctx, keyringName, data)
	}
	_, err := l.buckets[0].Replace(ctx, l.ownKey(keyringName), data, version)
	return err
}

// PatientKeyring is Layers for a command, which has only one run in which to write the keyring.
type PatientKeyring struct{ *Layers }

// WriteKeyring repeats the write. Each try has the same bytes and the same condition, so at most one takes effect.
func (p PatientKeyring) WriteKeyring(ctx context.Context, data []byte, version string) error {
	err := Patiently(ctx, func() error { return p.Layers.WriteKeyring(ctx, data, version) })
	if err == nil {
		return nil
	}
	if stored, _, unread := p.ReadKeyring(ctx); unread == nil && bytes.Equal(stored, data) { // The reply to a try was lost.
		return nil
	}
	return err
}

// ClaimRootKey claims the number of a new root key, and fails if an earlier call has.
func (l *Layers) ClaimRootKey(ctx context.Context, number int) error {
	name := fmt.Sprint("roots/", number)
	claim := []byte(rand.Text())
	err := Patiently(ctx, func() error { return l.CreateOwn(ctx, name, claim) })
	if !errors.Is(err, s3.ErrExists) {
		return err
	}
	stored, err := l.ReadOwn(ctx, name)
	if err != nil || bytes.Equal(stored, claim) { // The reply to the first try was lost.
		return err
	}
	return fmt.Errorf("root key %d was added before, but the bucket's keyring lacks it, and nothing was changed; start every node, "+
		"so that one puts it back; if none has it, because that command failed, delete %s and try again", number, l.ownKey(name))
}

// CheckNew checks the buckets, and fails if any has a trace of a shard that has run.
// No shard runs before there is a keyring, so such a repository must have had one.
func (l *Layers) CheckNew(ctx context.Context) error {
	if err := l.Check(ctx); err != nil {
		return err
	}
	for _, bucket := range l.buckets {
		users, err := repositoriesIn(ctx, bucket)
		if err != nil {
			return err
		}
		if len(users) > 0 {
			return fmt.Errorf("repository %s is in use; start a node that has a copy of %s in its directory, and it will put that back",
				l.repository, keyringName)
		}
	}
	return nil
}
