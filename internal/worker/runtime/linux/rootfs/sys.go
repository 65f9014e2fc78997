package rootfs

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

// hostSettings are copied when the worker starts, which saves a mount.
var hostSettings = []string{
	"/sys/kernel/mm/transparent_hugepage/enabled", "/sys/kernel/mm/transparent_hugepage/defrag", "/sys/kernel/mm/transparent_hugepage/hpage_pmd_size",
}

var loopbackSettings = map[string]string{"address": "00:00:00:00:00:00", "ifindex": "1", "mtu": "65536", "operstate": "unknown", "type": "772"}

// javaControllers must all be mounted under cgroup v1, or Java ignores every limit. Beside each are its files that say nothing of other sandboxes.
var javaControllers = map[string][]string{
	"cpuset":  {"cpuset.cpus", "cpuset.mems", "cpuset.effective_cpus", "cpuset.effective_mems"},
	"cpuacct": nil,
}

// A sysView is what sandboxes see at /sys. It has none of the host's disks or interfaces, which would show their neighbours.
type sysView struct {
	Recipe
	CgroupPaths []string // one for each of a slot's cgroups
}

func NewSysView(stage string, c *cgroup.Group) (*sysView, error) {
	v := &sysView{Recipe: Recipe{Stage: stage}}
	for _, dir := range []string{"/cgroups", "/sys/fs/cgroup", "/sys/devices", "/sys/block", "/sys/dev/block", "/sys/dev/char"} {
		v.addDirectories(dir)
	}
	v.show("/sys/devices/system", "/sys/devices/system", stepBind) // CPUs, their caches, and NUMA nodes
	for _, file := range hostSettings {
		v.addCopy(file, file)
	}
	v.addDirectories("/sys/class/net/lo")
	for name, value := range loopbackSettings {
		v.add(stepText, "/sys/class/net/lo/"+name, value+"\n")
	}
	if c == nil {
		return v, nil
	}
	for i, dir := range c.Dirs {
		v.add(stepBind, fmt.Sprint("/cgroups/", i), dir)
	}
	if c.Version == cgroup.V2 {
		v.CgroupPaths = []string{"/sys/fs/cgroup"}
		return v, nil
	}
	return v, v.addHierarchies(c.Dirs)
}

// addHierarchies lays out cgroup v1 as a host does.
func (v *sysView) addHierarchies(dirs []string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup"))
	if err != nil {
		return err
	}
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return err
	}
	var shown []string
	addHierarchy := func(dir string) (at string) {
		var controllers []string
		for _, mount := range mounts {
			if strings.HasPrefix(dir+"/", mount.Mountpoint+"/") {
				controllers = slices.DeleteFunc(strings.Split(mount.VFSOptions, ","), func(option string) bool {
					return !slices.Contains([]string{"memory", "cpu", "cpuacct", "cpuset", "pids", "blkio", "freezer"}, option)
				})
			}
		}
		at = "/sys/fs/cgroup/" + strings.Join(controllers, ",")
		v.add(stepDirectory, at, "")
		for _, name := range controllers {
			if name != path.Base(at) {
				v.add(stepSymlink, "/sys/fs/cgroup/"+name, path.Base(at))
			}
		}
		shown = append(shown, controllers...)
		return at
	}
	for _, dir := range dirs {
		v.CgroupPaths = append(v.CgroupPaths, addHierarchy(dir))
	}
	for controller, files := range javaControllers {
		dir, err := cgroup.DirOf(string(own), controller)
		if err != nil || slices.Contains(shown, controller) { // a host need not have it
			continue
		}
		// This cgroup is the worker's, and may have others in it. So it is covered as soon as it is mounted.
		at, cover := addHierarchy(dir), "/covers/"+controller
		v.addDirectories(cover)
		for _, name := range files {
			v.addCopy(filepath.Join(dir, name), path.Join(cover, name))
		}
		v.add(stepBind, at, dir)
		v.add(stepBind, at, "root"+cover)
	}
	return nil
}

// addCopy adds a file of the host, if it exists.
func (v *sysView) addCopy(source, at string) {
	if content, err := os.ReadFile(source); err == nil {
		v.addDirectories(path.Dir(at))
		v.add(stepText, at, string(content))
	}
}
