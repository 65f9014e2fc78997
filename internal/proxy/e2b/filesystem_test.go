package e2b

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileOfAnyDateCanBeListed(t *testing.T) {
	entries, err := parseEntries([]string{"entry 81a4 0 99999999999999 root root /late", "entry 81a4 0 -99999999999999 root root /early"})
	require.NoError(t, err)
	_, err = json.Marshal(entries)
	require.NoError(t, err)
}
