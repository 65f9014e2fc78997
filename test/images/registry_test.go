package images

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/bcrypt"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// startDistribution runs Docker's own registry, which wants a password, and returns its HOST:PORT.
func startDistribution(t *testing.T, password string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	host, dir := listener.Addr().String(), t.TempDir()
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(dir+"/users", fmt.Appendf(nil, "%s:%s\n", imagetest.Username, hash), 0o600))
	require.NoError(t, os.WriteFile(dir+"/config.yml", fmt.Appendf(nil, `{version: 0.1, http: {addr: %q},
  storage: {filesystem: {rootdirectory: %q}}, auth: {htpasswd: {realm: test, path: %q}}}`, host, dir, dir+"/users"), 0o600))
	require.NoError(t, listener.Close())
	server := exec.CommandContext(t.Context(), "docker-registry", "serve", dir+"/config.yml")
	require.NoError(t, server.Start(), "install docker-registry")
	t.Cleanup(func() { _ = server.Wait() })
	within(t, "the registry", func() bool {
		resp, err := http.Get("http://" + host + "/v2/")
		return err == nil && resp.Body.Close() == nil
	})
	return host
}

func TestAPrivateImageNeedsItsPasswordWhichGoesNowhereElse(t *testing.T) {
	const password = "correct-horse-battery-staple"
	config := workers(3, 2)
	config.Flags = map[cluster.Role][]string{}
	for _, role := range []cluster.Role{cluster.Scheduler, cluster.Worker, cluster.Collector, cluster.Ledger} {
		config.Flags[role] = []string{"--log-level=debug"}
	}
	l := start(t, config)
	image, err := imagetest.Push(t.Context(), startDistribution(t, password)+"/team/private:v1", imagetest.Image(v1.Config{}, busybox(t)),
		&authn.Basic{Username: imagetest.Username, Password: password})
	require.NoError(t, err)
	right := &apiv1.RegistryAuth{Username: imagetest.Username, Password: password}

	req := shell(image, `env; cat /proc/*/cmdline /proc/*/environ 2>/dev/null || true`)
	req.Key, req.RegistryAuth = "key", right
	result := l.run(t, req)
	require.Contains(t, string(result.Stdout), "SWARMBOX_ID")
	require.NotContains(t, result.String(), password)

	// That the cluster has the image gives nobody else the use of it.
	for _, auth := range []*apiv1.RegistryAuth{nil, {Username: imagetest.Username, Password: password + "!"}} {
		for _, name := range []string{image, strings.TrimSuffix(image, ":v1") + "@" + result.ImageDigest} {
			_, err := l.Create(t.Context(), &apiv1.CreateRequest{Image: name, RegistryAuth: auth, Command: []string{"true"}})
			require.ErrorIs(t, err, client.ErrBadRequest)
			require.ErrorContains(t, err, "needs other credentials")
			require.NotContains(t, err.Error(), password)
		}
	}
	// A retry finds its sandbox though its token has expired.
	req.RegistryAuth = &apiv1.RegistryAuth{Username: imagetest.Username, Password: "expired"}
	again, err := l.Create(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, result.Id, again.Id)

	// Nor is it repeated if it is put in the name, or if a registry quotes it.
	basic := base64.StdEncoding.EncodeToString([]byte(imagetest.Username + ":" + password))
	quoted := l.busybox(t, "quoted:v1", "")
	l.registry.Protect("quoted", password)
	l.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/blobs/") {
			http.Error(w, password+" "+basic, http.StatusTeapot)
			return true
		}
		return false
	})
	for _, name := range []string{quoted, "tester:" + password + "@" + image, "https://tester:" + password + "@" + image} {
		_, err = l.PrepareImage(t.Context(), name, right)
		require.ErrorIs(t, err, client.ErrBadRequest)
		require.NotContains(t, err.Error(), password)
		require.NotContains(t, err.Error(), basic)
	}

	for _, path := range files(t, l.cluster.Dir, "*") { // every log, ledger, spool and witness, and the store
		content, _ := os.ReadFile(path) // it may have been deleted
		require.False(t, bytes.Contains(content, []byte(password)) || bytes.Contains(content, []byte(basic)), path)
	}
	for _, worker := range l.cluster.Role(cluster.Worker) {
		require.False(t, memoryHas(t, worker.PID(), password), "the password reached a worker")
	}
}

