package e2b

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatE2BsNetworkMeans(t *testing.T) {
	for body, want := range map[string]string{
		`{}`:                               "public",
		`{"allow_internet_access": false}`: "",
		`{"denyOut": ["0.0.0.0/0"]}`:       "",
		`{"denyOut": ["0.0.0.0/0"], "allowOut": ["*.a.test", "192.0.2.0/24", "b.test:22"]}`: "*.a.test:80 *.a.test:443 192.0.2.0/24:1-65535 b.test:22",
	} {
		var n network
		require.NoError(t, json.Unmarshal([]byte(body), &n))
		full, _, err := n.rules()
		require.NoError(t, err)
		require.Equal(t, want, strings.Join(full, " "), body)
	}
	_, _, err := network{DenyOut: []string{"192.0.2.1"}}.rules()
	require.ErrorContains(t, err, "not served")
}
