package images

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func script(name, image, text string) *apiv1.Service {
	return &apiv1.Service{Name: name, Image: image, Command: []string{"sh", "-ec", text}}
}

func idle(name, image string) *apiv1.Service {
	return &apiv1.Service{Name: name, Image: image, Idle: true}
}

func checkOf(text string, retries uint32) *apiv1.HealthCheck {
	return &apiv1.HealthCheck{Command: []string{"sh", "-ec", text}, IntervalS: 0.01, Retries: retries}
}

const everyRetry = 1 << 20

// server answers on port 80 with its name, and has another on port 81 of its loopback.
func server(name, image string) *apiv1.Service {
	s := script(name, image, "mkdir /www; hostname >/www/index.html; httpd -p 127.0.0.1:81 -h /www; exec httpd -f -p 80 -h /www")
	s.HealthCheck = checkOf("wget -qO- localhost", everyRetry)
	return s
}

func groupOf(services ...*apiv1.Service) *apiv1.CreateRequest {
	return &apiv1.CreateRequest{Group: &apiv1.Group{Services: services, VolumesMib: 64}, CpuRequestMillis: 10, MemoryMib: 64, DiskMib: 64}
}

func after(condition apiv1.Dependency_Condition, names ...string) (all []*apiv1.Dependency) {
	for _, name := range names {
		all = append(all, &apiv1.Dependency{Service: name, Condition: condition})
	}
	return all
}

func (l lab) up(t *testing.T, req *apiv1.CreateRequest) session {
	t.Helper()
	sb, err := l.Create(t.Context(), req)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = l.WithPatience(-1, -1).Kill(context.Background(), sb.Id) }) // its worker may be gone
	_, err = l.WaitUp(t.Context(), sb.Id)
	require.NoError(t, err)
	return session{l, t, sb.Id}
}

func (s session) tryIn(service, script string) (output string, _ *apiv1.ExecEvent_Exit, _ error) {
	var out bytes.Buffer
	exit, err := s.Exec(s.t.Context(), &apiv1.ExecRequest{Id: s.id, Service: service, Command: []string{"sh", "-ec", script}}, &out, &out)
	return out.String(), exit, err
}

func (s session) in(service, script string) string {
	s.t.Helper()
	output, exit, err := s.tryIn(service, script)
	require.NoError(s.t, err)
	require.Zero(s.t, exit.ExitCode, "%s, in %s:\n%s", script, service, output)
	return output
}

func (s session) failsIn(service, script, why string) {
	s.t.Helper()
	output, exit, err := s.tryIn(service, script)
	require.NoError(s.t, err)
	require.NotZero(s.t, exit.ExitCode, "%s, in %s:\n%s", script, service, output)
	require.Contains(s.t, output, why)
}

func (s session) killed() *apiv1.Result {
	s.t.Helper()
	_, err := s.Kill(s.t.Context(), s.id)
	require.NoError(s.t, err)
	result, err := s.WaitResult(s.t.Context(), s.id)
	require.NoError(s.t, err)
	return result
}

