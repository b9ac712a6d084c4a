{{/* A job makes a token with the signer's files, and puts it in the Secret that the agents mount. */}}
{{- define "plimsoll.token" }}
{{- $secret := printf "%s-token" (include "plimsoll.prefix" .) }}
name: token
certificate: signer
args: [pod, put-secret, {{ $secret }}, /run/plimsoll/token]
mounts:
  - {name: token, mountPath: /run/plimsoll}
volumes:
  - {name: token, emptyDir: {medium: Memory}}
rules:
  - {apiGroups: [""], resources: [secrets], verbs: [patch], resourceNames: [{{ $secret }}]}
{{- end }}

{{- define "plimsoll.makeToken" }}
name: make-token
args: [certs, token, --ca-dir=/etc/plimsoll/tls, {{ printf "--prefix=%s" .prefix | quote }}, --valid={{ .valid }}, --out=/run/plimsoll/token]
{{- end }}

{{- if .Values.signer.enabled }}
{{- $token := include "plimsoll.token" . | fromYaml | merge (dict "root" . "values" .Values.signer) }}
{{- $make := merge (include "plimsoll.container" $token | fromYaml) (include "plimsoll.makeToken" .Values.signer.token | fromYaml) }}
{{- $_ := set $token "initContainers" (list $make) }}
{{- include "plimsoll.withAccount" $token }}
{{- include "plimsoll.job" $token }}
---
apiVersion: v1
kind: Secret
metadata:
  {{- include "plimsoll.metadata" $token | nindent 2 }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  {{- include "plimsoll.metadata" $token | nindent 2 }}
spec:
  schedule: {{ quote .Values.signer.token.schedule }}
  concurrencyPolicy: Replace
  jobTemplate:
    spec:
      {{- include "plimsoll.jobSpec" $token | nindent 6 }}
{{- end }}
