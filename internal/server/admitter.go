package server

import (
	"context"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/transport/mux"
)

// An admitter is the admission control that every call passes, whether it is an HTTP request or
// comes on a mux connection. It limits the number and the duration of calls, and records their
// latency.
type admitter struct {
	inProgress   [classes]atomic.Int64
	storeStreams streamCounts
	latency      *prometheus.HistogramVec
	successes    sync.Map // procedure → its prometheus.Observer for calls with no error
}

func newAdmitter() *admitter {
	return &admitter{latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "tidemark_call_seconds",
		Help:    "How long calls took, by method and by the reason of their error.",
		Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
	}, []string{"method", "reason"})}
}

func (d *admitter) observe(procedure string, err error, took time.Duration) {
	observer, known := d.successes.Load(procedure)
	if err != nil || !known {
		observer = d.latency.WithLabelValues(path.Base(procedure), string(api.ReasonOf(err)))
	}
	if err == nil && !known {
		d.successes.Store(procedure, observer)
	}
	observer.(prometheus.Observer).Observe(took.Seconds())
}

// An origin is the context of a call that has passed the admitter. It records where the call came
// from, and who has answered it.
type origin struct {
	context.Context
	class     class
	fromPeer  bool
	relayedTo string
	groups    answeringGroups
}

type originKey struct{}

func (o *origin) Value(key any) any {
	if key == (originKey{}) {
		return o
	}
	return o.Context.Value(key)
}

func originOf(ctx context.Context) *origin { return ctx.Value(originKey{}).(*origin) }

// admit is a mux.Wrapper.
func (d *admitter) admit(ctx context.Context, procedure string, header http.Header, call func(context.Context) error) (route string, err error) {
	began := time.Now()
	class := classOf(procedure)
	inProgress := d.inProgress[class].Add(1)
	defer func() {
		d.inProgress[class].Add(-1)
		d.observe(procedure, err, time.Since(began))
	}()
	if inProgress > nodeLimits[class] {
		return "", class.overloaded("this node")
	}
	switch procedure {
	case api.AdminServiceCheckProcedure, api.AdminServiceDryRunMarkProcedure, api.AdminServiceBackUpShardProcedure,
		api.AdminServiceSettleProcedure, api.AdminServiceAcceptLossProcedure, api.TenantServicePlanRetentionProcedure,
		api.TenantServicePruneProcedure, api.AdminServiceFindMirrorBaseProcedure, api.AdminServiceReadMirrorPageProcedure:
	default:
		timeout := mux.TimeoutOf(procedure)
		if deadline, set := ctx.Deadline(); !set || deadline.Sub(began) > timeout {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
	}
	o := &origin{Context: ctx, class: class, fromPeer: header.Get(fromHeader) != ""}
	err = call(o)
	if strings.HasPrefix(procedure, "/"+api.AdminServiceName+"/") { // An operator must be able to ask any node how it is.
		return o.relayedTo, err
	}
	return o.relayedTo + " " + o.groups.String(), err
}

func (d *admitter) intercept(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (reply connect.AnyResponse, err error) {
		route, err := d.admit(ctx, req.Spec().Procedure, req.Header(), func(ctx context.Context) (err error) {
			if classIn(ctx) != catalogOnly {
				streams := d.storeStreams.add(req.Peer().Addr, 1)
				defer d.storeStreams.add(req.Peer().Addr, -1)
				if streams > maxStoreStreams {
					return needsStore.overloaded("this connection")
				}
			}
			reply, err = next(ctx, req)
			return err
		})
		leader, groups, _ := strings.Cut(route, " ")
		setReplyHeader(ctx, api.LeaderHeader, leader)
		setReplyHeader(ctx, api.GroupHeader, groups)
		return reply, err
	}
}

func setReplyHeader(ctx context.Context, name, value string) {
	if info, ok := connect.CallInfoForHandlerContext(ctx); ok && value != "" {
		info.ResponseHeader().Set(name, value)
	}
}
