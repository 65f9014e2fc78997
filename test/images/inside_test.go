package images

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestTheImagesConfigApplies(t *testing.T) {
	l := start(t, workers(1, 4))
	work := imagetest.Dir("srv/app", 0o755)
	work.Uid = 1234
	image := l.push(t, "configured:v1", v1.Config{
		Env: []string{"PATH=/opt/bin:/bin", "FROM=image", "BOTH=image"}, WorkingDir: "/srv/app", User: "app",
		Entrypoint: []string{"greet"}, Cmd: []string{"by default"},
	}, busybox(t), imagetest.Layer(work,
		imagetest.File("opt/bin/greet", 0o755, "#!/bin/sh\necho $1"),
		imagetest.File("etc/passwd", 0o644, "root:x:0:0::/root:/bin/sh\napp:x:1234:2345::/home/app:/bin/sh\n"),
		imagetest.File("etc/group", 0o644, "apps:x:2345:\nextra:x:77:other,app\nnot:x:78:application\n")))

	require.Equal(t, "by default\n", l.output(t, &apiv1.CreateRequest{Image: image}))
	req := shell(image, `echo $FROM $BOTH $HOME $PWD $(id -u) $(id -G) >/dev/stdout; cp in/put out`)
	req.Env, req.Files, req.OutputFiles = map[string]string{"BOTH": "request"}, []*apiv1.File{{Path: "in/put", Content: []byte("x")}}, []string{"out"}
	result := l.run(t, req)
	require.Equal(t, "image request /home/app /srv/app 1234 2345 77\n", string(result.Stdout), "%s", result.Stderr)
	require.Equal(t, "x", string(result.Files[0].Content))
	require.Regexp(t, "^sha256:[0-9a-f]{64}$", result.ImageDigest)

	for user, want := range map[string]string{"root": "0 0 /root", "app:extra": "1234 77 /home/app", "4000": "4000 0 /", "4000:5": "4000 5 /"} {
		req := shell(image, `echo $(id -u) $(id -G) $HOME`)
		req.User = user
		require.Equal(t, want+"\n", l.output(t, req), user)
	}
	result = l.run(t, &apiv1.CreateRequest{Image: image, User: "stranger"})
	require.Equal(t, apiv1.Reason_failed_to_start, result.Reason)
	require.Equal(t, "the sandbox has no user stranger\n", string(result.Stderr))

	_, err := l.Exec(t.Context(), &apiv1.ExecRequest{Id: l.open(t, &apiv1.CreateRequest{}).id, User: "root", Command: []string{"true"}}, nil, nil)
	require.ErrorContains(t, err, "user needs a sandbox that has an image")

	_, err = l.Create(t.Context(), &apiv1.CreateRequest{Image: l.busybox(t, "bare:v1", "")})
	require.ErrorIs(t, err, client.ErrBadRequest)
	require.ErrorContains(t, err, "has none of its own")
}

func TestOutputFilesAreReadAsTheSandboxsUser(t *testing.T) {
	l := start(t, workers(1, 2))
	image := l.push(t, "task:v1", v1.Config{WorkingDir: "/tmp"}, busybox(t), imagetest.Layer(
		imagetest.File("answer", 0o600, "root's"), imagetest.File("etc/passwd", 0o666, "agent:x:1000:1000::/:/bin/sh\n")))
	run := func(user, script string) (read, unread []string) {
		req := shell(image, `ln -s /answer link; echo >public; umask 77; echo >private; `+script)
		req.User, req.OutputFiles = user, []string{"link", "private", "public"}
		result := l.run(t, req)
		for _, file := range result.Files {
			read = append(read, file.Path)
		}
		for _, file := range result.UnreadFiles {
			unread = append(unread, file.Path)
		}
		return read, unread
	}
	read, unread := run("agent", "")
	require.Equal(t, []string{"private", "public"}, read)
	require.Equal(t, []string{"link"}, unread)
	read, _ = run("", "rm /etc/passwd")
	require.Equal(t, []string{"link", "private", "public"}, read)

	// A user who has been removed has no rights, but the sandbox still has a result.
	read, unread = run("agent", "echo >/etc/passwd")
	require.Equal(t, []string{"public"}, read)
	require.Equal(t, []string{"link", "private"}, unread)
}

