package shard

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/ids"
)

// sandboxesPerSearch is how many rows one page of a host's sandboxes reads. No index
// lists them by host, since every open would pay for it. See journal/a-schedulers-calls.md.
const sandboxesPerSearch = 20_000

// A placedSandbox may be on the host that a listing asks about.
type placedSandbox struct {
	reply  *api.Sandbox
	serial uint64
	writer uint32
}

// listHostSandboxes lists the sandboxes of this shard that a host has opened and not closed.
func (sb Sandboxes) listHostSandboxes(ctx context.Context, req *api.ListSandboxesRequest) (*api.ListSandboxesResponse, error) {
	f := newForm("list")
	f.text("host", req.Host, 1, maxName)
	f.namespace(req.Namespace)
	after := optional(f, "page_token", req.PageToken, parsePageNumber)
	size := f.pageSize(req.PageSize)
	filter := f.sandboxFilter(req)
	if req.Deleted {
		f.reject("deleted", "no sandbox in the trash is on a host")
	}
	if sb.s.KnownHosts == nil {
		f.reject("host", "this node keeps no list of hosts")
	}
	if f.err != nil {
		return nil, f.err
	}
	var next uint64
	candidates, err := look(ctx, sb.s, func(view catalog.Committed) (*[]placedSandbox, error) {
		var found []placedSandbox
		found, next = sb.findPlaced(view, req, filter, after)
		return &found, nil
	})
	if err != nil {
		return nil, err
	}
	reply := &api.ListSandboxesResponse{}
	for _, box := range *candidates {
		host, err := sb.s.KnownHosts.Of(ctx, box.writer)
		if err != nil {
			return nil, fmt.Errorf("asking shard 0 whose holder this is: %v", err)
		}
		if isOnHost(host, req.Host) {
			reply.Sandboxes = append(reply.Sandboxes, sb.withWriterHost(box.reply))
		}
		if len(reply.Sandboxes) == size {
			next = box.serial
			break
		}
	}
	if next != 0 {
		reply.NextPageToken = strconv.FormatUint(next, 10)
	}
	return reply, nil
}

// findPlaced also returns the sandboxes whose writers are too new for this node to know their hosts.
func (sb Sandboxes) findPlaced(view catalog.Committed, req *api.ListSandboxesRequest, filter sandbox.Filter, after uint64) (found []placedSandbox, next uint64) {
	placed, next := sandbox.Placed(view.View, after, sandboxesPerSearch, readAccess(req.Caller))
	for _, box := range placed {
		isElsewhere := req.Namespace != "" && box.Name.Namespace != req.Namespace
		if isElsewhere || !filter.Takes(box) {
			continue
		}
		writer, _ := ids.ParseHolder(box.Writer) // The catalog has written it.
		if host, known := sb.s.KnownHosts.Known(writer.Number); !known || isOnHost(host, req.Host) {
			found = append(found, placedSandbox{sandboxReply(view.View, box), box.ID.Serial, writer.Number})
		}
	}
	return found, next
}

// isOnHost reports whether a name is a host's own, or that of a part such as HOST/cli.
func isOnHost(name, host string) bool {
	rest, isUnder := strings.CutPrefix(name, host)
	return isUnder && (rest == "" || rest[0] == '/')
}
