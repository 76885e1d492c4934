package shard

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// The limits on a request. docs/how-to/api.md repeats them.
const (
	maxKind      = 64
	maxName      = 255 // of a host, a boot or a namespace
	maxText      = 1024
	maxLayerSize = 5 << 30 // the most that one PUT can carry
	maxSynthetic = 10_000

	defaultPage, maxPage = 100, 1000
	defaultNamespace     = "default"
)

// A form validates the fields of a request, and keeps the first error. It also collects the fields
// that it has seen, to compute the request's fingerprint, by which a retry is told from a different
// request with the same token.
type form struct {
	err  error
	seen []byte
}

func newForm(call string) *form { return &form{seen: append(make([]byte, 0, 128), call...)} }

func (f *form) reject(field string, format string, args ...any) {
	if f.err == nil {
		f.err = api.Errorf(api.InvalidArgument, "%s: %s", field, fmt.Sprintf(format, args...))
	}
}

func (f *form) see(value string) {
	f.seen = append(binary.AppendUvarint(f.seen, uint64(len(value))), value...)
}

func field[T any](f *form, name, value string, parse func(string) (T, error)) T {
	f.see(value)
	parsed, err := parse(value)
	if err != nil {
		f.reject(name, "%v", err)
	}
	return parsed
}

// optional is field for one that may be empty, and is then zero.
func optional[T any](f *form, name, value string, parse func(string) (T, error)) (parsed T) {
	if value == "" {
		f.see(value)
		return parsed
	}
	return field(f, name, value, parse)
}

// text validates a text field. It refuses a zero byte, because that terminates a name within a
// catalog key.
func (f *form) text(name, value string, least, most int) string {
	f.see(value)
	if len(value) < least || len(value) > most || strings.ContainsRune(value, 0) {
		f.reject(name, "use %d to %d bytes, none of them zero", least, most)
	}
	return value
}

func (f *form) namespace(value string) string {
	if value == "" {
		value = defaultNamespace
	}
	return f.text("namespace", value, 1, maxName)
}

func (f *form) labels(labels map[string]string) []schema.Label {
	if f.err == nil {
		f.err = api.CheckLabels(labels)
	}
	var sorted []schema.Label
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		f.see(name)
		f.see(labels[name])
		sorted = append(sorted, schema.Label{Name: name, Value: labels[name]})
	}
	return sorted
}

func (f *form) specs(layers []*api.LayerSpec) []schema.Spec {
	if len(layers) == 0 {
		f.reject("layers", "give at least one")
	}
	specs := make([]schema.Spec, len(layers))
	for i, l := range layers {
		specs[i] = schema.Spec{Kind: f.text("layers.kind", l.GetKind(), 1, maxKind), Size: l.GetSize()}
		specs[i].PartShift = f.partShift(l)
		if specs[i].PartShift != 0 {
			f.seen = binary.AppendVarint(f.seen, -l.GetPartSize()) // negative, so that it cannot be mistaken for a size
		}
		sum, err := hex.DecodeString(l.GetSha256())
		if err != nil || len(sum) != sha256.Size {
			f.reject("layers.sha256", "give the object's SHA-256 as 64 hex digits")
		}
		copy(specs[i].SHA256[:], sum)
		f.seen = append(binary.AppendVarint(f.seen, l.GetSize()), sum...)
	}
	return specs
}

// successors validates the snapshots in favour of which another is deleted.
func (f *form) successors(name string, texts []string) (snapshots []ids.Snapshot) {
	if len(texts) > maxSuccessors {
		f.reject(name, "use at most %d", maxSuccessors)
	}
	for _, text := range texts {
		snapshots = append(snapshots, field(f, name, text, ids.ParseSnapshot))
	}
	return snapshots
}

func (f *form) pageSize(size int32) int {
	if size < 0 {
		f.reject("page_size", "use 0 for the default, or up to %d", maxPage)
	}
	if size == 0 {
		return defaultPage
	}
	return min(int(size), maxPage)
}

// PageSize returns how many items a listing's page_size asks for.
func PageSize(asked int32) (int, error) {
	var f form
	size := f.pageSize(asked)
	return size, f.err
}

// request validates the token and the holder, and returns the catalog's request. Call it last, so
// that the fingerprint covers every other field.
func (f *form) request(token, holder string) catalog.Request {
	id := field(f, "holder", holder, ids.ParseHolder)
	req := f.fingerprint(token)
	req.Holder = id
	return req
}

// fingerprint is request for a call that has no holder.
func (f *form) fingerprint(token string) catalog.Request {
	sum := sha256.Sum256(f.seen)
	return catalog.Request{Digest: sum, Token: field(f, "token", token, ids.ParseToken)}
}

// fingerprintOrRetry is fingerprint for a call whose user has named a snapshot that was unknown when the
// call was authorised. It may have been forgotten since an earlier try, or may be given to anybody.
func (f *form) fingerprintOrRetry(token, retriedToken string) catalog.Request {
	if retriedToken == "" {
		return f.fingerprint(token)
	}
	req := f.fingerprint(retriedToken)
	req.Denied = schema.UnknownSnapshot
	return req
}