// memoryHas searches the heap of a Go process.
func memoryHas(t *testing.T, pid int, text string) bool {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	require.NoError(t, err)
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	require.NoError(t, err)
	defer memory.Close()
	sawHeap := false
	for line := range strings.Lines(string(maps)) {
		var from, to int64
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &access); err != nil || access != "rw-p" || to-from > 256<<20 {
			continue
		}
		content, _ := io.ReadAll(io.NewSectionReader(memory, from, to-from))
		if bytes.Contains(content, []byte(text)) {
			return true
		}
		sawHeap = sawHeap || bytes.Contains(content, []byte("/swarmbox.node.v1.Ledger/Publish"))
	}
	require.True(t, sawHeap)
	return false
}

func TestATagIsPinnedForAKey(t *testing.T) {
	l := start(t, workers(3, 4))
	image := l.busybox(t, "moving:latest", "first")
	req := shell(image, "cat /note")
	req.Key = "key"
	first := l.run(t, req)
	require.Equal(t, "first", string(first.Stdout))

	l.busybox(t, "moving:latest", "second")
	within(t, "the tag to move", func() bool {
		prepared, err := l.PrepareImage(t.Context(), image, nil)
		require.NoError(t, err)
		return prepared.Digest != first.ImageDigest && l.output(t, shell(image, "cat /note")) == "second"
	})
	require.Equal(t, "first", l.output(t, shell(strings.TrimSuffix(image, ":latest")+"@"+first.ImageDigest, "cat /note")))
	retryEverywhere := func() {
		for _, url := range l.cluster.URLs() {
			again, err := connect(t, l.cluster, url).Create(t.Context(), req)
			require.NoError(t, err)
			require.Equal(t, first.Id, again.Id)
		}
	}
	retryEverywhere()

	ref, err := name.ParseReference(image)
	require.NoError(t, err)
	require.NoError(t, remote.Delete(ref))
	for _, url := range l.cluster.URLs() {
		api := connect(t, l.cluster, url)
		within(t, "the tag to go", func() bool {
			_, err := api.PrepareImage(t.Context(), image, nil)
			return err != nil
		})
	}
	retryEverywhere()
}

func TestOverHTTPAndFromTheCommandLine(t *testing.T) {
	l := start(t, workers(1, 2))
	create := func(image string) (status int, body map[string]any) {
		resp, err := http.Post(l.cluster.URLs()[0]+"/v1/sandboxes", "application/json",
			strings.NewReader(fmt.Sprintf(`{"run": "r", "key": %q, "image": %[1]q, "command": ["true"]}`, image)))
		require.NoError(t, err)
		defer resp.Body.Close()
		require.NoError(t, json.NewDecoder(resp.Body).Decode(&body))
		return resp.StatusCode, body
	}
	settle := func(image string) (status int, body map[string]any) {
		within(t, "an answer", func() bool {
			status, body = create(image)
			return body["retryable"] != true
		})
		return status, body
	}
	status, body := settle(l.registry.Host + "/missing:v1")
	require.Equal(t, http.StatusBadRequest, status)
	require.Contains(t, body["message"], "missing:v1 does not exist")

	slow, held := l.busybox(t, "slow:v1", "hello"), make(chan struct{})
	l.registry.Tamper(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/slow/") {
			<-held
		}
		return false
	})
	status, body = create(slow)
	require.Equal(t, http.StatusTooManyRequests, status, body)
	require.Contains(t, body["message"], "is not ready")

	run := exec.CommandContext(t.Context(), l.cluster.Binary, "run", "--dir", l.cluster.Dir, "--image", slow, "--user", "7", "--", "sh", "-c", "cat /note; id -u")
	var stdout bytes.Buffer
	run.Stdout = &stdout
	stderr, err := run.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, run.Start())
	progress := make([]byte, len("swarmbox: "+slow+": "))
	_, err = io.ReadFull(stderr, progress)
	close(held)
	require.NoError(t, err)
	require.Equal(t, "swarmbox: "+slow+": ", string(progress))
	rest, _ := io.ReadAll(stderr)
	require.NoError(t, run.Wait(), "%s", rest)
	require.Equal(t, "hello7\n", stdout.String())
	status, _ = settle(slow)
	require.Equal(t, http.StatusOK, status)

	pulled, err := exec.Command(l.cluster.Binary, "pull", "--dir", l.cluster.Dir, slow).Output()
	require.NoError(t, err)
	require.Regexp(t, "^"+slow+" sha256:", string(pulled))
}

