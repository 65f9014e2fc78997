//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/collector"
	"github.com/swarmbox/swarmbox/internal/images/library"
	"github.com/swarmbox/swarmbox/internal/lab/simulated"
	"github.com/swarmbox/swarmbox/internal/ledger"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/process/logqueue"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler"
	"github.com/swarmbox/swarmbox/internal/scheduler/gateway"
	"github.com/swarmbox/swarmbox/internal/succession"
	"github.com/swarmbox/swarmbox/internal/topology"
	"github.com/swarmbox/swarmbox/internal/worker"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/gvisor"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
)

func init() {
	root.AddCommand(schedulerCommand(), workerCommand(), ledgerCommand(), collectorCommand())
}

// flushLogWithin is how long a node that is exiting waits for its log to be written.
const flushLogWithin = 2 * time.Second

// A node is what every role is given.
type node struct {
	name, zone, listen, logLevel string
	ledgers, addedLedgers        topology.Ledgers
	cell                         int
	movedLedgers                 topology.Moved
	access                       accessFlags

	listener net.Listener
	network  rpc.Network
	logger   *slog.Logger
}

// command makes a role's command, with the flags that all roles share.
func (n *node) command(role, short string, run func(context.Context) error) *cobra.Command {
	cmd := &cobra.Command{Use: role, Short: short, Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		log := logqueue.New(os.Stderr)
		defer log.Flush(flushLogWithin)
		if err := n.open(role, log); err != nil {
			return err
		}
		defer n.listener.Close()
		goruntime.Start(goruntime.Options{Blocks: role != "scheduler", Crowded: role == "worker"})
		return run(cmd.Context())
	}
	flags := cmd.Flags()
	flags.Var(&n.ledgers, "ledgers", "every ledger's HOST:PORT, with commas within a cell and a slash between cells")
	flags.Var(&n.addedLedgers, "added-ledgers", addedLedgersHelp)
	flags.Var(&n.movedLedgers, "moved-ledgers", movedLedgersHelp)
	flags.StringVar(&n.listen, "listen", "", "HOST:PORT to serve on")
	flags.StringVar(&n.name, "name", "", "this node's name (default: the host's name and the port)")
	flags.StringVar(&n.zone, "zone", "", "the group of machines that this one may fail together with; witnesses are spread over zones")
	flags.StringVar(&n.logLevel, "log-level", "info", "debug, info, warn or error")
	n.access.register(flags)
	if role != "scheduler" {
		flags.IntVar(&n.cell, "cell", 0, "this node's cell, from 0")
	}
	_ = cmd.MarkFlagRequired("ledgers")
	return cmd
}

func (n *node) open(role string, log io.Writer) (err error) {
	var level slog.Level
	if err := cmp.Or(level.UnmarshalText([]byte(n.logLevel)), n.allLedgers().CheckCell(n.cell), topology.CheckZone(n.zone)); err != nil {
		return err
	}
	_, portNumber, err := net.SplitHostPort(n.listen)
	if err != nil {
		return errors.New("--listen must be HOST:PORT")
	}
	n.name = cmp.Or(n.name, hostname()+"-"+portNumber)
	n.logger = slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: level})).With("role", role, "node", n.name)
	slog.SetDefault(n.logger)
	n.logger.Info("starting", "version", root.Version, "zone", n.zone)
	n.network, err = n.access.open(credentials.Role(role), n.name, n.listen, n.logger)
	if err != nil {
		return err
	}
	n.network.Cluster, n.network.MovedLedgers = n.ledgers.Fingerprint(), n.movedLedgers
	n.listener, err = n.network.Listen(n.listen)
	return err
}

const addedLedgersHelp = "likewise, in order, for the cells that come after those of --ledgers; a node of such a cell needs it"

const movedLedgersHelp = "where some of those replicas are now, with commas between the pairs; a replica that has moved needs it"

func (n *node) allLedgers() topology.Ledgers { return slices.Concat(n.ledgers, n.addedLedgers) }

// advertised is the address that other nodes dial.
func (n *node) advertised(flag string) string {
	if bound := n.listener.Addr().(*net.TCPAddr); flag == "" && bound.IP.IsUnspecified() {
		return net.JoinHostPort(hostname(), fmt.Sprint(bound.Port))
	}
	return cmp.Or(flag, n.listener.Addr().String())
}

