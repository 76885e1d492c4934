package files

import (
	"context"
	"strings"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/client"
)

// pinOriginal holds a snapshot or a sandbox's head, and returns its namespace and labels.
func pinOriginal(ctx context.Context, from *client.Host, target string) (*client.Hold, *api.Snapshot, error) {
	if !client.IsSandbox(target) {
		return pinAndDescribe(ctx, from, target)
	}
	box, err := from.Client().Sandbox(ctx, strings.TrimSuffix(target, client.HeadSuffix))
	if err != nil {
		return nil, nil, err
	}
	if box.Head != "" {
		if hold, original, err := pinAndDescribe(ctx, from, box.Head); !isGone(err) {
			return hold, original, err
		}
	}
	// A sandbox keeps the files of a source that is deleted, but not its labels.
	hold, err := from.PinSandbox(ctx, box.Id)
	namespace, _, _ := strings.Cut(box.Name, "/")
	return hold, &api.Snapshot{Namespace: namespace}, err
}

func pinAndDescribe(ctx context.Context, from *client.Host, snapshot string) (*client.Hold, *api.Snapshot, error) {
	hold, err := from.Pin(ctx, snapshot)
	if err != nil {
		return nil, nil, err
	}
	original, _, err := from.Citing(hold.ID()).Snapshot(ctx, hold.Snapshot())
	if err != nil {
		return nil, nil, hold.ReleaseAfter(ctx, err)
	}
	return hold, original, nil
}
