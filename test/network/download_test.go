package network

import (
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// BenchmarkDownloads has 100 programs download without end, on the host and then in a sandbox each. The first has 50 connections.
// Run it with -benchtime 3x.
func BenchmarkDownloads(b *testing.B) {
	const programs, seconds = 100, 4
	c := startCluster(b, programs, "public")
	var boxes []box
	for range programs {
		boxes = append(boxes, create(b, c, "public"))
	}
	measure := func(where string, run func(n int, command []string) string) {
		began, totals := time.Now(), make([]float64, programs)
		var running sync.WaitGroup
		for n := range programs {
			running.Go(func() {
				connections := 1
				if n == 0 {
					connections = 50
				}
				script := fmt.Sprintf("curl -sZ --no-progress-meter --parallel-immediate --noproxy '*' -m %d -w '%%{stderr}%%{size_download} ' 'http://203.0.113.5/[1-%d]' 2>&1 >/dev/null", seconds, connections)
				for size := range strings.FieldsSeq(run(n, []string{"sh", "-c", script})) {
					bytes, err := strconv.ParseFloat(size, 64)
					assert.NoError(b, err)
					totals[n] += bytes / 1e6
				}
			})
		}
		running.Wait()
		sum, first := 0.0, totals[0]
		for _, total := range totals {
			sum += total
		}
		slices.Sort(totals)
		b.Logf("%s: %.0f MB/s in all; the first got %.0f MB, the median %.0f and the least %.0f", where, sum/time.Since(began).Seconds(), first, totals[programs/2], totals[0])
	}
	for b.Loop() {
		measure("host", func(_ int, command []string) string {
			output, _ := exec.Command(command[0], command[1:]...).Output() // it ends by its timeout
			return string(output)
		})
		measure("sandboxes", func(n int, command []string) string {
			var output strings.Builder
			_, err := c.Exec(b.Context(), &apiv1.ExecRequest{Id: boxes[n].id, Command: command}, &output, &output)
			assert.NoError(b, err)
			return output.String()
		})
	}
}
