{{- define "plimsoll.signer" }}
name: signer
args: [certs, serve]
replicas: {{ .Values.signer.replicas }}
independent: true
config:
  listen: ":{{ .Values.signer.port }}"
  state-dir: /var/lib/plimsoll
mounts:
  - {name: data, mountPath: /var/lib/plimsoll}
ports:
  - {name: join, containerPort: {{ .Values.signer.port }}}
{{- end }}

{{- if .Values.signer.enabled }}
{{- $signer := include "plimsoll.signer" . | fromYaml | merge (dict "root" . "values" .Values.signer) }}
{{- include "plimsoll.deployment" $signer }}
{{- end }}