// onOwnPort returns a host's address with the node's port, or nothing for no host.
func (n *node) onOwnPort(host string) (string, error) {
	if host == "" {
		return "", nil
	}
	if net.ParseIP(host) == nil && strings.ContainsAny(host, ":/, ") {
		return "", fmt.Errorf("%q must be a host's name or IP address, with no port", host)
	}
	return net.JoinHostPort(host, fmt.Sprint(n.listener.Addr().(*net.TCPAddr).Port)), nil
}

func hostname() string {
	name, _ := os.Hostname()
	return cmp.Or(name, "localhost")
}

const advertiseHelp = "HOST:PORT that other nodes dial (default: --listen, or this host's name)"

const buildNetworkHelp = "what a build reaches if it names nothing (repeatable; default: the public part of --permit-network)"

const permitNetworkHelp = "what sandboxes may ask to reach (repeatable): " + sandbox.NetworkRuleForms

func schedulerCommand() *cobra.Command {
	var n node
	var viewDelay time.Duration
	var clientHost, isolation string
	var permitted, forBuilds sandbox.NetworkPolicy
	var memoryMiB int64
	var drainTimeout time.Duration
	cmd := n.command("scheduler", "Serve the API, and place sandboxes on workers", func(ctx context.Context) error {
		if memoryMiB < gateway.MinMemoryBytes>>20 {
			return fmt.Errorf("--memory-budget-mib must be at least %d", gateway.MinMemoryBytes>>20)
		}
		// The gateway bounds what is in use, and this the garbage. It leaves room for the program itself.
		debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), memoryMiB<<20/5*4))
		clientAddress, err := n.onOwnPort(clientHost)
		if err != nil {
			return fmt.Errorf("--client-host: %w", err)
		}
		if err := permitted.Permit(forBuilds.Texts()); err != nil {
			return fmt.Errorf("--build-network: %w", err)
		}
		if err := sandbox.CheckIsolation(isolation); err != nil {
			return fmt.Errorf("--require-isolation: %w", err)
		}
		api := scheduler.New(scheduler.Config{Ledgers: n.allLedgers(), AddedCells: len(n.addedLedgers), ClientAddress: clientAddress, ViewDelay: viewDelay, PermitNetwork: permitted, BuildNetwork: forBuilds, RequireIsolation: isolation, Network: n.network, Logger: n.logger})
		terminated := ctx
		ctx, stop := context.WithCancel(interrupted)
		defer stop()
		context.AfterFunc(terminated, func() {
			defer time.AfterFunc(drainTimeout, stop).Stop()
			api.AwaitCalls(ctx)
			stop()
		})
		group, serving := errgroup.WithContext(ctx)
		group.Go(func() error { return api.Run(serving) })
		group.Go(func() error {
			return gateway.Serve(serving, gateway.Config{
				Listener: n.listener, API: api, Tenants: api.Tenants, DialPort: api.DialPort, MemoryBytes: memoryMiB << 20,
				Draining: terminated.Done(), Network: n.network, Logger: n.logger,
			})
		})
		return group.Wait()
	})
	cmd.Flags().Int64Var(&memoryMiB, "memory-budget-mib", gateway.DefaultMemoryBytes>>20, "the memory to stay within, whatever clients do")
	cmd.Flags().StringVar(&isolation, "require-isolation", "", requireIsolationHelp+"; give every scheduler the same")
	cmd.Flags().Var(&forBuilds, "build-network", buildNetworkHelp)
	cmd.Flags().Var(&permitted, "permit-network", permitNetworkHelp+"; give every scheduler the same")
	cmd.Flags().DurationVar(&drainTimeout, "drain-timeout", 10*time.Minute, "how long it waits after SIGTERM for commands that have no key, before it stops and they fail")
	cmd.Flags().StringVar(&clientHost, "client-host", "", "the name at which every client can reach this machine; schedulers that have one tell their clients of each other")
	cmd.Flags().DurationVar(&viewDelay, "view-delay", 0, "hold capacity digests back, to test placement on a stale view")
	return cmd
}

const minSpoolMiB = sandbox.MaxResultBytes >> 20

