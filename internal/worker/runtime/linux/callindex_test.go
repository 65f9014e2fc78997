package linux

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexingASealChangesNoVerdict(t *testing.T) {
	const source = "testdata/callindex.c"
	if _, err := os.Stat(source); err != nil {
		t.Skip("this needs the package's sources")
	}
	if _, err := exec.LookPath("gcc"); err != nil {
		t.Skip("this needs a compiler")
	}
	t.Parallel()
	for _, calls := range []string{"-UFOR_I386", "-DFOR_I386"} {
		output, err := exec.Command("sh", "-c", "gcc -O2 $1 -o $0 $2 && $0", t.TempDir()+"/check", calls, source).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}