func TestDebianBehavesAsInAContainer(t *testing.T) {
	l := start(t, workers(1, 8))
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	image := l.push(t, "debian:test", v1.Config{}, debian)
	box := func(t *testing.T) session {
		t.Parallel()
		return l.open(t, &apiv1.CreateRequest{Image: image})
	}

	t.Run("users", func(t *testing.T) {
		s := box(t)
		require.Equal(t, "root /root /\n", s.sh(`echo $(whoami) $HOME $PWD`))
		s.sh(`useradd -m -G sudo new; echo '%sudo ALL=(ALL) NOPASSWD:ALL' >/etc/sudoers.d/all; echo secret >/root/file`)
		require.Equal(t, "new /home/new new sudo\n", s.as("new", `echo $(whoami) $HOME $(id -Gn)`))
		require.Equal(t, "secret\n", s.as("new", `! cat /root/file 2>/dev/null; ! touch /etc/x 2>/dev/null; sudo cat /root/file`))
		require.Equal(t, "agent\n", s.sh(`su agent -c whoami`))
		s.sh(`su agent -c 'exec sleep 100' >/dev/null 2>&1 & until pkill -9 -u agent sleep; do :; done`)
	})

	t.Run("apt", func(t *testing.T) {
		s := box(t)
		s.sh(`mkdir -p /p/DEBIAN /p/usr/bin /repo; cd /repo
			printf 'Package: hello\nVersion: 1\nArchitecture: all\nMaintainer: x <x@x>\nDescription: x\n' >/p/DEBIAN/control
			printf '#!/bin/sh\nuseradd --system greeter; install -d -o greeter /var/lib/hello\n' >/p/DEBIAN/postinst
			printf '#!/bin/sh\necho hello\n' >/p/usr/bin/hello; chmod 755 /p/usr/bin/hello /p/DEBIAN/postinst
			dpkg-deb -b /p hello.deb
			(cat /p/DEBIAN/control; echo Filename: ./hello.deb; echo Size: $(stat -c %s hello.deb); echo SHA256: $(sha256sum <hello.deb | cut -c-64)) >Packages
			echo 'deb [trusted=yes] http://localhost/ ./' >/etc/apt/sources.list
			python3 -m http.server 80 >/dev/null 2>&1 &
			until python3 -c 'import socket; socket.create_connection(("localhost", 80))' 2>/dev/null; do sleep 0.1; done`)
		require.NotContains(t, s.sh(`apt-get update && apt-get install -y hello`), "unsandboxed")
		require.Equal(t, "hello\ngreeter\n", s.sh(`hello; stat -c %U /var/lib/hello`))
		s.sh(`apt-get remove -y tmux; ! command -v tmux`)
	})

	t.Run("pip", func(t *testing.T) {
		s := box(t)
		require.NoError(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: "wheels/answer-1-py3-none-any.whl", Content: wheel(t)}))
		const install = `pip install -q --no-index --find-links /wheels --break-system-packages answer 2>/dev/null; python3 -c 'import answer'`
		require.Equal(t, "42\n", s.as("agent", install))
		require.Equal(t, "42\n", s.sh(install))
	})

	t.Run("terminals", func(t *testing.T) {
		s := box(t)
		for _, user := range []string{"root", "agent"} {
			s.as(user, `tmux new-session -d -s main sh; tmux send-keys -t main 'echo $((6*7)) on $(tty) >/dev/tty' Enter`)
			s.as(user, `until tmux capture-pane -p -t main | grep -q '42 on /dev/pts/'; do sleep 0.1; done`)
		}
	})

	t.Run("a command's terminal", func(t *testing.T) {
		s := box(t)
		var out bytes.Buffer
		_, err := s.Exec(t.Context(), &apiv1.ExecRequest{
			Id: s.id, Key: "key", User: "agent", Terminal: &apiv1.Terminal{}, Command: []string{"sh", "-c", `stat -c %U $(tty) >/dev/tty`},
		}, &out, &out)
		require.NoError(t, err)
		require.Equal(t, "agent\r\n", out.String())
	})

	t.Run("names and shared memory", func(t *testing.T) {
		require.Equal(t, "127.0.0.1 127.0.0.1 [1, 2]\n", box(t).as("agent", `python3 -c '
import multiprocessing, socket
with multiprocessing.Pool(2) as pool:
    print(socket.gethostbyname("localhost"), socket.gethostbyname(socket.gethostname()), pool.map(abs, [-1, -2]))'`))
	})

	t.Run("root has no power over the host", func(t *testing.T) {
		t.Parallel()
		s := l.open(t, &apiv1.CreateRequest{Image: image, MaxProcesses: 512})
		script, err := os.ReadFile("testdata/root.py")
		require.NoError(t, err)
		require.NoError(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: "root.py", Content: script}))
		require.Equal(t, "contained\n", s.sh(`python3 /root.py`))
		// Its devices are its own, as in Docker.
		require.Equal(t, "600\n", s.sh(`chmod 600 /dev/full; stat -c %a /dev/full`))
		require.Equal(t, "666\n", l.output(t, shell(image, `stat -c %a /dev/full`)))
		hosts, err := os.Stat("/dev/full")
		require.NoError(t, err)
		require.EqualValues(t, 0o666, hosts.Mode().Perm())
		// File calls are made as its root, by a helper that it cannot kill, and with no more power than it has.
		s.sh(`ln -s /proc/kpageflags /host; echo mine >/home/agent/private; chown agent /home/agent/private; chmod 600 /home/agent/private`)
		_, err = s.ReadFile(t.Context(), s.id, "/host")
		require.ErrorIs(t, err, client.ErrForbidden)
		s.sh(`setsid python3 -c '
import os
while True:
    for pid in range(os.getpid() + 1, os.getpid() + 200):
        try: os.kill(pid, 9)
        except OSError: pass' >/dev/null 2>&1 & exec sleep 0`)
		for range 20 {
			file, err := s.ReadFile(t.Context(), s.id, "/home/agent/private")
			require.NoError(t, err)
			require.Equal(t, "mine\n", string(file.Content))
		}
	})
}

