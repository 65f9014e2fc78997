// Package images tests images from outside: real registries, clusters and sandboxes, through the Go client.
package images

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// patience bounds a wait for which no time is promised.
const patience = 2 * time.Minute

// The race detector leaves out the compression library, in which it makes the conversion of Debian take 40 s of CPU more.
// The tests under internal/images run with all of it. See journal/bugs/debian-outlasts-the-tests-patience.md.
func TestMain(m *testing.M) {
	clustertest.Main(m, "-gcflags=github.com/klauspost/compress/...=-race=false")
}

// A lab is a cluster, a client and a registry.
type lab struct {
	*client.Client
	cluster  *cluster.Cluster
	registry *imagetest.Registry
}

func start(t *testing.T, config cluster.Config) lab {
	t.Parallel()
	registry, err := imagetest.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(registry.Close)
	if config.Flags == nil {
		config.Flags = map[cluster.Role][]string{}
	}
	config.Flags[cluster.Worker] = append([]string{cluster.UnboundedScratch}, config.Flags[cluster.Worker]...)
	if config.TLS {
		config.Flags[cluster.Collector] = []string{"--insecure-registry", registry.Host}
	}
	c := clustertest.Start(t, config)
	return lab{connect(t, c, c.URLs()...), c, registry}
}

func connect(t *testing.T, c *cluster.Cluster, urls ...string) *client.Client {
	config := client.Config{URLs: urls, RetryFor: patience, RetryRefusedFor: patience}
	if c.TLS {
		var err error
		config.CAFile, config.Token, err = cluster.CredentialsIn(c.Dir).ClientSettings()
		require.NoError(t, err)
	}
	api, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(api.Close)
	return api
}

func workers(count, slots int) cluster.Config {
	return cluster.Config{Plan: cluster.Plan{Workers: []cluster.Workers{{Count: count, Slots: slots}}}}
}

func (l lab) push(t *testing.T, tag string, config v1.Config, layers ...[]byte) string {
	t.Helper()
	name, err := l.registry.Push(t.Context(), tag, imagetest.Image(config, layers...))
	require.NoError(t, err)
	return name
}

// busybox pushes a small image, in which the file /note has some text.
func (l lab) busybox(t *testing.T, tag, note string) string {
	return l.push(t, tag, v1.Config{}, busybox(t), imagetest.Layer(imagetest.File("note", 0o644, note)))
}

func busybox(t *testing.T) []byte {
	layer, err := imagetest.Busybox()
	require.NoError(t, err)
	return layer
}

func shell(image, script string) *apiv1.CreateRequest {
	return &apiv1.CreateRequest{Image: image, Command: []string{"sh", "-ec", script}}
}

func (l lab) run(t *testing.T, req *apiv1.CreateRequest) *apiv1.Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	sb, err := l.Create(ctx, req)
	require.NoError(t, err)
	result, err := l.WaitResult(ctx, sb.Id)
	require.NoError(t, err)
	return result
}

// output runs a sandbox that must succeed.
func (l lab) output(t *testing.T, req *apiv1.CreateRequest) string {
	t.Helper()
	result := l.run(t, req)
	require.Zero(t, result.ExitCode, "%s: %s%s", result.Reason, result.Stdout, result.Stderr)
	return string(result.Stdout)
}

// A session is a live sandbox.
type session struct {
	lab
	t  *testing.T
	id string
}

func (l lab) open(t *testing.T, req *apiv1.CreateRequest) session {
	t.Helper()
	req.Command = []string{"sleep", "3600"}
	sb, err := l.Create(t.Context(), req)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = l.WithPatience(-1, -1).Kill(context.Background(), sb.Id) }) // its worker may be gone
	return session{l, t, sb.Id}
}

func (s session) try(user, script string) (output string, code int32) {
	s.t.Helper()
	var out bytes.Buffer
	req := &apiv1.ExecRequest{Id: s.id, User: user, Command: []string{"sh", "-ec", script}, TimeoutS: patience.Seconds()}
	exit, err := s.Exec(s.t.Context(), req, &out, &out)
	require.NoError(s.t, err)
	return out.String(), exit.ExitCode
}

func (s session) as(user, script string) string {
	s.t.Helper()
	output, code := s.try(user, script)
	require.Zero(s.t, code, "%s, as %s:\n%s", script, cmp.Or(user, "the sandbox's user"), output)
	return output
}

func (s session) sh(script string) string {
	s.t.Helper()
	return s.as("", script)
}

func within(t *testing.T, what string, try func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !try(); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "waited for %s", what)
	}
}

// files returns the files under a directory whose names match a pattern.
func files(t *testing.T, dir, pattern string) (paths []string) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if os.IsNotExist(err) {
			return nil
		} else if err != nil {
			return err
		}
		if matches, _ := filepath.Match(pattern, entry.Name()); matches && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}
