{{- define "plimsoll.agent" }}
{{- $values := .Values.agent }}
{{- $ack := $values.ack | default (ternary "landed" "local" $values.volume.ephemeral) }}
{{- $signer := printf "https://%s:%v" (include "plimsoll.domain" (dict "root" . "name" "signer")) .Values.signer.port }}
{{- $release := printf "%s/%s" .Release.Namespace .Release.Name }}
name: agent
certificate: none # it joins, and keeps its key beside its journal
# There is no --retire-on-exit: the next pod on this node goes on with the same journal.
args: [agent]
config:
  dir: /var/lib/plimsoll/agent
  witness-dir: /run/plimsoll
  listen: /run/plimsoll-agent/agent.sock
  socket-group: plimsoll-append
  store: {{ include "plimsoll.cell" . | quote }}
  join: {{ $values.join.url | default $signer | quote }}
  join-token-file: /etc/plimsoll/join/token
  ack: {{ $ack }}
  {{- if eq $ack "landed" }}
  fence-after: {{ $values.fenceAfter }}
  {{- end }}
groups: [65533] # plimsoll-append
mounts:
  - {name: data, mountPath: /var/lib/plimsoll}
  - {name: witness, mountPath: /run/plimsoll}
  - {name: socket, mountPath: /run/plimsoll-agent}
  - {name: token, mountPath: /etc/plimsoll/join, readOnly: true}
volumes:
  - {name: data, hostPath: {type: DirectoryOrCreate, path: {{ printf "%s/%s" $values.volume.path $release | quote }}}}
  - {name: witness, hostPath: {type: DirectoryOrCreate, path: {{ printf "%s/%s" $values.volume.witnessPath $release | quote }}}}
  - {name: socket, hostPath: {type: DirectoryOrCreate, path: {{ quote $values.socketDir }}}}
  - name: token
    secret:
      secretName: {{ $values.join.tokenSecret | default (printf "%s-token" (include "plimsoll.prefix" .)) | quote }}
      defaultMode: 288 # 0440
      items: [{key: token, path: token}] # so the pod waits until the Secret has a token
{{- end }}

{{/* A kubelet makes a node's directories for root, and fsGroup does not apply to them. */}}
{{- define "plimsoll.ownDirs" }}
name: own-dirs
args: [pod, own-dirs, "65532", /var/lib/plimsoll, /run/plimsoll, /run/plimsoll-agent]
securityContext: {runAsUser: 0, runAsNonRoot: false, capabilities: {add: [CHOWN]}}
{{- end }}

{{- if .Values.agent.enabled }}
{{- $agent := include "plimsoll.agent" . | fromYaml | merge (dict "root" . "values" .Values.agent) }}
{{- $ownDirs := mergeOverwrite (include "plimsoll.container" $agent | fromYaml) (include "plimsoll.ownDirs" . | fromYaml) }}
{{- $_ := set $agent "initContainers" (list $ownDirs) }}
{{- include "plimsoll.withMetrics" $agent }}
{{- include "plimsoll.configMap" $agent }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  {{- include "plimsoll.metadata" $agent | nindent 2 }}
spec:
  # A journal has one agent at a time, so the old pod ends before the new one starts.
  updateStrategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 10%}
  selector:
    matchLabels:
      {{- include "plimsoll.selector" $agent | nindent 6 }}
  template:
    {{- include "plimsoll.pod" $agent | nindent 4 }}
{{- end }}
