{{/*
Most of these take a group: the pods of one role in one cell, or all the schedulers. A group is a dict of
  root (the chart's context), role, name, and values (the role's part of values.yaml).
*/}}

{{/* The --ledgers flag. Each replica has a Service of its own, which is named after its pod. */}}
{{- define "swarmbox.ledgers" -}}
{{- $cells := list }}
{{- range $cell := until (int .Values.cells) }}
  {{- $replicas := list }}
  {{- range $replica := until (int $.Values.ledger.replicas) }}
    {{- $replicas = append $replicas (printf "%s-ledger-%d-%d.%s.svc:6000" $.Release.Name $cell $replica $.Release.Namespace) }}
  {{- end }}
  {{- $cells = append $cells (join "," $replicas) }}
{{- end }}
{{- join "/" $cells }}
{{- end }}

{{- define "swarmbox.labels" -}}
app.kubernetes.io/name: swarmbox
app.kubernetes.io/instance: {{ .root.Release.Name }}
app.kubernetes.io/component: {{ .role }}
swarmbox/group: {{ .name }}
{{- end }}

{{/* The start of a StatefulSet's or Deployment's spec. */}}
{{- define "swarmbox.replicas" -}}
replicas: {{ int .values.replicas }}
selector:
  matchLabels: {{- include "swarmbox.labels" . | nindent 4 }}
{{- end }}

{{/* What every pod's spec has. The Secret holds a directory that `swarmbox credentials` made. */}}
{{- define "swarmbox.pod" -}}
# A Service's variables could be taken for flags, since those are SWARMBOX_* too.
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson .values.nodeSelector }}
tolerations: {{ toJson .values.tolerations }}
{{- if ne .role "worker" }}
securityContext: {runAsNonRoot: true, runAsUser: 65534, runAsGroup: 65534, fsGroup: 65534, seccompProfile: {type: RuntimeDefault}}
{{- end }}
volumes:
  - name: credentials
    secret:
      secretName: {{ eq .role "worker" | ternary .name (printf "%s-%s" .root.Release.Name .role) }}
      defaultMode: 288 # 0440
  {{- if eq .role "worker" }}
  # The kernel adds loop devices, for sandboxes' images, only to the machine's own /dev.
  - {name: devices, hostPath: {path: /dev}}
  {{- else if and (eq .role "collector") .values.storage }}
  # It is only a cache, so it ties the pod to no machine or zone, and results wait for no disk to be moved.
  - name: data
    ephemeral:
      volumeClaimTemplate:
        spec: {{- include "swarmbox.claim" . | nindent 10 }}
  {{- end }}
{{- end }}

{{/* The pod's container, up to the arguments that every role has. It also takes a port. */}}
{{- define "swarmbox.container" -}}
name: {{ .role }}
image: {{ required "set image to where you pushed the image of `make image`" .root.Values.image | quote }}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  # Kubernetes 1.35 copies this label from the node. Without it, the zone is empty.
  - {name: SWARMBOX_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
  {{- if eq .role "ledger" }}
  - {name: POD_INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
  {{- else if eq .role "worker" }}
  - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
  {{- end }}
ports:
  - {name: {{ .role }}, containerPort: {{ .port }}}
  - {name: metrics, containerPort: 9100}
# The kubelet has no certificate, so the probe runs in the pod. It cannot expand $(POD_IP), so a shell does.
readinessProbe:
  exec:
    command: [sh, -c, "exec swarmbox ready --wait=0 --credentials=/etc/swarmbox/credentials $POD_IP:9100"]
  periodSeconds: 5
  timeoutSeconds: 10
volumeMounts:
  - {name: credentials, mountPath: /etc/swarmbox/credentials, readOnly: true}
  {{- if .values.storage }}
  - {name: data, mountPath: /var/lib/swarmbox}
  {{- end }}
{{- if eq .role "worker" }}
  - {name: devices, mountPath: /dev}
{{- else }}
resources: {{ toJson .values.resources }}
securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
{{- end }}
args:
  - {{ .role }}
  - --name=$(POD_NAME)
  - --listen=$(POD_IP):{{ .port }}
  - --metrics-listen=$(POD_IP):9100
  - --credentials=/etc/swarmbox/credentials
  - --ledgers={{ include "swarmbox.ledgers" .root }}
{{- end }}

{{/* The operator's own arguments. They come last, so that they override the chart's. */}}
{{- define "swarmbox.args" -}}
{{- range .values.args }}
- {{ quote . }}
{{- end }}
{{- end }}

{{/* Puts a group's pods in different zones and on different machines, where there are enough. */}}
{{- define "swarmbox.spread" -}}
topologySpreadConstraints:
  {{- with .root.Values.zoneSpread }}
  - maxSkew: 1
    topologyKey: topology.kubernetes.io/zone
    whenUnsatisfiable: {{ if eq $.role "ledger" }}{{ . }}{{ else }}ScheduleAnyway{{ end }}
    labelSelector:
      matchLabels: {swarmbox/group: {{ $.name }}}
  {{- end }}
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {swarmbox/group: {{ .name }}}
{{- end }}

{{- define "swarmbox.disk" -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec: {{- include "swarmbox.claim" . | nindent 6 }}
{{- end }}

{{- define "swarmbox.claim" -}}
accessModes: [ReadWriteOnce]
{{- with .values.storageClass }}
storageClassName: {{ quote . }}
{{- end }}
resources: {requests: {storage: {{ .values.storage }}}}
{{- end }}

{{- define "swarmbox.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .name }}
  labels: {{- include "swarmbox.labels" . | nindent 4 }}
spec:
  maxUnavailable: {{ .values.maxUnavailable | default 1 }}
  selector:
    matchLabels: {{- include "swarmbox.labels" . | nindent 6 }}
{{- end }}
