{{- range $cell := until (int .Values.cells) }}
{{- $group := dict "root" $ "role" "collector" "name" (printf "%s-collector-%d" $.Release.Name $cell) "values" $.Values.collector "port" 8000 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $group.name }}
  labels: {{- include "swarmbox.labels" $group | nindent 4 }}
spec:
  {{- include "swarmbox.replicas" $group | nindent 2 }}
  template:
    metadata:
      labels: {{- include "swarmbox.labels" $group | nindent 8 }}
    spec:
      {{- include "swarmbox.pod" $group | nindent 6 }}
      {{- include "swarmbox.spread" $group | nindent 6 }}
      containers:
        - {{- include "swarmbox.container" $group | nindent 10 }}
            - --cell={{ $cell }}
            {{- if $.Values.collector.storage }}
            - --dir=/var/lib/swarmbox/collector
            - --image-cache-mib={{ int $.Values.collector.cacheMiB }}
            {{- end }}
            - {{ printf "--store=%s" (required "set store.url to s3://BUCKET" $.Values.store.url) | quote }}
            {{- include "swarmbox.args" $group | indent 12 }}
          {{- with $.Values.store.secret }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
---
{{ include "swarmbox.budget" $group }}
{{- end }}
