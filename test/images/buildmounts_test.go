package images

import (
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
)

func TestAMountOnlyHidesWhatItCovers(t *testing.T) {
	w := startWorkshop(t, workers(1, 8))
	const fill = "RUN mkdir -p /c/in; echo a >/c/file; ln /c/file /twin; ln -s /c /link; mkfifo /c/fifo; echo data >/c/sparse; truncate -s 30G /c/sparse; echo end >>/c/sparse; " +
		"echo b >/c/in/file; chown 3:4 /c; chmod 750 /c\n"
	const describe = `echo $(ls /c /c/in) $(stat -c '%u:%g %a' /c) $(stat -c %h /twin) $(stat -c %s /c/sparse) $(head -c 5 /c/sparse; tail -c 4 /c/sparse; cat /c/file)`
	for name, step := range map[string]string{
		"a cache":           "RUN --mount=type=cache,target=/c test -z \"$(ls /c)\" && truncate -s 30G /c/new",
		"twice":             "RUN --mount=type=cache,target=/c touch /c/x\nRUN --mount=type=tmpfs,target=/c test ! -e /c/x",
		"through a link":    "RUN --mount=type=tmpfs,target=/link test ! -e /c/file",
		"one in another":    "RUN --mount=type=tmpfs,target=/c/in --mount=type=tmpfs,target=/c --mount=type=tmpfs,target=/link/in/x touch /c/in/file",
		"over files":        "RUN --mount=source=f,target=/c/sparse --mount=source=f,target=/c/file grep bound /c/sparse && grep bound /c/file",
		"from a stage":      "FROM base\nRUN --mount=from=base,source=/c,target=/m tail -c 4 /m/sparse | grep end",
		"of itself, hidden": "FROM base\nRUN --mount=from=base,source=/c,target=/c echo changed >/c/file",
	} {
		t.Run(name, func(t *testing.T) {
			image, _ := w.build(t, newContext(t, onBase+fill+step, "f", "bound"), nil)
			require.Equal(t, "/c: fifo file in sparse /c/in: file 3:4 750 2 32212254724 data end a\n", w.output(t, shell(image, describe)))
		})
	}
}

// BuildKit's RUN has none of those, so a Dockerfile may make them.
func TestOnlyTheBuiltImageHasTheFilesThatDockerAdds(t *testing.T) {
	w := startWorkshop(t, workers(1, 4))
	w.base = w.push(t, "base:volume", v1.Config{Volumes: map[string]struct{}{"/data": {}, "/other": {}}}, busybox(t), imagetest.Layer(imagetest.Dir("etc", 0o755)))
	const look = `ls -d /.dockerenv /other; readlink /etc/mtab`
	const want = "/.dockerenv\n/other\n/proc/mounts\n"
	image, _ := w.build(t, newContext(t, onBase+"RUN mkdir /data && ln -s /none /etc/mtab && test ! -e /.dockerenv"), nil)
	require.Equal(t, want, w.output(t, shell(image, look)))
	image, _ = w.build(t, newContext(t, "FROM "+image+"\nRUN test ! -e /.dockerenv"), nil)
	require.Equal(t, want, w.output(t, shell(image, look)))

	// A snapshot keeps what its sandbox did to them, and so does what is built on it.
	req := shell(image, "rm /.dockerenv; mv /other /moved")
	req.SnapshotAtExit = true
	snapshot := w.run(t, req).GetSnapshot()
	built, _ := w.build(t, newContext(t, "FROM "+snapshot+"\nRUN touch /moved/file"), nil)
	for _, image := range []string{snapshot, built} {
		w.output(t, shell(image, "test -d /moved -a ! -e /other -a ! -e /.dockerenv"))
	}
}