func wheel(t *testing.T) []byte {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for name, content := range map[string]string{
		"answer.py":                   "print(42)\n",
		"answer-1.dist-info/METADATA": "Metadata-Version: 2.1\nName: answer\nVersion: 1\n",
		"answer-1.dist-info/WHEEL":    "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
		"answer-1.dist-info/RECORD":   "",
	} {
		file, err := archive.Create(name)
		require.NoError(t, err)
		_, err = file.Write([]byte(content))
		require.NoError(t, err)
	}
	require.NoError(t, archive.Close())
	return packed.Bytes()
}

func TestScratchSpaceIsOnDiskAndHasAQuota(t *testing.T) {
	l := start(t, workers(1, 2))
	image := l.busybox(t, "small:v1", "")
	neighbour := l.open(t, &apiv1.CreateRequest{Image: image})
	s := l.open(t, &apiv1.CreateRequest{Image: image, MemoryMib: 48, DiskMib: 200})
	s.sh(`dd if=/dev/zero of=/tmp/large bs=1M count=150 2>&1; test $(wc -c </tmp/large) = 157286400`)
	output, code := s.try("", `dd if=/dev/zero of=/more bs=1M count=100`)
	require.NotZero(t, code)
	require.Contains(t, output, "No space left on device")
	neighbour.sh(`dd if=/dev/zero of=/tmp/large bs=1M count=8`)
	s.sh(`rm /more /tmp/large; echo again >/more`)
}

