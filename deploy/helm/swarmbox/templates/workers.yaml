{{- $worker := .Values.worker }}
{{- range $cell := until (int .Values.cells) }}
{{- $group := dict "root" $ "role" "worker" "name" (printf "%s-worker-%d" $.Release.Name $cell) "values" $worker "port" 10000 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $group.name }}
  labels: {{- include "swarmbox.labels" $group | nindent 4 }}
spec:
  {{- include "swarmbox.replicas" $group | nindent 2 }}
  serviceName: {{ $group.name }}
  podManagementPolicy: Parallel
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxUnavailable: {{ $worker.maxUnavailable }}}
  template:
    metadata:
      labels: {{- include "swarmbox.labels" $group | nindent 8 }}
    spec:
      {{- include "swarmbox.pod" $group | nindent 6 }}
      terminationGracePeriodSeconds: {{ add $worker.drainSeconds 30 }}
      {{- include "swarmbox.spread" $group | nindent 6 }}
      # Workers in two containers of one machine would give their sandboxes the same uids.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              namespaceSelector: {}
              labelSelector:
                matchLabels: {app.kubernetes.io/name: swarmbox, app.kubernetes.io/component: worker}
      containers:
        - {{- include "swarmbox.container" $group | nindent 10 }}
            - --cell={{ $cell }}
            - --host=$(NODE_NAME)
            - --dir=/var/lib/swarmbox/worker
            - --slots={{ int $worker.slots }}
            - --cpu-millis={{ int $worker.cpuMillis }}
            - --memory-mib={{ int $worker.memoryMiB }}
            - --drain-timeout={{ int $worker.drainSeconds }}s
            {{- include "swarmbox.args" $group | indent 12 }}
          securityContext: {privileged: true}
          # No limits: each sandbox has its own, and a worker that is throttled loses its lease.
          resources:
            requests: {cpu: {{ int $worker.cpuMillis }}m, memory: {{ add $worker.memoryMiB $worker.overheadMiB }}Mi}
  {{- include "swarmbox.disk" $group | nindent 2 }}
---
{{ include "swarmbox.budget" $group }}
{{- end }}
