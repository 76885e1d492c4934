package proxy

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"hash/crc32"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/tidemark/tidemark/internal/config"
	"github.com/tidemark/tidemark/lab/torture/history"
)

// A store is the proxy of one object store.
type store struct {
	*Network
	address string
	// account lets it sign the requests that it changes.
	account func() config.Store
	memory  *memory

	// These are set only for a copy of the cluster.
	caller     string
	oldRecords map[string]*reply
	// hidesIncrements leaves the logs' increments out of listings, since they would show that those records are old.
	// It also feigns success for end marks, so that only the head's condition can stop a claim.
	hidesIncrements bool
}

// FrontStore puts a proxy before the store at an address, and returns its
// URL. The proxy records every DELETE.
func (n *Network) FrontStore(name, address string, account func() config.Store) (string, error) {
	s := store{Network: n, address: address, account: account, memory: newMemory()}
	url, err := n.serve(name, nil, s)
	if err == nil {
		n.change(func() { n.stores[url] = s })
	}
	return url, err
}

func (s store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m := s.toStore.receive(r, s.address)
	query := r.URL.Query()
	_, key, _ := strings.Cut(r.URL.Path[1:], "/")
	var answer *reply
	switch {
	case r.Method == http.MethodPost && query.Has("delete"):
		answer = s.delete(r.Context(), m, parseBatch(m.body))
	case r.Method == http.MethodDelete:
		answer = s.delete(r.Context(), m, batch{Objects: []entry{{Key: key}}})
	case s.happens(SlowDown):
		answer = slowDown()
	case r.Method == http.MethodPut && s.hidesIncrements && strings.Contains(key, "/next/owners/"):
		answer = &reply{status: http.StatusOK, header: http.Header{"Etag": {`"0"`}}}
	case r.Method == http.MethodPut:
		answer = s.write(r.Context(), m, LatePut, LosePutReply)
	case r.Method == http.MethodGet && query.Has("list-type"):
		answer = s.list(r.Context(), m)
	case (r.Method == http.MethodGet || r.Method == http.MethodHead) && key != "" && fromNode(r):
		answer = s.read(r.Context(), m, key)
	default:
		answer = s.send(r.Context(), m)
	}
	answer.writeTo(w)
}

func (s store) happens(m MessageFault) bool {
	_, ok := s.injects(m)
	return ok
}

func slowDown() *reply {
	return &reply{status: http.StatusServiceUnavailable,
		body: []byte("<Error><Code>SlowDown</Code><Message>Reduce your request rate.</Message></Error>")}
}

func (s store) write(ctx context.Context, m message, late, loseReply MessageFault) *reply {
	if delay, ok := s.injects(late); ok {
		s.later(delay, func(ctx context.Context) { s.send(ctx, m) })
		return nil
	}
	answer := s.send(ctx, m)
	if s.happens(loseReply) {
		return nil
	}
	return answer
}

func (s store) list(ctx context.Context, m message) *reply {
	if s.hidesIncrements && strings.Contains(m.URL.Query().Get("prefix"), "/next/owners/") {
		return &reply{status: http.StatusOK, body: []byte("<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>")}
	}
	if s.happens(ShortListing) {
		query := m.URL.Query()
		query.Set("max-keys", "2")
		m.URL.RawQuery = query.Encode()
		m = s.sign(m)
	}
	answer := s.send(ctx, m)
	if answer != nil && answer.status == http.StatusOK {
		first := s.memory.firstListing(m.URL.RequestURI(), answer)
		if s.happens(StaleListing) {
			answer = first
		}
	}
	if answer != nil && s.happens(BrokenListing) {
		answer = &reply{answer.status, answer.header.Clone(), answer.body} // the memory may have it
		answer.header.Del("Content-Length")                                // so only the XML shows that it is not whole
		answer.body = answer.body[:len(answer.body)*2/3]
	}
	return answer
}

// The bodies of a DeleteObjects request and its reply.
type (
	batch struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Objects []entry `xml:"Object"`
	}
	batchResult struct {
		XMLName xml.Name `xml:"DeleteResult"`
		Deleted []entry
		Error   []entry
	}
	entry struct {
		Key  string
		Code string `xml:",omitempty"`
	}
)