func workerCommand() *cobra.Command {
	var n node
	var cfg worker.Config
	var runtimeName, gvisorDir string
	var sandboxes linux.Config
	var spoolMiB, imageCacheMiB int64
	var killTime time.Duration
	cmd := n.command("worker", "Run sandboxes", func(ctx context.Context) error {
		c := &cfg.Capacity
		cpuMillis, memoryMiB := c.Slots*sandbox.DefaultCPUMillis, c.Slots*sandbox.DefaultMemoryMiB
		if runtimeName == "linux" && c.CPUMillis == 0 {
			sandboxes.CPUMillis = hostlimits.CPUMillis()
			cpuMillis = min(cpuMillis, sandboxes.CPUMillis)
		}
		if runtimeName == "linux" && c.MemoryMiB == 0 {
			sandboxes.MemoryMiB = max(supplies.MemoryMiB(), 1)
			memoryMiB = min(memoryMiB, sandboxes.MemoryMiB)
		}
		c.CPUMillis, c.MemoryMiB = cmp.Or(c.CPUMillis, cpuMillis), cmp.Or(c.MemoryMiB, memoryMiB)
		if min(c.Slots, c.CPUMillis, c.MemoryMiB) <= 0 || min(spoolMiB, imageCacheMiB, cfg.ScratchMiB) < 0 {
			return errors.New("--slots, --cpu-millis, --memory-mib and the sizes on disk must be positive")
		}
		if spoolMiB > 0 && spoolMiB < minSpoolMiB {
			return fmt.Errorf("--spool-mib must be at least %d, which is the largest result and what each call of /run_code reserves", minSpoolMiB)
		}
		cfg.Name, cfg.Listener, cfg.Ledgers, cfg.Cell, cfg.Network, cfg.Logger = n.name, n.listener, n.allLedgers(), n.cell, n.network, n.logger
		cfg.Advertise, cfg.SpoolBytes, cfg.ImageCacheBytes = n.advertised(cfg.Advertise), spoolMiB<<20, imageCacheMiB<<20
		if kernel, err := gvisor.Open(cmp.Or(gvisorDir, gvisor.Beside())); err == nil {
			sandboxes.Kernels = append(sandboxes.Kernels, kernel)
		} else if gvisorDir != "" || !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("gVisor cannot be used: %w", err)
		}
		cfg.OpenRuntime = func(dir string) (runtime.Runtime, error) {
			sandboxes.Dir, sandboxes.Slots, sandboxes.Logger = dir, int(c.Slots), n.logger
			sandboxes.CapacityMiB, sandboxes.OwnsProcess = c.MemoryMiB, true
			sandboxes.Cluster = fmt.Sprint(n.ledgers)
			return openRuntime(runtimeName, sandboxes, killTime)
		}
		cfg.Lean, cfg.Terminated = sandboxes.Lean, ctx.Done()
		cfg.Zone, cfg.AddedCells = n.zone, len(n.addedLedgers)
		return worker.Run(interrupted, cfg)
	})
	var generation int
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cmd.Flags().Changed("generation") {
			cfg.Generation, err = succession.Inherit(succession.TableFD, generation)
			n.access.generation = cfg.Generation
		}
		return err
	}
	cmd.Flags().IntVar(&generation, "generation", 0, "for 'swarmbox fleet': its row in the table that it is passed")
	cmd.Flags().StringVar(&cfg.ImagesFrom, "images-from", "", "for 'swarmbox fleet': the directory of the worker that it replaces")
	_, _ = cmd.Flags().MarkHidden("generation"), cmd.Flags().MarkHidden("images-from") // they exist
	cmd.Long = `Run sandboxes.

SIGTERM drains the worker: it accepts no more, and exits with code 0 once its sandboxes have ended and their
results are stored. Another SIGTERM changes nothing. SIGINT stops it at once, and its live sandboxes are lost.`
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "where to keep unshipped results and keys")
	flags.StringVar(&cfg.Advertise, "advertise", "", advertiseHelp)
	flags.StringVar(&cfg.Host, "host", hostname(), "what this worker fails together with; witnesses are spread over hosts")
	flags.Int64Var(&cfg.Capacity.Slots, "slots", int64(supplies.DefaultSlots(1, 70)), "how many sandboxes it holds; by default 16 for each core, and at least 70")
	flags.Int64Var(&cfg.Capacity.CPUMillis, "cpu-millis", 0, "CPU that sandboxes' requests may add up to; more than the host has oversells it (default: a core for each slot, but no more than its host and its cgroup have, shared with the host's other workers)")
	flags.Int64Var(&cfg.Capacity.MemoryMiB, "memory-mib", 0, "memory that it declares (default: 512 for each slot, likewise)")
	flags.Int64Var(&spoolMiB, "spool-mib", 0, "disk for results, reserved at admission; at least 16 (default: 1 for each slot, and 4096 more)")
	flags.Int64Var(&imageCacheMiB, "image-cache-mib", 0, "disk for images (default: 65536, or what is free)")
	flags.Int64Var(&cfg.ScratchMiB, "scratch-mib", 0, "disk that the requests of sandboxes with images may add up to, with none of it reserved (default: each is reserved on --dir's disk)")
	flags.DurationVar(&cfg.DrainTimeout, "drain-timeout", worker.DefaultDrainTimeout, "how long it drains after SIGTERM, before it stops and loses the sandboxes that are left")
	flags.BoolVar(&cfg.PreferredWitness, "preferred-witness", false, "mark this worker as a stable one, to be preferred as a witness")
	flags.StringVar(&runtimeName, "runtime", "linux", "linux, or simulated to run timers in place of processes")
	flags.DurationVar(&killTime, "simulated-kill-time", 0, "how long each simulated sandbox takes to die; they die one after another")
	flags.StringVar(&gvisorDir, "gvisor-dir", "", "what make gvisor builds (default: "+gvisor.DirName+" beside this program, if it is there)")
	flags.BoolVar(&sandboxes.NewInits, "new-inits", false, "never start a sandbox in namespaces that an earlier one has used, at a cost in speed; see docs/sandbox.md")
	flags.DurationVar(&sandboxes.SpareWait, "spare-wait", linux.DefaultSpareWait, "the longest that a new worker makes spare slots before it joins; it offers no room until it has made the rest")
	flags.IntVar(&sandboxes.ImageSpares, "spare-image-slots", 0, "slots to keep ready or in use for a burst in images, from its first sandbox in one on; each takes about 2 MiB (default: it prepares only while such sandboxes are being started)")
	flags.IntVar(&sandboxes.Spares, "spare-slots", 0, "unused slots to keep ready, made before it first joins (default: the cgroups of 128, and the network namespaces of 16)")
	flags.Int64Var(&sandboxes.SharedCPUMillis, "shared-cpu-millis", 0, "one CPU limit for all sandboxes that ask for at least this, until they need more between them; for hosts with over 10,000. A busy sandbox can starve its neighbours for a second or two, which can change their results")
	flags.BoolVar(&sandboxes.Lean, "lean", false, "give sandboxes no /proc, sockets or System V IPC, so that many more fit on a host")
	flags.BoolVar(&sandboxes.AllowNoLimits, "allow-no-limits", false, "without root or a cgroup of this user's own, run sandboxes with no limit on memory or CPU, where it would refuse to start")
	flags.BoolVar(&sandboxes.AllowUntraced, "allow-untraced", false, allowUntracedHelp)
	flags.StringToStringVar(&sandboxes.Roots, "root", nil, "NAME=DIR of a root filesystem that a create may choose")
	_ = cmd.MarkFlagRequired("dir")
	return cmd
}

