package e2b

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// run holds every sandbox that is made through this API.
	run = "e2b"
	// baseTemplate is E2B's default. Any other template has been built, or is the name of an image.
	baseTemplate  = "base"
	templateLabel = "e2b.template"
	// E2B sizes a sandbox by its template. Here these keys of its metadata do.
	cpuMetadata, memoryMetadata = sandbox.CPULabel, sandbox.MemoryLabel
	// ImageMetadata names the image of a create that has no template.
	ImageMetadata = "swarmbox.image"
	// daemonVersion tells the SDKs which features to use. The next has metadata on files.
	daemonVersion   = "0.6.1"
	defaultTimeoutS = 300
	killWait        = 2 * time.Second
	// A new sandbox's status is read after this long, then twice as long, and so on up to the last.
	firstStatusPause, lastStatusPause = 10 * time.Millisecond, time.Second
)

type createRequest struct {
	TemplateID    string
	Timeout       float64
	Metadata      map[string]string
	EnvVars       map[string]string
	Network       network
	AllowInternet *bool `json:"allow_internet_access"`

	// These are not served.
	AutoPause    bool
	MCP, IAM     map[string]json.RawMessage
	VolumeMounts []json.RawMessage
}

func (c *createRequest) template() string {
	if cmp.Or(c.TemplateID, baseTemplate) != baseTemplate {
		return c.TemplateID
	}
	return cmp.Or(c.Metadata[ImageMetadata], baseTemplate)
}

func (c *createRequest) spec(key, image string, sizes map[string]string) (*apiv1.CreateRequest, error) {
	if c.AutoPause || len(c.MCP)+len(c.IAM)+len(c.VolumeMounts) > 0 {
		return nil, sandbox.BadRequest("pausing at a timeout, MCP, IAM and volumes are not served by Swarmbox: see its docs/e2b.md")
	}
	spec := &apiv1.CreateRequest{
		Run: run, Key: key, Idle: true, Env: c.EnvVars, TimeoutS: cmp.Or(c.Timeout, defaultTimeoutS),
		Labels: map[string]string{templateLabel: c.template()},
	}
	maps.Copy(spec.Labels, c.Metadata)
	spec.Image, spec.WritableRoot = image, image == ""
	for name, field := range map[string]*uint32{cpuMetadata: &spec.CpuMillis, memoryMetadata: &spec.MemoryMib} {
		n, err := strconv.ParseUint(cmp.Or(c.Metadata[name], sizes[name], "0"), 10, 32)
		if err != nil {
			return nil, sandbox.BadRequest("the metadata %s must be a whole number", name)
		}
		*field = uint32(n)
	}
	return spec, nil
}

// info is every form in which E2B describes a sandbox.
type info struct {
	SandboxID   string            `json:"sandboxID"`
	TemplateID  string            `json:"templateID"`
	ClientID    string            `json:"clientID"`
	EnvdVersion string            `json:"envdVersion"`
	AccessToken string            `json:"envdAccessToken,omitempty"`
	State       string            `json:"state"`
	StartedAt   time.Time         `json:"startedAt"`
	EndAt       time.Time         `json:"endAt"`
	CPUCount    uint32            `json:"cpuCount"`
	MemoryMB    uint32            `json:"memoryMB"`
	DiskSizeMB  uint32            `json:"diskSizeMB"`
	Metadata    map[string]string `json:"metadata,omitempty"`
	// These are about pausing. The SDKs need them, and null means never.
	PausedRetentionS *int       `json:"pausedRetentionSeconds"`
	ExpiresAt        *time.Time `json:"expiresAt"`
}

func newInfo(box *apiv1.Sandbox, details *apiv1.Details) info {
	metadata := maps.Clone(box.Labels)
	delete(metadata, templateLabel)
	return info{
		SandboxID: box.Id, TemplateID: box.Labels[templateLabel], ClientID: box.Worker, EnvdVersion: daemonVersion, State: stateOf(details),
		StartedAt: time.UnixMicro(details.StartedUs).UTC(), EndAt: time.UnixMicro(details.DeadlineUs).UTC(),
		CPUCount: (details.CpuMillis + 999) / 1000, MemoryMB: details.MemoryMib, Metadata: metadata,
	}
}

func (s server) create(w http.ResponseWriter, r *http.Request) error {
	var request createRequest
	if err := readJSON(r, &request); err != nil {
		return err
	}
	image, config, err := s.imageOf(r.Context(), request.template())
	if err != nil {
		return err
	}
	spec, err := request.spec(r.Header.Get("Idempotency-Key"), image, config.GetLabels())
	if err != nil {
		return err
	}
	sandbox.Pack(spec, s.pack)
	var started *info
	request.Network.AllowInternet = request.AllowInternet
	err = request.Network.apply(func(rules []string) (err error) {
		spec.AllowNetwork = rules
		started, err = s.launch(r.Context(), spec)
		return err
	})
	if err == nil {
		writeJSON(w, http.StatusCreated, started)
	}
	return err
}

