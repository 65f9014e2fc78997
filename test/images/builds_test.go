package images

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A workshop is a lab whose Dockerfiles can begin with onBase.
type workshop struct {
	lab
	base string
}

const onBase = "ARG BASE\nFROM $BASE AS base\n"

func startWorkshop(t *testing.T, config cluster.Config) workshop {
	config.Workers[0].MemoryMiB = 4096
	l := start(t, config)
	users := imagetest.Layer(imagetest.File("etc/passwd", 0o644, "root:x:0:0::/:/bin/sh\nann:x:7:8::/:/bin/sh\n"), imagetest.File("etc/group", 0o644, "staff:x:9:\n"))
	return workshop{l, l.push(t, "base:v1", v1.Config{Cmd: []string{"inherited"}}, busybox(t), users)}
}

func newContext(t *testing.T, dockerfile string, namesAndTexts ...string) (dir string) {
	dir = t.TempDir()
	for all := append(namesAndTexts, "Dockerfile", dockerfile); len(all) > 0; all = all[2:] {
		name := filepath.Join(dir, all[0])
		require.NoError(t, os.MkdirAll(filepath.Dir(name), 0o755))
		if target, isLink := strings.CutPrefix(all[1], "-> "); isLink {
			require.NoError(t, os.Symlink(target, name))
		} else {
			require.NoError(t, os.WriteFile(name, []byte(all[1]), 0o644))
		}
	}
	return dir
}

func (w workshop) try(t *testing.T, dir string, options *apiv1.BuildRequest, progress io.Writer) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	options = cmp.Or(options.CloneVT(), &apiv1.BuildRequest{})
	args := map[string]string{"BASE": w.base, "GIVEN": "given"}
	maps.Copy(args, options.BuildArgs)
	options.MemoryMib, options.DiskMib, options.BuildArgs = 128, 64, args
	return w.Build(ctx, dir, "", options, progress)
}

func (w workshop) build(t *testing.T, dir string, options *apiv1.BuildRequest) (image, progress string) {
	t.Helper()
	var out strings.Builder
	image, err := w.try(t, dir, options, &out)
	require.NoError(t, err, out.String())
	return image, out.String()
}

