package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func exitCodeOf(c *command) int {
	<-c.begin().exited
	return c.ProcessState.ExitCode()
}

func TestTheCommandLineFailsIfOutputIsMissing(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 4), Schedulers: 1})
	url, id := "--url="+c.URLs()[0], a.run(object{"run": "r", "command": []string{"echo", "42"}}).ID
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	for _, args := range [][]string{
		{"run", url, "--", "echo", "42"}, {"run", url, "--detach", "--", "true"}, {"ls", url},
		{"results", url, id}, {"results", url, "--run=r", "--json", "--follow"},
	} {
		command := swarmbox(t, args...)
		command.Stdout = full
		require.NotZero(t, exitCodeOf(command), args)
		require.Contains(t, command.stderr.String(), "no space left", args)
	}
	require.Equal(t, 125, exitCodeOf(swarmbox(t, "run", url, "--max-result-bytes=10", "--", "seq", "100")))
}

func TestAnExecThatIsRunAgainDoesNotRepeatItsInput(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 1), Schedulers: 1})
	id, _ := a.idle()
	url := "--url=" + c.URLs()[0]
	first, second := swarmbox(t, "exec", url, "-i", "--key=k", id, "--", "cat"), swarmbox(t, "exec", url, "-i", "--key=k", id, "--", "cat")
	input, err := first.StdinPipe()
	require.NoError(t, err)
	first.begin()
	_, err = input.Write([]byte("one "))
	require.NoError(t, err)
	within(t, patience, "the echo", func() bool { return first.stdout.String() == "one " })

	second.Stdin = strings.NewReader("one two")
	require.Equal(t, 125, exitCodeOf(second))
	rest := swarmbox(t, "attach", url, "-i", id, "k")
	rest.Stdin = strings.NewReader("two")
	require.Zero(t, exitCodeOf(rest))
	require.Equal(t, "one two", rest.stdout.String())
}
