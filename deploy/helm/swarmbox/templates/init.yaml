{{- if and .Release.IsInstall .Values.init }}
{{- $group := dict "root" $ "role" "init" "name" (printf "%s-init" .Release.Name) }}
# No upgrade has this Job, so none can take a cluster whose disks are missing for a new one.
# It is no hook, since `helm install --wait` runs those only once the pods are ready, and they wait for it.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $group.name }}
  labels: {{- include "swarmbox.labels" $group | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- include "swarmbox.labels" $group | nindent 8 }}
    spec:
      {{- include "swarmbox.pod" (dict "root" $ "role" "ledger" "values" .Values.ledger) | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: init
          image: {{ .Values.image | quote }}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: credentials, mountPath: /etc/swarmbox/credentials, readOnly: true}
          args:
            - init
            - --credentials=/etc/swarmbox/credentials
            - --ledgers={{ include "swarmbox.ledgers" $ }}
            - --wait=1h
{{- end }}
