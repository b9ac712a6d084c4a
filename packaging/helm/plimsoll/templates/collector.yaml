{{/* The collector has a pod of its own, so that the agent's pod holds no token of the Kubernetes API. */}}
{{- define "plimsoll.collector" }}
name: collector
certificate: none
account: true
args: [collect, kubernetes]
env:
  - {name: PLIMSOLL_NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
config:
  agent: /run/plimsoll-agent
  state: /var/lib/plimsoll
  insecure: true # applies only to its metrics, which are counts and name nobody
mounts:
  - {name: data, mountPath: /var/lib/plimsoll}
  - {name: socket, mountPath: /run/plimsoll-agent, readOnly: true}
volumes:
  - name: data
    hostPath: {type: DirectoryOrCreate, path: {{ printf "%s/%s/%s/collector" .Values.agent.volume.path .Release.Namespace .Release.Name | quote }}}
  - {name: socket, hostPath: {type: DirectoryOrCreate, path: {{ quote .Values.agent.socketDir }}}}
{{- end }}

{{- if .Values.collector.enabled }}
{{- $values := merge (pick .Values.agent "nodeSelector" "tolerations" "affinity" "priorityClassName") .Values.collector }}
{{- $collector := include "plimsoll.collector" . | fromYaml | merge (dict "root" . "values" $values) }}
{{- include "plimsoll.daemonSet" (set $collector "ownDirs" (list "/var/lib/plimsoll")) }}
{{- $name := include "plimsoll.name" $collector }}
{{- $clusterWide := omit (include "plimsoll.metadata" (dict "root" . "name" "collector" "suffix" .Release.Namespace) | fromYaml) "namespace" }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "plimsoll.metadata" $collector | nindent 2 }}
---
# No role can be limited to the pods of one node.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {{ toJson $clusterWide }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {{ toJson $clusterWide }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $clusterWide.name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }}}
{{- end }}