func TestTheDefaultQuotaIsRefusedAndNotLowered(t *testing.T) {
	config := workers(1, 2)
	config.Flags = map[cluster.Role][]string{cluster.Worker: {"--scratch-mib=1000"}}
	l := start(t, config)
	_, err := l.Create(t.Context(), shell(l.busybox(t, "small:v1", ""), "true"))
	require.ErrorIs(t, err, client.ErrBadRequest)
	require.ErrorContains(t, err, "disk_mib of 4096")
}

func TestASandboxsPortsDoNotDependOnWhoHadItsNetworkBefore(t *testing.T) {
	l := start(t, workers(1, 1))
	const look = "cat /proc/sys/net/ipv4/ip_unprivileged_port_start"
	require.Equal(t, l.output(t, shell("", look)), l.output(t, shell(l.busybox(t, "small:v1", ""), look)))
}

func TestEveryUserMayListenOnLowPortsInANetworkThatWasNotMadeAhead(t *testing.T) {
	const moreThanTheSpares = 24
	l := start(t, workers(1, moreThanTheSpares))
	idle := &apiv1.CreateRequest{Run: "networks", Image: l.busybox(t, "small:v1", ""), Idle: true, DiskMib: 16, MemoryMib: 32, CpuRequestMillis: 10}
	for _, made := range l.CreateBatch(t.Context(), slices.Repeat([]*apiv1.CreateRequest{idle}, moreThanTheSpares)) {
		require.NoError(t, made.Err)
		var setting strings.Builder
		_, err := l.Exec(t.Context(), &apiv1.ExecRequest{Id: made.Sandbox.Id, Command: []string{"cat", "/proc/sys/net/ipv4/ip_unprivileged_port_start"}}, &setting, &setting)
		require.NoError(t, err)
		require.Equal(t, "0\n", setting.String())
	}
	require.NoError(t, l.KillRun(t.Context(), idle.Run))
}

func TestWhatOneSandboxWritesNoOtherSees(t *testing.T) {
	l := start(t, workers(1, 2))
	image := l.busybox(t, "small:v1", "as pushed")
	const look = `cat /note; ls -A /tmp /dev/shm; test -e /bin/cat; ! test -e /new; stat -c ' %a' /; `
	const spoil = `echo spoiled >/note; touch /new /tmp/new /dev/shm/new; rm /bin/cat; chmod 700 /; `
	const clean = "as pushed/dev/shm:\n\n/tmp:\n 755\n"
	first := l.open(t, &apiv1.CreateRequest{Image: image})
	first.sh(spoil)
	for range 12 { // which uses scratch disks again
		output := l.output(t, shell(image, look+spoil+`head -1 /proc/self/uid_map`))
		idMap, isClean := strings.CutPrefix(output, clean)
		require.True(t, isClean, output)
		require.NotEqual(t, first.sh(`head -1 /proc/self/uid_map`), idMap)
		var inside, outside, count uint32
		_, err := fmt.Sscan(idMap, &inside, &outside, &count)
		require.NoError(t, err)
		require.GreaterOrEqual(t, outside, uint32(1<<31))
	}
}

// tar compares these. They would change whenever the kernel forgot a directory, as it does when memory is short.
func TestADirectoryKeepsItsInodeNumber(t *testing.T) {
	l := start(t, workers(1, 2))
	const script = `mkdir -p /usr/made; before=$(stat -c %i /usr/made); mkdir /usr/many; cd /usr/many
		seq 60000 | xargs mkdir; test $before = $(stat -c %i /usr/made)`
	req := shell(l.busybox(t, "any:v1", ""), script)
	req.MemoryMib, req.CpuMillis = 32, 2000
	l.output(t, req)
}

