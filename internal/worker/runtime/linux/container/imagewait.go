package container

import (
	"encoding/binary"
	"os"
	"time"
)

// LongImageWait is more than a fetch takes from a store that is up.
const LongImageWait = 2 * time.Second

func (c *Container) ImageIsStuck() bool {
	if c == nil {
		return false
	}
	_, unbroken := c.Image.Disk.Waited()
	return unbroken > LongImageWait
}

// ImageWaited is for how long reads of its image have waited for fetches since it was made.
func (c *Container) ImageWaited() time.Duration {
	if c == nil {
		return 0
	}
	total, _ := c.Image.Disk.Waited()
	return total - c.imageWaitedBefore
}

// TellImageWaited answers image_wait_us, in helper/src/imagewait.c.
func (c *Container) TellImageWaited(answer *os.File) {
	defer answer.Close()
	_, _ = answer.Write(binary.NativeEndian.AppendUint64(nil, uint64(c.ImageWaited().Microseconds())+1)) // or else the init counts no wait
}
