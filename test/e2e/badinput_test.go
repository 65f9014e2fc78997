package e2e

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	ids "github.com/swarmbox/swarmbox/internal/sandbox"
)

func TestBadInputGetsAClearErrorAndHarmsNothing(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(3, 2)})
	s := newSleepers()
	bystander := a.create(s.request("r", 0))

	sendMalformedBodies(a)
	sendBadFields(a)
	sendMadeUpIDs(a)
	sendBadQueries(a, bystander.ID)
	for _, n := range c.Nodes {
		conn, err := net.Dial("tcp", n.Address)
		require.NoError(t, err)
		_, _ = conn.Write([]byte(strings.Repeat("\x00\xffnoise\r\n", 1000)))
		require.NoError(t, conn.Close())
	}

	a.waitForState(bystander.ID, "running")
	a.createAll(s.request, "r", 1, 6) // no slot was taken, and key 1 was not bound
	s.waitFor(t, 6)
	require.Zero(t, a.page("r", "", "").size())
	for _, n := range c.Nodes {
		require.True(t, n.Running(), n.Name)
	}
}

func sendMalformedBodies(a api) {
	for _, body := range []string{
		"", "not JSON", "[]", "null", `{"command": ["true"]`, `{"command": ["true"]} {}`, `{"command": "true"}`,
		`{"command": ["true"], "comand": 1}`, `{"command": ["true"], "stdin": "not base64!"}`, "{\"command\": [\"\xff\"]}",
		`{"command": ["true"], "timeout_s": "NaN"}`, strings.Repeat("[", 1<<20),
	} {
		a.fails(400, "POST", "/v1/sandboxes", body)
	}
	a.fails(400, "POST", "/v1/sandboxes:batchCreate", object{"requests": slices.Repeat([]object{echo("r", 1)}, 1001)})
	a.fails(400, "POST", "/v1/sandboxes:batchGet", object{"ids": slices.Repeat([]string{"x"}, 10001)})
}

func sendBadFields(a api) {
	for _, bad := range []struct {
		field   string
		value   any
		mention string
	}{
		{"command", []string{}, "command"},
		{"command", []string{""}, "command"},
		{"command", []string{"a\x00b"}, "command"},
		{"command", []string{"echo", strings.Repeat("x", 2<<20)}, "limit"},
		{"run", "a/b", "run"},
		{"run", "..", "run"},
		{"key", strings.Repeat("k", 513), "key"},
		{"env", object{"A=B": "c"}, "env"},
		{"labels", object{"a": strings.Repeat("x", 2000)}, "labels"},
		{"stdin", make([]byte, 17<<20), "limit"},
		{"files", []file{{Path: "../escape"}}, "../escape"},
		{"files", []file{{Path: "/etc/passwd"}}, "/etc/passwd"},
		{"output_files", []string{"../../spool"}, "../../spool"},
		{"timeout_s", -1, "timeout_s"},
		{"max_result_bytes", 1 << 30, "max_result_bytes"},
		{"memory_mib", -1, "memory"},
		{"memory_mib", 1 << 20, "no worker"},
		{"cpu_millis", 2001, "no worker"},
		{"root", "nobody-has-this", "nobody-has-this"},
	} {
		request := echo("r", 1)
		request[bad.field] = bad.value
		require.Contains(a.t, a.fails(400, "POST", "/v1/sandboxes", request).Message, bad.mention)
	}
}

func sendMadeUpIDs(a api) {
	// The last could be one that a repair has forgotten, so a call inside it says lost.
	for id, inside := range map[string]int{
		"nonsense": 404, "sb-0-1-1-0": 404, strings.Repeat("x", 5000): 404,
		ids.ID{Cell: 9, Incarnation: 1, Seq: 1}.String(): 404, ids.ID{Incarnation: 1 << 30, Seq: 1}.String(): 410,
	} {
		path := "/v1/sandboxes/" + id
		for _, suffix := range []string{"", "/result", "/wait"} {
			a.fails(404, "GET", path+suffix, nil)
		}
		a.fails(404, "DELETE", path, nil)
		a.fails(inside, "GET", path+"/file?path=x", nil)
		a.fails(inside, "POST", path+"/exec", object{"command": []string{"true"}})
	}
	a.fails(404, "POST", "/v1/workers/nobody/drain", nil)
	a.fails(404, "GET", "/v1/nothing", nil)
}

func sendBadQueries(a api, id string) {
	for _, path := range []string{
		"/v1/runs/r/results?cursor=made-up", "/v1/runs/r/results?partition=2&partitions=2", "/v1/runs/r/results?wait_s=-1",
		"/v1/runs/r/sandboxes?cursor=made-up", "/v1/runs/r/sandboxes?state=asleep", "/v1/runs/a%20b/results",
		fmt.Sprintf("/v1/sandboxes/%s/wait?wait_s=NaN", id),
	} {
		a.fails(400, "GET", path, nil)
	}
	a.fails(400, "POST", "/v1/sandboxes/"+id+"/exec", object{})
	a.fails(400, "POST", "/v1/cells/9/accept-key-loss", nil)
}