func (s server) launch(ctx context.Context, spec *apiv1.CreateRequest) (*info, error) {
	box, err := s.client.Create(ctx, spec)
	if err != nil {
		return nil, err
	}
	box.Labels = spec.Labels
	described, err := s.describe(ctx, box) // which waits for its start
	if errors.Is(err, goneError{box.Id}) {
		if ended, _ := s.client.Wait(ctx, box.Id); ended.GetReason() == apiv1.Reason_failed_to_start {
			return nil, sandbox.BadRequest("sandbox %s could not start: its result says why", box.Id)
		}
	}
	if err == nil {
		s.recent.add(box)
	}
	return described, err
}

// labelled returns a sandbox's status. Of one that another proxy has just made, that has no labels until its worker has published it.
func (s server) labelled(ctx context.Context, id string) (*apiv1.Sandbox, error) {
	if box := s.recent.get(id); box != nil {
		return box, nil
	}
	for pause := firstStatusPause; ; pause *= 2 {
		box, err := s.client.Get(ctx, id)
		if err != nil || box.Run != "" || box.State >= apiv1.State_exited || pause > lastStatusPause || !ctxtime.Sleep(ctx, pause) {
			return box, err
		}
	}
}

func (s server) get(w http.ResponseWriter, r *http.Request) error {
	box, err := s.labelled(r.Context(), r.PathValue("id"))
	if err != nil {
		return s.blame(r.Context(), r.PathValue("id"), err)
	}
	described, err := s.describe(r.Context(), box)
	if err == nil {
		writeJSON(w, http.StatusOK, described)
	}
	return err
}

func (s server) describe(ctx context.Context, box *apiv1.Sandbox) (*info, error) {
	details, err := s.inspect(ctx, box.Id)
	if err != nil {
		return nil, err
	}
	described := newInfo(box, details)
	described.AccessToken = s.tokens.of(box.Id)
	return &described, nil
}

// connect resumes a sandbox, and makes it last for at least the request's timeout.
func (s server) connect(w http.ResponseWriter, r *http.Request) error {
	var request struct{ Timeout float64 }
	if err := readJSON(r, &request); err != nil {
		return err
	}
	details, err := s.resume(r.Context(), r.PathValue("id"))
	if err != nil {
		return err
	}
	timeoutS := cmp.Or(request.Timeout, defaultTimeoutS)
	if time.Until(time.UnixMicro(details.DeadlineUs)).Seconds() < timeoutS {
		if err := s.moveDeadline(r.Context(), r.PathValue("id"), timeoutS); err != nil {
			return err
		}
	}
	return s.get(w, r)
}

func (s server) setTimeout(w http.ResponseWriter, r *http.Request) error {
	var request struct{ Timeout float64 }
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if err := s.moveDeadline(r.Context(), r.PathValue("id"), request.Timeout); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s server) moveDeadline(ctx context.Context, id string, timeoutS float64) error {
	if err := sandbox.CheckTimeout(timeoutS); err != nil {
		return err
	}
	_, err := s.client.SetTimeout(ctx, id, sandbox.Seconds(timeoutS))
	return s.blame(ctx, id, err)
}

// kill goes on if its caller hangs up.
func (s server) kill(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), restTimeout)
	defer cancel()
	id := r.PathValue("id")
	if _, err := s.inspect(ctx, id); isDead(id, err) {
		return goneError{id}
	}
	if _, err := s.client.Kill(ctx, id); err != nil {
		return err
	}
	s.recent.boxes.Delete(id)
	// E2B's users expect it to have ended. If this fails, it is still being killed.
	ctx, cancel = context.WithTimeout(ctx, killWait)
	defer cancel()
	_, _ = s.client.Wait(ctx, id)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s server) health(w http.ResponseWriter, r *http.Request) error {
	to, err := targetOf(r.Header)
	if err != nil {
		return err
	}
	details, err := s.inspect(r.Context(), to.id)
	if err != nil {
		return err
	}
	if details.Paused {
		return goneError{to.id}
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func readJSON(r *http.Request, into any) error {
	if err := json.NewDecoder(r.Body).Decode(into); err != nil && !errors.Is(err, io.EOF) {
		return sandbox.BadRequest("the body cannot be read: %v", err)
	}
	return nil
}