func TestAnImageCannotWatchItsNeighboursReadTheirRoot(t *testing.T) {
	config := workers(1, 2)
	config.Roots = []string{"data=" + t.TempDir()}
	l := start(t, config)
	layer, err := imagetest.Debian()
	require.NoError(t, err)
	req := shell(l.push(t, "debian:v1", v1.Config{}, layer), `python3 -c '
import ctypes
libc, IN_OPEN = ctypes.CDLL(None), 0x20
print(libc.inotify_add_watch(libc.inotify_init(), b"/mnt", IN_OPEN))'`)
	req.Root = "data"
	require.Equal(t, "-1\n", l.output(t, req))
}

func TestAWorkingDirectoryIsEnteredAsDockerDoes(t *testing.T) {
	l := start(t, workers(1, 4))
	own := imagetest.Dir("root/app", 0o755)
	own.Uid = 1000
	layer := imagetest.Layer(imagetest.Dir("root", 0o700), own, imagetest.File("root/secret", 0o644, "root's"))
	for i, config := range []v1.Config{{WorkingDir: "/root/app", User: "1000"}, {WorkingDir: "/dev/shm/my/work"}, {WorkingDir: "/dev/my/work"}} {
		image := l.push(t, fmt.Sprint("task:v", i), config, busybox(t), layer)
		req := shell(image, `cp in/put out; test $(id -u) = 0 || ! cat ../secret`)
		req.Files, req.OutputFiles = []*apiv1.File{{Path: "in/put", Content: []byte("x")}}, []string{"out"}
		result := l.run(t, req)
		require.Zero(t, result.ExitCode, "%s", result.Stderr)
		require.Len(t, result.Files, 1)

		s := l.open(t, &apiv1.CreateRequest{Image: image})
		require.NoError(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: "later/file", Content: []byte("y")}))
		require.Equal(t, "y", s.sh("cat later/file"))
	}
}

func TestOddWorkingDirectoriesAndUsersRunAsInDocker(t *testing.T) {
	l := start(t, workers(1, 4))
	layer := imagetest.Layer(imagetest.Dir("root", 0o700), imagetest.Dir("root/app", 0o755),
		imagetest.Symlink("app", "root/app"), imagetest.Symlink("run/shm", "/dev/shm"))
	for i, c := range []struct{ named, user, real string }{
		{"/root", "1000", "/root"}, {"/app", "1000", "/root/app"}, {"/run/shm/work", "", "/dev/shm/work"}, {"/", "1000:", "/"},
	} {
		image := l.push(t, fmt.Sprint("task:v", i), v1.Config{WorkingDir: c.named, User: c.user}, busybox(t), layer)
		assert.Equal(t, c.real+"\n", string(l.run(t, shell(image, "pwd -P")).Stdout), c)
	}
}

// /dev/fd is a link into the init's own descriptors.
func TestAWorkingDirectoryIsNotMadeThroughWhatDevHasAlready(t *testing.T) {
	l := start(t, workers(1, 4))
	for i, dir := range []string{"/dev/fd/0/work", "/dev/null/work", "/dev/pts/work"} {
		result := l.run(t, shell(l.push(t, fmt.Sprint("task:v", i), v1.Config{WorkingDir: dir}, busybox(t)), "true"))
		require.Equal(t, apiv1.Reason_failed_to_start, result.Reason, dir)
	}
}

