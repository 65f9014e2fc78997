package build

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var anyImage = &nodev1.Image{File: images.FileOf(&nodev1.ImageManifest{})}

// fullCache has every image and every step, so a build calls nothing else.
type fullCache struct{ Cluster }

func (fullCache) FindImage(context.Context, string, string, *apiv1.RegistryAuth, time.Time) (*nodev1.Image, *apiv1.Image, error) {
	return anyImage, nil, nil
}

func (fullCache) Step(context.Context, *nodev1.BuildStepRequest) (*nodev1.BuildStepResponse, error) {
	return &nodev1.BuildStepResponse{Image: anyImage}, nil
}

// A scheduler reads what strangers wrote, so nothing may panic, and every event must be one that a client can decode.
func FuzzDockerfile(f *testing.F) {
	f.Add("ARG A=b\nFROM ${A:-c} AS d\nENV E=${A//b/c} F=${A#?}\nONBUILD RUN <<G\n#!h\nG\nFROM d\nCOPY --parents --exclude=i **/./[a-z]* link/* /\n", "*\n!**/file")
	f.Add("# escape=`\nFROM a\nRUN --mount=type=secret,id=s,env= --mount=target=/b,from=c <<-D cat\n\te\nD\nADD http://f/%ff g\nSHELL [\"\"]\nCMD []\n", "[")
	f.Add("FROM \xff\nCOPY <<A <<'B' .\n$\nA\n\xff\nB\nUSER a:b\nVOLUME c\nLABEL swarmbox.d=e\nWORKDIR ../f\nHEALTHCHECK NONE", "!")
	f.Fuzz(func(t *testing.T, dockerfile, ignore string) {
		req := &apiv1.BuildRequest{
			Dockerfile: []byte(dockerfile), Dockerignore: []byte(ignore), Secrets: map[string][]byte{"s": nil}, Listed: [][]byte{[]byte("/"), []byte("/dir")},
			Files: []*apiv1.ContextFile{
				{Path: []byte("/dir"), Mode: unix.S_IFDIR}, {Path: []byte("/link"), Mode: unix.S_IFLNK, Target: []byte(".")},
				{Path: []byte("/dir/file"), Mode: unix.S_IFREG, Sha256: make([]byte, 32)},
			},
		}
		var last *apiv1.BuildEvent
		err := Run(t.Context(), fullCache{}, req, func(event *apiv1.BuildEvent) error {
			if _, err := proto.Marshal(event); err != nil {
				t.Error(err)
			}
			last = event
			return nil
		})
		if err != nil {
			require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).Code)
		} else {
			require.True(t, last.Image != "" || last.Failure != nil, last)
		}
	})
}

func lastEvent(t *testing.T, cluster Cluster, req *apiv1.BuildRequest) (last *apiv1.BuildEvent) {
	require.NoError(t, Run(t.Context(), cluster, req, func(event *apiv1.BuildEvent) error { last = event; return nil }))
	return last
}

func TestACostlyDockerfileIsRefused(t *testing.T) {
	var files []*apiv1.ContextFile
	for i := range 2000 {
		files = append(files, &apiv1.ContextFile{Path: fmt.Append(nil, "/", i), Mode: unix.S_IFIFO})
	}
	times := strings.Repeat
	for instructions, want := range map[string]string{
		times("WORKDIR /\n", maxInstructions):                   "instructions",
		"ADD " + times("http://a ", maxInstructions) + "/":      "instructions",
		"RUN " + times("${a:-", 1000) + times("}", 1000):        "substitutions",
		"RUN " + times("$\\\n{a:-'}'", 1000) + times("}", 1000): "substitutions",
		"ARG A=" + times("a", 30_000) + "\nARG B=${A##$A}":      "too much work",
		times("COPY "+times("z", 30_000)+"* /\n", 10):           "too much work",
		"COPY --exclude=" + times("z", 30_000) + " . /":         "too much work",
		"COPY " + times("a/", 3000) + " /":                      "name too long",
	} {
		last := lastEvent(t, fullCache{}, &apiv1.BuildRequest{Dockerfile: []byte("FROM scratch\n" + instructions), Listed: [][]byte{[]byte("/")}, Files: files})
		require.Contains(t, last.Failure.GetMessage(), want, "%.40s", instructions)
	}
}

