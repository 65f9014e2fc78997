package images

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAWorkerKeepsItsSpareImageSlotsReadyAndStartsInThem(t *testing.T) {
	const spares = 20 // more than one start leads it to expect
	config := workers(1, spares)
	config.Flags = map[cluster.Role][]string{cluster.Worker: {fmt.Sprint("--spare-image-slots=", spares)}}
	l := start(t, config)
	image := l.busybox(t, "small:v1", "as pushed")
	first := l.open(t, &apiv1.CreateRequest{Image: image})
	within(t, "it has a disk for each", func() bool {
		disks := 0
		open, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", l.worker().PID()))
		for _, fd := range open {
			if file, _ := os.Readlink(fd); strings.Contains(file, "/scratch-") {
				disks++
			}
		}
		return disks >= spares
	})
	require.Equal(t, "as pushed", l.output(t, shell(image, "cat /note")))
	require.Equal(t, "as pushed", l.open(t, &apiv1.CreateRequest{Image: image}).sh("cat /note"))
	require.Equal(t, "as pushed", first.sh("cat /note"))
}
