package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/api"
	"github.com/tidemark/tidemark/internal/agent/machine"
)

func init() { volumeGroup.AddCommand(volumeStart(), volumeAsk(), volumeStop(), volumeConfine) }

// volumeConfine is the process through which the agent has a launcher run a Firecracker.
var volumeConfine = &cobra.Command{
	Use:    "confine PATH... -- PROGRAM [ARGUMENT]...",
	Short:  "Run a program that can write only beneath some paths",
	Hidden: true,
	RunE: func(cmd *cobra.Command, args []string) error {
		paths := cmd.ArgsLenAtDash()
		if paths < 0 || paths == len(args) {
			return fmt.Errorf("%w: give the program after --", ErrUsage)
		}
		return machine.ExecConfined(args[:paths], args[paths:])
	},
}

func volumeStart() *cobra.Command {
	req := &api.StartVmRequest{}
	cmd := &cobra.Command{
		Use:   "start NAME MACHINE",
		Short: "Have the agent run a volume's VM, and wait until it runs",
		Long: `MACHINE is one of those in the agent's --machines. The volume's saved VM is resumed,
or else one boots. It is safe to repeat. docs/how-to/machines.md is the guide.`,
		Example: `  tidemark volume open vm1 --sandbox acme/box && tidemark volume start vm1 debian`,
		Args:    cobra.ExactArgs(2),
	}
	// See --force in volume_qemu.go for what this gains, why it is off and when to use it.
	cmd.Flags().BoolVar(&req.Force, "force", false, "resume the VM even if another release of its VMM, or another CPU, has saved it")
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		req.Name, req.Machine = args[0], args[1]
		resp, err := a.StartVm(ctx, req)
		if err != nil {
			return err
		}
		return a.object(resp, nil)
	})
	return cmd
}

func volumeAsk() *cobra.Command {
	req := &api.AskVmRequest{}
	cmd := &cobra.Command{
		Use:   "ask NAME QUESTION",
		Short: "Send a text to the guest of a VM that the agent has started, and print its answer",
		Long: `The guest must run a service on its console; docs/how-to/machines.md has one.
The command waits until that has started. It spells out control characters; --json has the exact text.`,
		Example: `  tidemark volume ask vm1 'uname -r'`,
		Args:    cobra.ExactArgs(2),
	}
	cmd.Flags().StringVar(&req.Token, "token", "", "any new `string`; running the command again with it does not ask the guest again")
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		req.Name, req.Question = args[0], args[1]
		resp, err := a.AskVm(ctx, req)
		if err != nil {
			return err
		}
		if a.json {
			return a.object(resp, nil)
		}
		for line := range strings.Lines(resp.Answer) { // A guest must not be able to drive the terminal.
			fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
			for i, field := range fields {
				fields[i] = escapeLine(field)
			}
			fmt.Fprintln(cmd.OutOrStdout(), strings.Join(fields, "\t"))
		}
		return nil
	})
	return cmd
}

func volumeStop() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stop NAME",
		Short: "Kill a volume's VMM, and lose the memory that no checkpoint has",
		Long: `The agent must have started or attached the VM. The volume stays open, with its disks.
To save the VM first, use "volume suspend".`,
		Example: `  tidemark volume stop vm1 && tidemark volume checkpoint vm1 --no-vm`,
		Args:    cobra.ExactArgs(1),
	}
	callsAgent(cmd, untilDone, func(ctx context.Context, a *localAgent, args []string) error {
		resp, err := a.StopVm(ctx, &api.StopVmRequest{Name: args[0]})
		if err != nil {
			return err
		}
		return a.object(resp, nil)
	})
	return cmd
}