func TestGroups(t *testing.T) {
	outside, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { outside.Close() })
	go func() {
		for conn, err := outside.Accept(); err == nil; conn, err = outside.Accept() {
			_, _ = io.WriteString(conn, "outside")
			conn.Close()
		}
	}()
	config := workers(1, 64)
	config.Flags = map[cluster.Role][]string{cluster.Scheduler: {"--permit-network", outside.Addr().String()}}
	l := start(t, config)
	image, other := l.busybox(t, "one", "first"), l.busybox(t, "two", "second")

	t.Run("services reach each other by name, and only their public ports", func(t *testing.T) {
		web := server("web", other)
		web.Aliases, web.Hostname = []string{"Site.example"}, "www"
		s := l.up(t, groupOf(server("main", image), web, server("my_db", image)))
		require.Equal(t, "main\nwww\nwww\nmy_db\n", s.in("", "for at in main web site.example my_db; do wget -qO- $at; done"))
		require.Equal(t, "second www www\n", s.in("web", "echo $(cat /note) $HOSTNAME $(cat /etc/hostname)"))
		require.Equal(t, "main\n", s.in("web", "rm /etc/hosts; ping -c1 my_db >/dev/null || true; wget -qO- main"), "by DNS")
		require.Equal(t, "www\n", s.in("web", "wget -qO- 127.0.0.1:81"))
		s.failsIn("main", "wget -qO- web:81", "refused")

		conn, err := l.Service(s.id, "my_db").DialPort(t.Context(), 81)
		require.NoError(t, err)
		defer conn.Close()
		_, _ = io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n")
		page, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Contains(t, string(page), "\r\n\r\nmy_db\n")

		address := strings.TrimSpace(s.in("my_db", "hostname -i"))
		stranger := l.up(t, groupOf(idle("main", image), idle("b", image), idle("c", image)))
		stranger.failsIn("", "wget -qO- "+address, "refused")
		stranger.failsIn("", "wget -qO- my_db", "bad address")
	})

	t.Run("networks keep services apart, and the policy holds for each", func(t *testing.T) {
		main, proxy, judge := idle("main", image), server("proxy", image), server("judge", image)
		main.Networks, proxy.Networks, judge.Networks, judge.Internal = []string{"front"}, []string{"front", "back"}, []string{"back"}, true
		s := l.up(t, groupOf(main, proxy, judge))
		require.Equal(t, "judge\n", s.in("proxy", "wget -qO- judge"))
		require.Equal(t, "proxy\n", s.in("main", "wget -qO- proxy"))
		s.failsIn("main", "wget -qO- judge", "bad address")
		s.failsIn("main", "wget -qO- "+s.in("judge", "hostname -i"), "refused")

		dial := "nc " + strings.Replace(outside.Addr().String(), ":", " ", 1) + " </dev/null || echo refused"
		require.Contains(t, s.in("proxy", dial), "refused")
		_, err := l.SetNetwork(t.Context(), s.id, []string{outside.Addr().String()})
		require.NoError(t, err)
		require.Equal(t, "outside", s.in("main", dial))
		require.Equal(t, "outside", s.in("proxy", dial))
		require.Contains(t, s.in("judge", dial), "refused")
		_, err = l.SetNetwork(t.Context(), s.id, nil)
		require.NoError(t, err)
		require.Contains(t, s.in("proxy", dial), "refused")
		require.Equal(t, "judge\n", s.in("proxy", "wget -qO- judge"))
	})

	t.Run("a service can share another's network, and be only a shell", func(t *testing.T) {
		main := &apiv1.Service{Name: "main", Image: image, Command: []string{"sh"}, OpenStdin: true, NetworkOf: "web", DependsOn: after(apiv1.Dependency_healthy, "web")}
		s := l.up(t, groupOf(main, server("web", image), server("db", image)))
		require.Equal(t, "web\ndb\n", s.in("main", "wget -qO- 127.0.0.1:81; wget -qO- db"))
		s.failsIn("main", "wget -qO- db:81", "refused")
		require.Equal(t, apiv1.Reason_killed, s.killed().Reason)
	})

	t.Run("the command line runs a Compose file", func(t *testing.T) {
		dir := t.TempDir()
		for name, content := range map[string]string{"index.html": "bound\n", "Dockerfile": "FROM " + image + "\nENV BUILT=built", "compose.yaml": `
services:
  tests: {build: ., command: "sh -c 'wget -qO- web; echo $$BUILT; exit 7'", depends_on: {web: {condition: service_healthy}}}
  web:
    image: ` + other + `
    command: sh -c 'echo serving; httpd -f -h /www'
    volumes: [.:/www:ro]
    healthcheck: {test: wget -qO- localhost, interval: 10ms, retries: 100000}`} {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
		}
		require.NoError(t, exec.Command("go", "build", "-o", dir+"/../swarmbox-compose", "../../cmd/swarmbox-compose").Run())
		swarmbox := func(args ...string) (string, int) {
			cmd := exec.Command(l.cluster.Binary, args...)
			cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), "SWARMBOX_URL="+l.cluster.URLs()[0], "PATH="+filepath.Dir(dir)), t.Output()
			out, _ := cmd.Output()
			return string(out), cmd.ProcessState.ExitCode()
		}
		run := strings.Fields("run --compose compose.yaml --cpu-request-millis 10 --memory-mib 64 --disk-mib 64")
		out, code := swarmbox(run...)
		require.Equal(t, "bound\nbuilt\n 7", fmt.Sprint(out, " ", code))
		id, _ := swarmbox(append(run, "--idle")...)
		id = strings.TrimSpace(id)
		out, _ = swarmbox("exec", "--service", "web", id, "--", "cat", "/note")
		require.Equal(t, "second", out)
		out, _ = swarmbox("stop", id, "web")
		require.Equal(t, "serving\n", out)
		out, _ = swarmbox("inspect", id)
		require.Regexp(t, `web +ended +137 killed`, out)
		session{l, t, id}.killed()
	})

	t.Run("volumes are shared, with their owners", func(t *testing.T) {
		seeded := l.push(t, "seeded", v1.Config{}, busybox(t), imagetest.Layer(
			imagetest.Entry{Header: tar.Header{Name: "var/data/", Typeflag: tar.TypeDir, Mode: 0o750, Uid: 70, Gid: 71}},
			imagetest.File("var/data/seed", 0o644, "seed\n"), imagetest.Symlink("data", "/var/data"), imagetest.Symlink("trap", "/proc")))
		var archive bytes.Buffer
		w := tar.NewWriter(&archive)
		require.NoError(t, w.WriteHeader(&tar.Header{Name: "conf/app.ini", Mode: 0o755, Size: 4}))
		_, _ = w.Write([]byte("ini\n"))
		require.NoError(t, w.Close())
		main, db := idle("main", image), idle("db", seeded)
		main.Mounts = []*apiv1.Mount{{Volume: "task", Path: "/new/shared/inner"}, {Volume: "data", Path: "/new/shared", ReadOnly: true}}
		db.Mounts = []*apiv1.Mount{{Volume: "data", Path: "/data"}, {Volume: "task", Subpath: "conf/app.ini", Path: "/etc/app.ini", ReadOnly: true}}
		db.User, db.WorkingDir = "70:71", "/not/there"
		req := groupOf(main, db)
		req.Group.Volumes = []*apiv1.Volume{{Name: "data"}, {Name: "task", Archive: archive.Bytes()}}
		s := l.up(t, req)
		require.Equal(t, "/not/there\nini\n", s.in("db", "pwd; echo new >/var/data/new; cat /etc/app.ini"))
		require.Equal(t, "seed\nnew\n70:71 750\n70:71 644\n", s.in("main", "cd /new/shared; cat seed new; stat -c '%u:%g %a' . new"))
		s.failsIn("main", "touch /new/shared/x", "Read-only")
		s.in("main", "echo more >>/new/shared/inner/conf/app.ini")
		require.Equal(t, "ini\nmore\n", s.in("db", "cat /etc/app.ini"))
		s.failsIn("db", "dd if=/dev/zero of=/data/big bs=1M count=65", "No space left")

		_, err := l.Service(s.id, "db").Stop(t.Context())
		require.NoError(t, err)
		file, err := l.ReadFile(t.Context(), s.id, "/new/shared/new")
		require.NoError(t, err)
		require.Equal(t, "new\n", string(file.Content))

		db.Mounts = []*apiv1.Mount{{Volume: "task", Path: "/trap"}}
		result := l.run(t, req)
		require.Equal(t, apiv1.Reason_failed_to_start, result.Reason)
		require.Contains(t, string(result.Stderr), "/trap")
	})

	t.Run("services start in order, and the main one's outcome is the group's", func(t *testing.T) {
		main, db, migrate := script("main", image, "cat /v/log note; echo $A$B; exit 3"), script("db", image, "sleep 0.2; echo db >>/v/log; echo serving; sleep 3600"), script("migrate", image, "sleep 0.2; echo migrate >>/v/log")
		db.HealthCheck, migrate.DependsOn, main.DependsOn = checkOf("test -e /v/log", everyRetry), after(apiv1.Dependency_healthy, "db"), after(apiv1.Dependency_succeeded, "migrate")
		req := groupOf(main, db, migrate)
		req.Group.Volumes, req.Key, req.Env, main.Env = []*apiv1.Volume{{Name: "v"}}, "ordered", map[string]string{"B": "2"}, map[string]string{"A": "1", "B": "0"}
		for _, s := range req.Group.Services {
			s.Mounts = []*apiv1.Mount{{Volume: "v", Path: "/v"}}
		}
		result := l.run(t, req)
		require.Equal(t, "db\nmigrate\nfirst12\n", string(result.Stdout))
		var outcomes []string
		for _, s := range result.Services {
			outcomes = append(outcomes, fmt.Sprint(s.Name, " ", s.Exit.Reason, " ", s.Exit.ExitCode, " ", string(s.Stdout)))
		}
		require.Equal(t, []string{"main completed 3 ", "db killed 137 serving\n", "migrate completed 0 "}, outcomes)
		require.Equal(t, int32(3), result.ExitCode)

		require.Equal(t, result.Id, l.run(t, req).Id, "a retry finds it")
		db.Env = map[string]string{"C": "3"}
		_, err := l.Create(t.Context(), req)
		require.ErrorIs(t, err, client.ErrConflict)
	})

	t.Run("a service that does not come up is the task's error, with its log", func(t *testing.T) {
		sick, early, failing, slow := script("db", image, "echo its log; touch /logged; sleep 3600"), script("db", image, "echo its log; exit 4"), script("db", image, "echo its log; exit 5"), script("db", image, "sleep 3600")
		sick.HealthCheck, early.HealthCheck = checkOf("until test -e /logged; do sleep 0.01; done; echo not yet; exit 1", 3), checkOf("false", everyRetry)
		for _, c := range []struct {
			db        *apiv1.Service
			condition apiv1.Dependency_Condition
			says      string
		}{
			{sick, apiv1.Dependency_healthy, `service db never turned healthy: its check failed 3 times, and last exited with the code 1, printing "not yet"` + "\nThe output of db:\nits log"},
			{early, apiv1.Dependency_healthy, "service db exited with the code 4 before it was healthy\nThe output of db:\nits log"},
			{failing, apiv1.Dependency_succeeded, "service db exited with the code 5\nThe output of db:\nits log"},
			{slow, apiv1.Dependency_succeeded, "timeout_s passed while main waited for db to have succeeded"},
			{&apiv1.Service{Name: "db", Image: image, Command: []string{"no-such"}}, apiv1.Dependency_succeeded, "no-such"},
		} {
			main := idle("main", image)
			main.DependsOn = after(c.condition, "db")
			req := groupOf(main, c.db)
			if c.db == slow {
				req.TimeoutS = 0.3
			}
			sb, err := l.Create(t.Context(), req)
			require.NoError(t, err)
			_, err = l.WaitUp(t.Context(), sb.Id)
			require.ErrorContains(t, err, c.says)
			failed, _ := errors.AsType[*client.StartError](err)
			require.Equal(t, apiv1.Reason_failed_to_start, failed.Result.Reason)
			require.Equal(t, apiv1.ServiceStatus_waiting, failed.Result.Services[0].Phase)
		}
	})

	t.Run("a group outlives a main service that is stopped, until its timeout", func(t *testing.T) {
		main := script("main", image, "echo working; touch /began; sleep 3600")
		main.HealthCheck = checkOf("test -e /began", everyRetry)
		s := l.up(t, groupOf(main, server("a", image), idle("b", image)))
		for range 2 {
			status, err := l.Service(s.id, "").Stop(t.Context())
			require.NoError(t, err)
			require.Equal(t, "main killed working\n", fmt.Sprint(status.Name, " ", status.Exit.Reason, " ", string(status.Stdout)))
		}
		_, _, err := s.tryIn("", "true")
		require.ErrorContains(t, err, "service main is not running")
		_, _, err = s.tryIn("c", "true")
		require.ErrorContains(t, err, `no service "c": it has main, a, b`)
		require.Equal(t, "a\n", s.in("b", "wget -qO- a"))
		s.failsIn("b", "wget -qO- main", "refused")
		content := bytes.Repeat([]byte("x"), 5<<20) // which goes in pieces
		require.NoError(t, l.Service(s.id, "b").WriteFile(t.Context(), &apiv1.File{Path: "/big", Content: content}))
		file, err := l.Service(s.id, "b").ReadFile(t.Context(), "/big")
		require.NoError(t, err)
		require.Len(t, file.Content, len(content))

		if _, err = l.SetTimeout(t.Context(), s.id, 100*time.Millisecond); !errors.Is(err, client.ErrConflict) {
			require.NoError(t, err)
		}
		result, err := l.WaitResult(t.Context(), s.id)
		require.NoError(t, err)
		require.Equal(t, apiv1.Reason_timeout, result.Reason)
	})

	t.Run("a pause stops every service, and what has yet to start", func(t *testing.T) {
		main, ticker := idle("main", image), script("ticker", image, "while sleep 0.01; do echo >>/ticks; done")
		s := l.up(t, groupOf(main, ticker))
		s.in("ticker", "until test -e /ticks; do sleep 0.01; done")
		ticks := func() int {
			file, err := l.Service(s.id, "ticker").ReadFile(t.Context(), "/ticks")
			require.NoError(t, err)
			return len(file.Content)
		}
		_, err := l.Pause(t.Context(), s.id)
		require.NoError(t, err)
		before := ticks()
		time.Sleep(200 * time.Millisecond)
		require.Equal(t, before, ticks())
		_, err = l.Resume(t.Context(), s.id)
		require.NoError(t, err)
		within(t, "a tick", func() bool { return ticks() > before })
		require.Equal(t, apiv1.Reason_killed, s.killed().Reason)

		require.NoError(t, l.PauseRun(t.Context(), "paused"))
		main.DependsOn, ticker.HealthCheck = after(apiv1.Dependency_healthy, "ticker"), checkOf("sleep 1", 1)
		req := groupOf(main, ticker)
		req.Run = "paused"
		var sb *apiv1.Sandbox
		inspect := func() *apiv1.Details {
			details, err := l.Inspect(t.Context(), sb.Id)
			require.NoError(t, err)
			return details
		}
		within(t, "a pause that comes before the check has passed", func() bool {
			began := time.Now()
			sb, err = l.Create(t.Context(), req)
			require.NoError(t, err)
			within(t, "the pause", func() bool { return inspect().Paused })
			if inspect().Services[0].Phase == apiv1.ServiceStatus_waiting || time.Since(began) < time.Second {
				return true
			}
			session{l, t, sb.Id}.killed() // its host has stalled
			return false
		})
		time.Sleep(1200 * time.Millisecond)
		require.Equal(t, apiv1.ServiceStatus_waiting, inspect().Services[0].Phase)
		require.NoError(t, l.ResumeRun(t.Context(), "paused"))
		_, err = l.WaitUp(t.Context(), sb.Id)
		require.NoError(t, err)
		session{l, t, sb.Id}.killed()
	})

	t.Run("what is not served is refused by name", func(t *testing.T) {
		s := l.up(t, groupOf(idle("main", image)))
		_, err := l.CreateSnapshot(t.Context(), &apiv1.CreateSnapshotRequest{Id: s.id})
		require.ErrorContains(t, err, "snapshots of a group")
		_, err = l.Create(t.Context(), groupOf(idle("main", image), idle("db", l.registry.Host+"/absent")))
		require.ErrorIs(t, err, client.ErrBadRequest)
		require.ErrorContains(t, err, "service db: ")
		_, _, err = l.open(t, &apiv1.CreateRequest{Image: image, DiskMib: 64, CpuRequestMillis: 10}).tryIn("db", "true")
		require.ErrorContains(t, err, "not a group")
	})
}

