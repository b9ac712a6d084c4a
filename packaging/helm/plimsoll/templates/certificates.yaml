{{/* A certificate for a component, which has a `role`, a `commonName`, and `dnsNames` if it listens on a port. */}}
{{- define "plimsoll.certificate" }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
spec:
  secretName: {{ include "plimsoll.name" . }}-tls
  issuerRef: {{ .root.Values.certificates.issuerRef | default (dict "name" (printf "%s-ca" (include "plimsoll.prefix" .root))) | toJson }}
  duration: {{ .root.Values.certificates.duration }}
  privateKey: {algorithm: ECDSA, encoding: PKCS8, rotationPolicy: Always}
  subject: {organizationalUnits: [{{ .role }}]}
  commonName: {{ .commonName }}
  {{- if eq .role "replica" }}
  uris: ["plimsoll://cell/{{ include "plimsoll.escapedCell" .root }}"]
  {{- else if eq .name "biller" }}
  uris: ["plimsoll://role/biller"]
  {{- end }}
  {{- if .dnsNames }}
  dnsNames: {{ toJson .dnsNames }}
  usages: [digital signature, client auth, server auth]
  {{- else }}
  usages: [digital signature, client auth]
  {{- end }}
{{- end }}

{{/* A CA. It keeps its key when it is renewed, so the certificates that it has signed stay valid. */}}
{{- define "plimsoll.authority" }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
  # cert-manager can be set to delete a Secret with its Certificate. After a reinstall, no agent would then be trusted.
  annotations: {helm.sh/resource-policy: keep}
spec:
  secretName: {{ include "plimsoll.name" . }}-tls
  issuerRef: {name: {{ include "plimsoll.prefix" .root }}-self-signed}
  duration: 87600h
  privateKey: {algorithm: ECDSA, encoding: PKCS8, rotationPolicy: Never}
  isCA: true
  {{- $release := printf "%s/%s" .root.Release.Namespace .root.Release.Name | trunc 44 }}
  {{- if eq .name "host-ca" }}
  # Peers take a joining CA only with this name, and with these usages.
  commonName: Plimsoll joining CA {{ $release }}
  usages: [cert sign, crl sign, server auth]
  {{- else }}
  commonName: Plimsoll {{ $release }}
  usages: [cert sign, crl sign]
  {{- end }}
{{- end }}

{{- define "plimsoll.issuer" }}
---
apiVersion: cert-manager.io/v1
kind: Issuer
metadata:
  {{- include "plimsoll.metadata" . | nindent 2 }}
spec: {{ toJson .spec }}
{{- end }}

{{- if eq .Values.certificates.source "cert-manager" }}
{{- include "plimsoll.issuer" (dict "root" . "name" "self-signed" "spec" (dict "selfSigned" dict)) }}
{{- if not .Values.certificates.issuerRef }}
{{- $secret := printf "%s-ca-tls" (include "plimsoll.prefix" .) }}
{{- include "plimsoll.authority" (dict "root" . "name" "ca") }}
{{- include "plimsoll.issuer" (dict "root" . "name" "ca" "spec" (dict "ca" (dict "secretName" $secret))) }}
{{- end }}
{{- if .Values.signer.enabled }}
{{- include "plimsoll.authority" (dict "root" . "name" "host-ca") }}
{{- /* The role and the name that `certs signer` gives. A signer can make hosts anyway, and must be able to do no more. */}}
{{- $domain := include "plimsoll.domain" (dict "root" . "name" "signer") }}
{{- include "plimsoll.certificate" (dict "root" . "name" "signer" "role" "host" "commonName" "plimsoll-signer" "dnsNames" (list $domain)) }}
{{- end }}

{{- $replicas := printf "*.%s" (include "plimsoll.domain" (dict "root" . "name" "store")) }}
{{- include "plimsoll.certificate" (dict "root" . "name" "store" "role" "replica" "commonName" "store" "dnsNames" (list $replicas)) }}
{{- include "plimsoll.certificate" (dict "root" . "name" "operator" "role" "operator" "commonName" "operator") }}
{{- range $name := list "biller" "archiver" "deliver" }}
{{- if (index $.Values $name).enabled }}
{{- $domain := include "plimsoll.domain" (dict "root" $ "name" $name) }}
{{- include "plimsoll.certificate" (dict "root" $ "name" $name "role" "reader" "commonName" $name "dnsNames" (list $domain)) }}
{{- end }}
{{- end }}
{{- end }}