func TestDockerfiles(t *testing.T) {
	var flaky sync.Once
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/flaky" {
			flaky.Do(func() { fmt.Fprint(w, "not ") })
		}
		fmt.Fprintln(w, "fetched")
	}))
	defer web.Close()
	config := workers(1, 8)
	config.PermitNetwork = []string{web.Listener.Addr().String()}
	config.BuildNetwork = config.PermitNetwork
	w := startWorkshop(t, config)
	archive := imagetest.Layer(imagetest.Symlink("root", "/"), imagetest.File("../root/in/tar", 0o600, "unpacked\n"))

	for name, c := range map[string]struct {
		dockerfile, script, want string
		files                    []string
	}{
		"variables": {
			dockerfile: "ARG GIVEN=default LEFT=left\nENV A=$GIVEN B=${LEFT}-${NONE:-none}\nUSER ann\nWORKDIR /w\nWORKDIR x\nSHELL [\"sh\", \"-uc\"]\nRUN echo $LEFT >made",
			script:     `echo $A $B "[$LEFT]" $PWD $(cat made) $(stat -c %u:%g . made)`, want: "given left-none [] /w/x left 7:8 7:8\n",
		},
		"the context": {
			files: []string{
				".dockerignore", "\ufeff**/*.log\r\nhidden\r\n!hidden/deep/kept\r\n.d*\r\nD*\r\n", "a.txt", "a", "b.txt", "b", "sub/c.log", "", "sub/.wh.odd\xff", "",
				"hidden/secret", "", "hidden/deep/kept", "", "link", "-> /sub/../../a.txt",
			},
			dockerfile: "COPY . /o/all\nCOPY *.txt none* /o/glob/\nCOPY link /o/followed\nCOPY --parents hidden/./deep/k* /o/parents\nCOPY --exclude=[abhl]* . /o/less",
			script:     "cd /o; find . ! -type d | sort | xargs; cat followed; readlink all/link",
			want: "./all/a.txt ./all/b.txt ./all/hidden/deep/kept ./all/link ./all/sub/.wh.odd\xff ./followed ./glob/a.txt ./glob/b.txt ./less/sub/.wh.odd\xff ./parents/deep/kept\n" +
				"a/sub/../../a.txt\n",
		},
		"owners, modes and links in the way": {
			files:      []string{"f", "", "tree/lib/g", "", "a.tgz", string(archive)},
			dockerfile: "RUN mkdir -p /real /out/root/replaced && ln -s /real /lib\nCOPY --chown=ann:staff --chmod=u+x,o-r f /lib\nCOPY --chown=5 --chmod=4711 tree /\nADD a.tgz f /out/\nCOPY a.tgz /out",
			script:     "stat -c '%u:%g %a' /real/f /real/g /out/in/tar; ls /out", want: "7:9 740\n5:5 4711\n0:0 600\na.tgz\nf\nin\nroot\n",
		},
		"stages, and an image with no shell of its own": {
			dockerfile: "RUN mkdir /d && echo one >/d/a && ln /d/a /d/b && chown 3:4 /d/a\nFROM no-such.invalid/image AS unused\nRUN false\n" +
				"FROM scratch\nCOPY --from=base /d /e\nCOPY --from=0 /bin /bin",
			script: "stat -c '%h %u:%g' /e/b; cat /e/b; test ! -e /etc/passwd", want: "2 3:4\none\n",
		},
		"heredocs and triggers": {
			dockerfile: "ONBUILD RUN echo trigger >/0\nFROM base\nENV V=v\nCOPY <<A <<'B' /\n$V\nA\n$V\nB\nRUN <<E\r\necho plain >/1\r\nE\r\nRUN cat <<E >/2\n$V\nE\n" +
				"RUN <<E\n#!/bin/awk -f\nBEGIN { print \"awk\" >\"/3\" }\nE",
			script: "cat /0 /1 /2 /3 /A /B", want: "trigger\nplain\nv\nawk\nv\n$V\n",
		},
		"mounts leave nothing": {
			files: []string{"in/f", "bound\n"},
			dockerfile: "RUN mkdir /c && echo under >/c/old\nRUN --mount=type=cache,target=/c --mount=source=in,target=/a/b --mount=type=secret,id=s --mount=type=secret,id=s,env=S " +
				"test ! -e /c/old && touch /c/new && cp /a/b/f /f && test $S = $(cat /run/secrets/s) && echo ${#S} >>/f",
			script: "cat /f /c/*; test ! -e /a -a ! -e /run/secrets -a ! -e /c/new", want: "bound\n6\nunder\n",
		},
		"the network": {
			dockerfile: fmt.Sprintf("RUN wget -qO /1 %[1]s\nRUN --network=none ! wget %[1]s\nADD --checksum=sha256:%x %[1]s/a/b?c /d/", web.URL, sha256.Sum256([]byte("fetched\n"))),
			script:     "cat /1 /d/b; stat -c %a /d/b; test ! -e /.download", want: "fetched\nfetched\n600\n",
		},
		"a stage has its parent's ARGs": {
			dockerfile: "ARG GIVEN\nFROM base AS last\nARG TARGETSTAGE\nRUN echo $GIVEN $TARGETSTAGE >/f", script: `cat /f; echo "[$GIVEN]"`, want: "given last\n[]\n",
		},
		"a stage that is copied has only its own files": {
			files:      []string{"p/dev/a", "", "p/sys/b", "", "p/etc/hostname", "mine\n"},
			dockerfile: "FROM scratch AS files\nCOPY p /\nFROM base\nCOPY --from=files / /app\nRUN --mount=from=files,target=/m ls /m >/f",
			script:     "cd /app; find . | sort | xargs; cat etc/hostname; xargs </f", want: ". ./dev ./dev/a ./etc ./etc/hostname ./sys ./sys/b\nmine\ndev etc sys\n",
		},
		"the modes of new directories": {
			files: []string{"f", "", "a.tgz", string(archive)},
			dockerfile: "RUN mkdir -m 700 /d && touch /d/f && chown 3 /d\nFROM base\nCOPY --from=base /d /e\nCOPY --chmod=777 --chown=not-yet f /all/\nADD --chmod=644 a.tgz /tar/\n" +
				"RUN --mount=type=cache,target=/up/c,uid=3 stat -c %u /up /up/c >/owners",
			script: "stat -c '%u %a' /e /all /tar /tar/in /tar/in/tar; xargs </owners", want: "0 755\n0 777\n0 755\n0 755\n0 600\n0 3\n",
		},
		"names resolve whatever is copied into /etc": {
			files:      []string{"hosts", ""},
			dockerfile: "COPY hosts /etc/\nRUN grep -c localhost /etc/hosts >/f; echo broken >/etc/resolv.conf",
			script:     "cat /f /etc/resolv.conf", want: "2\nnameserver 127.0.0.1\n",
		},
		"a secret has its mode and owner": {
			dockerfile: "RUN --mount=type=secret,id=s --mount=type=secret,id=s,target=/k,mode=0440,uid=7,gid=9 stat -Lc %a:%u:%g /run/secrets/s /k >/f; chmod 666 /f\n" +
				"USER ann\nRUN --mount=type=secret,id=s --mount=type=secret,id=s,target=/own,uid=7 --mount=type=secret,id=s,target=/other,uid=8 " +
				"cat /run/secrets/s /own >>/f && ! cat /other",
			script: "cat /f", want: "400:0:0\n440:7:9\nsesamesesame",
		},
		"a new directory inherits from one that is setgid": {
			files: []string{"in/f", "", "t.tgz", string(imagetest.Layer(imagetest.File("imp/f", 0o644, "")))},
			dockerfile: "RUN mkdir /a; chown 0:9 /a; chmod 2775 /a\nWORKDIR /a/w/x\nCOPY --chown=ann in /a/d\n" +
				"ADD t.tgz /a/\nRUN --mount=type=cache,target=/a/c/d touch /a/c/k",
			script: "stat -c %a:%u:%g /a/w /a/w/x /a/d /a/imp /a/c", want: "2755:0:9\n2755:0:9\n2755:7:8\n2755:0:0\n2755:0:9\n",
		},
		"an outer mount comes first": {
			files:      []string{"outer/in/f", "stale", "inner/f", "fresh"},
			dockerfile: "RUN --mount=source=inner,target=/m/in --mount=source=outer,target=/m cp /m/in/f /f", script: "cat /f; test ! -e /m", want: "fresh",
		},
		"a daemon does not hold up its step": {dockerfile: "RUN sleep 1000 & echo done >/f\nVOLUME /v", script: "cd /v; cat /f", want: "done\n"},
	} {
		t.Run(name, func(t *testing.T) {
			image, _ := w.build(t, newContext(t, onBase+c.dockerfile, c.files...), &apiv1.BuildRequest{Secrets: map[string][]byte{"s": []byte("sesame")}})
			require.Equal(t, c.want, w.output(t, shell(image, c.script)))
		})
	}

	t.Run("a private base needs its password, even once it is cached", func(t *testing.T) {
		dir := newContext(t, "FROM "+w.busybox(t, "private:v1", "note"))
		w.registry.Protect("private", "sesame")
		auth := &apiv1.RegistryAuth{Username: imagetest.Username, Password: "sesame"}
		image, _ := w.build(t, dir, &apiv1.BuildRequest{RegistryAuth: map[string]*apiv1.RegistryAuth{w.registry.Host: auth}})
		require.Equal(t, "note", w.output(t, shell(image, "cat /note")))
		_, err := w.try(t, dir, &apiv1.BuildRequest{RegistryAuth: map[string]*apiv1.RegistryAuth{"other.invalid": auth}}, io.Discard)
		require.ErrorContains(t, err, "line 1")
	})

	t.Run("a download that lacks its checksum is not cached", func(t *testing.T) {
		dir := newContext(t, onBase+fmt.Sprintf("ADD --checksum=sha256:%x %s/flaky /f", sha256.Sum256([]byte("fetched\n")), web.URL))
		_, err := w.try(t, dir, nil, io.Discard)
		require.ErrorContains(t, err, "--checksum")
		image, _ := w.build(t, dir, nil)
		require.Equal(t, "fetched\n", w.output(t, shell(image, "cat /f")))
	})

	t.Run("a file named dockerfile does for a Dockerfile", func(t *testing.T) {
		dir := newContext(t, onBase+"ENV CASE=upper", "dockerfile", onBase+"ENV CASE=lower")
		for _, want := range []string{"upper\n", "lower\n"} {
			image, _ := w.build(t, dir, nil)
			require.Equal(t, want, w.output(t, shell(image, "echo $CASE")))
			require.NoError(t, os.RemoveAll(dir+"/Dockerfile"))
		}
	})

	t.Run("a kill ends a build", func(t *testing.T) {
		kill := &cue{words: "42\n", act: func() { require.NoError(t, w.KillRun(t.Context(), "killed")) }}
		_, err := w.try(t, newContext(t, onBase+"RUN expr 6 \\* 7; sleep 1000"), &apiv1.BuildRequest{Run: "killed"}, kill)
		require.ErrorIs(t, err, client.ErrForbidden)
	})

	t.Run("commands", func(t *testing.T) {
		image, _ := w.build(t, newContext(t, onBase+`ENTRYPOINT ["echo", "entry"]`), nil)
		require.Equal(t, "entry\n", w.output(t, &apiv1.CreateRequest{Image: image}))
		image, _ = w.build(t, newContext(t, "FROM "+image+"\nCMD word"), nil)
		require.Equal(t, "entry /bin/sh -c word\n", w.output(t, &apiv1.CreateRequest{Image: image}))
		require.NoError(t, w.RemoveImage(t.Context(), image, nil))
		_, err := w.PrepareImage(t.Context(), image, nil)
		require.ErrorIs(t, err, client.ErrNotFound)
	})

	for instruction, want := range map[string]string{
		fmt.Sprintf("ADD --checksum=sha256:%064d %s /f", 0, web.URL): "does not have that --checksum",

		"FORM x":                               "unknown instruction",
		"COPY missing /":                       `"/missing" is not found`,
		"COPY escape /":                        `"/escape" is not found`,
		"COPY --from=base / /":                 "earlier stage",
		"COPY --chown=4294967295 Dockerfile /": "no user above",
		"COPY --chmod=999 Dockerfile /":        "--chmod=999",
		"WORKDIR /bin/sh":                      "not a directory",
		"ADD git@host.invalid:a.git /":         "not served",
		"RUN --mount=type=ssh true":            "not served",
		"FROM --platform=linux/s390x x":        "not served",
		"FROM " + w.base + "-missing":          "does not exist",
		"RUN echo \xe9":                        "UTF-8",
		`RUN ["no-such-program"]`:              "could not be started",
		"RUN echo last words >&2; exit 3":      "exited with code 3",
	} {
		_, err := w.try(t, newContext(t, onBase+instruction, "escape", "-> ../../../../../../etc/passwd"), nil, io.Discard)
		var failure *client.BuildError
		require.ErrorAs(t, err, &failure, instruction)
		assert.Contains(t, failure.Message, want)
		assert.EqualValues(t, 3, failure.Line, instruction)
		assert.Equal(t, strings.Contains(instruction, "last words"), string(failure.Output) == "last words\n")
	}
	_, err := w.Build(t.Context(), newContext(t, "FROM "+w.base+"\nRUN true too large"), "", &apiv1.BuildRequest{MemoryMib: 8192, DiskMib: 64}, io.Discard)
	require.ErrorContains(t, err, "no worker has")
	require.NotErrorAs(t, err, new(*client.BuildError))
	for ignore, want := range map[string]int{"": 125, "[": 1} {
		dir := newContext(t, "FROM "+w.base+"\nRUN true too large", ".dockerignore", ignore)
		cmd := exec.Command(w.cluster.Binary, "build", "--dir", w.cluster.Dir, "--memory-mib=8192", "--disk-mib=64", dir)
		said, _ := cmd.CombinedOutput()
		require.Equal(t, want, cmd.ProcessState.ExitCode(), "%s", said)
	}
	_, err = w.try(t, newContext(t, "FROM scratch\nARG A=aaaa\n"+strings.Repeat("ARG A=$A$A\n", 50)), nil, io.Discard)
	require.ErrorContains(t, err, "variables expand to over")
}

