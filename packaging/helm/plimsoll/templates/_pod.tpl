{{/*
A pod's template, with one main container. Beside `root`, `name` and `values`, the component has:

  args         the command
  certificate  whose certificate the pod mounts; by default the component's own, and `none` for no mount
  config       a service's flags; the pod then gets a config file and probes
  env, ports, mounts, volumes, initContainers   further items of those lists
  groups       supplemental groups
  account      true if the pod calls the Kubernetes API, under an account of its name

The caller may go on with further fields of the pod's spec.
*/}}
{{- define "plimsoll.pod" -}}
metadata:
  labels:
    {{- merge (include "plimsoll.selector" . | fromYaml) (.values.podLabels | default dict) | toYaml | nindent 4 }}
  {{- $annotations := deepCopy (.values.podAnnotations | default dict) }}
  {{- if .config }}
  {{- $_ := set $annotations "checksum/config" (include "plimsoll.configFile" . | sha256sum) }}
  {{- end }}
  annotations: {{ toJson $annotations }}
spec:
  # Kubernetes would otherwise set variables named PLIMSOLL_*, which are read as flags.
  enableServiceLinks: false
  automountServiceAccountToken: {{ .account | default false }}
  {{- if .account }}
  serviceAccountName: {{ include "plimsoll.name" . }}
  {{- end }}
  {{- with .root.Values.image.pullSecrets }}
  imagePullSecrets: {{ toJson . }}
  {{- end }}
  {{- with pick .values "nodeSelector" "tolerations" "priorityClassName" "affinity" }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    {{- with .groups }}
    supplementalGroups: {{ toJson . }}
    {{- end }}
    seccompProfile: {type: RuntimeDefault}
  {{- with .initContainers }}
  initContainers:
    {{- toYaml . | nindent 4 }}
  {{- end }}
  containers:
    - name: {{ .name }}
      {{- include "plimsoll.container" . | nindent 6 }}
      args: {{ toJson .args }}
      {{- with include "plimsoll.env" . | trim }}
      env:
        {{- nindent 8 . }}
      {{- end }}
      {{- with .values.envFrom }}
      envFrom: {{ toJson . }}
      {{- end }}
      {{- if .config }}
      ports: {{ append (.ports | default list) (dict "name" "health" "containerPort" .root.Values.healthPort) | toJson }}
      livenessProbe:
        httpGet: {path: /healthz, port: health}
        periodSeconds: 10
        timeoutSeconds: 6
        failureThreshold: 3
      # Three failures outlast an election, during which no replica is ready.
      readinessProbe:
        httpGet: {path: /readyz, port: health}
        periodSeconds: 2
        timeoutSeconds: 6
        failureThreshold: 3
      {{- end }}
  volumes:
    - {name: tmp, emptyDir: {}}
    {{- if .config }}
    - {name: config, configMap: {name: {{ include "plimsoll.name" . }}}}
    {{- end }}
    {{- if ne (.certificate | default "") "none" }}
    - name: tls
      projected:
        defaultMode: 288 # 0440
        sources:
          {{- include "plimsoll.tlsSources" . | nindent 10 }}
    {{- end }}
    {{- range concat (.volumes | default list) (.values.volumes | default list) }}
    - {{ toJson . }}
    {{- end }}
{{- end }}

{{/* The fields that a pod's main container shares with its init containers. */}}
{{- define "plimsoll.container" -}}
image: {{ printf "%s:%s" .root.Values.image.repository (.root.Values.image.tag | default .root.Chart.AppVersion) | quote }}
imagePullPolicy: {{ .root.Values.image.pullPolicy }}
resources: {{ .values.resources | default dict | toJson }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: tmp, mountPath: /tmp}
  - {name: tmp, mountPath: /var/tmp}
  {{- if .config }}
  - {name: config, mountPath: /etc/plimsoll/config, readOnly: true}
  {{- end }}
  {{- if ne (.certificate | default "") "none" }}
  - {name: tls, mountPath: /etc/plimsoll/tls, readOnly: true}
  {{- end }}
  {{- range concat (.mounts | default list) (.values.volumeMounts | default list) }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{/* The files are named in variables, so that a command under `kubectl exec` finds them too. */}}
{{- define "plimsoll.env" -}}
{{- if .config }}
- {name: PLIMSOLL_CONFIG, value: /etc/plimsoll/config/config.yaml}
{{- end }}
{{- if ne (.certificate | default "") "none" }}
- {name: PLIMSOLL_TLS_DIR, value: /etc/plimsoll/tls}
{{- end }}
{{- range concat (.env | default list) (.values.env | default list) }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{/* The Secrets that make up a TLS directory. Only the signer's directory has the joining CA's key. */}}
{{- define "plimsoll.tlsSources" -}}
{{- $prefix := include "plimsoll.prefix" .root }}
{{- $holder := .certificate | default .name -}}
- secret: {name: {{ $prefix }}-{{ $holder }}-tls}
{{- if and (eq .root.Values.certificates.source "cert-manager") .root.Values.signer.enabled }}
- secret:
    name: {{ $prefix }}-host-ca-tls
    items:
      - {key: tls.crt, path: host-ca.pem}
      {{- if eq $holder "signer" }}
      - {key: tls.key, path: host-ca-key.pem}
      {{- end }}
{{- end }}
{{- with .root.Values.certificates.extraSecret }}
- secret: {name: {{ quote . }}}
{{- end }}
{{- end }}

{{/* Spreads a component's pods over zones and nodes. Unless its `spread` is required, that is only a preference. */}}
{{- define "plimsoll.spread" -}}
{{- $selector := include "plimsoll.selector" . | fromYaml | dict "matchLabels" | toJson -}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: {{ eq (.values.spread | default "") "required" | ternary "DoNotSchedule" "ScheduleAnyway" }}
    labelSelector: {{ $selector }}
  - topologyKey: kubernetes.io/hostname
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector: {{ $selector }}
{{- end }}
