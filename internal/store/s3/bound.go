package s3

import (
	"context"
	"net/http"
	"strings"
	"syscall"
)

// A node that is overloaded has thousands of reads of layers under way. With a connection for each, it would
// have no descriptors left for its replicas' files. So those reads share a bounded pool. The log and the
// other records keep their own, so that they never wait behind layers.

// maxLayerConns returns how many connections the reads of layers may have in each of so many buckets. Its glances may have twice as many.
func maxLayerConns(buckets int) int {
	const least, most, share = 16, 1024, 16
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return most
	}
	return int(min(max(descriptors.Cur/share/uint64(buckets), least), most))
}

type urgentKey struct{}

// Urgent returns a context whose requests do not wait behind reads of layers. It is for the few that test the store.
func Urgent(ctx context.Context) context.Context { return context.WithValue(ctx, urgentKey{}, true) }

// poolFor returns the connections on which to send a request.
func (t *datedTransport) poolFor(req *http.Request) *http.Transport {
	switch {
	case !strings.Contains(req.URL.Path, "/"+t.layersPrefix), req.Context().Value(urgentKey{}) != nil:
		return t.Transport
	case strings.Contains(req.URL.Path, "/"+t.layersPrefix+OwnPrefix): // the bucket is named like the layers' folder
		return t.Transport
	}
	t.makeBounded.Do(func() {
		t.bounded = t.Clone()
		t.bounded.MaxConnsPerHost = t.layerConns
	})
	return t.bounded
}
