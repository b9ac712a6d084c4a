{{- define "plimsoll.biller" }}
name: biller
args: {{ prepend (.Values.biller.args | default list) "tally" | toJson }}
replicas: {{ if and .Values.biller.databaseSecret .Values.biller.standby }}2{{ else }}1{{ end }}
config:
  store: [{{ include "plimsoll.cell" . | quote }}]
  {{- if not .Values.biller.databaseSecret }}
  db: /var/lib/plimsoll/bills.db
  {{- end }}
{{- end }}

{{- if .Values.biller.enabled }}
{{- $biller := include "plimsoll.biller" . | fromYaml | merge (dict "root" . "values" .Values.biller) }}
{{- if .Values.biller.databaseSecret }}
{{- include "plimsoll.withDatabase" $biller }}
{{- else }}
{{- include "plimsoll.withClaim" $biller }}
{{- end }}
{{- include "plimsoll.deployment" $biller }}
{{- end }}
