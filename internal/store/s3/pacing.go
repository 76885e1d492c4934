package s3

import (
	"errors"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tidemark/tidemark/internal/store/pace"
)

// Budget returns the budget that all of the client's requests follow.
func (s *Client) Budget() *pace.Budget { return &s.transport.budget }

// IsThrottled reports whether a request has failed only because the store has too much to do.
func IsThrottled(err error) bool {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	// One key of a batch has a code, but no status.
	return throttles(reply.StatusCode) || reply.Code == "SlowDown" || errors.Is(err, pace.ErrDeferred)
}

// IsTooManyRequests reports whether a request has got a 429, which is how stores limit the writes to one key.
func IsTooManyRequests(err error) bool {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return reply.StatusCode == http.StatusTooManyRequests
}

func throttles(status int) bool {
	return status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests
}

// sendPaced sends a request once the budget allows it, and tells the budget how the store has answered.
func (t *datedTransport) sendPaced(req *http.Request) (_ *http.Response, sent time.Time, _ error) {
	pool := t.poolFor(req)
	if req.Method == http.MethodPost { // Delete accounts for each of its keys.
		sent = time.Now()
		resp, err := pool.RoundTrip(req)
		return resp, sent, err
	}
	if err := t.budget.Admit(req.Context(), 1); err != nil {
		if req.Body != nil {
			req.Body.Close()
		}
		return nil, sent, err
	}
	reply := pace.Reply{Class: pace.ClassOf(req.Context()), Sent: time.Now()}
	resp, err := pool.RoundTrip(req)
	if err != nil {
		return nil, sent, err
	}
	reply.Throttled = throttles(resp.StatusCode)
	if !reply.Throttled {
		reply.Accepted = 1
	}
	isLayer := pool != t.Transport
	if isLayer && req.Method != http.MethodPut {
		reply.Read = req.URL.Path
	}
	reply.Timed = reply.Class == pace.Save && !isLayer && req.ContentLength <= maxSmallObject
	t.budget.Note(reply)
	return resp, reply.Sent, nil
}
