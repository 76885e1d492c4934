package remote

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/security/apikey"
	"github.com/tidemark/tidemark/internal/security/certs"
)

// A volume that is called NAMESPACE@NAME belongs to those who may write that namespace. Since the name alone decides, the rule
// also covers the receipts of a closed volume, and no tenant can take or probe another's names. What a volume may read and
// save, the nodes decide by its grant. The name becomes part of a VMM's arguments, so it has only plain characters.
var volumeName = regexp.MustCompile(`^([\w][\w.-]*)@[\w.-]+$`)

type caller struct{ *api.CheckPassResponse }

func (c caller) denied(format string, args ...any) error {
	return api.Errorf(api.PermissionDenied, "the API key %q %s", c.Bearer.Name, fmt.Sprintf(format, args...))
}

func (c caller) writes(namespace string) bool {
	return c.Bearer.Role == string(certs.Admin) || apikey.Scope(c.Bearer.Write).Has(namespace)
}

// allow returns nil if the caller may make this very call. A call that is not listed here is refused.
func (c caller) allow(request any) error {
	// Where hosts need no grants, the nodes let this one read and save anywhere, whoever asks it to.
	if !c.Grants && c.Bearer.Role != string(certs.Admin) && !slices.Contains(c.Bearer.Write, "*") {
		return c.denied("may not call an agent: this cluster has access.grants = false, so that takes a key that writes every namespace")
	}
	switch req := request.(type) {
	case *api.OpenVolumeRequest:
		if req.ForkOf != "" && req.Grant == "" {
			return c.ownsAlike(req.ForkOf, req.Name)
		}
		return c.ownsWithGrant(req.Name, req.Grant)
	case *api.CreateVolumeRequest:
		return c.ownsWithGrant(req.Name, req.Grant)
	case *api.ExtendVolumeRequest:
		return c.ownsWithGrant(req.Name, req.Grant)
	case *api.CheckpointVolumeRequest:
		return c.saves(req)
	case *api.CaptureVolumeRequest:
		return c.saves(req.Checkpoint)
	case *api.ScheduleCheckpointsRequest:
		return c.saves(req.Checkpoint)
	case *api.SuspendVolumeRequest:
		return c.saves(req.Checkpoint)
	case *api.ForkVolumeRequest:
		for _, child := range req.Children {
			if err := c.ownsAlike(req.Checkpoint.GetName(), child.Name); err != nil {
				return err
			}
			if err := c.ownsWithGrant(child.Name, child.Grant); err != nil && child.Grant != "" {
				return err
			}
		}
		return c.saves(req.Checkpoint)
	case *api.StartVmRequest, *api.StopVmRequest, *api.AskVmRequest, *api.SetVmPausedRequest,
		*api.RollBackVolumeRequest, *api.AwaitCaptureRequest, *api.CloseVolumeRequest:
		_, err := c.owns(req.(interface{ GetName() string }).GetName())
		return err
	case *api.WarmSnapshotRequest:
		return c.needsGrant(req.Grant)
	case *api.ListVolumesRequest:
		if req.StartedUnixMs != 0 { // It is by another machine's clock, and one that is behind would hide new volumes.
			req.StartedUnixMs = time.Now().UnixMilli()
		}
		return nil
	case *api.GetAgentStatusRequest, *api.SetCordonRequest:
		if !c.ManagesHost {
			return c.denied("does not have this host among its --hosts")
		}
		return nil
	}
	return c.denied("may not make this call from another machine, since it names a path or an address; make it on the agent's socket")
}

// owns returns the namespace of a volume's name, if the caller may write it.
func (c caller) owns(name string) (namespace string, _ error) {
	match := volumeName.FindStringSubmatch(name)
	if match == nil {
		return "", api.Errorf(api.InvalidArgument, "a remote caller's volumes are called NAMESPACE@NAME, in letters, digits, '.', '_' and '-', and %.100q is not", name)
	}
	if !c.writes(match[1]) {
		return "", c.denied("may not use the volumes of namespace %q", match[1])
	}
	return match[1], nil
}

// ownsAlike is for a fork, which inherits its original's terms.
func (c caller) ownsAlike(original, fork string) error {
	from, fromErr := c.owns(original)
	to, toErr := c.owns(fork)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return err
	}
	if from != to {
		return api.Errorf(api.InvalidArgument, "a fork stays in its original's namespace, so call it %s@NAME", from)
	}
	return nil
}

func (c caller) ownsWithGrant(name, grant string) error {
	namespace, err := c.owns(name)
	if err != nil || grant == "" {
		return cmp.Or(err, c.needsGrant(grant))
	}
	terms, err := client.ParseGrant(grant)
	if err == nil && terms.Namespace != "" && terms.Namespace != namespace {
		return api.Errorf(api.InvalidArgument, "the grant is for namespace %q, so call the volume %s@NAME", terms.Namespace, terms.Namespace)
	}
	return err
}

// needsGrant keeps a caller from what the host holds for others.
func (c caller) needsGrant(grant string) error {
	if c.Grants && grant == "" {
		return api.Errorf(api.NotGranted, "a remote caller needs a grant for this host; see docs/how-to/grants.md")
	}
	return nil
}

func (c caller) saves(req *api.CheckpointVolumeRequest) error {
	if req.GetVmm() != nil && req.GetNoVm() == nil {
		return c.denied("may not name a VMM's socket from another machine; a checkpoint captures the VM that the agent has started")
	}
	_, err := c.owns(req.GetName())
	return err
}

func (c caller) keepOwn(listing *api.ListVolumesResponse) {
	listing.Volumes = slices.DeleteFunc(listing.Volumes, func(v *api.Volume) bool {
		_, err := c.owns(v.Name)
		return err != nil
	})
}
