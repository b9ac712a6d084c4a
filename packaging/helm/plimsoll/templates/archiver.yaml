{{- define "plimsoll.archiver" }}
name: archiver
args: [archive]
config:
  store: {{ include "plimsoll.cell" . | quote }}
  to: {{ .Values.archiver.to | default "file:///var/lib/plimsoll" | quote }}
{{- end }}

{{- if .Values.archiver.enabled }}
{{- $archiver := include "plimsoll.archiver" . | fromYaml | merge (dict "root" . "values" .Values.archiver) }}
{{- if not .Values.archiver.to }}
{{- include "plimsoll.withClaim" $archiver }}
{{- end }}
{{- include "plimsoll.deployment" $archiver }}
{{- end }}
