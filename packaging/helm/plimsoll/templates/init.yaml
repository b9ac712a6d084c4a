{{- define "plimsoll.init" }}
{{- $record := printf "%s-cell" (include "plimsoll.prefix" .) }}
name: init
certificate: operator
# The job makes the ConfigMap itself, so no uninstall deletes it.
args:
  - pod
  - init-cell
  - --window={{ .Values.cell.window }}
  - --store={{ include "plimsoll.cell" . }}
  - --timeout=10m
  - --config-map={{ $record }}
rules:
  - {apiGroups: [""], resources: [configmaps], verbs: [create]}
  - {apiGroups: [""], resources: [configmaps], verbs: [get], resourceNames: [{{ $record }}]}
{{- end }}

{{- $init := include "plimsoll.init" . | fromYaml | merge (dict "root" . "values" (omit .Values.console "volumes" "volumeMounts")) }}
{{- include "plimsoll.withAccount" $init }}
{{- include "plimsoll.job" $init }}
