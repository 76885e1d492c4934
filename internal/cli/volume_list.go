package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
)

func init() {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List this host's volumes",
		Example: `  tidemark volume list --json`,
		Args:    cobra.NoArgs,
	}
	callsAgent(cmd, shortTimeout, func(ctx context.Context, a *localAgent, _ []string) error {
		resp, err := a.ListVolumes(ctx, &api.ListVolumesRequest{})
		if err != nil {
			return err
		}
		a.heading("NAME", "SNAPSHOT", "DEPTH", "STORED", "UNSAVED", "SANDBOX", "ERROR")
		for _, v := range resp.Volumes {
			a.row(v.Name, v.Snapshot, v.Depth, byteCount(v.StoredBytes), byteCount(v.DirtyBytes), describePlace(v.Sandbox), styled{red, v.Error})
			err = a.object(v, nil)
			if err != nil {
				return err
			}
		}
		return nil
	})
	volumeGroup.AddCommand(cmd)
}

// describePlace names the sandbox that a volume writes, and says so unless its place there is promised.
func describePlace(place *api.OpenedSandbox) string {
	switch {
	case place.GetDeposed():
		return place.Name + " (deposed)"
	case place.GetProvisional():
		return place.Name + " (provisional)"
	}
	return place.GetName()
}
