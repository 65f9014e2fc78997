package linux

func (r *linuxRuntime) CanRestore() bool { return !r.lean }

func (r *linuxRuntime) RootDirs(root string) map[string]string {
	return r.roots[root].writable.overlays()
}
