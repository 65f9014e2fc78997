package load

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// rewardProgram prints whether it is warm and a random number. Then it prints its inputs, and whatever an earlier one has left.
const rewardProgram = `import os, sys
warm = "swarmbox-template" in open("/proc/self/maps").read()
import numpy
print(warm, numpy.random.rand())
print(os.environ["SWARMBOX_ID"], sys.argv[1], os.environ["WORD"], input(), getattr(numpy, "left", "-"), os.listdir("/tmp"))
numpy.left = sys.argv[1]
os.mkdir("/tmp/" + numpy.left)
sys.exit(ord(numpy.left[0]))`

// score runs Python programs with preload, one after another, until the load is over. They are no part of it.
func (g *Generator) score(ctx context.Context) {
	for g.pauseBeforeChange() {
		word, sent := rand.Text(), g.Clock.Now()
		box, err := g.insistent.Create(ctx, &apiv1.CreateRequest{
			Run: g.Tag + "-rewards", Command: []string{"python3", "-c", rewardProgram, word}, Preload: []string{"numpy"},
			Env: map[string]string{"WORD": word}, Stdin: []byte(word), MemoryMib: 128,
		})
		if err != nil {
			continue
		}
		result, err := g.insistent.WaitResult(ctx, box.Id)
		if err != nil {
			continue // it was lost
		}
		first, rest, _ := strings.Cut(string(result.Stdout), "\n")
		warm, draw, _ := strings.Cut(first, " ")
		g.History.Add(&history.Reward{
			ID: box.Id, Sent: sent, Read: g.Clock.Now(), Draw: draw, Warm: warm == "True", SaidCold: result.ColdReason != "",
			Want: fmt.Sprintf("completed %d %s %[3]s %[3]s %[3]s - []\n", word[0], box.Id, word),
			Got:  fmt.Sprintf("%s %d %s%s", result.Reason, result.ExitCode, rest, result.Stderr),
		})
	}
}
