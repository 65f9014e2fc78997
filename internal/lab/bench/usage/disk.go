package usage

import (
	"io/fs"
	"path/filepath"
	"syscall"
)

// measureDisks adds what each role's directories hold. dirs gives the role of each.
func measureDisks(dirs map[string]string, sizes map[string]Size) {
	for dir, role := range dirs {
		size := sizes[role]
		size.Disk = size.Disk.Plus(one(diskMiB(dir)))
		sizes[role] = size
	}
}

// diskMiB counts blocks, since files may be sparse. It passes over those that vanish meanwhile.
func diskMiB(dir string) float64 {
	const blockBytes = 512
	var blocks int64
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil
		}
		if info, err := entry.Info(); err == nil {
			blocks += info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return float64(blocks) * blockBytes / (1 << 20)
}