const drawLots = "RUN head -c 16 /dev/urandom | md5sum >>/lots\n"

func TestEqualStepsRunOnceAndTheirCacheOutlivesEveryNode(t *testing.T) {
	config := workers(2, 4)
	config.Schedulers = 2
	w := startWorkshop(t, config)
	large := make([]byte, 9<<20)
	_, _ = rand.Read(large)
	dir := newContext(t, onBase+drawLots+"COPY large small /\n"+drawLots, "large", string(large), "small", "1")
	images := make([]string, 8)
	var builds sync.WaitGroup
	for i := range images {
		builds.Go(func() {
			var err error
			images[i], err = w.try(t, dir, nil, io.Discard)
			assert.NoError(t, err)
		})
	}
	builds.Wait()
	for _, image := range images {
		require.Equal(t, images[0], image)
	}
	lotsOf := func(image string) []string { return strings.Split(w.output(t, shell(image, "cat /lots")), "\n") }
	first := lotsOf(images[0])

	w.restart(t, cluster.Worker, cluster.Collector, cluster.Scheduler)
	require.NoError(t, os.Chtimes(dir+"/small", time.Time{}, time.Unix(1, 0)))
	again, progress := w.build(t, dir, &apiv1.BuildRequest{Run: "has-no-keys"})
	require.Equal(t, images[0], again)
	require.Equal(t, 3, strings.Count(progress, "(cached)"), progress)
	require.Equal(t, fmt.Sprintf("%x  -\n", sha256.Sum256(large)), w.output(t, shell(again, "sha256sum </large")))

	require.NoError(t, os.WriteFile(dir+"/small", []byte("2"), 0))
	changed, _ := w.build(t, dir, nil)
	lots := lotsOf(changed)
	require.Equal(t, first[0], lots[0])
	require.NotEqual(t, first[1], lots[1])

	fresh, _ := w.build(t, dir, &apiv1.BuildRequest{NoCacheKey: "new"})
	require.NotEqual(t, first[0], lotsOf(fresh)[0])
	again, _ = w.build(t, dir, nil)
	require.Equal(t, fresh, again)
}

