package operator

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
)

// proceduresTimeout is far more than they need. It only turns a hang into a failure.
const proceduresTimeout = 8 * time.Minute

// The commands are taken from docs/operations.md, so that it cannot go out of date. The repairs in its table have fault scenarios.
func TestTheProceduresWorkAsTheyAreWritten(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("its machines are namespaces, which need root")
	}
	t.Parallel()
	dir := t.TempDir()
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	text, err := os.ReadFile(filepath.Join(root, "docs/operations.md"))
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(text, -1)
	for i, block := range blocks {
		require.NoError(t, os.WriteFile(filepath.Join(dir, fmt.Sprint("block-", i+1)), block[1], 0o600))
	}

	ctx, cancel := context.WithTimeout(t.Context(), proceduresTimeout)
	defer cancel()
	script := exec.CommandContext(ctx, "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
		"bash", filepath.Join(root, "test/operator/testdata/procedures.sh"), root, clustertest.Binary(t))
	script.Dir = dir
	output, err := script.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for i, block := range blocks {
		require.True(t, strings.Contains(string(output), fmt.Sprintf("runs block %d\n", i+1)), "nothing runs these commands:\n%s", block[1])
	}
}