func TestBadImagesGetClearErrorsAndHarmNothing(t *testing.T) {
	config := workers(1, 4)
	config.Flags = map[cluster.Role][]string{cluster.Collector: {"--max-image-mib=32"}}
	l := start(t, config)
	outside := filepath.Join(t.TempDir(), "outside")
	require.NoError(t, os.WriteFile(outside, []byte("the host's"), 0o600))
	layers := func(tag string, layers ...[]byte) string { return l.push(t, tag+":v1", v1.Config{}, layers...) }
	pushed := func(tag string, image v1.Image) string {
		name, err := l.registry.Push(t.Context(), tag+":v1", image)
		require.NoError(t, err)
		return name
	}
	foreign, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{OS: "windows", Architecture: "amd64"})
	require.NoError(t, err)
	good := imagetest.Layer(imagetest.File("file", 0o644, strings.Repeat("content", 1000)))
	altered := bytes.Clone(good)
	altered[4]++ // gzip's time of writing, which only the digest covers
	onlyLayer := func(r *http.Request) bool {
		digest, _, _ := v1.SHA256(bytes.NewReader(good))
		return strings.HasSuffix(r.URL.Path, digest.String())
	}
	l.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
		switch {
		case strings.Contains(r.URL.Path, "/altered/") && onlyLayer(r):
			_, _ = w.Write(altered)
		case strings.Contains(r.URL.Path, "/incomplete/") && onlyLayer(r):
			http.NotFound(w, r)
		case strings.Contains(r.URL.Path, "/nonsense/"):
			_, _ = io.WriteString(w, "<html>")
		default:
			return false
		}
		return true
	})

	for image, want := range map[string]string{
		"UPPER case":                      "image must be",
		l.registry.Host + "/missing":      "does not exist",
		l.registry.Host + "/nonsense":     "cannot be used",
		pushed("windows", foreign):        "it is for windows/amd64",
		layers("incomplete", good):        "a part of it is missing",
		layers("altered", good):           "error verifying",
		layers("cut", good[:len(good)/2]): "layer 1: ",
		layers("not-tar", busybox(t), bytes.Repeat([]byte("x"), 2000)):                            "layer 2: archive/tar: invalid tar header",
		layers("huge", make([]byte, 33<<20)):                                                      "too large",
		layers("bomb", imagetest.Layer(imagetest.File("z", 0o644, string(make([]byte, 33<<20))))): "too large: the limit is 32 MiB",
		layers("dot-dot", imagetest.Layer(imagetest.File("../../../.."+outside, 0o644, "x"))):     "leads out of the image",
		layers("hard-link", imagetest.Layer(imagetest.HardLink("stolen", outside))):               "not a file of the image",
		layers("loop", imagetest.Layer(imagetest.Symlink("a", "a"), imagetest.Dir("a/b", 0o755))): "too many levels",
		l.push(t, "long-env:v1", v1.Config{Env: []string{"A=" + strings.Repeat("a", 1<<20)}}):     "environment are over",
	} {
		_, err := l.Create(t.Context(), shell(image, "true"))
		require.ErrorIs(t, err, client.ErrBadRequest, image)
		require.ErrorContains(t, err, want, image)
	}

	// These are valid, and what they try comes to nothing.
	device, opaque := imagetest.File("disk", 0o666, ""), imagetest.Dir("secret", 0o755)
	device.Typeflag, device.Devmajor = '4', 7
	opaque.PAXRecords = map[string]string{"SCHILY.xattr.trusted.overlay.redirect": outside}
	tricks := l.push(t, "tricks:v1", v1.Config{WorkingDir: "/up/and/away"}, busybox(t), imagetest.Layer(
		imagetest.Symlink("up", "../../.."), imagetest.Symlink("host", filepath.Dir(outside)), imagetest.File("host/outside", 0o644, "the image's"),
		imagetest.Symlink("proc", "/tmp"), imagetest.Symlink("dev", filepath.Dir(outside)), imagetest.Symlink("etc/hosts", outside), device, opaque))
	require.Equal(t, "/and/away the image's 127.0.0.1\n", l.output(t, shell(tricks,
		`test ! -e /disk; test -c /dev/null; test -d /proc/1; ls /secret; echo $(pwd -P) $(cat `+outside+`) $(head -c 9 /etc/hosts)`)))
	content, err := os.ReadFile(outside)
	require.NoError(t, err)
	require.Equal(t, "the host's", string(content))
	require.Len(t, files(t, filepath.Dir(outside), "*"), 1)
	require.Len(t, files(t, l.cluster.DefaultStore(), "record-digest-*"), 1, "only the valid image is stored")
}
