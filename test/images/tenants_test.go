package images

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A team is a lab as one token sees it.
type team struct {
	lab
	ca, token string
	conn      *grpc.ClientConn
	web       *http.Client
}

func (l lab) withToken(t *testing.T, token string) team {
	ca, operators, err := cluster.CredentialsIn(l.cluster.Dir).ClientSettings()
	require.NoError(t, err)
	token = cmp.Or(token, operators)
	own, err := credentials.LoadClient(ca, token)
	require.NoError(t, err)
	l.Client, err = client.New(client.Config{URLs: l.cluster.URLs(), CAFile: ca, Token: token, RetryFor: patience, RetryRefusedFor: patience})
	require.NoError(t, err)
	conn := rpc.Network{Client: own}.DialPublic(strings.TrimPrefix(l.cluster.URLs()[0], "https://"))
	t.Cleanup(func() { l.Close(); conn.Close() })
	within(t, "the scheduler to know the token", func() bool { _, err := l.Tenants(t.Context()); return err == nil })
	return team{l, ca, own.Token, conn, &http.Client{Transport: &http.Transport{TLSClientConfig: own.TLS}}}
}

func (m team) try(args ...string) (string, error) {
	cmd := exec.Command(m.cluster.Binary, args...)
	cmd.Env = append(os.Environ(), "SWARMBOX_URL="+m.cluster.URLs()[0], "SWARMBOX_CA="+m.ca, "SWARMBOX_TOKEN="+m.token, "SWARMBOX_RETRY_FOR=2m")
	out, err := cmd.Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		err = errors.New(string(exit.Stderr))
	}
	return string(out), err
}

func (m team) command(t *testing.T, args ...string) string {
	out, err := m.try(args...)
	require.NoError(t, err, args)
	return out
}

func (m team) send(t *testing.T, req *http.Request) *http.Response {
	resp, err := m.web.Do(req)
	require.NoError(t, err)
	return resp
}

func (m team) request(t *testing.T, method, path string) (status int, body string) {
	req, _ := http.NewRequest(method, m.cluster.URLs()[0]+path, nil)
	req.Header.Set("Authorization", "Bearer "+m.token)
	resp := m.send(t, req)
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(text)
}

// invoke makes any call with whichever of the fields its request has, until it has a definite answer.
func (m team) invoke(t *testing.T, call protoreflect.MethodDescriptor, fields string) (code apiv1.Error_Code) {
	blank := func(of protoreflect.MessageDescriptor) proto.Message {
		kind, _ := protoregistry.GlobalTypes.FindMessageByName(of.FullName())
		return kind.New().Interface()
	}
	req := blank(call.Input())
	require.NoError(t, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal([]byte(fields), req))
	within(t, "an answer", func() bool {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		stream, err := m.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, fmt.Sprintf("/%s/%s", call.Parent().FullName(), call.Name()))
		if err == nil {
			_ = stream.SendMsg(req)
			err = stream.RecvMsg(blank(call.Output()))
		}
		code = apiv1.ErrorOf(err).GetCode()
		return code != apiv1.Error_unavailable
	})
	return code
}

// storedResult reads the store itself, for a result that no token reaches.
func (l lab) storedResult(t *testing.T, id string) (found *apiv1.Result) {
	within(t, "its result to be stored", func() bool {
		for _, path := range files(t, l.cluster.DefaultStore(), "*.segment") {
			data, _ := os.ReadFile(path) // it may be on its way
			for _, entry := range segment.Index(data) {
				if results, err := segment.Results(data[entry.Offset:][:entry.Length]); err == nil && results[0].Id == id {
					found = results[0]
				}
			}
		}
		return found != nil
	})
	return found
}

