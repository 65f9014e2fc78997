# How each call of api.proto appears over HTTP and JSON.
type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: swarmbox.v1.Swarmbox.Create, post: /v1/sandboxes, body: "*"}
    - {selector: swarmbox.v1.Swarmbox.CreateBatch, post: "/v1/sandboxes:batchCreate", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.Get, get: "/v1/sandboxes/{id}"}
    - {selector: swarmbox.v1.Swarmbox.GetBatch, post: "/v1/sandboxes:batchGet", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.Wait, get: "/v1/sandboxes/{id}/wait"}
    - {selector: swarmbox.v1.Swarmbox.Kill, delete: "/v1/sandboxes/{id}"}
    - {selector: swarmbox.v1.Swarmbox.GetResult, get: "/v1/sandboxes/{id}/result"}
    - {selector: swarmbox.v1.Swarmbox.Exec, post: "/v1/sandboxes/{id}/exec", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.AttachExec, get: "/v1/sandboxes/{id}/exec"}
    - {selector: swarmbox.v1.Swarmbox.WriteStdin, post: "/v1/sandboxes/{id}/exec/stdin", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.SignalExec, post: "/v1/sandboxes/{id}/exec/signal", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.ResizeTerminal, post: "/v1/sandboxes/{id}/exec/resize", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.Inspect, get: "/v1/sandboxes/{id}/details"}
    - {selector: swarmbox.v1.Swarmbox.ReadLogs, get: "/v1/sandboxes/{id}/logs"}
    - {selector: swarmbox.v1.Swarmbox.GetStats, get: "/v1/sandboxes/{id}/stats"}
    - {selector: swarmbox.v1.Swarmbox.SetTimeout, post: "/v1/sandboxes/{id}/timeout", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.SetCpuRequest, put: "/v1/sandboxes/{id}/cpu-request", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.SetNetwork, put: "/v1/sandboxes/{id}/network", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.AbandonCall, post: "/v1/sandboxes/{id}/abandon", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.StopService, post: "/v1/sandboxes/{id}/stop-service", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.Pause, post: "/v1/sandboxes/{id}/pause", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.Resume, post: "/v1/sandboxes/{id}/resume", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.PauseRun, post: "/v1/runs/{run}/pause", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.ResumeRun, post: "/v1/runs/{run}/resume", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.ReadFile, get: "/v1/sandboxes/{id}/file"}
    - {selector: swarmbox.v1.Swarmbox.WriteFile, put: "/v1/sandboxes/{id}/file", body: file}
    - {selector: swarmbox.v1.Swarmbox.StageFile, post: "/v1/sandboxes/{id}/file/pieces", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.CreateSnapshot, post: "/v1/sandboxes/{id}/snapshots", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.GetSnapshot, get: "/v1/snapshots/{image}"}
    - {selector: swarmbox.v1.Swarmbox.ListSnapshots, get: /v1/snapshots}
    - {selector: swarmbox.v1.Swarmbox.ListRuns, get: /v1/runs}
    - {selector: swarmbox.v1.Swarmbox.List, get: "/v1/runs/{run}/sandboxes"}
    - {selector: swarmbox.v1.Swarmbox.ReportUnscored, post: "/v1/runs/{run}/unscored", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.KillRun, delete: "/v1/runs/{run}"}
    - {selector: swarmbox.v1.Swarmbox.ReadFeed, get: "/v1/runs/{run}/results"}
    - {selector: swarmbox.v1.Swarmbox.PrepareImage, post: "/v1/images:prepare", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.ListImages, get: "/v1/images"}
    - {selector: swarmbox.v1.Swarmbox.RemoveImage, post: "/v1/images:remove", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.SetTenant, put: "/v1/tenants/{name}", body: "*"}
    - {selector: swarmbox.v1.Swarmbox.RemoveTenant, delete: "/v1/tenants/{name}"}
    - {selector: swarmbox.v1.Swarmbox.ListTenants, get: /v1/tenants}
    - {selector: swarmbox.v1.Swarmbox.GetFleet, get: /v1/fleet}
    - {selector: swarmbox.v1.Swarmbox.Drain, post: "/v1/workers/{worker}/drain"}
    - {selector: swarmbox.v1.Swarmbox.AcceptKeyLoss, post: "/v1/cells/{cell}/accept-key-loss"}
