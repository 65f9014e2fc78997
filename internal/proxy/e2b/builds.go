package e2b

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/google/go-containerregistry/pkg/name"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// An SDK asks for a build, uploads an archive for each COPY, sends the steps, and polls. Only this process knows of that build.

const (
	maxBuilds = 1024
	// A build is stopped and forgotten once its SDK has made no call about it for so long.
	buildIdleFor = 10 * time.Minute
	// A log that is not read is cut at maxLogBytes.
	maxLogBytes, maxUploadBytes = 1 << 20, sandbox.MaxDiskMiB << 20
)

var filesHash = regexp.MustCompile(`^[0-9a-f]{1,128}$`)

type builds struct {
	mu   sync.Mutex
	byID map[string]*build
}

type build struct {
	template string
	labels   map[string]uint32
	dir      string // its context
	ctx      context.Context
	idle     *time.Timer

	mu       sync.Mutex
	status   string
	reason   map[string]string
	log      []logEntry // from the entry numbered read
	read     int
	logBytes int
}

type logEntry struct {
	Timestamp time.Time `json:"timestamp"`
	Level     string    `json:"level"`
	Message   string    `json:"message"`
}

// Write takes the build's progress.
func (b *build) Write(text []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.logBytes < maxLogBytes {
		entry := logEntry{time.Now().UTC().Truncate(time.Millisecond), "info", strings.TrimSuffix(string(text), "\n")}
		b.log, b.logBytes = append(b.log, entry), b.logBytes+len(entry.Message)+1
	}
	return len(text), nil
}

func (s server) requestBuild(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Name     string
		Tags     []string
		CPUCount uint16
		MemoryMB uint32
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if len(request.Tags) > 0 || !isTemplateName(request.Name) {
		return sandbox.BadRequest("a template's name must be letters, digits or any of _ . -, and not base. Tags are not served by Swarmbox")
	}
	all, id := s.builds, rand.Text()
	all.mu.Lock()
	defer all.mu.Unlock()
	if len(all.byID) == maxBuilds {
		return sandbox.Refused("this proxy has %d builds", maxBuilds)
	}
	dir, err := os.MkdirTemp("", "swarmbox-template-")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	all.byID[id] = &build{
		template: request.Name, labels: map[string]uint32{cpuMetadata: 1000 * uint32(request.CPUCount), memoryMetadata: request.MemoryMB},
		dir: dir, ctx: ctx, status: "waiting", idle: time.AfterFunc(buildIdleFor, func() {
			cancel()
			_ = os.RemoveAll(dir) // at worst it is left behind
			all.mu.Lock()
			defer all.mu.Unlock()
			delete(all.byID, id)
		}),
	}
	// Uploads name only the template's ID, so that has the build's too.
	names := []string{request.Name}
	writeJSON(w, http.StatusAccepted, map[string]any{
		"templateID": request.Name + buildMark + id, "buildID": id, "public": false, "names": names, "aliases": names, "tags": []string{},
	})
	return nil
}

func (s server) findBuild(r *http.Request) (*build, error) {
	_, id, _ := strings.Cut(r.PathValue("name"), buildMark)
	s.builds.mu.Lock()
	defer s.builds.mu.Unlock()
	b := s.builds.byID[id]
	if b == nil {
		return nil, sandbox.NotFound("this proxy has no such build")
	}
	b.idle.Reset(buildIdleFor)
	return b, nil
}

// linkToUpload leads back here.
func (s server) linkToUpload(w http.ResponseWriter, r *http.Request) error {
	scheme := "http://"
	if r.TLS != nil {
		scheme = "https://"
	}
	headers := map[string]string{KeyHeader: r.Header.Get(KeyHeader)}
	writeJSON(w, http.StatusCreated, map[string]any{"present": false, "url": scheme + r.Host + r.URL.EscapedPath(), "headers": headers})
	return nil
}

func (s server) receiveUpload(w http.ResponseWriter, r *http.Request) error {
	b, err := s.findBuild(r)
	if err != nil || !filesHash.MatchString(r.PathValue("hash")) {
		return cmp.Or[error](err, sandbox.BadRequest("that is not the hash of some files"))
	}
	file, err := os.Create(filepath.Join(b.dir, r.PathValue("hash")))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, http.MaxBytesReader(w, r.Body, maxUploadBytes))
	return errors.Join(err, file.Close())
}

func (s server) startBuild(w http.ResponseWriter, r *http.Request) error {
	var def definition
	b, err := s.findBuild(r)
	if err := cmp.Or(err, readJSON(r, &def)); err != nil {
		return err
	}
	if def.StartCmd != "" || cmp.Or(def.FromImageRegistry.Type, "registry") != "registry" {
		return sandbox.BadRequest("a start command, and a cloud's own credentials, are not served by Swarmbox: see its docs/e2b.md")
	}
	from, inherited := def.FromImage, (*apiv1.ImageConfig)(nil)
	if def.FromTemplate != "" || from == defaultImage {
		if from, inherited, err = s.imageOf(r.Context(), cmp.Or(def.FromTemplate, baseTemplate)); err != nil {
			return err
		}
	}
	d, err := translate(cmp.Or(from, defaultImage), inherited, def, b.labels, b.dir)
	if err != nil {
		return err
	}
	req := &apiv1.BuildRequest{Tag: b.template, MemoryMib: b.labels[memoryMetadata]}
	if def.Force || slices.ContainsFunc(def.Steps, func(step templateStep) bool { return step.Force }) {
		req.NoCacheKey = rand.Text()
	}
	if image, err := name.ParseReference(from); err == nil && def.FromImageRegistry.Username != "" {
		auth := &apiv1.RegistryAuth{Username: def.FromImageRegistry.Username, Password: def.FromImageRegistry.Password}
		req.RegistryAuth = map[string]*apiv1.RegistryAuth{image.Context().RegistryStr(): auth}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.status == "waiting" { // or else this is a retry
		b.status = "building"
		go s.runBuild(b, d, req)
	}
	w.WriteHeader(http.StatusAccepted)
	return nil
}

func (s server) runBuild(b *build, d *dockerfile, req *apiv1.BuildRequest) {
	defer os.RemoveAll(b.dir)
	err := os.WriteFile(filepath.Join(b.dir, "Dockerfile"), []byte(strings.Join(d.lines, "\n")), 0o600)
	if err == nil {
		_, err = s.client.Build(b.ctx, b.dir, "", req, b)
	}
	s.templates.forget(b.template)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.status = "ready"
	if failed, ok := errors.AsType[*client.BuildError](err); ok && failed.Line > 0 {
		b.status, b.reason = "error", map[string]string{"message": failed.Message + "\n" + string(failed.Output), "step": d.steps[failed.Line-1]}
	} else if err != nil {
		b.status, b.reason = "error", map[string]string{"message": err.Error()}
	}
}

func (s server) buildStatus(w http.ResponseWriter, r *http.Request) error {
	b, err := s.findBuild(r)
	if err != nil {
		return err
	}
	offset, _ := strconv.Atoi(r.URL.Query().Get("logsOffset")) // by default 0
	b.mu.Lock()
	for ; b.read < offset && len(b.log) > 0; b.read++ {
		b.log, b.logBytes = b.log[1:], b.logBytes-len(b.log[0].Message)-1
	}
	status := map[string]any{
		"templateID": r.PathValue("name"), "buildID": r.PathValue("build"), "status": b.status, "logs": []string{}, "logEntries": append([]logEntry{}, b.log...),
	}
	if b.reason != nil {
		status["reason"] = b.reason
	}
	b.mu.Unlock()
	writeJSON(w, http.StatusOK, status)
	return nil
}
