package s3

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"time"

	"github.com/tidemark/tidemark/internal/store/pace"
)

// HasBytes reads a whole object with one GET, on a connection of Glance. It reports whether that has plainly
// shown the size and the checksum. As with Glance, false says nothing about the object.
func HasBytes(ctx context.Context, bucket Bucket, key string, size int64, sum [sha256.Size]byte) bool {
	s, ok := bucket.(*Client)
	if !ok || s.glances.origin() == nil {
		return false
	}
	signer, err := s.signer()
	if err != nil || s.Budget().Admit(ctx, 1) != nil {
		return false
	}
	select {
	case s.glances.reading <- struct{}{}:
		defer func() { <-s.glances.reading }()
	case <-ctx.Done():
		return false
	}
	select {
	case s.glances.inUse <- struct{}{}:
		defer func() { <-s.glances.inUse }()
	case <-ctx.Done():
		return false
	}
	conn, err := s.glances.take(ctx)
	if err != nil {
		return false
	}
	t := signer.recent(&signer.gets, http.MethodGet, nil, TransferLife, s.signingTime())
	key = escape(s.prefix + key)
	pen := t.takePen()
	signature := pen.sign(pen.begin(key))
	pen.Release()
	request := hex.AppendEncode(appendAll(conn.requests[:0], "GET ", signer.path, key, t.urlAfter), signature[:])
	conn.requests = appendAll(request, " HTTP/1.1\r\nHost: ", signer.host, "\r\n\r\n")

	began := time.Now()
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	intact := conn.fetchAndCompare(size, sum)
	if open := stop(); open && intact {
		s.Budget().Note(pace.Reply{Class: pace.ClassOf(ctx), Sent: began, Accepted: 1})
		s.glances.giveBack(conn, time.Since(began))
	} else {
		conn.Close()
	}
	return intact
}

// fetchAndCompare sends the request. Unless it returns true, the connection must be closed.
func (c *glanceConn) fetchAndCompare(size int64, sum [sha256.Size]byte) bool {
	if _, err := c.Write(c.requests); err != nil {
		return false
	}
	var reply headReply
	if err := reply.read(c.replies); err != nil || reply.closes {
		return false
	}
	if !reply.exists || !reply.hasSize || reply.Size != size {
		return false
	}
	hash := sha256.New()
	for left := int(size); left > 0; {
		some, err := c.replies.Peek(min(left, c.replies.Size()))
		if err != nil {
			return false
		}
		hash.Write(some)
		left -= len(some)
		_, _ = c.replies.Discard(len(some)) // They are buffered.
	}
	return c.replies.Buffered() == 0 && bytes.Equal(hash.Sum(nil), sum[:])
}
