package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func TestAResultExplainsItsRollout(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 2), Schedulers: 1, PermitNetwork: []string{"localhost:9"}})
	id, path := a.idle()
	require.Equal(t, "may reach: localhost:9\n", swarmbox(t, "set-network", "--dir", c.Dir, id, "localhost:9").succeeds())
	a.fails(409, "PUT", path+"/network", object{"allow_network": []string{}, "if_version": 0})
	require.Equal(t, 200, a.send("PUT", path+"/network", object{"allow_network": []string{}}).status)

	script := "getent hosts mirror.test; seq 100000; exit 3 #" + strings.Repeat("é", 5000)
	a.execOutput("POST", path+"/exec", object{"key": "k", "command": []string{"sh", "-c", script}})
	for range 40 {
		a.execOutput("POST", path+"/exec", object{"command": []string{"true"}})
	}
	a.execOutput("POST", path+"/exec", object{"command": []string{"head", "-c", "5000", "/dev/zero"}})
	ok[sandbox](a, "DELETE", path, nil)
	a.result(id)
	shown := swarmbox(t, "history", "--dir", c.Dir, id).succeeds()
	require.Regexp(t, `(?s)ran on worker-0 .*refused: mirror.test\n\n#1 .*exit 3 #é+…\n.*\| 100000\n  completed, code 3,[^#]*#2 .*#41 `, shown)
	require.Equal(t, 42, strings.Count(shown, "\n#"))
	require.Less(t, len(shown), 8000)
}