func openRuntime(name string, config linux.Config, killTime time.Duration) (runtime.Runtime, error) {
	switch name {
	case "linux":
		return linux.Open(config)
	case "simulated":
		return simulated.New(config.Roots, killTime), nil
	}
	return nil, fmt.Errorf("--runtime must be linux or simulated, not %q", name)
}

func ledgerCommand() *cobra.Command {
	var n node
	var cfg ledger.Config
	cmd := n.command("ledger", "Keep one replica of a cell's published state", func(ctx context.Context) error {
		cfg.Listener, cfg.Ledgers, cfg.Cell, cfg.Network, cfg.Logger = n.listener, n.allLedgers(), n.cell, n.network, n.logger
		cfg.Zone, cfg.AddedCells = n.zone, len(n.addedLedgers)
		return ledger.Run(ctx, cfg)
	})
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if err := n.allLedgers().CheckCell(n.cell); err != nil {
			return err
		}
		if cfg.Replica < 0 || cfg.Replica >= len(n.allLedgers()[n.cell]) {
			return fmt.Errorf("there is no replica %d: cell %d has %d", cfg.Replica, n.cell, len(n.allLedgers()[n.cell]))
		}
		if cfg.Retention < time.Second || cfg.ResultRetention < time.Second {
			return errors.New("--retention and --result-retention must be at least 1s")
		}
		n.listen = cmp.Or(n.listen, n.movedLedgers.Of(n.allLedgers()[n.cell][cfg.Replica]))
		return nil
	}
	flags := cmd.Flags()
	flags.StringVar(&cfg.Dir, "dir", "", "where to keep the log")
	flags.IntVar(&cfg.Replica, "replica", 0, "which of its cell's addresses is this node's, from 0; it also uses the next port")
	flags.DurationVar(&cfg.Retention, "retention", ledger.DefaultRetention, "how long a new cell keeps a finished sandbox's state and key")
	flags.DurationVar(&cfg.ResultRetention, "result-retention", ledger.DefaultResultRetention, "how long a new cell keeps results in feeds and in the store")
	flags.DurationVar(&cfg.ReplacedRetention, "replace-retention", 0, "to change an existing cell's retention to --retention: the one that it has now")
	flags.DurationVar(&cfg.ReplacedResultRetention, "replace-result-retention", 0, "the same for --result-retention")
	_ = cmd.MarkFlagRequired("dir")
	return cmd
}

