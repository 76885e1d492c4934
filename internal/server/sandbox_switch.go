package server

import "github.com/tidemark/tidemark/api"

// refuseSandboxes returns an error for a request about a sandbox, unless testing.sandboxes is set.
// Deleting that setting, this file and its one caller switches sandboxes on.
func (r *Router) refuseSandboxes(request any) error {
	if r.config.Testing.Sandboxes || !isAboutSandbox(request) {
		return nil
	}
	return api.Errorf(api.InvalidArgument, "this version does not serve sandboxes; they need tidemark-lab on every node, with testing.sandboxes set")
}

func isAboutSandbox(request any) bool {
	switch req := request.(type) {
	case *api.PinRequest:
		return req.GetSandbox() != ""
	case *api.AddLayersRequest:
		return req.Beside != ""
	case *api.PublishRequest:
		return req.Checkpoint != nil
	case *api.CountAnchorsRequest, *api.ListShardSandboxesRequest, interface{ GetSandbox() string }:
		return true
	}
	return false
}
