package shard

import (
	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/catalog/sandbox"
	"github.com/tidemark/tidemark/internal/catalog/schema"
	"github.com/tidemark/tidemark/internal/ids"
)

// maxSandboxLabelBytes is small, because every open and checkpoint writes the sandbox's row again.
const maxSandboxLabelBytes = 512

func (f *form) sandboxLabels(labels map[string]string) []schema.Label {
	size := 0
	for name, value := range labels {
		size += len(name) + len(value)
	}
	if size > maxSandboxLabelBytes {
		f.reject("labels", "use at most %d bytes for all of a sandbox's names and values", maxSandboxLabelBytes)
	}
	return f.labels(labels)
}

func (f *form) sandboxFilter(req *api.ListSandboxesRequest) sandbox.Filter {
	return sandbox.Filter{Labels: f.sandboxLabels(req.GetLabels()), Parent: optional(f, "parent", req.GetParent(), ids.ParseSandbox)}
}

func showLabelsAndParent(reply *api.Sandbox, box schema.Sandbox) {
	if box.Parent.Serial != 0 {
		reply.Parent = box.Parent.String()
	}
	if len(box.Labels) > 0 {
		reply.Labels = make(map[string]string, len(box.Labels))
	}
	for _, l := range box.Labels {
		reply.Labels[l.Name] = l.Value
	}
}
