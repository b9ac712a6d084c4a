{{/* A service's flags. The user's settings win over the chart's. */}}
{{- define "plimsoll.configFile" -}}
{{ mergeOverwrite (dict "health-listen" (printf ":%v" .root.Values.healthPort)) .config (.values.settings | default dict) | toYaml }}
{{- end }}

{{- define "plimsoll.configMap" }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
data:
  config.yaml: |
    {{- include "plimsoll.configFile" . | nindent 4 }}
{{- end }}

{{/* Changes a component so that it serves metrics. */}}
{{- define "plimsoll.withMetrics" }}
{{- $_ := set .config "metrics-listen" (printf ":%v" .root.Values.metricsPort) }}
{{- $_ := set . "ports" (append (.ports | default list) (dict "name" "metrics" "containerPort" .root.Values.metricsPort)) }}
{{- end }}

{{/* Changes a component so that it takes --db from the Secret. */}}
{{- define "plimsoll.withDatabase" }}
{{- $source := dict "secretKeyRef" (dict "name" .root.Values.biller.databaseSecret "key" "url") }}
{{- $_ := set . "env" (list (dict "name" "PLIMSOLL_DB" "valueFrom" $source)) }}
{{- end }}

{{/* A volume that outlasts the release. Changes the component so that it mounts the volume at /var/lib/plimsoll. */}}
{{- define "plimsoll.withClaim" }}
{{- $claim := dict "claimName" (include "plimsoll.name" .) }}
{{- $_ := set . "volumes" (append (.volumes | default list) (dict "name" "data" "persistentVolumeClaim" $claim)) }}
{{- $_ := set . "mounts" (append (.mounts | default list) (dict "name" "data" "mountPath" "/var/lib/plimsoll")) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  {{- include "plimsoll.claimSpec" .values.storage | nindent 2 }}
{{- end }}

{{/* Takes a component's `storage` values. */}}
{{- define "plimsoll.claimSpec" -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ .size }}}}
{{- with .className }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}

{{/*
A service's ConfigMap, Service and Deployment, with a disruption budget if it has several `replicas`.

An `independent` service has a StatefulSet instead, which gives each pod a volume, and replaces them one by one.
Any other is stopped whole first, because two releases must not share a database or a volume. Such a service also
stays reachable while it is not ready: a biller is not ready during a stall, which is when its pages are wanted most.
*/}}
{{- define "plimsoll.deployment" }}
{{- include "plimsoll.withMetrics" . }}
{{- include "plimsoll.configMap" . }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
spec:
  publishNotReadyAddresses: {{ not .independent }}
  selector:
    {{- include "plimsoll.selector" . | nindent 4 }}
  ports:
    {{- range .ports }}
    - {name: {{ .name }}, port: {{ .containerPort }}, targetPort: {{ .name }}}
    {{- end }}
---
apiVersion: apps/v1
kind: {{ if .independent }}StatefulSet{{ else }}Deployment{{ end }}
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
spec:
  replicas: {{ .replicas | default 1 }}
  {{- if .independent }}
  serviceName: {{ include "plimsoll.name" . }}
  podManagementPolicy: Parallel
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        {{- include "plimsoll.claimSpec" .values.storage | nindent 8 }}
  {{- else }}
  strategy: {type: Recreate}
  {{- end }}
  selector:
    matchLabels:
      {{- include "plimsoll.selector" . | nindent 6 }}
  template:
    {{- include "plimsoll.pod" . | nindent 4 }}
      {{- include "plimsoll.spread" . | nindent 6 }}
{{- if gt (int .replicas) 1 }}
{{- include "plimsoll.budget" . }}
  unhealthyPodEvictionPolicy: AlwaysAllow
{{- end }}
{{- end }}

{{/* Lets a drain take one of a component's pods at a time. */}}
{{- define "plimsoll.budget" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "plimsoll.selector" . | nindent 6 }}
{{- end }}

{{/* An account that has the component's `rules`. Changes the component so that its command uses the account. */}}
{{- define "plimsoll.withAccount" }}
{{- $flags := list "--api-host=$(KUBERNETES_SERVICE_HOST)" "--api-port=$(KUBERNETES_SERVICE_PORT)" "--account-dir=/var/run/secrets/kubernetes.io/serviceaccount" }}
{{- $_ := set . "args" (concat .args $flags) }}
{{- $_ := set . "account" true }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
rules: {{ toJson .rules }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ include "plimsoll.name" . }}}
subjects:
  - {kind: ServiceAccount, name: {{ include "plimsoll.name" . }}, namespace: {{ quote .root.Release.Namespace }}}
{{- end }}

{{/* A Job that runs at each install and upgrade. It is no hook, because `helm --wait` runs those only once the pods are ready. */}}
{{- define "plimsoll.job" }}
---
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "plimsoll.metadata" (dict "root" .root "name" .name "suffix" (include "plimsoll.jobSuffix" .root)) | nindent 2 }}
spec:
  {{- include "plimsoll.jobSpec" . | nindent 2 }}
{{- end }}

{{- define "plimsoll.jobSpec" -}}
backoffLimit: 10000 # nodes, volumes or certificates may take days to come
template:
  {{- include "plimsoll.pod" . | nindent 2 }}
    restartPolicy: OnFailure
{{- end }}
