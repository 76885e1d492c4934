package storetest

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/parts"
	"github.com/tidemark/tidemark/internal/store"
)

const partSize = 5 << 20

// A split is an object of three parts, and an upload of it.
type split struct {
	trial
	store.Multipart
	key   string
	data  []byte
	parts [][]byte
	sum   [sha256.Size]byte
}

func (t trial) split(name string) split {
	t.Helper()
	s := split{trial: t, key: t.prefix + name, data: make([]byte, 2*partSize+7)}
	rand.Read(s.data)
	var sums [][sha256.Size]byte
	for part := range slices.Chunk(s.data, partSize) {
		s.parts, sums = append(s.parts, part), append(sums, sha256.Sum256(part))
	}
	upload, err := t.Begin(t.ctx, s.key)
	t.want("begin", err, nil)
	s.Multipart, err = t.PresignParts(upload, int64(len(s.data)), partSize, sums, time.Hour)
	t.want("presign", err, nil)
	s.sum = parts.Join(sums)
	return s
}

// finish sends the first n parts, the last first and each twice, and completes the upload.
func (s split) finish(n int) (status int, reply []byte) {
	s.Helper()
	entries := make([]string, n)
	for i := n - 1; i >= 0; i-- {
		for range 2 {
			resp, reply := s.exchange(http.MethodPut, s.Parts[i], s.parts[i])
			if resp.StatusCode != http.StatusOK {
				s.Fatalf("PUT of part %d: %s %s", i+1, resp.Status, reply)
			}
			entries[i] = fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><ChecksumSHA256>%s</ChecksumSHA256></Part>",
				i+1, resp.Header.Get("ETag"), s.Parts[i].Headers["X-Amz-Checksum-Sha256"])
		}
	}
	return s.send(http.MethodPost, s.Complete, []byte("<CompleteMultipartUpload>"+strings.Join(entries, "")+"</CompleteMultipartUpload>"))
}

func (s split) verify(sum [sha256.Size]byte) error {
	return s.VerifyParts(s.ctx, s.key, int64(len(s.data)), partSize, sum)
}

func (t trial) multipart() {
	s, rival := t.split("key"), t.split("key")
	for what, body := range map[string][]byte{"other bytes": rival.parts[2], "too few bytes": s.parts[2][1:]} {
		if status, reply := t.send(http.MethodPut, s.Parts[2], body); status/100 != 4 {
			t.Fatalf("PUT of a part with %s: got %d %s, want a refusal", what, status, reply)
		}
	}
	t.want("verify too early", s.verify(s.sum), store.ErrMissing)
	if status, reply := s.finish(3); status != http.StatusOK {
		t.Fatalf("complete: %d %s", status, reply)
	}
	if status, reply := rival.finish(3); status != http.StatusPreconditionFailed {
		t.Fatalf("complete over an object: %d %s", status, reply)
	}
	t.want("verify", s.verify(s.sum), nil)
	t.want("verify other parts", s.verify(rival.sum), store.ErrMismatch)
	t.want("verify the parts' checksum as the bytes'", t.Verify(t.ctx, s.key, int64(len(s.data)), s.sum), store.ErrMismatch)
	t.wantBytes(s.key, s.data)
	if left, err := t.Uploads(t.ctx, s.key); err != nil || slices.Contains(left, store.Upload{Key: s.key, ID: s.ID}) {
		t.Fatalf("the uploads are %v (%v) after %s was completed", left, err, s.ID)
	}
}

func (t trial) unfinishedMultipart() {
	short := t.split("short")
	short.finish(2)
	t.want("verify without the last part", short.verify(short.sum), store.ErrMismatch)

	aborted := t.split("aborted")
	t.want("abort", t.Abort(t.ctx, store.Upload{Key: aborted.key, ID: aborted.ID}), nil)
	if status, reply := t.send(http.MethodPut, aborted.Parts[2], aborted.parts[2]); !strings.Contains(string(reply), "NoSuchUpload") {
		t.Fatalf("PUT of a part after the abort: %d %s", status, reply)
	}
	t.wantMissing(aborted.key)
}
