{{- define "plimsoll.console" }}
name: console
certificate: operator
args: [pod, idle]
env:
  - {name: PLIMSOLL_STORE, value: {{ include "plimsoll.cell" . | quote }}}
{{- end }}

{{- if .Values.console.enabled }}
{{- $console := include "plimsoll.console" . | fromYaml | merge (dict "root" . "values" .Values.console) }}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "plimsoll.metadata" $console | nindent 2 }}
spec:
  selector:
    matchLabels:
      {{- include "plimsoll.selector" $console | nindent 6 }}
  template:
    {{- include "plimsoll.pod" $console | nindent 4 }}
{{- end }}
