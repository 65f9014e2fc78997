package linux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/lan"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/verdict"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A site is what the services of a group share. This is the worker's side of helper/src/member.c.
type site struct {
	enclosure *enclosure
	layout    *runtime.Layout
	// networks has a namespace for each interface, and then the bridge's. They are held to the end, so that a member which
	// has yet to start, or has ended, refuses connections at once.
	networks []*os.File
	disk     *scratch.Disk // nil if there are no volumes
	queues   scratch.Queues

	checking sync.Mutex // the kernel reports a failed write only once
	failure  error
	closed   bool
}

type memberKey struct{}

// memberOf returns nil for the start of a sandbox that is in no group.
func memberOf(ctx context.Context) *container.Member {
	m, _ := ctx.Value(memberKey{}).(*container.Member)
	return m
}

func (r *linuxRuntime) SiteNeeds(layout *runtime.Layout) admission.Supplies {
	return admission.Supplies{Descriptors: int64(layout.Interfaces)*(1+egress.OwnDescriptors) + 1 + supplies.FilesPerDisk}
}

func (r *linuxRuntime) OpenSite(in runtime.Enclosure, layout *runtime.Layout) (_ runtime.Site, err error) {
	e := in.(*enclosure)
	if err := e.Use(); err != nil {
		return nil, err
	}
	s := &site{enclosure: e, layout: layout, networks: make([]*os.File, layout.Interfaces+1)}
	var making sync.WaitGroup
	for i := range s.networks {
		if s.networks[i] = e.slots.Networks.Take(new(sandbox.TenantOf(layout.Run))); s.networks[i] == nil {
			making.Go(func() { s.networks[i] = e.MakeNetwork() })
		}
	}
	if layout.Volumes != nil {
		if s.disk, err = e.Containers.Scratch.TakeFor(layout.Volumes); err == nil {
			e.Containers.Scratch.BeginUse(s.disk, sandbox.DiskRequestMiB(layout.Volumes))
			s.queues.Add(s.disk.Statistics)
		}
	}
	making.Wait()
	if err == nil {
		err = lan.Link(s.networks[layout.Interfaces], s.networks[:layout.Interfaces])
	}
	if err == nil {
		return s, nil
	}
	if s.Close(); e.FenceExplains() {
		return nil, runtime.ErrFenced
	}
	return nil, fmt.Errorf("make a group's network and volumes: %w", err)
}

func (s *site) Start(ctx context.Context, index int, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	return s.enclosure.Start(context.WithValue(ctx, memberKey{}, &container.Member{Layout: s.layout, Index: index, Networks: s.networks, Disk: s.disk, Queues: &s.queues}), id, spec, done, gone)
}

func (s *site) Live() context.Context { return s.enclosure.Broken }

func (s *site) OpenVolumes() (*os.Root, error) {
	return openRootAt(s.disk.Root, container.VolumesDirectory)
}

func (s *site) OpenInImage(spec *sandbox.Spec, dir string) (*os.Root, error) {
	root := s.enclosure.ImageRoot(spec)
	if root == nil {
		return nil, unix.ESTALE
	}
	return openRootAt(root, dir)
}

// openRootAt follows links as if root were the root.
func openRootAt(root *os.File, dir string) (*os.Root, error) {
	how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	for {
		fd, err := unix.Openat2(int(root.Fd()), dir, how)
		if err == nil {
			defer unix.Close(fd)
			return os.OpenRoot(fmt.Sprint("/proc/self/fd/", fd))
		} else if err != unix.EAGAIN && err != unix.EINTR { // the first says that something on the host was renamed meanwhile
			return nil, &os.PathError{Op: "open", Path: dir, Err: err}
		}
	}
}

func (s *site) Check() error {
	if s.enclosure.Fenced() {
		return runtime.ErrFenced
	}
	s.checking.Lock()
	defer s.checking.Unlock()
	if s.disk != nil && s.failure == nil && !s.closed {
		if err := cmp.Or(s.disk.WithRoot(unix.Syncfs), s.disk.CheckMetadata()); err != nil {
			s.failure = fmt.Errorf("a write to its volumes failed, perhaps because the worker's disk was full: %w", err)
		}
	}
	return s.failure
}

func (s *site) Close() {
	defer s.enclosure.Users.Done()
	for _, network := range s.networks {
		network.Close()
	}
	if s.disk == nil {
		return
	}
	const worthCheckingBytes = 4 << 20 // a check writes all that the disk holds
	isSound := !s.disk.HoldsMoreThan(worthCheckingBytes) && s.Check() == nil
	s.checking.Lock()
	defer s.checking.Unlock()
	s.closed = true
	s.enclosure.Containers.Scratch.EndUse(s.disk)
	s.enclosure.Containers.Scratch.Give(s.disk, isSound)
}

// joinNetwork is takeNetwork for a member, which has a gateway whatever its policy: that has its firewall, and its peers' names.
func (p *process) joinNetwork(m *container.Member, allowed []string) (*os.File, error) {
	p.hostFaults.sentPackets.Store(true) // its init counts only those of the loopback
	p.wayOut.peers = lan.PeersOf(m.Layout, m.Index)
	own := m.Layout.Members[m.Index]
	namespace := kernel.Duplicate(m.Networks[own.Interface])
	if namespace == nil {
		return nil, errors.New("no descriptor is left for a network namespace")
	}
	if own.SharesInterface {
		p.wayOut.touched.Store(true)
		return namespace, nil
	}
	return p.guardNetwork(namespace, allowed)
}

// WatchFreezes lets a group ask, at any later time, how one of its services has been frozen since now.
func (*site) WatchFreezes(member runtime.Process) func() verdict.Freezes {
	s := &member.(*process).hostFaults
	before := s.delaysBeforeCommand()
	return func() verdict.Freezes {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.freezesLocked(before, 0)
	}
}

// endlessInput returns a pipe that is its own writer.
func endlessInput() (*os.File, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	both, err := unix.Open(fmt.Sprint("/proc/self/fd/", ends[0]), unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(both), "stdin"), nil
}