// A cue is progress that acts once, when it is shown some words.
type cue struct {
	strings.Builder
	words string
	act   func()
}

func (c *cue) Write(text []byte) (int, error) {
	before := strings.Contains(c.String(), c.words)
	if _, _ = c.Builder.Write(text); !before && strings.Contains(c.String(), c.words) {
		c.act()
	}
	return len(text), nil
}

// release lets a run's steps end, for as long as the test lasts.
func (w workshop) release(t *testing.T, run string) {
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(200 * time.Millisecond) {
			for sb := range w.List(t.Context(), &apiv1.ListRequest{Run: run, State: apiv1.State_running}) {
				_ = w.WithPatience(-1, -1).WriteFile(t.Context(), sb.GetId(), &apiv1.File{Path: "/dev/go"})
			}
		}
	}()
}

func TestABuildOutlivesItsNodes(t *testing.T) {
	w := startWorkshop(t, workers(3, 4))
	for role, runs := range map[cluster.Role]int{cluster.Scheduler: 1, cluster.Collector: 1, cluster.Worker: 2} {
		run := fmt.Sprint(role)
		dir := newContext(t, onBase+"RUN echo "+run+" >>/log\nRUN echo second >>/log; printf 'wait%s\\n' ing; until [ -e /dev/go ]; do sleep 0.1; done\nCOPY f /", "f", "copied\n")
		progress := &cue{words: "waiting", act: func() {
			w.restart(t, role)
			w.release(t, run)
		}}
		image, err := w.try(t, dir, &apiv1.BuildRequest{Run: run}, progress)
		require.NoError(t, err, progress.String())
		require.Equal(t, runs, strings.Count(progress.String(), "waiting"), progress.String())
		require.Equal(t, run+"\nsecond\ncopied\n", w.output(t, shell(image, "cat /log /f")))
	}
}

