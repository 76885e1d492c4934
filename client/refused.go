package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidemark/tidemark/api"
)

// refusedPause follows each refusal, so that a host with many holds does not flood the nodes.
const refusedPause = 2 * time.Second

// credentialRefused reports whether a node has refused the caller and not the request. Such an
// answer decides nothing, and ends once the credential is replaced.
func credentialRefused(err error) bool {
	reason := api.ReasonOf(err)
	return reason == api.Unauthenticated || reason == api.PermissionDenied
}

// errOpenUndecided means that an open has taken its place, and that its base's shard will not refuse it until a doubt has ended.
var errOpenUndecided = errors.New("the open is undecided")

func mayNeedOperator(err error) bool {
	return credentialRefused(err) || errors.Is(err, errOpenUndecided)
}

// refusedRequests are the requests that must end a hold or free a place, and may need an operator first.
// Close does not wait for them. A journal keeps them for the next process.
type refusedRequests struct {
	mu      sync.Mutex
	waiting []func(context.Context) error
	running bool
}

// add repeats a request in the background, until it is decided or the Client is closed.
func (r *refusedRequests) add(request func(context.Context) error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(r.waiting, request)
	if !r.running {
		r.running = true
		go r.run()
	}
}

func (r *refusedRequests) run() {
	for request := r.next(); request != nil; request = r.next() {
		err := request(context.Background())
		if mayNeedOperator(err) {
			r.add(request)
			time.Sleep(refusedPause)
		}
	}
}

// next takes the oldest request. If there is none it returns nil, and the caller must stop.
func (r *refusedRequests) next() func(context.Context) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) == 0 {
		r.running = false
		return nil
	}
	request := r.waiting[0]
	r.waiting = r.waiting[1:]
	return request
}
