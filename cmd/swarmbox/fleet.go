//go:build linux

package main

import (
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func init() { root.AddCommand(fleetCommand()) }

func fleetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fleet ROLE [flags] [-- FLAGS FOR EACH NODE]",
		Short: "Run and supervise this machine's nodes of one role",
		Long: `Run this machine's nodes of one role (worker, scheduler, ledger or collector), each as its own
process, as part of a cluster of many machines. Machines can start in any order.
A new cluster's nodes wait for 'swarmbox init'.

A node that fails is started again, with backoff. One that exits with code 0, as a drained worker
does, stays down until this command is next run.

SIGTERM stops them all. Workers and schedulers drain first, each for at most its --drain-timeout, and the exit code is 0 only
if they all did. Another SIGTERM changes nothing. SIGINT stops workers at once, and their sandboxes are lost.

To upgrade workers, run the same command again with the new binary and --upgrade. New workers then start beside
the old ones, which keep their sandboxes until those end. It returns once the new ones take sandboxes.

Ledgers need no count or port: they are the addresses in --ledgers whose host is --advertise-host.
List three for each cell to survive losing one, or five to survive losing two.
In the flags after --, {name}, {index} and {cell} stand for each node's own.
Disks, logs and a cluster.json with the pids are in DIR/ROLE.`,
		Example: `  export SWARMBOX_LEDGERS=a:6000,b:6000,c:6000/a:6002,b:6002,c:6002
  swarmbox fleet ledger --advertise-host a -- --insecure
  swarmbox fleet collector --advertise-host d --count 2 -- --insecure --store s3://results
  swarmbox fleet scheduler --advertise-host d --count 4 -- --insecure
  swarmbox fleet worker --advertise-host m1 --count 235 -- --insecure --slots 70`,
		ValidArgs: []string{"worker", "scheduler", "ledger", "collector"},
		Args: func(cmd *cobra.Command, args []string) error {
			if dash := cmd.ArgsLenAtDash(); dash != 1 && (dash >= 0 || len(args) != 1) {
				return errors.New("give one role, and put the nodes' own flags after --")
			}
			return nil
		},
	}
	var fleet cluster.Fleet
	hostname, _ := os.Hostname()
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Var(&fleet.Ledgers, "ledgers", "every cell's ledgers, as a:1,b:1,c:1/d:1,e:1,f:1")
	flags.Var(&fleet.AddedLedgers, "added-ledgers", addedLedgersHelp)
	flags.Var(&fleet.MovedLedgers, "moved-ledgers", movedLedgersHelp)
	flags.IntVar(&fleet.Count, "count", 1, "number of nodes")
	flags.StringVar(&fleet.Dir, "dir", "/var/lib/swarmbox", "where the nodes keep their disks and logs")
	flags.StringVar(&fleet.AdvertiseHost, "advertise-host", hostname, "the name or address at which other machines reach this one")
	flags.StringVar(&fleet.ListenHost, "listen-host", "", "the address to listen on, such as 0.0.0.0 (default: --advertise-host)")
	flags.StringVar(&fleet.Machine, "machine", "", "a name unique to this machine; its workers are NAME-0, NAME-1, ... (default: --advertise-host)")
	flags.IntVar(&fleet.BasePort, "base-port", 0, "node i listens on this port + i (default: 7000 for schedulers, 8000 for collectors, 10000 for workers)")
	flags.IntVar(&fleet.MetricsBasePort, "metrics-base-port", 0, "node i serves metrics on this port + i (default: off)")
	flags.IntVar(&fleet.CellOffset, "cell-offset", 0, "node i is in cell (offset + i) mod cells; use the number of such nodes on the machines before this one")
	flags.IntSliceVar(&fleet.InCells, "in-cells", nil, "the cells that its workers or collectors go to in turn (default: those of --ledgers)")
	upgrade := flags.Bool("upgrade", false, "have the fleet that is running in --dir replace its workers, with this binary, these flags and this environment")
	notice := flags.Duration("notice", 0, "tell the workers that are running in --dir that this machine will be taken away so soon; it needs no other flag")
	cmd.MarkFlagsMutuallyExclusive("upgrade", "notice")

	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		fleet.Role, fleet.Flags = cluster.Role(args[0]), args[1:]
		fleet.Binary, err = os.Executable()
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("notice") {
			return fleet.GiveNotice(cmd.Context(), *notice)
		}
		if *upgrade {
			return fleet.Upgrade(cmd.Context())
		}
		fleet.Terminated = cmd.Context().Done()
		return fleet.Run(interrupted, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
	}
	return cmd
}
