{{- $group := dict "root" $ "role" "scheduler" "name" (printf "%s-scheduler" .Release.Name) "values" .Values.scheduler "port" 7000 }}
# Schedulers keep no state. This is a StatefulSet so that each has a name: clients fail over among a list of them.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $group.name }}
  labels: {{- include "swarmbox.labels" $group | nindent 4 }}
spec:
  {{- include "swarmbox.replicas" $group | nindent 2 }}
  serviceName: {{ $group.name }}
  podManagementPolicy: Parallel
  minReadySeconds: 30 # so that clients' DNS has its new address before the next is restarted
  template:
    metadata:
      labels: {{- include "swarmbox.labels" $group | nindent 8 }}
    spec:
      {{- include "swarmbox.pod" $group | nindent 6 }}
      terminationGracePeriodSeconds: 630 # its --drain-timeout, and 30 s more
      {{- include "swarmbox.spread" $group | nindent 6 }}
      containers:
        - {{- include "swarmbox.container" $group | nindent 10 }}
            {{- include "swarmbox.args" $group | indent 12 }}
---
{{ include "swarmbox.budget" $group }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $group.name }}
  labels: {{- include "swarmbox.labels" $group | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- include "swarmbox.labels" $group | nindent 4 }}
  publishNotReadyAddresses: true # a scheduler with no workers still serves statuses and results
  ports:
    - {name: api, port: 7000}