func TestBuildsShareAStepOnlyIfItsSecretsAreEqual(t *testing.T) {
	w := startWorkshop(t, workers(1, 4))
	dir := newContext(t, onBase+"RUN --mount=type=secret,id=s cat /run/secrets/s /proc/sys/kernel/random/uuid >/made")
	madeWith := func(secret string) string {
		image, _ := w.build(t, dir, &apiv1.BuildRequest{Secrets: map[string][]byte{"s": []byte(secret)}})
		return w.output(t, shell(image, "cat /made"))
	}
	first := madeWith("first")
	require.Regexp(t, "^second", madeWith("second"))
	require.Equal(t, first, madeWith("first"))
}

func TestNothingWrongIsCached(t *testing.T) {
	w := startWorkshop(t, workers(1, 4))
	dir := newContext(t, onBase+`RUN --mount=type=secret,id=s,env=S test "$S" = right`)
	_, err := w.try(t, dir, &apiv1.BuildRequest{Secrets: map[string][]byte{"s": []byte("wrong")}}, io.Discard)
	require.ErrorContains(t, err, "exited with code 1")
	w.build(t, dir, &apiv1.BuildRequest{Secrets: map[string][]byte{"s": []byte("right")}})

	// The right build comes while the step waits, with the wrong file.
	dir = newContext(t, onBase+`RUN --mount=type=secret,id=s printf 'wait%s\n' ing; until [ -e /dev/go ]; do sleep 0.1; done; grep right /run/secrets/s`)
	with := func(secret string) *apiv1.BuildRequest {
		return &apiv1.BuildRequest{Run: "joined", Secrets: map[string][]byte{"s": []byte(secret)}}
	}
	_, err = w.try(t, dir, with("wrong"), &cue{words: "waiting", act: func() {
		_, err := w.try(t, dir, with("right"), &cue{words: "waiting", act: func() { w.release(t, "joined") }})
		require.NoError(t, err)
	}})
	if err != nil { // or else its call was made again, and found the step cached
		require.ErrorContains(t, err, "exited with code 1")
	}

	// Proxies are in no key, so the right build joins a step that waits, with the wrong one.
	dir = newContext(t, onBase+`RUN printf 'wait%s\n' "ing for $http_proxy"; until [ -e /dev/go ]; do sleep 0.1; done; test $http_proxy = right`)
	through := func(proxy string) *apiv1.BuildRequest {
		return &apiv1.BuildRequest{Run: "proxied", BuildArgs: map[string]string{"http_proxy": proxy}}
	}
	joiner := &cue{words: "waiting", act: func() { w.release(t, "proxied") }}
	_, err = w.try(t, dir, through("wrong"), &cue{words: "waiting", act: func() {
		_, err := w.try(t, dir, through("right"), joiner)
		require.NoError(t, err)
	}})
	if err != nil {
		require.ErrorContains(t, err, "exited with code 1")
	}
	require.Regexp(t, "(?s)waiting for wrong.*waiting for right", joiner.String())

	w.build(t, newContext(t, onBase+"COPY f /a", "f", "stored"), nil)
	for _, piece := range files(t, w.cluster.DefaultStore(), "piece-*") {
		require.NoError(t, os.WriteFile(piece, []byte("rotten"), 0))
	}
	mended, _ := w.build(t, newContext(t, onBase+"COPY f /b", "f", "stored"), nil)
	require.Equal(t, "stored", w.output(t, shell(mended, "cat /b")))

	dir = newContext(t, onBase+"COPY f /", "f", "hashed")
	_, err = w.try(t, dir, nil, &cue{words: "COPY", act: func() { require.NoError(t, os.WriteFile(dir+"/f", []byte("edited"), 0)) }})
	require.ErrorContains(t, err, "has changed during the build")
	require.NoError(t, os.WriteFile(dir+"/f", []byte("hashed"), 0))
	older := files(t, w.cluster.DefaultStore(), "layer-*")
	image, _ := w.build(t, dir, nil)
	require.Equal(t, "hashed", w.output(t, shell(image, "cat /f")))

	for _, layer := range files(t, w.cluster.DefaultStore(), "layer-*") {
		if !slices.Contains(older, layer) {
			require.NoError(t, os.Remove(layer))
		}
	}
	_, err = w.PrepareImage(t.Context(), image, nil)
	require.ErrorIs(t, err, client.ErrLost)
	rebuilt, _ := w.build(t, dir, nil)
	require.NotEqual(t, image, rebuilt)
	require.Equal(t, "hashed", w.output(t, shell(rebuilt, "cat /f")))
}
