package s3

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/tidemark/tidemark/internal/store/pace"
)

// A node sends two HEADs for every new object, and net/http takes five times the CPU that their packets do.
// So those go on connections of their own, with just enough of HTTP to recognise a plain success.

const (
	// A store answers one connection's requests in turn. So they are pipelined only as far as it can
	// answer them within runTime, and a distant store such as Amazon S3 gets one at a time.
	runTime      = 4 * time.Millisecond
	maxRunLength = 32
)

var errNotPlain = errors.New("the store's reply is not a plain one")

// Glance returns the head of each object that the store plainly has, and nil for the other keys.
// A nil says nothing about its object, so ask Bucket.Head. Give it at most RunLength keys.
func Glance(ctx context.Context, bucket Bucket, keys []string) []*Head {
	found := make([]*Head, len(keys))
	if client, ok := bucket.(*Client); ok && client.glances.origin() != nil {
		client.glance(ctx, keys, found)
		if client.ignoresChecksums.Load() {
			dropChecksums(found)
		}
		return found
	}
	for i, key := range keys {
		if head, err := bucket.Head(ctx, key); err == nil {
			found[i] = &head
		}
	}
	return found
}

func dropChecksums(heads []*Head) {
	for _, head := range heads {
		if head != nil {
			head.SHA256 = [sha256.Size]byte{}
			head.HasChecksum = false
		}
	}
}

// RunLength returns how many keys one Glance should have.
func RunLength(bucket Bucket) int {
	client, ok := bucket.(*Client)
	if !ok {
		return 1
	}
	return client.glances.runLength()
}

func (s *Client) glance(ctx context.Context, keys []string, found []*Head) {
	signer, err := s.signer()
	if err != nil || s.Budget().Admit(ctx, len(keys)) != nil {
		return
	}
	select {
	case s.glances.inUse <- struct{}{}:
		defer func() { <-s.glances.inUse }()
	case <-ctx.Done():
		return
	}
	conn, err := s.glances.take(ctx)
	if err != nil {
		return
	}
	conn.requests = s.appendHeads(conn.requests[:0], signer, keys)
	began := time.Now()
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	err = conn.exchange(found)
	open := stop()
	if len(keys) > 1 && found[0] != nil {
		s.glances.noteRun(err == nil)
	}
	if err != nil || !open {
		conn.Close()
		return
	}
	s.Budget().Note(pace.Reply{Class: pace.ClassOf(ctx), Sent: began, Accepted: len(keys)})
	s.glances.giveBack(conn, time.Since(began)/time.Duration(len(keys)))
}

func (s *Client) appendHeads(requests []byte, signer *presigner, keys []string) []byte {
	t := signer.recent(&signer.heads, http.MethodHead, askForChecksum, TransferLife, s.signingTime())
	pen := t.takePen()
	defer pen.Release()
	for _, key := range keys {
		key = escape(s.prefix + key)
		signature := pen.sign(pen.begin(key))
		requests = hex.AppendEncode(appendAll(requests, "HEAD ", signer.path, key, t.urlAfter), signature[:])
		requests = appendAll(requests, " HTTP/1.1\r\nHost: ", signer.host, "\r\nX-Amz-Checksum-Mode: ENABLED\r\n\r\n")
	}
	return requests
}

// exchange sends the requests, and reads their replies. After an error, the connection must be closed.
func (c *glanceConn) exchange(found []*Head) error {
	if _, err := c.Write(c.requests); err != nil {
		return err
	}
	return c.readReplies(found)
}

func (c *glanceConn) readReplies(found []*Head) error {
	replies := make([]headReply, len(found))
	for i := range replies {
		reply := &replies[i]
		if err := reply.read(c.replies); err != nil {
			return err
		}
		if reply.exists && reply.hasSize {
			found[i] = &reply.Head
		}
		if reply.closes {
			return errNotPlain
		}
	}
	if c.replies.Buffered() > 0 {
		return errNotPlain
	}
	return nil
}

type headReply struct {
	Head
	exists, hasSize, closes bool
}

// read accepts only a 200 or a 404, neither of which has a body.
func (r *headReply) read(from *bufio.Reader) error {
	status, err := from.ReadSlice('\n')
	if err != nil {
		return err
	}
	r.exists = bytes.HasPrefix(status, []byte("HTTP/1.1 200"))
	if !r.exists && !bytes.HasPrefix(status, []byte("HTTP/1.1 404")) {
		return errNotPlain
	}
	for {
		line, err := from.ReadSlice('\n')
		if err != nil || string(line) == "\r\n" {
			return err
		}
		name, value, isHeader := bytes.Cut(line, []byte(":"))
		if !isHeader {
			return errNotPlain
		}
		r.set(name, bytes.TrimSpace(value))
	}
}

func (r *headReply) set(name, value []byte) {
	is := func(header string) bool { return len(name) == len(header) && bytes.EqualFold(name, []byte(header)) }
	switch {
	case is(lengthHeader):
		size, err := strconv.ParseUint(string(value), 10, 63)
		r.Size = int64(size)
		r.hasSize = err == nil
	case is("ETag"):
		r.ETag = string(bytes.Trim(value, `"`))
	case is("Last-Modified"):
		if written, err := http.ParseTime(string(value)); err == nil {
			r.Written = written.UnixMilli()
		}
	case is(checksumHeader):
		var buffer [2 * sha256.Size]byte
		sum, err := base64.StdEncoding.AppendDecode(buffer[:0], value)
		if err == nil && len(sum) == sha256.Size {
			r.SHA256 = [sha256.Size]byte(sum)
			r.HasChecksum = true
		}
	case is("Connection"):
		r.closes = bytes.EqualFold(value, []byte("close"))
	}
}
