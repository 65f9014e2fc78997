package build

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/images"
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
