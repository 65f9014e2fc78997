package scratch

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestADisksInodeNumbersShowNothingOfItsLastSandbox(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	d, err := (&Pool{dir: t.TempDir()}).make(4096)
	require.NoError(t, err)
	defer d.close()
	write := func(files int) (numbers []int64) {
		for i := range files {
			var stat unix.Stat_t
			name := fmt.Sprint(d.Path(), "/upper/", i)
			require.NoError(t, os.WriteFile(name, nil, 0o600))
			require.NoError(t, unix.Stat(name, &stat))
			numbers = append(numbers, int64(stat.Ino)%maxWindowInodes)
		}
		return numbers
	}
	require.True(t, d.empty())
	want := write(100)
	require.True(t, d.empty())
	write(30)
	require.True(t, d.empty())
	time.Sleep(1100 * time.Millisecond) // ext4 passes over an inode only from the second after it was freed
	require.Equal(t, want, write(300)[:100])
	require.NoError(t, os.RemoveAll(d.Path()+"/upper"))
	require.False(t, d.empty(), "it has gone beyond its window")
}

func TestADiskIsDroppedBeforeItHasSkippedManyInodes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	d, err := (&Pool{dir: t.TempDir()}).make(256)
	require.NoError(t, err)
	defer d.close()
	uses := 0
	for ; uses < 100 && d.empty(); uses++ {
	}
	require.InDelta(t, 6, uses, 2)
}