func TestTenants(t *testing.T) {
	config := workers(2, 8)
	config.TLS, config.Schedulers, config.Workers[0].MemoryMiB = true, 1, 8*512
	operator := start(t, config).withToken(t, "")
	image, longRun := operator.busybox(t, "busybox", "note"), strings.Repeat("r", 128)
	earlier := operator.open(t, &apiv1.CreateRequest{Run: "step", Key: "k"})
	ours := operator.withToken(t, operator.command(t, "tenant", "add", "ours"))
	theirs := operator.withToken(t, operator.command(t, "tenant", "add", "theirs", "--cap", "sandboxes=2,memory-mib=2048", "--share", "3"))
	live := ours.open(t, &apiv1.CreateRequest{Run: "step", Key: "k", Image: image})
	live.sh("echo secret >/tmp/index.html; httpd -p 8080 -h /tmp")
	snapshot, result := live.snapshot("s"), ours.run(t, &apiv1.CreateRequest{Run: longRun, Command: []string{"echo", "secret"}})
	within(t, "both to be published", func() bool {
		runs, _ := ours.Runs(t.Context())
		own, _ := operator.Runs(t.Context())
		return len(runs) == 2 && len(own) == 1
	})

	t.Run("a tenant sees its own, by the names that it gave", func(t *testing.T) {
		require.NotEqual(t, earlier.id, live.id)
		require.Equal(t, longRun, result.Run)
		require.Equal(t, "secret\n", live.fork().sh("cat /tmp/index.html"))
		for path, wanted := range map[string]string{
			"/v1/sandboxes/" + live.id: `"step"`, "/v1/sandboxes/" + live.id + "/ports/8080/": "secret", "/v1/runs/step/sandboxes": live.id,
			"/v1/runs?limit=1&cursor=" + longRun: `"step"`, "/v1/runs/" + longRun + "/results?wait_s=60": result.Id, "/v1/tenants": "ours", "/v1/fleet": "capacity",
		} {
			_, body := ours.request(t, "GET", path)
			require.Contains(t, body, wanted)
			require.NotRegexp(t, `ours~|theirs|127\.0\.0\.1`, body)
		}
		images, err := ours.ListImages(t.Context())
		require.NoError(t, err)
		for _, listed := range images {
			require.True(t, strings.HasPrefix(listed.Name, ours.registry.Host), listed.Name)
		}
	})

	for name, stranger := range map[string]team{"another tenant": theirs, "the default tenant": operator} {
		t.Run(name+" finds nothing", func(t *testing.T) {
			calls := apiv1.File_api_v1_api_proto.Services().Get(0).Methods()
			for i := range calls.Len() {
				for _, id := range []string{live.id, result.Id} {
					const fields = `{"id": %q, "command": ["true"], "key": "s", "path": "/note", "file": {"path": "x"}, "signal": 9, "timeout_s": 1, "terminal": {}}`
					if call := calls.Get(i); call.Input().Fields().ByName("id") != nil {
						require.Equal(t, apiv1.Error_not_found, stranger.invoke(t, call, fmt.Sprintf(fields, id)), call.Name())
					}
				}
			}
			for _, name := range []protoreflect.Name{"GetSnapshot", "PrepareImage", "Create"} {
				require.Equal(t, apiv1.Error_not_found, stranger.invoke(t, calls.ByName(name), fmt.Sprintf(`{"image": %q, "idle": true}`, snapshot.Image)), name)
			}
			for _, name := range []protoreflect.Name{"Create", "List", "KillRun", "PauseRun", "ResumeRun", "ReadFeed", "ReadFeedStream", "Build"} {
				require.Equal(t, apiv1.Error_bad_request, stranger.invoke(t, calls.ByName(name), `{"run": "ours~step", "idle": true}`), name)
			}
			for _, path := range []string{"", "/ports/8080/", "/ports/8080", "/file?path=/note", "/exec?key=s"} {
				status, _ := stranger.request(t, "GET", "/v1/sandboxes/"+live.id+path)
				require.Equal(t, http.StatusNotFound, status, path)
			}
			for _, path := range []string{"/v1/runs", "/v1/runs?run=ours~step", "/v1/runs?cursor=ours~", "/v1/runs/step/sandboxes", "/v1/runs/" + longRun + "/results"} {
				_, body := stranger.request(t, "GET", path)
				require.NotRegexp(t, "rrr|~step|"+live.id+"|"+result.Id, body)
			}
			answers, err := stranger.GetBatch(t.Context(), []string{live.id})
			require.NoError(t, err)
			require.ErrorContains(t, answers[0].Err, "there is no sandbox")
			images, err := stranger.ListImages(t.Context())
			require.NoError(t, err)
			require.Empty(t, images)
			require.ErrorContains(t, stranger.RemoveImage(t.Context(), image, &apiv1.RegistryAuth{Tenant: "ours"}), "has not been pulled")
			require.Equal(t, "404", stranger.command(t, "proxy", "--", "sh", "-c", `curl -so /dev/null -w '%{http_code}' -X DELETE $E2B_API_URL/sandboxes/`+live.id))
		})
	}

	t.Run("stored snapshots, built images and their steps", func(t *testing.T) {
		_, err := ours.WaitSnapshot(t.Context(), snapshot.Image)
		require.NoError(t, err)
		build := func(m team, from string) (string, error) {
			dir := t.TempDir()
			require.NoError(t, os.WriteFile(dir+"/Dockerfile", []byte("FROM "+from+"\nCOPY Dockerfile /\nRUN cat /proc/sys/kernel/random/uuid >/drawn"), 0o644))
			out, err := m.try("build", dir, "--tag", "latest", "--cpu-millis", "100", "--memory-mib", "128")
			return strings.TrimSpace(out), err
		}
		built, err := build(ours, image)
		require.NoError(t, err)
		other, err := build(theirs, image)
		require.NoError(t, err)
		require.NotEqual(t, ours.output(t, shell(built, "cat /drawn")), theirs.output(t, shell(other, "cat /drawn")))
		listed := ours.command(t, "images")
		require.Contains(t, listed, built+" ")
		require.Contains(t, listed, "build:latest ")
		require.Equal(t, 2, strings.Count(listed, "build:"), "it has no step, and nothing of another tenant's: %s", listed)
		for _, name := range []string{built, snapshot.Image} {
			_, err = theirs.PrepareImage(t.Context(), name, nil)
			require.ErrorIs(t, err, client.ErrNotFound)
			_, err = build(theirs, name)
			require.Regexp(t, "no such image|there is no snapshot", err)
			_ = theirs.RemoveImage(t.Context(), name, nil)
			require.Equal(t, "note", ours.output(t, shell(name, "cat /note")))
		}
		for m, sees := range map[*team]bool{&ours: true, &theirs: false, &operator: false} {
			_, body := m.request(t, "GET", "/v1/snapshots?sandbox="+live.id)
			require.Equal(t, sees, strings.Contains(body, snapshot.Image), body)
		}

		deleted := live.snapshot("deleted").Image
		_, err = ours.WaitSnapshot(t.Context(), deleted)
		require.NoError(t, err)
		require.NoError(t, ours.RemoveImage(t.Context(), deleted, nil))
		_, err = theirs.Create(t.Context(), shell(deleted, "true"))
		require.ErrorIs(t, err, client.ErrNotFound)

		ended, err := sandbox.ParseID(ours.run(t, shell(image, "true")).Id)
		require.NoError(t, err)
		madeUp := sandbox.SnapshotName(ended, "made up")
		within(t, "its worker to let go", func() bool {
			found, _ := ours.GetSnapshot(t.Context(), sandbox.SnapshotName(ended, "never taken"))
			return found.GetState() == apiv1.Snapshot_lost
		})
		_, err = theirs.GetSnapshot(t.Context(), madeUp)
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = theirs.Create(t.Context(), shell(madeUp, "true"))
		require.ErrorIs(t, err, client.ErrNotFound)
		require.Empty(t, files(t, ours.cluster.DefaultStore(), "*"+sandbox.SnapshotRoot(madeUp)+"*"))
	})

	t.Run("a run's kill stays within its tenant", func(t *testing.T) {
		require.NoError(t, theirs.KillRun(t.Context(), "step"))
		_, err := theirs.Kill(t.Context(), earlier.id)
		require.ErrorContains(t, err, "there is no sandbox")
		require.Equal(t, "note", live.sh("cat /note")+earlier.sh("true"))
	})

	t.Run("a tenant is no operator", func(t *testing.T) {
		for _, call := range []string{"GET /metrics", "PUT /v1/tenants/theirs", "DELETE /v1/tenants/ours", "POST /v1/workers/worker-0/drain", "POST /v1/cells/0/accept-key-loss"} {
			method, path, _ := strings.Cut(call, " ")
			status, _ := theirs.request(t, method, path)
			require.Equal(t, http.StatusForbidden, status, call)
		}
	})

	t.Run("a cap, and a removal", func(t *testing.T) {
		first := theirs.open(t, &apiv1.CreateRequest{Key: "1"})
		theirs.open(t, &apiv1.CreateRequest{Key: "2"})
		within(t, "its use to show", func() bool {
			_, metrics := operator.request(t, "GET", "/metrics")
			return strings.Contains(metrics, `swarmbox_tenant_held{resource="sandboxes",tenant="theirs"} 2`)
		})
		require.Regexp(t, `theirs +3 +2 +2000 +1024 .* sandboxes=2,memory-mib=2048`, operator.command(t, "tenant"))
		_, err := theirs.WithPatience(patience, -1).Create(t.Context(), &apiv1.CreateRequest{Idle: true})
		require.ErrorContains(t, err, "cap of 2 sandboxes")
		_, err = theirs.Create(t.Context(), &apiv1.CreateRequest{Idle: true, MemoryMib: 2049})
		require.ErrorContains(t, err, "larger than tenant theirs's cap")
		require.Equal(t, first.id, theirs.open(t, &apiv1.CreateRequest{Key: "1", Priority: 3}).id)
		operator.command(t, "tenant", "set", "theirs", "--cap", "sandboxes=3")
		theirs.open(t, &apiv1.CreateRequest{Key: "3"})

		operator.command(t, "tenant", "remove", "theirs")
		within(t, "its token to be refused", func() bool {
			status, _ := theirs.request(t, "GET", "/v1/runs")
			return status == http.StatusUnauthorized
		})
		onlyOthersRun := func() bool { // earlier, live and its fork
			fleet, err := operator.Fleet(t.Context())
			return err == nil && fleet.Cells[0].Counts.GetRunning() == 3 && fleet.Cells[0].Counts.GetLost() == 0
		}
		within(t, "its sandboxes to be killed", onlyOthersRun)
		require.Equal(t, apiv1.Reason_killed, operator.storedResult(t, first.id).Reason)

		namesake := operator.withToken(t, operator.command(t, "tenant", "add", "theirs"))
		_, err = namesake.Wait(t.Context(), first.id)
		require.ErrorIs(t, err, client.ErrNotFound)
		require.NotEqual(t, first.id, namesake.open(t, &apiv1.CreateRequest{Key: "1"}).id)
		within(t, "its sandbox to be published", func() bool { return !onlyOthersRun() })
		operator.command(t, "tenant", "remove", "theirs")
		within(t, "its sandbox to be killed", onlyOthersRun)
	})

	t.Run("a revocation ends the calls that are open", func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		command, err := apiv1.NewSwarmboxClient(ours.conn).Exec(ctx, &apiv1.ExecRequest{Id: live.id, Command: []string{"sh", "-c", "echo begun; sleep 1000"}, TimeoutS: 1000})
		require.NoError(t, err)
		_, err = command.Recv()
		require.NoError(t, err)
		open := func(method, path, body string, status int) io.Reader {
			req, _ := http.NewRequestWithContext(ctx, method, ours.cluster.URLs()[0]+"/v1/sandboxes/"+live.id+path, strings.NewReader(body))
			req.Header = http.Header{"Authorization": {"Bearer " + ours.token}, "Connection": {"Upgrade"}, "Upgrade": {"tcp"}}
			resp := ours.send(t, req)
			context.AfterFunc(ctx, func() { resp.Body.Close() })
			require.Equal(t, status, resp.StatusCode)
			return resp.Body
		}
		lines := open("POST", "/exec", `{"command": ["sh", "-c", "echo begun; sleep 1000"], "timeout_s": 1000}`, http.StatusOK)
		connection := open("GET", "/ports/8080", "", http.StatusSwitchingProtocols)

		operator.command(t, "tenant", "set", "ours", "--revoke-tokens")
		for err == nil {
			_, err = command.Recv()
		}
		require.Equal(t, apiv1.Error_unauthenticated, apiv1.ErrorOf(err).Code, err)
		rest, err := io.ReadAll(lines)
		require.NoError(t, err)
		require.Contains(t, string(rest), `{"error":`)
		_, err = io.ReadAll(connection)
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}