func collectorCommand() *cobra.Command {
	var n node
	var cfg collector.Config
	var maxImageMiB, cacheMiB uint32
	var cmd *cobra.Command
	cmd = n.command("collector", "Pack a cell's results into the store, and convert and serve images", func(ctx context.Context) error {
		cfg.Listener, cfg.Ledgers, cfg.Cell, cfg.Network, cfg.Logger = n.listener, n.allLedgers(), n.cell, n.network, n.logger
		cfg.Advertise, cfg.Images.MaxBytes = n.advertised(cfg.Advertise), int64(maxImageMiB)<<20
		if cfg.Images.CacheBytes = int64(cacheMiB) << 20; cfg.Images.CacheDir == "" && !cmd.Flags().Changed("image-cache-mib") {
			cfg.Images.CacheBytes = library.DefaultTemporaryCacheBytes
		}
		if err := cfg.Images.Check(); err != nil {
			return fmt.Errorf("--registry-realm or --registry-mirror: %w", err)
		}
		cfg.Zone, cfg.AddedCells = n.zone, len(n.addedLedgers)
		return collector.Run(ctx, cfg)
	})
	cmd.Flags().StringVar(&cfg.Store, "store", "", "a directory, or s3://BUCKET/PREFIX?endpoint=URL; a cell's collectors must share it")
	cmd.Flags().StringVar(&cfg.Advertise, "advertise", "", advertiseHelp)
	cmd.Flags().StringVar(&cfg.Images.CacheDir, "dir", "", "where it caches layers for workers; without it they are in $TMPDIR until it exits")
	cmd.Flags().Uint32Var(&cacheMiB, "image-cache-mib", library.DefaultCacheBytes>>20, "the room for those; without --dir the default is 4096")
	cmd.Flags().Uint32Var(&maxImageMiB, "max-image-mib", library.DefaultMaxBytes>>20, "the largest image, unpacked; it is converted in $TMPDIR")
	cmd.Flags().StringSliceVar(&cfg.Images.InsecureRegistries, "insecure-registry", nil, "HOST:PORT of a registry that may be plain HTTP or on loopback; without credentials, any on loopback may")
	cmd.Flags().StringSliceVar(&cfg.Images.Mirrors, "registry-mirror", nil, "[REGISTRY=]URL of a mirror to ask first, for images without credentials; the default REGISTRY is Docker Hub")
	cmd.Flags().StringSliceVar(&cfg.Images.Realms, "registry-realm", nil, "REGISTRY=HOST lets a registry have its tokens on another host, as Docker Hub and GitLab may already")
	_ = cmd.MarkFlagRequired("store")
	return cmd
}
