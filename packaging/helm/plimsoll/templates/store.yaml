{{- define "plimsoll.store" }}
name: store
args: [store, "--advertise=$(POD_NAME).{{ include "plimsoll.domain" (dict "root" . "name" "store") }}:{{ .Values.store.port }}"]
config:
  dir: /var/lib/plimsoll/store
  witness-dir: /run/plimsoll
  listen: ":{{ .Values.store.port }}"
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
ports:
  - {name: store, containerPort: {{ .Values.store.port }}}
mounts:
  - {name: data, mountPath: /var/lib/plimsoll}
  - {name: witness, mountPath: /run/plimsoll}
volumes:
  # A new pod has no witness, so it hears from its peers before it votes. Its volume may have come from a snapshot.
  - {name: witness, emptyDir: {medium: Memory}}
{{- end }}

{{- $store := include "plimsoll.store" . | fromYaml | merge (dict "root" . "values" (deepCopy .Values.store)) }}
{{- if eq .Values.store.spread "required" }}
{{- $selector := include "plimsoll.selector" $store | fromYaml | dict "matchLabels" }}
{{- $apart := list (dict "topologyKey" "kubernetes.io/hostname" "labelSelector" $selector) }}
{{- $_ := merge $store.values (dict "affinity" (dict "podAntiAffinity" (dict "requiredDuringSchedulingIgnoredDuringExecution" $apart))) }}
{{- end }}
{{- include "plimsoll.configMap" $store }}
{{- include "plimsoll.budget" $store }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "plimsoll.metadata" $store | nindent 2 }}
spec:
  clusterIP: None
  # No replica is ready until a majority have found each other.
  publishNotReadyAddresses: true
  selector:
    {{- include "plimsoll.selector" $store | nindent 4 }}
  ports:
    - {name: store, port: {{ .Values.store.port }}, targetPort: store}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "plimsoll.metadata" $store | nindent 2 }}
spec:
  serviceName: {{ include "plimsoll.name" $store }}
  replicas: {{ .Values.store.replicas }}
  # The first replica cannot be ready alone, so all start at once. An update still replaces one at a time.
  podManagementPolicy: Parallel
  # Hosts get time to reconnect to a replica before the next one goes.
  minReadySeconds: 5
  selector:
    matchLabels:
      {{- include "plimsoll.selector" $store | nindent 6 }}
  template:
    {{- include "plimsoll.pod" $store | nindent 4 }}
      {{- include "plimsoll.spread" $store | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        {{- include "plimsoll.claimSpec" .Values.store.storage | nindent 8 }}
