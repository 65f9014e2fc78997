{{- if not (has (int .Values.ledger.replicas) (list 3 5)) }}
{{- fail "ledger.replicas must be 3, to survive losing one, or 5, to survive losing two" }}
{{- end }}
{{- range $cell := until (int .Values.cells) }}
{{- $group := dict "root" $ "role" "ledger" "name" (printf "%s-ledger-%d" $.Release.Name $cell) "values" $.Values.ledger "port" 6000 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $group.name }}
  labels: {{- include "swarmbox.labels" $group | nindent 4 }}
spec:
  {{- include "swarmbox.replicas" $group | nindent 2 }}
  serviceName: {{ $group.name }}
  # With no leader, a replica is not ready until all have started. An upgrade still restarts one at a time.
  podManagementPolicy: Parallel
  template:
    metadata:
      labels: {{- include "swarmbox.labels" $group | nindent 8 }}
    spec:
      {{- include "swarmbox.pod" $group | nindent 6 }}
      {{- include "swarmbox.spread" $group | nindent 6 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {swarmbox/group: {{ $group.name }}}
      containers:
        - {{- include "swarmbox.container" $group | nindent 10 }}
            - --cell={{ $cell }}
            - --replica=$(POD_INDEX)
            - --dir=/var/lib/swarmbox/ledger
            {{- include "swarmbox.args" $group | indent 12 }}
  {{- include "swarmbox.disk" $group | nindent 2 }}
---
{{ include "swarmbox.budget" $group }}
{{- range $replica := until (int $.Values.ledger.replicas) }}
---
# This address outlives the pod. A pod's own DNS name can point to its last address for 30 s, and a lease is shorter.
apiVersion: v1
kind: Service
metadata:
  name: {{ $group.name }}-{{ $replica }}
  labels: {{- include "swarmbox.labels" $group | nindent 4 }}
spec:
  selector: {statefulset.kubernetes.io/pod-name: {{ $group.name }}-{{ $replica }}}
  publishNotReadyAddresses: true # it needs its peers to become ready
  ports:
    - {name: ledger, port: 6000}
    - {name: peers, port: 6001}
{{- end }}
{{- end }}