func TestAGroupIsAdmittedWholeAndLostWhole(t *testing.T) {
	l := start(t, workers(1, 4))
	image := l.busybox(t, "one", "")
	three := func() *apiv1.CreateRequest {
		return groupOf(idle("main", image), script("db", image, "exec sleep 3617"), idle("c", image))
	}
	s := l.up(t, three())
	_, err := l.WithPatience(patience, -1).Create(t.Context(), groupOf(idle("main", image), idle("db", image)))
	require.ErrorIs(t, err, client.ErrRefused)
	require.Equal(t, "ok\n", l.output(t, shell(image, "echo ok")), "the fourth slot is free")

	db, init := findProgram(t, "sleep\x003617\x00", l.cluster.Role(cluster.Worker)[0].PID())
	stops := []time.Duration{time.Second, 300 * time.Millisecond} // the second is no new record
	if log, _ := os.ReadFile(l.cluster.Role(cluster.Worker)[0].LogPath); bytes.Contains(log, []byte("may be blamed")) {
		stops = nil // a worker that cannot trace does not see them
	}
	for _, stop := range stops {
		t.Log("stopping db for", stop)
		command, err := l.StartExec(t.Context(), &apiv1.ExecRequest{Id: s.id, Command: []string{"sleep", "3600"}})
		require.NoError(t, err)
		require.NoError(t, syscall.Kill(db, syscall.SIGSTOP))
		time.Sleep(stop)
		require.NoError(t, syscall.Kill(db, syscall.SIGCONT))
		require.NoError(t, command.Signal(t.Context(), syscall.SIGTERM))
		exit, err := command.Follow(t.Context(), io.Discard, io.Discard)
		require.NoError(t, err)
		require.NotEmpty(t, exit.Unscorable, "another service was stopped for %v", stop)
	}

	command, err := l.StartExec(t.Context(), &apiv1.ExecRequest{Id: s.id, Command: []string{"sleep", "3600"}})
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(init, syscall.SIGKILL)) // as a host that is short of memory might
	_, err = command.Follow(t.Context(), io.Discard, io.Discard)
	require.ErrorIs(t, err, client.ErrLost, "a command of another service must not read as killed")
	_, err = l.WaitResult(t.Context(), s.id)
	require.ErrorIs(t, err, client.ErrLost)
	l.up(t, three()).in("db", "true")
}

// findProgram returns the pids of a program that has this command line in one of a worker's sandboxes, and of its init.
func findProgram(t *testing.T, commandLine string, worker int) (program, init int) {
	parentOf := func(pid int) int {
		process, _ := procfs.NewProc(pid)
		stat, _ := process.Stat()
		return stat.PPID
	}
	within(t, "the program", func() bool {
		all, err := procfs.AllProcs()
		require.NoError(t, err)
		for _, process := range all {
			if words, _ := process.CmdLine(); strings.Join(words, "\x00")+"\x00" != commandLine {
				continue
			}
			for above := process.PID; above > 1; above = parentOf(above) {
				if above == worker {
					program, init = process.PID, parentOf(process.PID)
					return true
				}
			}
		}
		return false
	})
	return program, init
}
