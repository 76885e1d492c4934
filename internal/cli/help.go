package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// arrangeHelp lists the commands by who needs them. The rest come last.
func arrangeHelp() {
	root.Example = `  tidemark up --dir demo
  export TIDEMARK_CLUSTER=demo/cluster.json     # in another shell
  tidemark restore $(tidemark push disk=rootfs.img) vm1`
	snapshotGroup.SuggestFor = []string{"list", "delete"}
	for _, group := range []struct{ title, commands string }{
		{"Snapshots and their files:", "ls rm undelete push import restore attach squash copy snapshot name prune events"},
		{"Snapshots as writable files, on a host that runs VMs:", "agent volume sandbox"},
		{"Layers and holds, as a host's agent uses them:", "register heartbeat pin holds release read add seal publish layer"},
		{"Running a cluster:", "up serve store certs keys doctor node backup recover salvage mirror"},
		{"Looking after it:", "status topology why audit holders fence gc fsck"},
	} {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, cmd := range root.Commands() {
			if slices.Contains(strings.Fields(group.commands), cmd.Name()) {
				cmd.GroupID = group.title
			}
		}
	}
}