func TestEveryKindOfLineEndGivesTheSameBuild(t *testing.T) {
	build := func(dockerfile, end string) *apiv1.BuildEvent {
		return lastEvent(t, fullCache{}, &apiv1.BuildRequest{
			Dockerfile: []byte(strings.ReplaceAll(dockerfile, "\n", end)), Dockerignore: []byte("other" + end + "secret" + end),
			Listed: [][]byte{[]byte("/")}, Files: []*apiv1.ContextFile{{Path: []byte("/secret"), Mode: unix.S_IFIFO}},
		})
	}
	for _, end := range []string{"\n", "\r\n", "\r"} {
		require.Contains(t, build("FROM scratch\nCOPY secret /\n", end).Failure.GetMessage(), "hides it", "%q", end)
		text, err := decode([]byte("COPY <<E /a" + end + "b" + end + "E" + end))
		require.NoError(t, err)
		require.Equal(t, "COPY <<E /a\nb\nE\n", string(text))
	}
}

func TestADockerignoreHidesItsNamesOrIsRefused(t *testing.T) {
	request := func(dockerfile, dockerignore string) *apiv1.BuildRequest {
		return &apiv1.BuildRequest{
			Dockerfile: []byte(dockerfile), Dockerignore: []byte(dockerignore),
			Listed: [][]byte{[]byte("/")}, Files: []*apiv1.ContextFile{{Path: []byte("/clé"), Mode: unix.S_IFIFO}},
		}
	}
	const dockerfile = "FROM scratch\r\nCOPY clé /\r\n"
	inUTF16 := func(text string) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		require.NoError(t, err)
		return encoded
	}
	for _, req := range []*apiv1.BuildRequest{
		request(inUTF16(dockerfile), inUTF16("clé\r\n")), request("\ufeff"+dockerfile, "\ufeffclé"), request("# cl\xe9\r\n"+dockerfile, "# cl\xe9\nclé"),
	} {
		require.Contains(t, lastEvent(t, fullCache{}, req).Failure.GetMessage(), "hides it", "%q", req.Dockerignore)
	}
	for dockerignore, want := range map[string]string{"# first\ncl\xe9\n": "line 2 is not UTF-8", inUTF16("clé")[2:]: "UTF-16"} {
		require.ErrorContains(t, Run(t.Context(), fullCache{}, request(dockerfile, dockerignore), func(*apiv1.BuildEvent) error { return nil }), want)
	}
}

// records keeps the image that a step is given.
type records struct {
	fullCache
	images sync.Map
}

func (r *records) Step(_ context.Context, req *nodev1.BuildStepRequest) (*nodev1.BuildStepResponse, error) {
	if req.Config != nil {
		r.images.Store(req.Root, images.WithConfig(req.Parent, req.Config))
	} else if req.Parent != nil {
		r.images.Store(req.Root, req.Parent)
	} else if req.Replace {
		r.images.Delete(req.Root)
	}
	found, _ := r.images.Load(req.Root)
	image, _ := found.(*nodev1.Image)
	return &nodev1.BuildStepResponse{Image: image}, nil
}

func TestEveryBuildWaitsForATagThatIsMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &records{}
		timeToTag := func(user string) time.Duration {
			began := time.Now()
			lastEvent(t, cluster, &apiv1.BuildRequest{Dockerfile: []byte("FROM scratch\nUSER " + user), Tag: "t"})
			return time.Since(began)
		}
		require.Zero(t, timeToTag("old"))
		go timeToTag("new")
		synctest.Wait()
		require.Equal(t, sandbox.TagMovesWithin, timeToTag("new"))
		require.Zero(t, timeToTag("new"))
		for _, user := range []string{"other", "new"} {
			go timeToTag(user)
			synctest.Wait()
		}
		require.Equal(t, sandbox.TagMovesWithin, timeToTag("new"), "it has only just come back")
		synctest.Wait()
	})
}
