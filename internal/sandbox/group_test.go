package sandbox

import (
	"archive/tar"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func specOf(t *testing.T, text string) *Spec {
	spec := &Spec{}
	require.NoError(t, protojson.Unmarshal([]byte(text), spec))
	return spec
}

func TestAGroupAsksForTheSumOfItsServices(t *testing.T) {
	spec := specOf(t, `{"key": "k", "cpu_request_millis": 300, "disk_mib": 100, "group": {"volumes": [{"name": "v"}], "volumes_mib": 50, "services": [
		{"name": "a", "image": "x"}, {"name": "b", "image": "y", "cpu_millis": 200, "memory_mib": 2048, "memory_request_mib": 64}]}}`)
	require.NoError(t, Normalize(spec))
	need := Need{Shape: Resources{2, 500, 576}, Image: "x", Features: Images | Network | Groups, DiskMiB: 250, MemoryLimitMiB: 2048}
	require.Equal(t, need, NeedOf(spec))
	require.Equal(t, int64(2), Resources{5, 1e6, 1e6}.Holds(need.Shape))
	require.Equal(t, "it cannot run groups of services", (&Kind{Capacity: Resources{9, 1e6, 1e6}, Features: Images | Network}).Lacks(need))

	require.Equal(t, 1, Resources{2, 20, 8}.Class(), "so that a full fleet keeps slots for it")

	hash := SpecHash(spec)
	require.NoError(t, Normalize(spec))
	spec.Group.Services[1].RegistryAuth, spec.Group.Services[1].PinnedImage = &apiv1.RegistryAuth{Password: "new"}, []byte("later")
	require.Equal(t, hash, SpecHash(spec))
}

func TestAServicesCommandFollowsDocker(t *testing.T) {
	image := &apiv1.ImageConfig{Command: []string{"entry", "default"}, EntrypointWords: 1}
	require.Equal(t, []string{"entry", "default"}, ServiceCommand(&apiv1.Service{}, image))
	require.Equal(t, []string{"entry", "own"}, ServiceCommand(&apiv1.Service{Command: []string{"own"}}, image))
	require.Equal(t, []string{"other"}, ServiceCommand(&apiv1.Service{Entrypoint: []string{"other"}}, image))
	require.Equal(t, []string{"own"}, ServiceCommand(&apiv1.Service{Entrypoint: []string{""}, Command: []string{"own"}}, image))
}

func TestABadGroupIsRefused(t *testing.T) {
	for _, c := range []struct{ create, service, refusal string }{
		{`"snapshot_at_exit": true,`, "", "snapshots of a group"},
		{`"preload": ["numpy"],`, "", "preload is not served"},
		{`"required_isolation": "gvisor",`, "", `"gvisor" is not served`},
		{`"image": "other",`, "", "named in its services"},
		{"", `"hostname": "a\nb",`, "hostname"},
		{"", `"memory_mib": 1,`, "service a: memory_mib"},
		{"", `"working_dir": "/a/../b",`, "working_dir"},
		{"", `"depends_on": [{"service": "a"}],`, "circle"},
		{"", `"depends_on": [{"service": "c"}],`, `"c", which is no service`},
		{"", `"depends_on": [{"service": "b", "condition": "healthy"}],`, "no health check"},
		{"", `"network_of": "b",`, "that it depends on"},
		{"", `"health_check": {},`, "must name a program"},
		{"", `"mounts": [{"volume": "w", "path": "/w"}],`, "no volume"},
		{"", `"mounts": [{"volume": "v", "path": "/"}],`, "absolute path"},
		{"", `"mounts": [{"volume": "v", "path": "/v", "subpath": "../w"}],`, "subpath"},
	} {
		spec := specOf(t, `{`+c.create+`"group": {"volumes": [{"name": "v"}], "services": [{`+c.service+`"name": "a", "image": "x"}, {"name": "b", "image": "x"}]}}`)
		require.ErrorContains(t, Normalize(spec), c.refusal)
	}
	require.ErrorContains(t, Normalize(specOf(t, `{"group": {"services": [{"name": "a", "image": "x"}, {"name": "a", "image": "x"}]}}`)), "its own")
	require.ErrorContains(t, Normalize(specOf(t, `{"group": {}}`)), "from 1 to 16")

	for _, entry := range []*tar.Header{{Name: "../out"}, {Name: "/out"}, {Name: "disk", Typeflag: tar.TypeBlock}, {Name: "huge", Size: 1 << 40}} {
		var archive bytes.Buffer
		require.NoError(t, tar.NewWriter(&archive).WriteHeader(entry))
		require.ErrorContains(t, checkArchive(archive.Bytes()), entry.Name)
	}
}