func TestOddTablesOfUsersAreReadAsInDocker(t *testing.T) {
	l := start(t, workers(1, 4))
	const app, other = "app:x:7:8::/home/app:/bin/sh\n", "other:x:9:9::/home/other:/bin/sh\n"
	images := 0
	request := func(passwd, group string) *apiv1.CreateRequest {
		images++
		layer := imagetest.Layer(imagetest.File("lib/users", 0o644, passwd), imagetest.Symlink("lib/link", "/lib/users"),
			imagetest.Symlink("etc/passwd", "../lib/link"), imagetest.File("etc/group", 0o644, group))
		image := l.push(t, fmt.Sprint("task:v", images), v1.Config{User: "app"}, busybox(t), layer)
		return shell(image, `echo $(awk '/^[UG]id:/ {print $2} /^Groups:/ {print NF-1}' /proc/self/status) $HOME`)
	}
	var groups strings.Builder
	for id := 100; id < 400; id++ {
		fmt.Fprintf(&groups, "g%d:x:%d:app\n", id, id)
	}
	for name, c := range map[string]struct{ passwd, group, want string }{
		"spaces":      {" \tapp:x:7:8::/home/app\r\n", " extra:x:5:app \r\n", "7 8 2 /home/app\n"},
		"large":       {strings.Repeat(other, 100_000) + app, "", "7 8 1 /home/app\n"},
		"at 1 MiB":    {strings.Repeat("\n", 1<<20-10) + app, "", "7 8 1 /home/app\n"},
		"many groups": {app, groups.String(), "7 8 301 /home/app\n"},
	} {
		assert.Equal(t, c.want, string(l.run(t, request(c.passwd, c.group)).Stdout), name)
	}
	_, err := l.Create(t.Context(), request(strings.Repeat(other, 200_000)+app, ""))
	assert.ErrorIs(t, err, client.ErrBadRequest)
	assert.ErrorContains(t, err, "/etc/passwd is larger than 4 MiB")
}

func TestALinkAtMntStaysUnlessARootIsShownThere(t *testing.T) {
	config, data := workers(1, 2), t.TempDir()
	require.NoError(t, os.Chmod(data, 0o755))
	require.NoError(t, os.WriteFile(data+"/file", []byte("root's"), 0o644))
	config.Roots = []string{"data=" + data}
	l := start(t, config)
	layer := imagetest.Layer(imagetest.File("var/mnt/file", 0o644, "image's"), imagetest.Symlink("mnt", "/var/mnt"))
	req := shell(l.push(t, "task:v1", v1.Config{}, busybox(t), layer), "cat /mnt/file /var/mnt/file")
	require.Equal(t, "image'simage's", l.output(t, req))
	req.Root = "data"
	require.Equal(t, "root'simage's", l.output(t, req))
}

// JavaScript keeps them in doubles. The second sandbox uses the empty layers that the first has made.
func TestAProgramHasItsFileCapabilitiesAndItsAttributes(t *testing.T) {
	l := start(t, workers(1, 2))
	program, err := os.ReadFile("/bin/busybox")
	require.NoError(t, err)
	grep := imagetest.File("capable/grep", 0o755, string(program))
	grep.PAXRecords = map[string]string{"SCHILY.xattr.security.capability": "\x01\x00\x00\x02\x01" + strings.Repeat("\x00", 15)} // cap_chown=ep
	s := l.open(t, &apiv1.CreateRequest{Image: l.push(t, "capable:v1", v1.Config{}, busybox(t), imagetest.Layer(grep))})
	const show, capable = "/capable/grep CapEff /proc/self/status", "CapEff:\t0000000000000001\n"
	require.Equal(t, capable, s.as("1000", show))
	s.sh("touch /capable/grep") // which copies it up
	require.Equal(t, capable, s.as("1000", show))
}

func TestInodeNumbersDifferEvenAsDoubles(t *testing.T) {
	l := start(t, workers(1, 1))
	req := shell(l.busybox(t, "any:v1", "a note"), `echo more >> /note; mkdir /made; find / -xdev ! -name dev ! -name proc | xargs stat -c %i`)
	for range 2 {
		exact, rounded := map[uint64]bool{}, map[float64]bool{}
		for _, text := range strings.Fields(l.output(t, req)) {
			number, err := strconv.ParseUint(text, 10, 64)
			require.NoError(t, err)
			exact[number], rounded[float64(number)] = true, true
		}
		require.Greater(t, len(exact), 10)
		require.Equal(t, len(exact), len(rounded))
	}
}
