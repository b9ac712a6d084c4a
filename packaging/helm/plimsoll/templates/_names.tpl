{{/*
Most templates take a component: a dictionary with the chart's context as `root`, the component's `name`, and its `values`.
*/}}

{{/* The start of every object's name. secrets.sh uses the same rule. Takes the chart's context. */}}
{{- define "plimsoll.prefix" -}}
{{ .Release.Name }}{{ if not (contains "plimsoll" .Release.Name) }}-plimsoll{{ end }}
{{- end }}

{{- define "plimsoll.name" -}}
{{ include "plimsoll.prefix" .root }}-{{ .name }}
{{- end }}

{{/* The DNS name of a component's Service. */}}
{{- define "plimsoll.domain" -}}
{{ include "plimsoll.name" . }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{/* The cell's name, as it stands in --store and in a certificate's URI. Takes the chart's context. */}}
{{- define "plimsoll.escapedCell" -}}
{{ .Values.cell.name | default .Release.Name | urlquery | replace "+" "%20" }}
{{- end }}

{{/* The cell's name and its replicas' addresses, as --store takes them. Takes the chart's context. */}}
{{- define "plimsoll.cell" -}}
{{- $store := dict "root" . "name" "store" }}
{{- include "plimsoll.escapedCell" . }}=
{{- range $i := until (int .Values.store.replicas) }}
{{- if $i }},{{ end }}{{ include "plimsoll.name" $store }}-{{ $i }}.{{ include "plimsoll.domain" $store }}:{{ $.Values.store.port }}
{{- end }}
{{- end }}

{{- define "plimsoll.selector" -}}
app.kubernetes.io/name: plimsoll
app.kubernetes.io/instance: {{ quote .root.Release.Name }}
app.kubernetes.io/component: {{ .name }}
{{- end }}

{{/* An object's metadata. The component may add a `suffix` to its name. */}}
{{- define "plimsoll.metadata" -}}
name: {{ include "plimsoll.name" . }}{{ with .suffix }}-{{ . }}{{ end }}
namespace: {{ quote .root.Release.Namespace }}
labels:
  {{- include "plimsoll.selector" . | nindent 2 }}
  app.kubernetes.io/version: {{ quote .root.Chart.AppVersion }}
  app.kubernetes.io/managed-by: {{ .root.Release.Service }}
{{- end }}

{{/*
A Job cannot be changed, so its name ends in a digest of the revision and the values. The values count because
`helm template` always renders revision 1. Takes the chart's context.
*/}}
{{- define "plimsoll.jobSuffix" -}}
{{ list .Release.Revision .Chart.Version .Chart.AppVersion .Values | toJson | sha256sum | trunc 8 }}
{{- end }}