func parseBatch(body []byte) (b batch) {
	if xml.Unmarshal(body, &b) != nil {
		hangUp()
	}
	return b
}

// delete carries a DELETE of one key or many, and records what its sender is told.
func (s store) delete(ctx context.Context, m message, b batch) (answer *reply) {
	e := history.Event{Op: history.Delete, Start: s.record.Now(), Node: s.caller, Result: history.Unavailable}
	for _, object := range b.Objects {
		e.Keys = append(e.Keys, object.Key)
	}
	switch failing := s.failingKeys(e.Keys); {
	case s.happens(SlowDown), len(failing) > 0 && m.Method == http.MethodDelete:
		answer = slowDown()
	case len(failing) > 0:
		answer = s.deleteAllBut(ctx, m, b, failing)
	default:
		answer = s.write(ctx, m, LateDelete, LoseDeleteReply)
	}
	e.Confirmed = confirmed(answer, m, b, e.Keys)
	if len(e.Confirmed) == len(e.Keys) {
		e.Result = history.OK
	} else if len(e.Confirmed) > 0 {
		e.Result = "partly"
	}
	s.record.Add(e)
	return answer
}

// failingKeys picks by hash, so that a key which fails keeps failing.
func (s store) failingKeys(keys []string) (failing []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	share := 0.0
	for _, disturbance := range s.disturbances {
		if disturbance.MessageFault == FailKeys {
			share = max(share, disturbance.Share)
		}
	}
	for _, key := range keys {
		if float64(crc32.ChecksumIEEE([]byte(key))) < share*math.MaxUint32 {
			failing = append(failing, key)
		}
	}
	return failing
}

// deleteAllBut deletes a batch except for some keys, which the reply reports as errors. If the
// request was not quiet, so that only a listed key counts as deleted, the reply does not mention
// every second one of them at all.
func (s store) deleteAllBut(ctx context.Context, m message, b batch, failing []string) *reply {
	rest := batch{Quiet: b.Quiet, Objects: slices.DeleteFunc(slices.Clone(b.Objects), func(e entry) bool {
		return slices.Contains(failing, e.Key)
	})}
	var result batchResult
	if len(rest.Objects) > 0 {
		m.body, _ = xml.Marshal(rest)
		answer := s.write(ctx, s.sign(m), LateDelete, LoseDeleteReply)
		if answer == nil || answer.status != http.StatusOK {
			return answer
		}
		if err := xml.Unmarshal(answer.body, &result); err != nil {
			return answer
		}
	}
	for i, key := range failing {
		if b.Quiet || i%2 == 0 {
			result.Error = append(result.Error, entry{key, "InternalError"})
		}
	}
	body, _ := xml.Marshal(result)
	return &reply{status: http.StatusOK, body: body}
}

// confirmed returns the keys that a reply says are gone.
func confirmed(answer *reply, m message, b batch, keys []string) []string {
	if answer == nil {
		return nil
	}
	if m.Method == http.MethodDelete && (answer.status == http.StatusNoContent || answer.status == http.StatusNotFound) {
		return keys
	}
	if answer.status != http.StatusOK {
		return nil
	}
	var result batchResult
	if err := xml.Unmarshal(answer.body, &result); err != nil {
		return nil
	}
	said := map[string]bool{}
	for _, e := range result.Deleted {
		said[e.Key] = true
	}
	for _, e := range result.Error {
		said[e.Key] = e.Code == "NoSuchKey"
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		gone, mentioned := said[key]
		return !gone && (mentioned || !b.Quiet)
	})
}

// sign makes a changed request valid again.
func (s store) sign(m message) message {
	account := s.account()
	r := m.Clone(context.Background())
	sha := sha256.Sum256(m.body)
	sum := md5.Sum(m.body)
	r.Header = http.Header{"X-Amz-Content-Sha256": {hex.EncodeToString(sha[:])}}
	if len(m.body) > 0 {
		r.Header.Set("Content-Md5", base64.StdEncoding.EncodeToString(sum[:]))
	}
	return message{signer.SignV4(*r, account.AccessKey, account.SecretKey, "", cmp.Or(account.Region, "us-east-1")), m.body, m.upstream}
}
