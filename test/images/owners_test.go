package images

import (
	"fmt"
	"os"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func ownedBy(uid, gid int, e imagetest.Entry) imagetest.Entry {
	e.Uid, e.Gid = uid, gid
	return e
}

func TestAUserAbove65535IsNobody(t *testing.T) {
	l := start(t, workers(1, 4))
	layer := imagetest.Layer(
		imagetest.File("etc/passwd", 0o644, "first:x:200000:1::/wrong:/bin/sh\nldap:x:200001:1::/home:/bin/sh\nstaff:x:1:200001::/:/bin/sh\n"),
		imagetest.File("etc/group", 0o644, "high:x:200001:ldap\n"), ownedBy(200001, 7, imagetest.Dir("home", 0o700)))
	const describe = `echo $(awk '/^[UG]id:/ {print $2} /^Groups:/ {$1=""; print}' /proc/self/status) $HOME $(touch /home/x 2>/dev/null && echo writes)`
	for i, c := range []struct{ user, want string }{
		{"ldap", "65534 1 1 65534 /home writes"}, {"200001", "65534 1 1 65534 /home writes"}, {"1000660000", "65534 0 0 / writes"},
		{"staff", "1 65534 65534 /"}, {"1:high", "1 65534 65534 /"}, {"65535:4294967294", "65535 65534 65534 /"},
	} {
		req := shell(l.push(t, fmt.Sprint("task:v", i), v1.Config{User: c.user}, busybox(t), layer), describe)
		assert.Equal(t, c.want+"\n", l.output(t, req), c.user)
	}
	req := shell(l.push(t, "task:none", v1.Config{User: "4294967295"}, busybox(t)), "true")
	for _, req.User = range []string{"", "0:99999999999"} {
		_, err := l.Create(t.Context(), req)
		require.ErrorIs(t, err, client.ErrBadRequest)
		require.ErrorContains(t, err, "above 4294967294")
	}
}

func TestAChownAbove65535GivesTheFileToNobody(t *testing.T) {
	l := start(t, workers(1, 4))
	debian, err := imagetest.Debian()
	require.NoError(t, err)
	archive := imagetest.Layer(ownedBy(197609, 197121, imagetest.Dir("top", 0o750)), ownedBy(197609, 5, imagetest.File("top/file", 0o4755, "text")),
		ownedBy(5, 1<<31+5, imagetest.Symlink("top/link", "/etc")))
	image := l.push(t, "debian:test", v1.Config{WorkingDir: "/tmp"}, debian, archive, imagetest.Layer(imagetest.File("a.tgz", 0o644, string(archive))))
	s := l.open(t, &apiv1.CreateRequest{Image: image, User: "root"})
	const describe, want = `stat -c '%u:%g %a' top top/file top/link /etc`, "65534:65534 750\n65534:5 4755\n5:65534 777\n0:0 755\n"
	assert.Equal(t, want, s.sh(`cd /; `+describe))
	assert.Equal(t, want, s.sh(`tar xf /a.tgz; `+describe))
	assert.Equal(t, want, s.sh(`mkdir again; cd again; python3 -Wignore -c 'import tarfile; tarfile.open("/a.tgz").extractall()'; `+describe))
	assert.Equal(t, "65534:65534\n", s.sh(`useradd -lm -u 1000660000 app 2>/dev/null; chgrp 70000 ~app; stat -c %u:%g ~app`))
	assert.Equal(t, "/home/app\n", s.as("app", `touch ~/file; cd; pwd`))

	program, err := os.ReadFile("testdata/chown.py")
	require.NoError(t, err)
	require.NoError(t, s.WriteFile(t.Context(), s.id, &apiv1.File{Path: "chown.py", Content: program}))
	s.sh(`python3 chown.py`)
}

func TestAChownAbove65535NeedsNoneOfTheSandboxsProcesses(t *testing.T) {
	l := start(t, workers(1, 4))
	req := shell(l.push(t, "task:v1", v1.Config{}, busybox(t)), "exec chown 100000 /bin")
	req.MaxProcesses = 1
	result := l.run(t, req)
	require.Zero(t, result.ExitCode, "%s", result.Stderr)
}

func TestAChownAbove65535FindsItsCallersDirectoryInProc(t *testing.T) {
	l := start(t, workers(1, 4))
	req := shell(l.push(t, "task:v1", v1.Config{}, busybox(t)), "mkdir /d; cd /d; touch /f f; chown 100000 /proc/self/cwd/f; stat -c %u /f f")
	require.Equal(t, "0\n65534\n", l.output(t, req))
}

func TestABuildTakesOwnersAbove65535(t *testing.T) {
	w := startWorkshop(t, workers(1, 4))
	archive := imagetest.Layer(ownedBy(197609, 197609, imagetest.File("member", 0o600, "text")))
	dockerfile := onBase + `WORKDIR /out
COPY --chown=100000:100001 a.tgz copied
ADD a.tgz added/
RUN mkdir unpacked; tar xzf copied -C unpacked; chown 100000 .
USER 100000
RUN --mount=type=secret,id=key,uid=100000 --mount=type=cache,target=/cache,uid=100000 cat /run/secrets/key added/member >made; touch /cache/x
`
	image, _ := w.build(t, newContext(t, dockerfile, "a.tgz", string(archive)), &apiv1.BuildRequest{Secrets: map[string][]byte{"key": []byte("key ")}})
	require.Equal(t, "key text 65534 65534 65534 65534 65534\n", w.output(t, shell(image, `echo $(cat made) $(stat -c %u . copied added/member unpacked/member made)`)))
}
